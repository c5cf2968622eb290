#include "script/runtime/presence.h"

#include <algorithm>

#include "game/actions/presence_queue.h"
#include "protocol/codec/conversions.h"
#include "script/bindings/saved_state.h"
#include "script/sandbox/limits.h"

namespace nimbara::script {
namespace {

// It suffices for a full queue and a step between two points with the most zones that world files
// allow. A world that an earlier release saved may have more.
constexpr std::size_t max_state_byte_count = 40'960;
constexpr std::size_t max_element_byte_count = 128;
// The instance of a saved pose that represents a logout. It has no zones.
constexpr InstanceId offline_instance{UINT32_MAX};

// Without capacity the queue is full even after its next handler, so the character stands still.
bool has_zone_change_capacity(const proto::PresenceState& state) {
  return game::count_bytes(state.changes()) <
             game::max_presence_queue_byte_count + max_element_byte_count ||
         state.ByteSizeLong() < max_state_byte_count;
}

// Beyond max_ordered_change_byte_count the queue grows by at most one element per zone.
void queue_change(proto::PresenceState& state, PresenceChange change) {
  auto& changes = *state.mutable_changes();
  const auto predecessor = std::find_if(changes.rbegin(), changes.rend(), [&](const auto& queued) {
    return queued.zone() == change.zone();
  });
  if (predecessor != changes.rend()) {
    // Two changes of one direction had an opposite one between them, which had no handler.
    const bool repeats_direction =
        (predecessor->is_entry() == change.is_entry()) == (predecessor->successor_count() % 2 == 0);
    if (repeats_direction) predecessor->set_successor_count(predecessor->successor_count() + 1);
    // As a successor, the change overtakes the elements that follow its predecessor.
    if (predecessor == changes.rbegin() ||
        game::count_bytes(state.changes()) > max_ordered_change_byte_count) {
      predecessor->set_successor_count(predecessor->successor_count() + 1);
      predecessor->set_definition_version(
          std::max(predecessor->definition_version(), change.definition_version()));
      return;
    }
  }
  changes.Add(std::move(change));
}

}  // namespace

HandlerType get_handler_type(const PresenceChange& change) {
  if (change.zone().empty()) return change.is_entry() ? HandlerType::login : HandlerType::logout;
  return change.is_entry() ? HandlerType::zone_enter : HandlerType::zone_leave;
}

void remove_presence_change(proto::PresenceState& state, int index) {
  PresenceChange& change = *state.mutable_changes(index);
  if (change.successor_count() == 0) return state.mutable_changes()->DeleteSubrange(index, 1);
  change.set_is_entry(!change.is_entry());
  change.set_successor_count(change.successor_count() - 1);
}

PresenceRules::PresenceRules(const game::Content& content, const HandlerTable& handlers,
                             std::uint64_t definition_version)
    : handlers_(handlers), definition_version_(definition_version) {
  for (const proto::Zone& zone : content.get_message().zones()) {
    if (!handlers.find(HandlerType::zone_enter, zone.name()).empty() ||
        !handlers.find(HandlerType::zone_leave, zone.name()).empty()) {
      zones_.push_back({zone.name(), InstanceId{zone.instance()}, from_proto(zone.area()),
                        zone.has_min_z() ? zone.min_z() : INT32_MIN,
                        zone.has_max_z() ? zone.max_z() : INT32_MAX});
    }
  }
  std::ranges::sort(zones_, {}, &Zone::name);
}

std::int64_t PresenceRules::get_clearance(const Pose& pose) const {
  const std::int64_t x = pose.position.x;
  const std::int64_t y = pose.position.y;
  const std::int64_t z = pose.position.z;
  std::int64_t clearance = std::numeric_limits<std::int64_t>::max();
  for (const auto& [name, instance, area, min_z, max_z] : zones_) {
    if (instance != pose.instance) continue;
    // Positive outside the zone.
    const std::int64_t distance = std::max({area.min_x - x, x + 1 - area.max_x, area.min_y - y,
                                            y + 1 - area.max_y, min_z - z, z + 1 - max_z});
    clearance = std::min(clearance, distance > 0 ? distance - 1 : -distance);
  }
  return clearance;
}

std::vector<std::string> PresenceRules::find_zones(const Pose& pose) const {
  std::vector<std::string> names;
  for (const auto& [name, instance, area, min_z, max_z] : zones_) {
    if (instance == pose.instance && area.contains(pose.position) && pose.position.z >= min_z &&
        pose.position.z < max_z) {
      names.push_back(name);
    }
  }
  return names;
}

PresenceUpdate PresenceRules::update_state(const Object& character,
                                           proto::ServerState& state) const {
  PresenceUpdate update;
  proto::PresenceState& saved = *state.mutable_presence();
  auto& poses = *state.mutable_zone_change_poses();
  while (!poses.empty() &&
         record_changes({find_zones(from_proto(poses[0])), saved.login_epoch()}, saved, update)) {
    poses.erase(poses.begin());
    update.has_changed = true;
  }
  const bool is_online = character.layers != 0;
  const Pose pose = is_online ? character.pose : Pose{.instance = offline_instance};
  // A later definition may have other zones.
  const bool are_zones_known = !is_online || get_required_version(state) <= definition_version_;
  const Presence presence{are_zones_known && poses.empty()
                              ? find_zones(pose)
                              : std::vector(saved.zones().begin(), saved.zones().end()),
                          is_online ? character.data->input().login_epoch() : 0};
  const bool has_capacity = record_changes(presence, saved, update);
  if (are_zones_known &&
      (poses.empty() ? !has_capacity
                     : find_zones(pose) != find_zones(from_proto(*poses.rbegin())))) {
    poses.Add(to_proto(pose));
    update.has_changed = true;
  }
  return update;
}

// The order is: leave zones, log out, log in, enter zones.
bool PresenceRules::record_changes(const Presence& presence, proto::PresenceState& state,
                                   PresenceUpdate& update) const {
  std::vector<std::string>& changed_zones = update.changed_zones;
  const auto record_change = [&](const std::string& zone, bool is_entry) {
    changed_zones.push_back(zone);
    PresenceChange change;
    change.set_zone(zone);
    change.set_is_entry(is_entry);
    change.set_definition_version(definition_version_);
    if (!handlers_.find(get_handler_type(change), zone).empty())
      queue_change(state, std::move(change));
  };
  std::vector<std::string> left_zones;
  std::vector<std::string> entered_zones;
  auto& zones = *state.mutable_zones();
  std::ranges::set_difference(state.zones(), presence.zones, std::back_inserter(left_zones));
  std::ranges::set_difference(presence.zones, state.zones(), std::back_inserter(entered_zones));
  for (const std::string& zone : left_zones) {
    if (!has_zone_change_capacity(state)) break;
    record_change(zone, /*is_entry=*/false);
    zones.erase(std::find(zones.begin(), zones.end(), zone));
  }
  if (state.login_epoch() != 0 && state.login_epoch() != presence.login_epoch) {
    record_change("", /*is_entry=*/false);
    state.clear_login_epoch();
  }
  if (state.login_epoch() == 0 && presence.login_epoch != 0 &&
      (handlers_.has_any(HandlerType::login) || handlers_.has_any(HandlerType::logout))) {
    record_change("", /*is_entry=*/true);
    state.set_login_epoch(presence.login_epoch);
  }
  for (const std::string& zone : entered_zones) {
    if (!has_zone_change_capacity(state)) break;
    record_change(zone, /*is_entry=*/true);
    state.add_zones(zone);
  }
  if (!changed_zones.empty()) {
    std::sort(zones.begin(), zones.end());
    state.set_definition_version(std::max(state.definition_version(), definition_version_));
    update.has_changed = true;
  }
  return std::ranges::equal(zones, presence.zones);
}

}  // namespace nimbara::script
