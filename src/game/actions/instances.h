// Creating and deleting copies of an instance template, and removing the occupants of a deleted
// one.
//
// The registry is one account of the city. A transaction changes the InstanceTable only while it
// has that account and a complete copy of the table, which serializes the changes.
#pragma once

#include "game/space/instance_table.h"

namespace nimbara::game {

inline constexpr const char* instance_registry_key = "nimbara:instances";
inline constexpr const char* eviction_transaction_name = "script_eviction";

// Returns the result of InstanceTable::count_changes for a complete table.
[[nodiscard]] std::uint64_t get_instance_change_count(const Object& registry);

// Both require a complete table.
[[nodiscard]] InstanceId create_instance(Transaction& transaction, ObjectId registry,
                                         InstanceId instance_template);
// Returns false unless `instance` is an existing copy.
bool delete_instance(Transaction& transaction, ObjectId registry, InstanceId instance);

// If `root` still is in a deleted instance, moves its group to the template's exit. With
// `may_delete` it deletes `root` instead, unless a member is a character or a player vehicle, or
// has money, items or a unique key.
void evict_group(Transaction& transaction, ObjectId root, bool may_delete);

}  // namespace nimbara::game
