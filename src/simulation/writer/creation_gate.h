// The roots that await their on_create. Nothing may access them, because on_create could overwrite
// a change. Two such handlers that need each other's roots would then deadlock, so a root whose
// handler has waited for another object is accessible to the other roots of the gate.
#pragma once

#include "objects/object.h"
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
  // Call it when a handler of `id` has to wait for another object.
  void record_dependency(ObjectId id);

  [[nodiscard]] bool has_root(ObjectId id) const { return entries_.contains(id); }
  // Returns whether the on_create of `id` may be part of an edit. That excludes the roots that the
  // partition has created since the last edit, because a script may create some in every step.
  [[nodiscard]] bool is_edit_work(ObjectId id) const;
  [[nodiscard]] bool has_edit_work() const;
  // Returns whether a TargetRequest for `id` must wait. The leader answers STATUS_MISSING for a
  // root whose creation it has not received.
  [[nodiscard]] bool blocks_target_request(ObjectId id) const;
  // Returns whether an action or a handler of `requester` must wait for the on_create of `id`, an
  // owned or borrowed root.
  [[nodiscard]] bool blocks_access(ObjectId id, ObjectId requester) const {
    if (has_root(requester)) return id != requester && blocks_on_create(id);
    return has_root(id) || is_borrowed_before_creation(id);
  }
  // Returns whether even the on_create of another root of a gate must wait for that of `id`.
  [[nodiscard]] bool blocks_on_create(ObjectId id) const;

 private:
  enum class State : std::uint8_t { independent, dependent };
  struct Entry {
    State state = State::independent;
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
