// Derives the history's entries from a record.
#pragma once

#include "authority/apply/authority.h"
#include "operations/history/database/entry.h"
#include "operations/history/service/cause_tracker.h"

namespace nimbara::history {

// Visits a `transfer.create` for each item, and each other object with cash, that the log itself
// has created in the accepted `record`. `store` is the state after it.
void visit_log_creations(const proto::Record& record, const ApplyResult& result,
                         const ObjectStore& store, const std::function<void(Entry)>& visit);

// Holders, amounts and positions are those at the moment of each operation. An event without an
// area has the position of its actor at the start of the transaction.
class EntryExtractor {
 public:
  // Returns the observer for the application of `batch`. Both objects must outlive its calls.
  [[nodiscard]] OperationObserver make_observer(const proto::Batch& batch);
  // Returns the entries of the accepted `batch` in order, without their log position and time.
  // `store` is the state after it. Without `causes`, only an actor counts as the causing player.
  [[nodiscard]] std::vector<Entry> take_entries(const proto::Batch& batch, const ObjectStore& store,
                                                CauseTracker* causes = nullptr);
  void drop_entries();

 private:
  struct DerivedEntry {
    const proto::Transaction* transaction = nullptr;
    Entry entry;
  };

  struct Actor {
    std::optional<Location> location;
    bool is_player = false;
  };

  // Returns no value if `store` lacks the transaction's actor.
  [[nodiscard]] static std::optional<Actor> find_actor(const proto::Transaction& transaction,
                                                       const ObjectStore& store);
  // `operation` is not checked yet.
  void observe_operation(const proto::Batch& batch, const proto::Transaction& transaction,
                         const proto::Operation& operation, const ObjectStore& store);

  // By transaction, as of its start. It ends with the last one that has had an operation.
  std::vector<std::optional<Actor>> actors_;
  std::vector<DerivedEntry> entries_;
  std::vector<TimerChange> timer_changes_;
  // The payloads of the transactions that execute a staff return.
  HashMap<const proto::Transaction*, std::string> return_marks_;
};

}  // namespace nimbara::history
