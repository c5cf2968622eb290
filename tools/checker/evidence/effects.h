// What a transaction does to the state that the game's rules govern.
#pragma once

#include <functional>
#include <set>

#include "tools/checker/evidence/timeline.h"

namespace nimbara::bench {

struct ObjectSnapshot {
  const SavedDetails* details = nullptr;  // Never null; not is_present for an unknown id.
  Vector3 position;
};

using SnapshotLookup = std::function<ObjectSnapshot(ObjectId)>;

// The changes that depend on which stacks the units join.
struct StackChanges {
  std::map<ObjectId, ObjectId> item_destinations;
  std::set<ObjectId> deleted_ids;
  std::size_t created_count = 0;
  // The changes of items that exist before and after.
  std::map<ObjectId, std::int64_t> quantity_changes;
  bool operator==(const StackChanges&) const = default;
};

struct ChatMessage {
  std::string text;  // With the prefix of an emote.
  std::string speaker_name;
  std::string channel;
  ObjectId receiver{};  // Only a reply to a trade offer has one.
  // The area of local chat.
  InstanceId instance{};
  Vector3 center;
  std::uint32_t radius = 0;
  bool operator==(const ChatMessage&) const = default;
};

// A message counts as delivered when it is sent. No map has a change of 0.
struct Effects {
  std::map<ObjectId, std::int64_t> balance_changes;
  // By holder and by the item's state, so that a split or a merge changes nothing.
  std::map<std::pair<ObjectId, std::string>, std::int64_t> unit_changes;
  StackChanges stacks;
  std::set<ObjectId> changed_roots;  // Those that are deleted, or get another quantity.
  bool has_created_root = false;
  std::set<std::string> deleted_keys;
  std::set<std::pair<ObjectId, ObjectId>> added_links;  // The lower id first.
  std::set<std::pair<ObjectId, ObjectId>> removed_links;
  std::set<ObjectId> toggled_doors;
  std::set<ObjectId> toggled_locks;
  std::set<std::pair<ObjectId, std::string>> toggled_memberships;
  std::map<ObjectId, std::int64_t> damage_changes;
  std::vector<ChatMessage> chat_messages;
  std::optional<std::pair<InstanceId, Vector3>> actor_destination;  // Absent if it stays.
  bool operator==(const Effects&) const = default;

  void add_balance(ObjectId id, std::int64_t amount);
  void add_payment(ObjectId payer, ObjectId payee, std::int64_t amount);
  void add_units(ObjectId holder, const proto::ObjectData& item, std::int64_t unit_count);
  void add_damage(ObjectId character, std::int64_t amount);
  void set_actor_destination(const ObjectSnapshot& actor, InstanceId instance, Vector3 position);
};

inline constexpr std::string_view emote_prefix = "/me ";

[[nodiscard]] inline std::pair<ObjectId, ObjectId> make_link(ObjectId first, ObjectId second) {
  return std::minmax(first, second);
}

// A quantity of 0 means one unit, in an item and in an action.
[[nodiscard]] inline std::int64_t get_unit_count(std::int64_t quantity) {
  return quantity == 0 ? 1 : quantity;
}

// Call it before the operations are applied.
[[nodiscard]] Effects summarize_effects(const proto::Transaction& transaction,
                                        const SnapshotLookup& find_snapshot);

}  // namespace nimbara::bench
