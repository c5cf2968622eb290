// The roots of one partition whose on_create an edit has caused, until that handler has run. Only
// other such handlers may access them meanwhile, because on_create could overwrite a change.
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
  void release_root(ObjectId id) { root_ids_.erase(id); }

  [[nodiscard]] bool is_empty() const { return root_ids_.empty(); }
  [[nodiscard]] bool has_root(ObjectId id) const { return root_ids_.contains(id); }
  // Returns whether an action or a handler of `requester` must wait for the on_create of `id`, an
  // owned or borrowed root.
  [[nodiscard]] bool blocks_access(ObjectId id, ObjectId requester) const {
    return (has_root(id) || is_borrowed_before_creation(id)) && !has_root(requester);
  }

 private:
  [[nodiscard]] bool awaits_on_create(const Object& root) const;
  [[nodiscard]] bool is_borrowed_before_creation(ObjectId id) const;

  const SessionContext& context_;
  LoanTable& loans_;
  HashSet<ObjectId> root_ids_;
};

}  // namespace nimbara::simulation
