// Asks all shards for the loans in which a borrower has changed what a search shows. No feed has
// such a change until the loan's restore, but the other changes of its transaction may arrive
// first.
#pragma once

#include <deque>
#include <memory>

#include "core/process.h"
#include "objects/object.h"
#include "simulation/writer/query_scheduler.h"

namespace nimbara::simulation {

// The searches of a session share its queries, of which at most one is in flight.
class ChangedLoanTracker {
 public:
  // `root` is as in make_loan_change_entries.
  using Filter = std::function<bool(MessageId loan, const Object& root)>;

  ChangedLoanTracker(Environment& environment, QueryScheduler& queries)
      : environment_(environment), queries_(queries) {}

  // Returns a time after `save_time` by which the lenders had restored each change that was saved
  // by `save_time` and passes `filter`. If none is known, `poll` asks again.
  [[nodiscard]] std::optional<Instant> request_restore_time(Instant save_time,
                                                            const Filter& filter);
  // Call it before QueryScheduler::poll. Returns the time of the next work.
  [[nodiscard]] Instant poll();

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

  void record_page(const proto::IndexPage& page);

  Environment& environment_;
  QueryScheduler& queries_;
  std::unique_ptr<QueryScheduler::Request> request_;
  Instant request_time_ = Instant::min();  // That of the latest request.
  bool needs_round_ = false;
  std::deque<Round> rounds_;               // The recent answered ones, oldest first.
  std::map<std::string, Change> changes_;  // By IndexEntry.key.
};

}  // namespace nimbara::simulation
