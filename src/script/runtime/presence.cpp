#include "script/runtime/presence.h"

#include <algorithm>

#include "game/actions/presence_queue.h"
#include "game/transaction/presence_reserve.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/instance_ids.h"
#include "script/bindings/saved_state.h"
#include "script/sandbox/limits.h"

namespace nimbara::script {
namespace {

// It suffices for a full queue and a step between two points with the most zones that world files
// allow. A world that an earlier release saved may have more.
constexpr std::size_t max_state_byte_count = 40'960;
constexpr std::size_t max_element_byte_count = 128;
// Limits the size of the server section. The rest of the reserve is for poses and logins.
constexpr std::size_t max_queueing_byte_count =
    game::max_unreserved_byte_count + game::presence_reserve_byte_count / 4;
// Represents a logout. An area excludes its maximum edges, so no zone has this position.
constexpr Pose offline_pose{InstanceId{UINT32_MAX}, {INT32_MAX, INT32_MAX, 0}};

// Both ranges are ascending.
std::vector<std::string> subtract_zones(const auto& zones, const auto& excluded_zones) {
  std::vector<std::string> difference;
  std::ranges::set_difference(zones, excluded_zones, std::back_inserter(difference));
  return difference;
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
  std::set<std::uint32_t> template_ids;
  for (const proto::Content::Instance& instance : content.get_message().instances()) {
    if (instance.is_template()) template_ids.insert(instance.id());
  }
  for (const proto::Zone& zone : content.get_message().zones()) {
    if (!handlers.find(HandlerType::zone_enter, zone.name()).empty() ||
        !handlers.find(HandlerType::zone_leave, zone.name()).empty()) {
      zones_.push_back({zone.name(), InstanceId{zone.instance()}, from_proto(zone.area()),
                        zone.has_min_z() ? zone.min_z() : INT32_MIN,
                        zone.has_max_z() ? zone.max_z() : INT32_MAX,
                        template_ids.contains(zone.instance())});
    }
  }
  std::ranges::sort(zones_, {}, &Zone::name);
}

bool PresenceRules::Zone::applies_to_instance(InstanceId other) const {
  return other == instance || (is_in_template && get_range_template(other) == instance);
}

std::int64_t PresenceRules::get_clearance(const Pose& pose) const {
  const std::int64_t x = pose.position.x;
  const std::int64_t y = pose.position.y;
  const std::int64_t z = pose.position.z;
  std::int64_t clearance = std::numeric_limits<std::int64_t>::max();
  for (const Zone& zone : zones_) {
    if (!zone.applies_to_instance(pose.instance)) continue;
    const Rectangle& area = zone.area;
    // Positive outside the zone.
    const std::int64_t distance =
        std::max({area.min_x - x, x + 1 - area.max_x, area.min_y - y, y + 1 - area.max_y,
                  zone.min_z - z, z + 1 - zone.max_z});
    clearance = std::min(clearance, distance > 0 ? distance - 1 : -distance);
  }
  return clearance;
}

std::vector<std::string> PresenceRules::find_zones(const Pose& pose) const {
  std::vector<std::string> names;
  for (const Zone& zone : zones_) {
    if (zone.applies_to_instance(pose.instance) && zone.area.contains(pose.position) &&
        pose.position.z >= zone.min_z && pose.position.z < zone.max_z) {
      names.push_back(zone.name);
    }
  }
  return names;
}

// Queues changes in one character's PresenceState, as far as its server section has capacity.
class PresenceRules::Recorder {
 public:
  Recorder(const PresenceRules& rules, const Object& character, proto::ServerState& section,
           PresenceUpdate& update)
      : rules_(rules), state_(*section.mutable_presence()), update_(update) {
    const std::size_t saved_byte_count = character.data->server_state().size();
    other_byte_count_ =
        saved_byte_count -
        std::min(saved_byte_count,
                 state_.ByteSizeLong() + game::count_bytes(section.zone_change_poses()));
  }

  // Returns whether every change up to `presence` fits. The order is: leave zones, log out, log in,
  // enter zones.
  bool record_changes(const Presence& presence) {
    auto& zones = *state_.mutable_zones();
    for (const std::string& zone : subtract_zones(zones, presence.zones)) {
      if (!has_queue_capacity()) break;
      record_change(zone, /*is_entry=*/false);
      zones.erase(std::find(zones.begin(), zones.end(), zone));
    }
    if (state_.login_epoch() != 0 && state_.login_epoch() != presence.login_epoch) {
      record_change("", /*is_entry=*/false);
      state_.clear_login_epoch();
    }
    if (state_.login_epoch() == 0 && presence.login_epoch != 0 &&
        (rules_.handlers_.has_any(HandlerType::login) ||
         rules_.handlers_.has_any(HandlerType::logout))) {
      record_change("", /*is_entry=*/true);
      state_.set_login_epoch(presence.login_epoch);
    }
    for (const std::string& zone : subtract_zones(presence.zones, zones)) {
      if (!has_queue_capacity() || !has_name_capacity()) break;
      record_change(zone, /*is_entry=*/true);
      state_.add_zones(zone);
    }
    std::sort(zones.begin(), zones.end());
    return std::ranges::equal(zones, presence.zones);
  }

  // Queues both changes of each zone that the character has left before its name could be saved.
  // Returns whether all fit.
  bool pass_zones(const std::vector<std::string>& former_zones,
                  const std::vector<std::string>& next_zones) {
    if (!has_queue_capacity()) return false;
    for (const std::string& zone :
         subtract_zones(subtract_zones(former_zones, next_zones), state_.zones())) {
      if (zone <= state_.last_passed_zone()) continue;
      if (!has_queue_capacity()) return false;
      record_change(zone, /*is_entry=*/true);
      record_change(zone, /*is_entry=*/false);
      state_.set_last_passed_zone(zone);
    }
    state_.clear_last_passed_zone();
    return true;
  }

 private:
  // Without capacity the queue is full even after its next handler, so the character stands still,
  // or the section is full, and the character saves poses.
  [[nodiscard]] bool has_queue_capacity() const {
    const std::size_t byte_count = state_.ByteSizeLong();
    return other_byte_count_ + byte_count < max_queueing_byte_count &&
           (byte_count < max_state_byte_count ||
            game::count_bytes(state_.changes()) <
                game::max_presence_queue_byte_count + max_element_byte_count);
  }
  [[nodiscard]] bool has_name_capacity() const {
    std::size_t byte_count = 0;
    for (const std::string& zone : state_.zones()) byte_count += zone.size() + 2;
    return byte_count < max_state_byte_count &&
           other_byte_count_ + byte_count + 2 * max_element_byte_count <
               game::max_unreserved_byte_count;
  }
  void record_change(const std::string& zone, bool is_entry) {
    update_.changed_zones.push_back(zone);
    update_.has_changed = true;
    state_.set_definition_version(
        std::max(state_.definition_version(), rules_.definition_version_));
    PresenceChange change;
    change.set_zone(zone);
    change.set_is_entry(is_entry);
    change.set_definition_version(rules_.definition_version_);
    if (!rules_.handlers_.find(get_handler_type(change), zone).empty())
      queue_change(state_, std::move(change));
  }

  const PresenceRules& rules_;
  proto::PresenceState& state_;
  PresenceUpdate& update_;
  std::size_t other_byte_count_;  // The size of the server section, without `state_` and the poses.
};

PresenceUpdate PresenceRules::update_state(const Object& character,
                                           proto::ServerState& state) const {
  PresenceUpdate update;
  Recorder recorder(*this, character, state, update);
  const proto::PresenceState& saved = state.presence();
  auto& poses = *state.mutable_zone_change_poses();
  for (; !poses.empty(); poses.erase(poses.begin())) {
    const Presence former{find_zones(from_proto(poses[0])), saved.login_epoch()};
    const bool is_queued =
        (saved.last_passed_zone().empty() && recorder.record_changes(former)) ||
        (poses.size() > 1 && recorder.pass_zones(former.zones, find_zones(from_proto(poses[1]))));
    if (!is_queued) break;
    update.has_changed = true;
  }
  const bool is_online = character.layers != 0;
  const Pose pose = is_online ? character.pose : offline_pose;
  // A later definition may have other zones.
  const bool are_zones_known = !is_online || get_required_version(state) <= definition_version_;
  const Presence presence{are_zones_known && poses.empty()
                              ? find_zones(pose)
                              : std::vector(saved.zones().begin(), saved.zones().end()),
                          is_online ? character.data->input().login_epoch() : 0};
  const bool has_capacity = recorder.record_changes(presence);
  if (are_zones_known &&
      (poses.empty() ? !has_capacity
                     : find_zones(pose) != find_zones(from_proto(*poses.rbegin())))) {
    poses.Add(to_proto(pose));
    update.has_changed = true;
  }
  return update;
}

}  // namespace nimbara::script
