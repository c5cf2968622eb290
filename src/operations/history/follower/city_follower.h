// Follows the logs of all shards, and merges them in causal order.
#pragma once

#include "log_client/log_link.h"
#include "operations/history/follower/city_state.h"
#include "operations/history/follower/state_age.h"
#include "operations/history/follower/stream_client.h"

namespace nimbara::history {

// Both methods must apply their element to the CityState.
class LogConsumer {
 public:
  virtual ~LogConsumer() = default;
  // The entries between the shard's index and the element's are skipped.
  virtual void consume_state(ShardId shard, const StreamElement& element) = 0;
  // `record` is the parsed element. For an entry of Raft itself it is empty, which the Authority
  // rejects without another change than the index.
  virtual void consume_entry(ShardId shard, const StreamElement& element,
                             const proto::Record& record) = 0;
};

// Where the stream of a shard starts if the CityState has nothing of it.
enum class StreamStart : std::uint8_t { first_entry, current_state };

// The owning Process forwards all its events.
class CityFollower {
 public:
  // `replica_addresses` are shard 0's, whose definition has the others.
  CityFollower(Environment& environment, const std::vector<std::string>& replica_addresses,
               CityState& state, LogConsumer& consumer, StreamStart start);

  // Passes records on without waiting for the shards whose leaders don't answer `observer`, which
  // must outlive this follower. The order among the other shards stays causal.
  void ignore_silent_shards(const CityFollower& observer) { silence_observer_ = &observer; }
  // While it is paused, the consumer gets no element. The links and the state ages stay current.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  // Call it before the follower is discarded in a process that continues.
  void close_connections();

  void handle_connect(ConnectionId connection, const PeerIdentity& peer);
  void handle_message(ConnectionId connection, std::string_view bytes);
  void handle_disconnect(ConnectionId connection);
  // Passes a bounded amount of elements to the consumer. Throws std::runtime_error once the city
  // runs a newer release, so that a supervisor starts that one.
  [[nodiscard]] Instant poll();

  [[nodiscard]] std::size_t get_shard_count() const { return links_.size(); }
  [[nodiscard]] LogIndex get_replica_index(ShardId shard) const;
  [[nodiscard]] LogIndex get_initial_replica_index(ShardId shard) const;
  // Includes the present members, if any shard's leader has answered.
  [[nodiscard]] std::vector<std::string> get_replica_addresses(ShardId shard) const;
  // As StateAge::get_age. The shard's leader tells where its log ends; while the leader does not
  // answer, a replica whose log grows does.
  [[nodiscard]] Duration get_state_age(ShardId shard, LogIndex index, Instant now) const;
  // For how long the shard's leader has not answered, and its log has not grown. A pause of this
  // process does not count.
  [[nodiscard]] Duration get_leader_silence(ShardId shard) const;
  // Returns whether a leader is silent, or a record has awaited another shard's since the last
  // request to the leaders.
  [[nodiscard]] bool is_blocked() const;
  // Returns whether a record has awaited another shard's for a while, and some shard is silent
  // or fenced.
  [[nodiscard]] bool is_stalled() const;
  // Proposes a LogCursor until it is saved, in place of an earlier one that is not saved yet.
  void move_cursor(ShardId shard, const std::string& reader, LogIndex index);
  // Returns the index of the record of the latest move_cursor, once it is saved. It follows every
  // record that was saved before that call.
  [[nodiscard]] std::optional<LogIndex> find_cursor_record(ShardId shard) const;

 private:
  struct ShardLink {
    ShardLink(Environment& environment, const std::vector<std::string>& replica_addresses,
              ShardId shard, std::optional<LogIndex> last_index, std::uint64_t log_id)
        : leader(environment, replica_addresses, shard),
          stream(environment, leader, last_index, log_id, shard),
          state_age(environment.get_time()) {}

    LogLink leader;
    StreamClient stream;
    StateAge state_age;
    // The times of the requests that the present leader has not answered.
    std::deque<Instant> request_times;
    std::optional<proto::Record> next_record;  // The stream's next element, parsed.
    proto::ToReplica cursor_proposal;
    std::optional<LogIndex> cursor_record_index;
    Instant proposal_time = Instant::max();
    LogIndex requested_replica_index{};  // The stream's, at request_leader_indexes.
    int unanswered_request_count = 0;    // Counts those of request_leader_indexes.
    std::uint32_t newer_version = 0;  // That of a replica that has refused, since the last answer.
    int blocked_request_count = 0;    // Its calls during which next_record lacked a dependency.
  };

  void add_link(const std::vector<std::string>& replica_addresses);
  void handle_proposal_reply(ShardLink& link, const proto::ProposalReply& reply);
  void request_leader_index(ShardLink& link);
  void request_leader_indexes();
  void handle_leader_reply(ShardLink& link, const proto::StreamReply& reply);
  // Throws if a replica has another log than the one from which the state was computed.
  void check_leader_starts();
  void check_release() const;
  [[nodiscard]] std::set<ShardId> list_silent_shards() const;
  [[nodiscard]] bool can_apply_next_record(ShardId shard) const;
  [[nodiscard]] std::optional<ShardId> select_next_shard();
  // Returns whether elements may remain.
  [[nodiscard]] bool consume_elements();

  Environment& environment_;
  CityState& state_;
  LogConsumer& consumer_;
  StreamStart start_;
  const CityFollower* silence_observer_ = nullptr;
  bool is_paused_ = false;
  std::deque<ShardLink> links_;
  Instant next_leader_request_time_;
};

}  // namespace nimbara::history
