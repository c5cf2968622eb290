#include "log/districts/chunk_copier.h"

#include "protocol/codec/districts.h"

namespace nimbara::shard {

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
  requests_.remove_request(missing_hashes_.back());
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
  if (!is_complete() && state_ != State::proposed) {
    const Instant due_time = request_time_ + assets::chunk_interval;
    if (state_ == State::idle && now < due_time) return due_time;
    state_ = State::requested;
    requests_.add_request(missing_hashes_.back(), directory_shard);
  }
  for (const auto& due : requests_.take_due_requests(now)) {
    // A newer definition may have replaced the one with this chunk.
    if (is_complete() || due.key != missing_hashes_.back()) {
      requests_.remove_request(due.key);
      continue;
    }
    proto::ShardMessage message;
    message.mutable_chunk_request()->set_hash(assets::encode_hash(due.key));
    links_.send(directory_shard, std::move(message));
    request_time_ = now;
  }
  return requests_.get_deadline();
}

}  // namespace nimbara::shard
