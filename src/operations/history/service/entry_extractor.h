// Derives the history's entries from a record.
#pragma once

#include "authority/apply/authority.h"
#include "operations/history/database/entry.h"

namespace nimbara::history {

// Visits a `transfer.create` for each item, and each other object with cash, that the log itself
// has created in the accepted `record`. `store` is the state after it.
void visit_log_creations(const proto::Record& record, const ApplyResult& result,
                         const ObjectStore& store, const std::function<void(Entry)>& visit);

// Holders, amounts and positions are those at the moment of each operation.
class EntryExtractor {
 public:
  // An OperationObserver. `operation` is not checked yet.
  void observe_operation(const proto::Transaction& transaction, const proto::Operation& operation,
                         const ObjectStore& store);
  // Returns the entries of the accepted `batch` in order, without their log position and time.
  // `store` is the state after it.
  [[nodiscard]] std::vector<Entry> take_entries(const proto::Batch& batch,
                                                const ObjectStore& store);
  void drop_entries();

 private:
  struct DerivedEntry {
    const proto::Transaction* transaction = nullptr;
    Entry entry;
  };

  // Returns Entry::causing_player for `transaction`, and passes it on to the messages that it
  // sends and the roots that it creates.
  ObjectId track_causing_player(const proto::Transaction& transaction, const ObjectStore& store);

  std::vector<DerivedEntry> entries_;
  // The causing players of the pending messages. It is not saved: without an element, the handler's
  // actor is charged.
  HashMap<MessageId, ObjectId> causing_players_;
  HashMap<ObjectId, ObjectId> creating_players_;  // Likewise for the on_create of new roots.
  // The payloads of the transactions that execute a staff return.
  HashMap<const proto::Transaction*, std::string> return_marks_;
};

}  // namespace nimbara::history
