#include "level_client/chunk_fetcher.h"

#include "log_client/log_link.h"

namespace nimbara {
namespace {

constexpr std::size_t max_unanswered_request_count = 4;
constexpr Duration silence_timeout = 2s;
constexpr Duration redial_delay = 50ms;

}  // namespace

void ChunkFetcher::request_chunks(const std::set<assets::Hash>& hashes) {
  missing_hashes_ = hashes;
  for (auto& entry : take_chunks()) {
    if (missing_hashes_.erase(entry.first) > 0) chunks_.insert(chunks_.end(), std::move(entry));
  }
  if (is_complete()) close_connection();
}

void ChunkFetcher::handle_connect() {
  state_ = State::connected;
  progress_time_ = environment_.get_time();
  environment_.send(connection_, make_peer_hello());
}

void ChunkFetcher::handle_message(std::string_view bytes) {
  proto::FromReplica message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    return switch_replica();
  const assets::Hash hash = assets::decode_hash(message.chunk_reply().hash());
  if (requested_hashes_.erase(hash) == 0) return;
  progress_time_ = environment_.get_time();
  if (!missing_hashes_.contains(hash)) return;
  if (message.chunk_reply().data().empty()) return switch_replica();
  // assemble_asset verifies the bytes, off this thread.
  chunks_[hash] = std::make_shared<const std::string>(
      std::move(*message.mutable_chunk_reply()->mutable_data()));
  missing_hashes_.erase(hash);
  if (!is_complete()) return;
  close_connection();
  replica_index_ = 0;
}

void ChunkFetcher::handle_disconnect(ConnectionId connection) {
  if (!owns_connection(connection)) return;
  state_ = State::disconnected;
  switch_replica();
}

Instant ChunkFetcher::poll() {
  if (is_complete()) return Instant::max();
  const Instant now = environment_.get_time();
  if (now < next_send_time_) return next_send_time_;
  next_send_time_ = now + assets::chunk_interval;
  if (state_ == State::disconnected) dial_replica(now);
  if (state_ == State::connected) send_request(now);
  if (state_ != State::disconnected && now - progress_time_ > silence_timeout) switch_replica();
  return next_send_time_;
}

void ChunkFetcher::dial_replica(Instant now) {
  const std::vector<std::string> addresses = list_replicas_();
  if (addresses.empty()) return;
  connection_ = environment_.dial(addresses[replica_index_ % addresses.size()]);
  state_ = State::dialling;
  progress_time_ = now;
}

void ChunkFetcher::send_request(Instant now) {
  const std::size_t byte_count = environment_.get_partial_byte_count(connection_);
  if (std::exchange(partial_byte_count_, byte_count) != byte_count) progress_time_ = now;
  if (requested_hashes_.size() == max_unanswered_request_count) return;
  for (const assets::Hash& hash : missing_hashes_) {
    if (!requested_hashes_.insert(hash).second) continue;
    proto::ToReplica message;
    message.mutable_chunk_request()->set_hash(assets::encode_hash(hash));
    return environment_.send(connection_, message.SerializeAsString());
  }
}

void ChunkFetcher::switch_replica() {
  close_connection();
  ++replica_index_;
  next_send_time_ = environment_.get_time() + redial_delay;
}

void ChunkFetcher::close_connection() {
  if (std::exchange(state_, State::disconnected) != State::disconnected)
    environment_.close(connection_);
  connection_ = {};
  requested_hashes_.clear();
}

}  // namespace nimbara
