#include "simulation/writer/creation_gate.h"

#include <algorithm>

#include "game/transaction/objects.h"
#include "script/bindings/saved_state.h"

namespace nimbara::simulation {

void CreationGate::refresh_root(const Object& root, Cause cause) {
  const bool may_be_edit_work =
      cause == Cause::adoption || cause == Cause::reload || context_.has_partial_edit();
  if (!may_be_edit_work && cause == Cause::change && !has_root(root.id)) return;
  if (awaits_on_create(root)) {
    Entry& entry = entries_[root.id];
    entry.is_edit_work |= may_be_edit_work;
    entry.is_created_locally |= cause == Cause::creation;
  } else {
    entries_.erase(root.id);
  }
}

void CreationGate::record_dependency(ObjectId id) {
  if (const auto entry = entries_.find(id); entry != entries_.end())
    entry->second.state = State::dependent;
}

bool CreationGate::is_edit_work(ObjectId id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.is_edit_work;
}

bool CreationGate::has_edit_work() const {
  return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.is_edit_work; });
}

bool CreationGate::blocks_target_request(ObjectId id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.is_created_locally;
}

bool CreationGate::blocks_on_create(ObjectId id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.state == State::independent;
}

// Until a root's scripts have loaded, it is unknown whether they have an on_create for it.
bool CreationGate::awaits_on_create(const Object& root) const {
  const proto::ScriptState state = script::get_script_state(root);
  const script::Runtime* runtime = context_.scripts.get_runtime();
  return (runtime != nullptr && runtime->needs_initialization(root, state)) ||
         (game::get_kind(root) != proto::KIND_PLAYER_CHARACTER && !state.is_initialized() &&
          state.definition_version() > context_.scripts.get_definition_version());
}

bool CreationGate::is_borrowed_before_creation(ObjectId id) const {
  const MessageId loan = loans_.find_loan(id);
  if (loan == MessageId{}) return false;
  for (const proto::Object& lent : loans_.get_entries().at(loan).message->loan().roots()) {
    if (ObjectId{lent.id()} == id) return awaits_on_create(from_proto(lent));
  }
  return false;
}

}  // namespace nimbara::simulation
