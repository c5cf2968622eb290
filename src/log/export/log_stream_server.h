// A replica's side of protocol/log_stream.proto.
#pragma once

#include <deque>
#include <map>

#include "authority/apply/authority.h"
#include "core/process.h"
#include "raft/types.h"
#include "storage/data_directory.h"

namespace nimbara {

namespace proto {
class StreamReply;
}

// Recent entries come from memory. Older ones are read, and the state is serialized, on
// WorkQueue::checkpoints, where no trim runs at the same time.
class LogStreamServer {
 public:
  // The referenced objects outlive it. It keeps `recent_byte_count` of applied entries in memory.
  LogStreamServer(Environment& environment, const Authority& authority,
                  const storage::Identity& identity, storage::DataDirectory directory,
                  std::size_t recent_byte_count);

  void handle_applied(const raft::Entry& entry);
  // `bytes` is a StreamRequest of an administrator.
  void handle_request(ConnectionId connection, const std::string& bytes);
  // Frees the buffers of readers that have become silent.
  [[nodiscard]] Instant poll();

 private:
  struct Reader {
    std::deque<raft::Entry> stored_entries;  // Read from the disk, and not sent yet.
    std::string state;
    LogIndex state_index{};
    bool is_busy = false;  // A background job owns the fields above.
    Instant expiry_time;
  };

  void serve_entries(ConnectionId connection, LogIndex first_index);
  void start_disk_read(ConnectionId connection, LogIndex first_index);
  void start_state_capture(ConnectionId connection);
  void send_entries(ConnectionId connection, const std::deque<raft::Entry>& entries,
                    LogIndex first_index);
  void send_state_chunk(ConnectionId connection, std::uint64_t offset);
  void send_unavailable(ConnectionId connection);
  void send_reply(ConnectionId connection, proto::StreamReply& reply);

  Environment& environment_;
  const Authority& authority_;
  LogIndex loaded_checkpoint_index_ = authority_.get_metadata().index;
  const storage::Identity& identity_;
  storage::DataDirectory directory_;
  std::size_t max_recent_byte_count_;
  std::deque<raft::Entry> recent_entries_;  // Consecutive.
  std::size_t recent_byte_count_ = 0;
  std::map<ConnectionId, std::shared_ptr<Reader>> readers_;
};

}  // namespace nimbara
