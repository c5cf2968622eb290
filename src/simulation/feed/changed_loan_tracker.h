// Asks all shards for the loans in which a borrower has changed what a search shows. No feed has
// such a change until the loan's restore, but the other changes of its transaction may arrive
// first. It asks each leader itself, so a search needs no link between two shards.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "core/request_tracker.h"
#include "objects/object.h"
#include "protocol/index.pb.h"
#include "protocol/peer.pb.h"

namespace nimbara::simulation {

// The searches of a node share its rounds, of which at most one is in flight.
class ChangedLoanTracker {
 public:
  using Sender = std::function<void(ShardId, const proto::ToReplica&)>;
  // `root` is as in make_loan_change_entries.
  using Filter = std::function<bool(MessageId loan, const Object& root)>;

  explicit ChangedLoanTracker(Sender send) : send_(std::move(send)) {}

  void set_shard_count(std::size_t shard_count) { pages_.resize(shard_count); }
  // Returns a time after `save_time` by which the lenders had restored each change that was saved
  // by `save_time` and passes `filter`. If none is known, it asks again.
  [[nodiscard]] std::optional<Instant> request_restore_time(Instant save_time, const Filter& filter,
                                                            Instant now);
  void handle_page(ShardId shard, const proto::ShardPage& page, Instant now);
  void handle_leader_change(ShardId shard) { requests_.restart_destination(shard); }

 private:
  struct Round {
    Instant request_time;
    Instant reply_time;
  };
  struct Change {
    Object root;
    Instant first_request_time;           // That of the first round that has listed it.
    std::optional<Instant> restore_time;  // The reply_time of the first later round that has not.
  };

  // Starts a round, or repeats the overdue requests of the one in flight.
  void request_round(Instant now);
  void start_round(Instant now);
  void send_due_requests(Instant now);
  void record_page(const proto::IndexPage& page, Instant now);

  Sender send_;
  bool is_in_flight_ = false;
  // These are of the latest round.
  std::uint64_t request_number_ = 0;
  Instant request_time_ = Instant::min();
  RequestTracker<ShardId> requests_{{.credit_count = 1, .initial_timeout = 1s, .max_timeout = 2s},
                                    /*jitter_seed=*/1};
  std::vector<proto::ShardPage> pages_;         // By shard.
  std::vector<std::uint64_t> earlier_indexes_;  // As in covers_all_transfers.

  std::deque<Round> rounds_;               // The recent answered ones, oldest first.
  std::map<std::string, Change> changes_;  // By IndexEntry.key.
};

}  // namespace nimbara::simulation
