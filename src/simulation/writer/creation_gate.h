// The roots that await their on_create. Nothing may access them, because on_create could overwrite
// a change. Such handlers would deadlock if their waits formed a cycle, so one root of each cycle
// is accessible to the handler that waits for it.
//
// A cycle can span nodes and shards. Each wait therefore passes the ids of the waiting roots on to
// its target, which keeps those of a higher rank than its own. Only the highest id of a cycle
// travels around it, as in the election algorithm of Chang and Roberts.
#pragma once

#include <set>

#include "objects/object_store.h"
#include "simulation/writer/loan_table.h"
#include "simulation/writer/session_context.h"

namespace nimbara::simulation {

// It saves nothing: the next owner of a root examines it again.
class CreationGate {
 public:
  enum class Cause : std::uint8_t { adoption, change, creation, reload };

  CreationGate(const SessionContext& context, LoanTable& loans)
      : context_(context), loans_(loans) {}

  void refresh_root(const Object& root, Cause cause);
  void release_root(ObjectId id) { entries_.erase(id); }
  // `requester` is a root of the gate, whose handler waits for `target`.
  [[nodiscard]] proto::CreationWait describe_wait(ObjectId requester, ObjectId target) const;
  // Does nothing unless `id`, which delays `wait`, is a root of the gate.
  void record_wait(ObjectId id, const proto::CreationWait& wait);
  void record_order(const ObjectStore& store, const proto::HandoffOrder& order);

  [[nodiscard]] bool has_root(ObjectId id) const { return entries_.contains(id); }
  // Returns whether the on_create of `id` may be part of an edit. That excludes the roots that the
  // partition has created since the last edit, because a script may create some in every step.
  [[nodiscard]] bool is_edit_work(ObjectId id) const;
  [[nodiscard]] bool has_edit_work() const;
  // Returns whether a TargetRequest for `id` must wait. The leader answers STATUS_MISSING for a
  // root whose creation it has not received.
  [[nodiscard]] bool blocks_target_request(ObjectId id) const { return is_created_locally(id); }
  [[nodiscard]] bool is_created_locally(ObjectId id) const;
  // Returns whether an action or a handler of `requester` must wait for the on_create of `id`, an
  // owned or borrowed root.
  [[nodiscard]] bool blocks_access(ObjectId id, ObjectId requester) const;
  // Returns whether `order` must wait for an on_create. Each handoff would restart that handler.
  [[nodiscard]] bool blocks_order(const ObjectStore& store, const proto::HandoffOrder& order) const;

 private:
  struct Entry {
    std::set<ObjectId> higher_waiters;
    bool has_waiter = false;  // A root without one is in no cycle.
    bool is_edit_work = false;
    bool is_created_locally = false;
  };

  [[nodiscard]] bool awaits_on_create(const Object& root) const;
  [[nodiscard]] bool is_borrowed_before_creation(ObjectId id) const;

  const SessionContext& context_;
  LoanTable& loans_;
  HashMap<ObjectId, Entry> entries_;
};

}  // namespace nimbara::simulation
