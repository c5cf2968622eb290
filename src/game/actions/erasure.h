// The removal of players' personal data from objects. docs/operations/erasure.md lists what that
// is.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Returns the object's data without the personal data of `characters`, or nothing if it has none.
// `root` is its outermost holder, or the object itself.
[[nodiscard]] std::optional<proto::ObjectData> remove_personal_data(
    const Content& content, const std::set<ObjectId>& characters, const Object& object,
    ObjectId root);

// Applies remove_personal_data to the actor and its contents, and logs out an erased character.
// Returns false if further contents need another transaction.
[[nodiscard]] bool erase_personal_data(Transaction& transaction,
                                       const proto::StaffCommand::Erase& command);

}  // namespace nimbara::game
