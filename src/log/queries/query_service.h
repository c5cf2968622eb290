// Answers IndexRequest: for a node from the pages of all shards, and for another leader with this
// shard's page.
#pragma once

#include "log/peers/shard_links.h"
#include "log/pipeline/session_table.h"
#include "log/queries/read_queue.h"

namespace nimbara::shard {

// Lives for one leadership. It answers each request of an attached node once, if only as unready.
// The nodes limit their requests in flight, and so the size of the replies.
class QueryService {
 public:
  QueryService(Environment& environment, const Authority& authority, PeerTable& peers,
               SessionTable& sessions, ShardLinks& links, DormantWaker& waker,
               RecordProposer& proposer, UnsentCheck is_unsent)
      : environment_(environment),
        authority_(authority),
        peers_(peers),
        sessions_(sessions),
        links_(links),
        reads_(authority, waker, proposer, std::move(is_unsent)) {}

  void handle_node_request(ConnectionId connection, const std::string& bytes);
  // `connection` is one that the leader of `source` has dialled.
  void handle_shard_request(ConnectionId connection, ShardId source, const std::string& bytes);
  void handle_shard_page(ShardId source, const std::string& bytes);
  // The requests that were sent to `shard` may be lost.
  void restart_destination(ShardId shard);
  void handle_applied(const proto::Record& record, const ApplyResult& result) {
    reads_.handle_applied(record, result);
  }
  [[nodiscard]] Instant poll(Instant now);

 private:
  using RequestKey = std::pair<SessionId, std::uint64_t>;  // With the node's request_number.

  // One read of every shard for a node's request.
  struct Round {
    RequestKey request_key;
    proto::IndexQuery query;
    Instant start_time;  // That of the request's first round.
    // The uninitialized objects that every round of the request has found in transit.
    std::optional<std::set<ObjectId>> awaited_ids;
    int verification_count = 0;  // The started rounds with query.key_owner.
    // A lookup is then unready, so that its node can send others. That repeats it with key_owner.
    Instant interruption_time = Instant::max();
    // In the last round of a query, the shards are asked only for their arriving_objects. These are
    // the merged pages of the round before.
    std::optional<proto::IndexPage> merged_page;
    std::map<std::uint32_t, std::vector<ObjectId>> arriving_ids;  // By destination.
    // By shard:
    std::vector<proto::ShardPage> pages;
    std::vector<Instant> request_times;          // From when its page is to be requested.
    std::vector<std::uint64_t> earlier_indexes;  // The log_index of the previous round.
  };

  [[nodiscard]] ShardId get_own_shard() const {
    return ShardId{authority_.get_metadata().definition->shard()};
  }
  // The node may belong to another shard.
  void answer_loan_request(ConnectionId connection, proto::IndexRequest request);
  // The other shards are asked only after `remote_delay`.
  void start_round(Round round, Duration remote_delay = {});
  void request_missing_pages(std::uint64_t round_number, Round& round);
  void add_page(ShardId source, proto::ShardPage page);
  void finish_round(Round round);
  void finish_query(const Round& round, proto::IndexPage page);
  void finish_lookup_round(Round round);
  // Returns whether it has replied.
  bool interrupt_lookup(const Round& round, Instant now);
  void send_reply(const RequestKey& key, proto::IndexReply reply);

  Environment& environment_;
  const Authority& authority_;
  PeerTable& peers_;
  SessionTable& sessions_;
  ShardLinks& links_;
  ReadQueue reads_;
  std::map<std::uint64_t, Round> rounds_;  // By number, which is that of their requests.
  std::set<RequestKey> request_keys_;      // Those of rounds_.
  std::uint64_t last_round_number_ = 0;
  Instant next_check_time_;
};

}  // namespace nimbara::shard
