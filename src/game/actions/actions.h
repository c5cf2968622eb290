// Validation and dispatch of a player's actions.
#pragma once

#include <string_view>
#include <vector>

#include "game/transaction/transaction.h"

namespace nimbara::game {

// What an action needs from its parties.
enum class Reach : std::uint8_t {
  nearby,     // The actor's partition, and the interaction radius.
  unlimited,  // The actor's partition.
  remote,     // Only that the party exists.
};

struct ParsedAction {
  proto::Action action;
  std::string name;  // The field name in Action.type.
  // Any other value is the result: the rule does not run, and `parties` is irrelevant.
  proto::ResultCode refusal = proto::RESULT_OK;
  std::vector<ObjectId> parties;  // Action.target, and then AttachObject.parent.
  Reach reach = Reach::nearby;
  // The kind of a remote party that is not in the actor's partition.
  proto::Kind remote_kind = proto::KIND_UNKNOWN;
  bool is_remote_hidden = false;
  bool allows_restrained_actor = false;  // The option of a script's action.
};

[[nodiscard]] ParsedAction parse_action(ObjectId actor, std::string_view bytes, bool is_privileged);

// Runs the action for the transaction's actor. A refused action leaves the transaction without
// operations. The result's sequence is that of the transaction's record.
[[nodiscard]] proto::ActionResult run_action(Transaction& transaction, const ParsedAction& parsed);

}  // namespace nimbara::game
