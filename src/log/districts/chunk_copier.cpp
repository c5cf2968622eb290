#include "log/districts/chunk_copier.h"

#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

constexpr Duration retry_interval = 1s;

}  // namespace

proto::ChunkReply make_chunk_reply(const ShardMetadata& metadata,
                                   const proto::ChunkRequest& request) {
  proto::ChunkReply reply;
  const assets::Hash hash = assets::decode_hash(request.hash());
  reply.set_hash(assets::encode_hash(hash));
  const auto entry = metadata.asset_chunks.find(hash);
  if (entry != metadata.asset_chunks.end()) reply.set_data(*entry->second);
  return reply;
}

void ChunkCopier::start_copy(const proto::WorldDefinition& definition) {
  missing_hashes_ = assets::list_missing_chunks(definition, authority_.get_metadata().asset_chunks);
}

void ChunkCopier::handle_request(ConnectionId connection, ShardId shard,
                                 const proto::ChunkRequest& request) {
  proto::ShardMessage answer;
  *answer.mutable_chunk_reply() = make_chunk_reply(authority_.get_metadata(), request);
  links_.send_answer(connection, shard, std::move(answer));
}

void ChunkCopier::handle_reply(const proto::ChunkReply& reply) {
  if (state_ != State::requested || is_complete() || reply.data().empty() ||
      assets::decode_hash(reply.hash()) != missing_hashes_.back()) {
    return;
  }
  state_ = State::proposed;
  proto::Record record;
  record.mutable_store_chunk()->set_data(reply.data());
  proposer_.propose(std::move(record));
}

void ChunkCopier::handle_stored_chunk() {
  state_ = State::idle;
  const assets::ChunkMap& chunks = authority_.get_metadata().asset_chunks;
  while (!is_complete() && chunks.contains(missing_hashes_.back())) missing_hashes_.pop_back();
}

Instant ChunkCopier::poll(Instant now) {
  if (is_complete() || state_ == State::proposed) return Instant::max();
  const Instant due_time =
      request_time_ + (state_ == State::idle ? assets::chunk_interval : retry_interval);
  if (now < due_time) return due_time;
  proto::ShardMessage message;
  message.mutable_chunk_request()->set_hash(assets::encode_hash(missing_hashes_.back()));
  links_.send(directory_shard, std::move(message));
  state_ = State::requested;
  request_time_ = now;
  return now + retry_interval;
}

}  // namespace nimbara::shard
