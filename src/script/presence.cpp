#include "script/presence.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "script/limits.h"
#include "script/saved_state.h"

namespace nimbara::script {

bool has_unreported_login(const Object& character) {
  const proto::InputState& input = character.data->input();
  if (input.login_nonce() == 0) return false;
  const std::uint64_t reported_epoch = get_script_state(character).login_epoch();
  return reported_epoch != 0 && reported_epoch != input.login_epoch();
}

PresenceRules::PresenceRules(const game::Content& content, const HandlerTable& handlers,
                             std::uint64_t definition_version)
    : handlers_(handlers), definition_version_(definition_version) {
  for (const proto::Zone& zone : content.get_message().zones()) {
    if (!handlers.find(HandlerType::zone_enter, zone.name()).empty() ||
        !handlers.find(HandlerType::zone_leave, zone.name()).empty()) {
      zones_.push_back({zone.name(), InstanceId{zone.instance()}, from_proto(zone.area())});
    }
  }
  std::ranges::sort(zones_, {}, &Zone::name);
}

std::int64_t PresenceRules::get_clearance(const Pose& pose) const {
  const std::int64_t x = pose.position.x;
  const std::int64_t y = pose.position.y;
  std::int64_t clearance = std::numeric_limits<std::int64_t>::max();
  for (const auto& [name, instance, area] : zones_) {
    if (instance != pose.instance) continue;
    // Positive outside the zone.
    const std::int64_t distance =
        std::max({area.min_x - x, x + 1 - area.max_x, area.min_y - y, y + 1 - area.max_y});
    clearance = std::min(clearance, distance > 0 ? distance - 1 : -distance);
  }
  return clearance;
}

// The order is: leave zones, log out, log in, enter zones.
bool PresenceRules::update_state(const Object& character, proto::ScriptState& state) const {
  bool has_changed = false;
  const auto record_change = [&](Trigger::Type type, HandlerType handler, const std::string& name) {
    if (state.triggers_size() >= max_trigger_count) return false;
    if (!handlers_.find(handler, name).empty()) add_trigger(state, type, name, definition_version_);
    return has_changed = true;
  };
  auto& saved_names = *state.mutable_zones();
  // A later definition may have other zones.
  const bool keeps_zones =
      character.layers != 0 && state.definition_version() > definition_version_;
  const std::vector<std::string> names =
      keeps_zones ? std::vector(saved_names.begin(), saved_names.end()) : find_zones(character);
  for (auto name = saved_names.begin(); name != saved_names.end();) {
    const bool has_left = !std::ranges::binary_search(names, *name) &&
                          record_change(Trigger::TYPE_ZONE_LEAVE, HandlerType::zone_leave, *name);
    name = has_left ? saved_names.erase(name) : name + 1;
  }

  const std::uint64_t login_epoch =
      character.layers != 0 ? character.data->input().login_epoch() : 0;
  if (state.login_epoch() != 0 && state.login_epoch() != login_epoch &&
      record_change(Trigger::TYPE_LOGOUT, HandlerType::logout, "")) {
    state.clear_login_epoch();
  }
  const bool has_login_handler =
      handlers_.has_any(HandlerType::login) || handlers_.has_any(HandlerType::logout);
  if (state.login_epoch() == 0 && login_epoch != 0 && has_login_handler &&
      record_change(Trigger::TYPE_LOGIN, HandlerType::login, "")) {
    state.set_login_epoch(login_epoch);
  }

  for (const std::string& name : names) {
    if (std::ranges::count(saved_names, name) == 0 &&
        record_change(Trigger::TYPE_ZONE_ENTER, HandlerType::zone_enter, name)) {
      state.add_zones(name);
    }
  }
  if (!has_changed) return false;
  std::sort(saved_names.begin(), saved_names.end());
  raise_definition_version(state, definition_version_);
  return true;
}

std::vector<std::string> PresenceRules::find_zones(const Object& character) const {
  std::vector<std::string> names;
  for (const auto& [name, instance, area] : zones_) {
    if (character.layers != 0 && instance == character.pose.instance &&
        area.contains(character.pose.position)) {
      names.push_back(name);
    }
  }
  return names;
}

}  // namespace nimbara::script
