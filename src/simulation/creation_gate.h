// The roots that awaited their on_create when the partition adopted them or loaded an edit, until
// that handler has run. Nothing may access them meanwhile, because on_create could overwrite a
// change. Two such handlers that need each other's roots would then deadlock, so a root whose
// handler has waited for another object is accessible to the other roots of the gate.
#pragma once

#include "authority/object.h"
#include "simulation/loan_table.h"
#include "simulation/session_context.h"

namespace nimbara::simulation {

// It saves nothing: the next owner of a root examines it again.
class CreationGate {
 public:
  enum class Cause : std::uint8_t { adoption, change, reload };

  CreationGate(const SessionContext& context, LoanTable& loans)
      : context_(context), loans_(loans) {}

  void refresh_root(const Object& root, Cause cause);
  void release_root(ObjectId id) { states_.erase(id); }
  // Call it when a handler of `id` has to wait for another object.
  void record_dependency(ObjectId id);

  [[nodiscard]] bool is_empty() const { return states_.empty(); }
  [[nodiscard]] bool has_root(ObjectId id) const { return states_.contains(id); }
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

  [[nodiscard]] bool awaits_on_create(const Object& root) const;
  [[nodiscard]] bool is_borrowed_before_creation(ObjectId id) const;

  const SessionContext& context_;
  LoanTable& loans_;
  HashMap<ObjectId, State> states_;
};

}  // namespace nimbara::simulation
