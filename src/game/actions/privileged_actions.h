// The rules of the privileged actions with the same names. They throw Refusal.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

void require_in_bounds(const Transaction& transaction, const Pose& pose);
// Returns whether the world defines `instance`, or the node's InstanceTable has it.
[[nodiscard]] bool has_instance(const Transaction& transaction, InstanceId instance);
// Requires has_instance, or that `occupant` is already in `instance` and that is not deleted.
void require_instance(const Transaction& transaction, InstanceId instance, ObjectId occupant);
// For a price or for cash that is created.
void require_valid_amount(std::int64_t amount);

void teleport(Transaction& transaction, const Object& target, const Pose& destination);
// For the destination of a spawn point or a portal, above which an edit may have raised the floor.
void teleport_above_floor(Transaction& transaction, const Object& target, Pose destination);
// Sets where the action `enter` leads from a door or a prop. Without `destination` it leads
// nowhere.
void set_portal_destination(Transaction& transaction, const Object& portal,
                            const std::optional<Pose>& destination);
void set_route(Transaction& transaction, const Object& npc, const proto::Route& route);
// `holder` receives an item, and is ignored for other kinds. Returns the new id.
ObjectId create_object(Transaction& transaction, const Object& holder,
                       const proto::Action::CreateObject& request);
void delete_object(Transaction& transaction, const Object& target);
void set_script_cost(Transaction& transaction, const Object& target, std::uint32_t cost_us);

}  // namespace nimbara::game
