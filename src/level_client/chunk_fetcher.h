// Fetches chunks from the log on a connection of its own, so that no grant, input or feed update
// waits behind one.
#pragma once

#include <functional>
#include <set>

#include "assets/asset.h"
#include "core/process.h"

namespace nimbara {

// Returns the addresses of the replicas to ask, in the order of preference.
using ReplicaLister = std::function<std::vector<std::string>()>;

// It moves to the next replica when one fails, is silent or lacks a chunk. The owning Process
// forwards the events of connections for which owns_connection is true.
class ChunkFetcher {
 public:
  ChunkFetcher(Environment& environment, ReplicaLister list_replicas)
      : environment_(environment), list_replicas_(std::move(list_replicas)) {}

  // Replaces the earlier request, and keeps those of its chunks that `hashes` has.
  void request_chunks(const std::set<assets::Hash>& hashes);
  [[nodiscard]] bool is_complete() const { return missing_hashes_.empty(); }
  [[nodiscard]] assets::ChunkMap take_chunks() { return std::exchange(chunks_, {}); }

  [[nodiscard]] bool owns_connection(ConnectionId connection) const {
    return connection == connection_;
  }
  void handle_connect();
  void handle_message(std::string_view bytes);
  // Ignores another connection.
  void handle_disconnect(ConnectionId connection);
  [[nodiscard]] Instant poll();

 private:
  enum class State : std::uint8_t { disconnected, dialling, connected };

  void dial_replica(Instant now);
  void send_request(Instant now);
  void switch_replica();
  void close_connection();

  Environment& environment_;
  ReplicaLister list_replicas_;
  assets::ChunkMap chunks_;
  std::set<assets::Hash> missing_hashes_;
  State state_ = State::disconnected;
  ConnectionId connection_{};
  std::set<assets::Hash> requested_hashes_;  // On connection_, and without a reply.
  std::size_t replica_index_ = 0;
  Instant next_send_time_;  // The time of a request, or of a dial while disconnected.
  Instant progress_time_;   // When bytes last arrived, or the dial began.
  std::size_t partial_byte_count_ = 0;
};

}  // namespace nimbara
