// Answers IndexRequest: for a node from the pages of all shards, and for another leader with this
// shard's page.
#pragma once

#include "log/peers/shard_links.h"
#include "log/pipeline/session_table.h"
#include "log/queries/shard_reader.h"

namespace nimbara::shard {

// Lives for one leadership. Nodes repeat a request until it is answered, so any step may drop it.
class QueryService {
 public:
  QueryService(Environment& environment, const Authority& authority, SessionTable& sessions,
               ShardLinks& links, RecordProposer& proposer)
      : environment_(environment),
        authority_(authority),
        sessions_(sessions),
        links_(links),
        proposer_(proposer) {}

  void handle_node_request(SessionId session, const std::string& bytes);
  // `connection` is one that the leader of `source` has dialled.
  void handle_shard_request(ConnectionId connection, ShardId source, const std::string& bytes);
  void handle_shard_page(ShardId source, const std::string& bytes);
  void handle_applied(const ApplyResult& result);
  [[nodiscard]] Instant poll(Instant now);

 private:
  using RequestKey = std::pair<SessionId, std::uint64_t>;  // With the node's request_number.

  // One read of every shard for a node's request.
  struct Round {
    RequestKey request_key;
    proto::IndexQuery query;
    Instant expiry_time;
    bool has_queued_read = false;
    // By shard:
    std::vector<proto::ShardPage> pages;
    std::vector<std::uint64_t> earlier_indexes;  // The log_index of the previous round.
  };

  // A read waits for a record that is proposed after its arrival. That record follows the writes of
  // the requester's session, and its commit proves that no later leader had saved anything.
  struct QueuedRead {
    std::uint64_t due_record_count = 0;
    ShardId source{};
    ConnectionId connection{};  // Unless `source` is this shard.
    proto::IndexRequest request;
  };

  [[nodiscard]] ShardId get_own_shard() const {
    return ShardId{authority_.get_metadata().definition->shard()};
  }
  [[nodiscard]] std::uint64_t get_proposed_record_count() const {
    return applied_record_count_ + proposer_.get_unapplied_record_count();
  }
  void start_round(Round round);
  void request_missing_pages(std::uint64_t round_number);
  // Returns false if the queue is full.
  bool queue_read(ShardId source, ConnectionId connection, proto::IndexRequest request);
  // Returns the number of entries that it has read.
  int answer_read(const QueuedRead& read, Instant now);
  void add_page(ShardId source, proto::ShardPage page);
  void erase_expired_rounds(Instant now);

  Environment& environment_;
  const Authority& authority_;
  SessionTable& sessions_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  ShardReader reader_{authority_};
  std::map<std::uint64_t, Round> rounds_;  // By number, which is that of their requests.
  std::map<RequestKey, std::uint64_t> round_numbers_;
  std::uint64_t last_round_number_ = 0;
  std::deque<QueuedRead> reads_;
  std::uint64_t applied_record_count_ = 0;
  Instant poll_time_ = environment_.get_time();
  Instant next_barrier_time_;
  Instant next_expiry_check_time_;
};

}  // namespace nimbara::shard
