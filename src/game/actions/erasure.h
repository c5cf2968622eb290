// The removal of players' personal data from objects. docs/operations/erasure.md lists what that
// is.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Returns whether the object has a unique key that its type's `key_personal_to` assigns to one of
// `characters`.
[[nodiscard]] bool has_personal_key(const Content& content, const std::set<ObjectId>& characters,
                                    const Object& object);
// Returns the object's data without the personal data of `characters`, or nothing if it has none.
// `root` is its outermost holder, or the object itself. `offered_items` is as in
// StaffCommand.Erase.
[[nodiscard]] std::optional<proto::ObjectData> remove_personal_data(
    const Content& content, const std::set<ObjectId>& characters, const Object& object,
    ObjectId root, const std::set<ObjectId>& offered_items = {});
// Returns the items of which a received offer has a personal field, but not that field's subject.
[[nodiscard]] std::set<ObjectId> list_offered_items_without_subject(const Content& content,
                                                                    const Object& object);
// Returns whether `value` names one of `characters`, at any depth.
[[nodiscard]] bool has_reference(const proto::Value& value, const std::set<ObjectId>& characters);
// Returns the characters that the object's `personal_to` fields name.
[[nodiscard]] std::set<ObjectId> list_subjects(const Content& content, const Object& object);

// Applies remove_personal_data to the actor and its contents, and logs out an erased character.
// Returns false if further contents need another transaction.
[[nodiscard]] bool erase_personal_data(Transaction& transaction,
                                       const proto::StaffCommand::Erase& command);

}  // namespace nimbara::game
