// Finds out whether an object exists in any shard. Unlike a lookup by tombstones, it finds items.
// docs/internals/districts.md has the protocol.
#pragma once

#include "log/districts/existence_reporter.h"
#include "log/peers/shard_links.h"

namespace nimbara::shard {

// A deposed leader, whose state may lack an existing object, has stepped down by then.
inline constexpr Duration absence_confirmation_delay = 3s;

class ObjectSearcher {
 public:
  using SearchKey = std::uint64_t;  // A KeyClaim.id.
  struct SearchResult {
    bool is_found = false;
  };

  ObjectSearcher(Environment& environment, const Authority& authority, ShardLinks& links,
                 RecordProposer& proposer)
      : environment_(environment),
        authority_(authority),
        links_(links),
        proposer_(proposer),
        reporter_(authority, proposer) {}

  // Repeat the call until it has a result, which was true at some time since the first call.
  // Before it returns an absence, it proposes an ObserveShard for each answer.
  [[nodiscard]] std::optional<SearchResult> poll_search(SearchKey key, ObjectId id);

  void handle_query(ConnectionId connection, ShardId source, const proto::ExistenceQuery& query);
  void handle_answer(ShardId source, const proto::ExistenceAnswer& answer);
  void handle_applied(const proto::Record& record, const ApplyResult& result) {
    reporter_.handle_applied(record, result);
  }
  // Discards every answer so far.
  void restart_searches() { searches_.clear(); }
  void erase_abandoned_searches(Instant now);

 private:
  using Absences = std::map<ShardId, std::int64_t>;  // ExistenceAnswer.absent_since_us.
  struct Search {
    proto::ExistenceQuery query;
    Instant start_time;
    Instant query_time;
    Absences absences;  // The absences of the current round.
    Absences previous_absences;
    std::map<ShardId, LogIndex> answer_indexes;  // The indexes of the other shards.
    std::optional<SearchResult> result;
    bool is_used = true;
  };

  void send_queries(Search& search);
  // Returns true if it has started the next round.
  bool record_answer(Search& search, ShardId source, const proto::ExistenceAnswer& answer);

  Environment& environment_;
  const Authority& authority_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  ExistenceReporter reporter_;
  std::map<SearchKey, Search> searches_;
  std::uint64_t last_round_ = 0;
  Instant next_expiry_time_;
};

}  // namespace nimbara::shard
