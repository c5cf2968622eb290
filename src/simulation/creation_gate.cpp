#include "simulation/creation_gate.h"

#include "game/objects.h"
#include "protocol/districts.h"
#include "script/saved_state.h"

namespace nimbara::simulation {
namespace {

// The log allocates only the ids of placements and characters.
bool has_log_id(ObjectId id) {
  return id == make_object_id(get_object_shard(id), {}, get_object_counter(id));
}

bool is_placement(const Object& root) {
  return has_log_id(root.id) && game::get_kind(root) != proto::KIND_PLAYER_CHARACTER;
}

}  // namespace

void CreationGate::refresh_root(const Object& root, Cause cause) {
  if (cause == Cause::change && !context_.has_partial_edit() && !has_root(root.id)) return;
  if (awaits_on_create(root)) {
    states_.try_emplace(root.id, State::independent);
  } else {
    states_.erase(root.id);
  }
}

void CreationGate::record_dependency(ObjectId id) {
  if (const auto entry = states_.find(id); entry != states_.end()) entry->second = State::dependent;
}

bool CreationGate::blocks_on_create(ObjectId id) const {
  const auto entry = states_.find(id);
  return entry != states_.end() && entry->second == State::independent;
}

// Until a placement's scripts have loaded, it is unknown whether they have an on_create for it.
bool CreationGate::awaits_on_create(const Object& root) const {
  const proto::ScriptState state = script::get_script_state(root);
  const script::Runtime* runtime = context_.scripts.get_runtime();
  return (runtime != nullptr && runtime->needs_initialization(root, state)) ||
         (is_placement(root) && !state.is_initialized() &&
          state.definition_version() > context_.scripts.get_definition_version());
}

bool CreationGate::is_borrowed_before_creation(ObjectId id) const {
  const MessageId loan = has_log_id(id) ? loans_.find_loan(id) : MessageId{};
  if (loan == MessageId{}) return false;
  for (const proto::Object& lent : loans_.get_entries().at(loan).message->loan().roots()) {
    if (ObjectId{lent.id()} == id)
      return lent.data().kind() != proto::KIND_PLAYER_CHARACTER &&
             awaits_on_create(from_proto(lent));
  }
  return false;
}

}  // namespace nimbara::simulation
