#include "tests/simulator/view_audit.h"

#include <fmt/core.h>

#include <algorithm>

namespace nimbara {
namespace {

constexpr Duration max_view_age = 1s;
// A frame with an older index of a shard shows that shard, or the link to it, as faulted.
constexpr Duration max_current_index_age = 250ms;

}  // namespace

void ViewAudit::record_entry(ShardId shard, const Authority& authority, const ApplyResult& result,
                             Instant now) {
  const ObjectStore& store = authority.get_store();
  for (const proto::Tombstone& departure : result.departures) {
    const auto entry = versions_.find(ObjectId{departure.object()});
    if (entry == versions_.end()) continue;
    entry->second.push_back({now, ShardId{departure.destination_shard()}, /*is_in_transit=*/true,
                             entry->second.back().object, shard});
  }
  for (auto& [id, versions] : versions_) {
    const Version& last = versions.back();
    if (last.shard != shard || last.is_in_transit || last.object.layers == 0) continue;
    if (const Object* object = store.find(id); object != nullptr && object->has_pose) continue;
    versions.push_back({now, shard, /*is_in_transit=*/false, last.object});
    versions.back().object.layers = 0;
  }
  for (const Object& object : store.get_elements()) {
    if (object.id == ObjectId{} || !object.has_pose) continue;
    std::vector<Version>& versions = versions_[object.id];
    if (versions.empty() || versions.back().object.tick != object.tick ||
        versions.back().object.epoch != object.epoch) {
      versions.push_back({now, shard, /*is_in_transit=*/false, object});
    }
  }
}

void ViewAudit::record_frame(const ViewFrame& frame, const Client& client, Instant now) {
  Frame& copy = frames_[client.get_character()].emplace_back(Frame{now, frame.is_reset});
  copy.indexes[ShardId{}] = frame.index;
  for (const ShardPosition& position : frame.positions)
    copy.indexes[position.shard] = position.index;
  for (const ViewObject& object : client.get_view()) copy.ticks[object.id] = object.tick;
  copy.unreachable_shards = unreachable_shards;
  copy.own_group = {client.get_character()};
  for (std::size_t index = 0; index < copy.own_group.size(); ++index) {
    const ViewObject* member = client.find_object(copy.own_group[index]);
    if (member == nullptr) continue;
    for (const ObjectId link : member->details->links) {
      if (std::ranges::count(copy.own_group, link) == 0) copy.own_group.push_back(link);
    }
  }
}

std::vector<std::string> ViewAudit::list_violations() const {
  std::vector<std::string> violations;
  for (const auto& [character, frames] : frames_) {
    CurrentTimes times;
    const Frame* previous = &frames.front();
    for (const Frame& frame : frames) {
      update_current_times(*previous, frame, character, times);
      std::string text = frame.ticks.contains(character)
                             ? check_removals(*previous, frame, character, times)
                             : "lacks its character";
      if (text.empty()) text = check_completeness(frame, character, times);
      previous = &frame;
      if (text.empty()) continue;
      violations.push_back(
          fmt::format("P23: a {} of client {} {}, {:.3f} s after the first entry",
                      frame.is_reset ? "first frame" : "frame", to_number(character), text,
                      to_seconds(frame.time - logs_.front().get_save_time(LogIndex{1}))));
      break;
    }
  }
  return violations;
}

std::span<const ViewAudit::Version> ViewAudit::list_versions(ObjectId id, Instant start_time,
                                                             Instant end_time) const {
  const std::vector<Version>& versions = versions_.at(id);
  const auto second = std::ranges::upper_bound(versions, start_time, {}, &Version::time);
  if (second == versions.begin()) return {};
  const auto last =
      std::ranges::find(std::prev(std::ranges::upper_bound(versions, end_time, {}, &Version::time)),
                        versions.end(), false, &Version::is_in_transit);
  if (last == versions.end()) return {};
  return {std::prev(second), std::next(last)};
}

Instant ViewAudit::get_version_time(ObjectId id, Tick tick) const {
  const std::vector<Version>& versions = versions_.at(id);
  const auto version = std::ranges::partition_point(
      versions, [&](const Version& candidate) { return candidate.object.tick < tick; });
  return (version == versions.end() ? versions.back() : *version).time;
}

bool ViewAudit::is_required(std::span<const Version> versions,
                            std::span<const Version> viewpoints) const {
  for (const Version& version : versions) {
    const Object& object = version.object;
    const bool is_far_kind = object.data->kind() == proto::KIND_PLAYER_CHARACTER ||
                             object.data->kind() == proto::KIND_PLAYER_VEHICLE;
    const double radius_m = is_far_kind ? contract.far_radius_m() : contract.mid_radius_m();
    for (const Version& viewpoint : viewpoints) {
      const Pose& pose = viewpoint.object.pose;
      if (object.layers == 0 || object.pose.instance != pose.instance ||
          get_distance(object.pose.position, pose.position) > to_quanta(radius_m)) {
        return false;
      }
    }
  }
  return !versions.empty() && !viewpoints.empty();
}

bool ViewAudit::are_shards_current(std::span<const Version> versions, const Frame& frame,
                                   const CurrentTimes& times) {
  const auto is_current = [&](ShardId shard) {
    return times.contains(shard) && times.at(shard) <= frame.time - max_view_age;
  };
  return std::ranges::all_of(versions, [&](const Version& version) {
    return is_current(version.shard) && is_current(version.source_shard.value_or(version.shard));
  });
}

bool ViewAudit::shows_shard(const Frame& frame, ObjectId character, ShardId shard) const {
  return std::ranges::any_of(frame.ticks, [&](const auto& entry) {
    const auto versions = list_versions(entry.first, frame.time - max_view_age, frame.time);
    return entry.first != character && !versions.empty() &&
           std::ranges::count(versions, shard, &Version::shard) == std::ssize(versions);
  });
}

void ViewAudit::update_current_times(const Frame& previous, const Frame& frame, ObjectId character,
                                     CurrentTimes& times) const {
  const auto is_recent = [&](const Frame& candidate, ShardId shard) {
    return candidate.indexes.contains(shard) && !candidate.unreachable_shards.contains(shard) &&
           frame.time - logs_[to_number(shard)].get_save_time(candidate.indexes.at(shard)) <=
               max_current_index_age;
  };
  std::erase_if(times, [&](const auto& entry) {
    return frame.is_reset || !is_recent(previous, entry.first) || !is_recent(frame, entry.first);
  });
  for (const auto& [shard, index] : frame.indexes) {
    if (!is_recent(frame, shard)) continue;
    // A first frame repeats the client's index of a shard that its gateway does not reach. It has
    // all objects of a shard or none.
    const bool is_complete = frame.is_reset && shows_shard(frame, character, shard);
    times.try_emplace(shard, is_complete ? Instant::min() : frame.time);
  }
}

std::string ViewAudit::check_removals(const Frame& previous, const Frame& frame, ObjectId character,
                                      const CurrentTimes& times) const {
  // With several shards, a first frame lacks the objects of those that its gateway does not reach.
  if (frame.is_reset && logs_.size() > 1) return "";
  const auto list_versions_since_shown = [&](ObjectId id) {
    const Tick tick = previous.ticks.at(id);
    auto versions =
        list_versions(id, std::min(previous.time, get_version_time(id, tick)), frame.time);
    // One commit can save several versions at the same time.
    while (!versions.empty() && versions.data() != versions_.at(id).data() &&
           versions.front().object.tick > tick)
      versions = {std::prev(versions.data()), versions.size() + 1};
    return versions;
  };
  const auto viewpoints = list_versions_since_shown(character);
  for (const auto& [id, tick] : previous.ticks) {
    if (frame.ticks.contains(id)) continue;
    // While the character's shard is silent, a member's copy from another shard leaves the view.
    const bool is_member = std::ranges::count(previous.own_group, id) > 0 ||
                           std::ranges::count(frame.own_group, id) > 0;
    if (is_member && !are_shards_current(viewpoints, frame, times)) continue;
    if (is_required(list_versions_since_shown(id), viewpoints))
      return fmt::format("removes object {} while it is in range", to_number(id));
  }
  return "";
}

std::string ViewAudit::check_completeness(const Frame& frame, ObjectId character,
                                          const CurrentTimes& times) const {
  const Instant start_time = frame.time - max_view_age;
  const std::span<const Version> viewpoints = list_versions(character, start_time, frame.time);
  if (!are_shards_current(viewpoints, frame, times)) return "";
  for (const auto& entry : versions_) {
    const ObjectId id = entry.first;
    const std::span<const Version> versions = list_versions(id, start_time, frame.time);
    if (versions.empty()) continue;
    const Tick tick = versions.front().object.tick;
    if (frame.ticks.contains(id) && frame.ticks.at(id) >= tick) continue;
    if (is_required(versions, viewpoints) && are_shards_current(versions, frame, times))
      return fmt::format("lacks tick {} of object {}", to_number(tick), to_number(id));
  }
  return "";
}

}  // namespace nimbara
