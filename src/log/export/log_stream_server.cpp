#include "log/export/log_stream_server.h"

#include <spdlog/spdlog.h>

#include "log_store/checkpointer.h"
#include "protocol/log_stream.pb.h"
#include "protocol/peer.pb.h"
#include "raft/log.h"

namespace nimbara {
namespace {

constexpr std::size_t reply_byte_count = std::size_t{1} << 20U;
constexpr Duration reader_timeout = 30s;

bool has_entry(const std::deque<raft::Entry>& entries, LogIndex index) {
  return !entries.empty() && entries.front().index <= index && index <= entries.back().index;
}

// Returns no value if the entry at `first_index` is gone, and no entries if the disk does not show
// yet that it is committed.
std::optional<std::deque<raft::Entry>> read_stored_entries(const storage::DataDirectory& directory,
                                                           std::uint64_t replica_id,
                                                           LogIndex first_index,
                                                           LogIndex checkpoint_index) {
  storage::SegmentReader reader = directory.make_history_reader(replica_id);
  const auto locations = reader.scan_committed_entries(first_index, checkpoint_index);
  if (!locations) return std::nullopt;
  std::deque<raft::Entry> entries;
  for (const storage::EntryLocation& location : *locations) {
    const storage::Frame frame = reader.read_entry(location);
    entries.push_back({frame.index, frame.term, raft::EntryType{frame.entry_type},
                       std::make_shared<const std::string>(frame.payload)});
  }
  return entries;
}

}  // namespace

LogStreamServer::LogStreamServer(Environment& environment, const Authority& authority,
                                 const storage::Identity& identity,
                                 storage::DataDirectory directory, std::size_t recent_byte_count)
    : environment_(environment),
      authority_(authority),
      identity_(identity),
      directory_(std::move(directory)),
      max_recent_byte_count_(recent_byte_count) {}

void LogStreamServer::handle_applied(const raft::Entry& entry) {
  if (!recent_entries_.empty() && get_successor(recent_entries_.back().index) != entry.index) {
    recent_entries_.clear();  // A snapshot was installed.
    recent_byte_count_ = 0;
  }
  recent_entries_.push_back(entry);
  recent_byte_count_ += raft::get_byte_count(entry);
  while (recent_byte_count_ > max_recent_byte_count_ && recent_entries_.size() > 1) {
    recent_byte_count_ -= raft::get_byte_count(recent_entries_.front());
    recent_entries_.pop_front();
  }
}

void LogStreamServer::handle_request(ConnectionId connection, const std::string& bytes) {
  std::shared_ptr<Reader>& reader = readers_[connection];
  if (!reader) reader = std::make_shared<Reader>();
  reader->expiry_time = environment_.get_time() + reader_timeout;
  proto::StreamRequest request;
  if (reader->is_busy || !request.ParseFromString(bytes) ||
      (!request.has_state_offset() && request.first_index() == 0)) {
    send_unavailable(connection);
  } else if (request.has_first_index()) {
    serve_entries(connection, LogIndex{request.first_index()});
  } else if (request.state_offset() == 0) {
    start_state_capture(connection);
  } else {
    send_state_chunk(connection, request.state_offset());
  }
}

Instant LogStreamServer::poll() {
  if (readers_.empty()) return Instant::max();
  const Instant now = environment_.get_time();
  std::erase_if(readers_, [&](const auto& entry) {
    return !entry.second->is_busy && entry.second->expiry_time <= now;
  });
  return now + reader_timeout;
}

void LogStreamServer::serve_entries(ConnectionId connection, LogIndex first_index) {
  std::deque<raft::Entry>& stored_entries = readers_.at(connection)->stored_entries;
  if (first_index > authority_.get_metadata().index || has_entry(recent_entries_, first_index)) {
    stored_entries.clear();
    send_entries(connection, recent_entries_, first_index);
  } else if (has_entry(stored_entries, first_index)) {
    send_entries(connection, stored_entries, first_index);
  } else {
    start_disk_read(connection, first_index);
  }
}

void LogStreamServer::start_disk_read(ConnectionId connection, LogIndex first_index) {
  const std::shared_ptr<Reader> reader = readers_.at(connection);
  const auto is_available = std::make_shared<bool>(false);
  reader->is_busy = true;
  environment_.run_in_background(
      WorkQueue::checkpoints,
      [reader, is_available, first_index, directory = directory_, id = identity_.replica_id,
       checkpoint_index = loaded_checkpoint_index_] {
        try {
          auto entries = read_stored_entries(directory, id, first_index, checkpoint_index);
          *is_available = entries.has_value();
          reader->stored_entries = std::move(entries).value_or(std::deque<raft::Entry>());
        } catch (const std::runtime_error& error) {
          // Replication does not need the old segments, and another replica may have them intact.
          spdlog::error("cannot read entry {} for a log reader: {}", to_number(first_index),
                        error.what());
        }
      },
      [this, reader, is_available, connection, first_index] {
        reader->is_busy = false;
        if (!*is_available) return send_unavailable(connection);
        send_entries(connection, reader->stored_entries, first_index);
      });
}

void LogStreamServer::start_state_capture(ConnectionId connection) {
  const std::shared_ptr<Reader> reader = readers_.at(connection);
  reader->is_busy = true;
  reader->state_index = authority_.get_metadata().index;
  environment_.run_in_background(
      WorkQueue::snapshots,
      [reader, state = std::make_shared<AuthoritySnapshot>(authority_.take_snapshot())] {
        reader->state = serialize_state(std::move(*state));
      },
      [this, reader, connection] {
        reader->is_busy = false;
        send_state_chunk(connection, 0);
      });
}

void LogStreamServer::send_entries(ConnectionId connection, const std::deque<raft::Entry>& entries,
                                   LogIndex first_index) {
  proto::StreamReply reply;
  proto::EntryBlock& block = *reply.mutable_entries();
  block.set_first_index(to_number(first_index));
  std::size_t byte_count = 0;
  for (LogIndex index = first_index; has_entry(entries, index) && byte_count < reply_byte_count;
       index = get_successor(index)) {
    const raft::Entry& entry = entries[to_number(index) - to_number(entries.front().index)];
    block.add_records(entry.type == raft::EntryType::command ? *entry.payload : std::string());
    byte_count += raft::get_byte_count(entry);
  }
  const ShardMetadata& metadata = authority_.get_metadata();
  if (first_index > get_successor(metadata.index) && metadata.definition) {
    for (const proto::District& district : metadata.definition->districts()) {
      *reply.add_shard_addresses()->mutable_replica_addresses() = district.replica_addresses();
    }
  }
  send_reply(connection, reply);
}

void LogStreamServer::send_state_chunk(ConnectionId connection, std::uint64_t offset) {
  Reader& reader = *readers_.at(connection);
  if (offset >= reader.state.size()) return send_unavailable(connection);
  proto::StreamReply reply;
  proto::StateChunk& chunk = *reply.mutable_chunk();
  chunk.set_index(to_number(reader.state_index));
  chunk.set_offset(offset);
  chunk.set_total_byte_count(reader.state.size());
  chunk.set_data(reader.state.substr(offset, reply_byte_count));
  if (offset + reply_byte_count >= reader.state.size()) {
    // Unmapping a large state takes milliseconds.
    environment_.run_in_background(
        WorkQueue::checkpoints,
        [state = std::make_shared<std::string>(std::exchange(reader.state, {}))] {
          std::string().swap(*state);
        },
        [] {});
  }
  send_reply(connection, reply);
}

void LogStreamServer::send_unavailable(ConnectionId connection) {
  proto::StreamReply reply;
  reply.mutable_unavailable();
  send_reply(connection, reply);
}

void LogStreamServer::send_reply(ConnectionId connection, proto::StreamReply& reply) {
  readers_.at(connection)->expiry_time = environment_.get_time() + reader_timeout;
  // A reader that sends requests without reading the replies gets no more of them.
  if (environment_.get_queued_byte_count(connection) > reply_byte_count) return;
  reply.set_log_id(identity_.cluster_id);
  reply.set_applied_index(to_number(authority_.get_metadata().index));
  for (const auto& [index, time_us] : authority_.get_metadata().leader_starts) {
    (*reply.mutable_leader_starts())[to_number(index)] = time_us;
  }
  proto::FromReplica message;
  message.set_stream_reply(reply.SerializeAsString());
  environment_.send(connection, message.SerializeAsString());
}

}  // namespace nimbara
