#include "tests/simulator/view_audit.h"

#include <fmt/core.h>

#include <algorithm>

namespace nimbara {
namespace {

constexpr Duration max_view_age = 1s;
// A frame with an older index of a shard shows that shard, or the link to it, as faulted.
constexpr Duration max_current_index_age = 250ms;
// The contract allows 250 ms, but commits may delay the steps unevenly.
constexpr Duration max_entry_delay = 500ms;
// Before the last frame, when every fault has ended, and while the indexes of all shards are
// recent.
constexpr Duration max_incomplete_duration = 2s;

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
  Frame& copy = frames_[client.get_character()].emplace_back(
      Frame{now, frame.is_reset, frame.is_view_incomplete, check_groups(frame, client)});
  copy.indexes[ShardId{}] = frame.index;
  for (const ShardPosition& position : frame.positions)
    copy.indexes[position.shard] = position.index;
  for (const ViewObject& object : client.get_view()) copy.ticks[object.id] = object.tick;
  copy.unreachable_shards = unreachable_shards;
  copy.may_lack_shard =
      copy.is_reset && copy.is_incomplete && logs_.size() > 1 && now <= fault_end_time;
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
    std::set<std::size_t> failed_checks;
    Instant complete_time = previous->time;
    for (const Frame& frame : frames) {
      update_current_times(*previous, frame, character, times);
      if (!frame.is_incomplete || frame.is_reset || times.size() < frame.indexes.size())
        complete_time = frame.time;
      std::vector<std::string> texts{"lacks its character"};
      if (frame.ticks.contains(character)) {
        texts = {check_removals(*previous, frame, character, times),
                 check_completeness(frame, character, times), check_presence(frame, character),
                 frame.group_violation};
      }
      if (&frame == &frames.back() && frame.time > complete_time + max_incomplete_duration)
        texts.emplace_back("is still incomplete although its shards are current");
      previous = &frame;
      for (std::size_t check = 0; check < texts.size(); ++check) {
        if (texts[check].empty() || !failed_checks.insert(check).second) continue;
        violations.push_back(fmt::format(
            "P23: a {} of client {} {}, {:.3f} s after the first entry",
            frame.is_reset ? "first frame" : "frame", to_number(character), texts[check],
            to_seconds(frame.time - logs_.front().get_save_time(LogIndex{1}))));
      }
    }
  }
  return violations;
}

std::span<const ViewAudit::Version> ViewAudit::list_versions(ObjectId id, Instant start_time,
                                                             Instant end_time) const {
  const std::vector<Version>& versions = versions_.at(id);
  const auto second = std::ranges::upper_bound(versions, start_time, {}, &Version::time);
  if (second == versions.begin()) return {};
  // A planted bug that duplicates an object can put `start_time` after `end_time`.
  const auto end = std::ranges::upper_bound(versions, end_time, {}, &Version::time);
  if (end == versions.begin()) return {};
  const auto last =
      std::ranges::find(std::prev(end), versions.end(), false, &Version::is_in_transit);
  if (last == versions.end() || last < std::prev(second)) return {};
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

// An outage of the log counts as one step, because no frame can follow the steps before it sooner.
ViewAudit::CurrentTimes ViewAudit::find_entry_times(const Frame& frame) const {
  constexpr Duration step_duration = 50ms;
  CurrentTimes times;
  for (const auto& [shard, last_index] : frame.indexes) {
    const LogObserver& log = logs_[to_number(shard)];
    Instant time = log.get_save_time(last_index);
    Duration delay = frame.is_reset ? Duration{} : max_entry_delay;
    for (std::uint64_t index = to_number(last_index); index > 1 && delay > Duration{};) {
      const Instant earlier_time = log.get_save_time(LogIndex{--index});
      delay -= std::min(step_duration, std::exchange(time, earlier_time) - earlier_time);
    }
    times[shard] = time - 1ns;  // The versions of one commit have equal times.
  }
  return times;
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
    // A first frame repeats the client's index of a shard that its gateway does not reach.
    const bool is_complete =
        frame.is_reset && !frame.may_lack_shard && shows_shard(frame, character, shard);
    times.try_emplace(shard, is_complete ? Instant::min() : frame.time);
  }
}

std::string ViewAudit::check_removals(const Frame& previous, const Frame& frame, ObjectId character,
                                      const CurrentTimes& times) const {
  // A first frame lacks the objects of a shard that its gateway does not reach, and must say so.
  if (frame.may_lack_shard) return "";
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
    if (is_member && frame.is_incomplete && !are_shards_current(viewpoints, frame, times)) continue;
    if (is_required(list_versions_since_shown(id), viewpoints))
      return fmt::format("removes object {} while it is in range", to_number(id));
  }
  return "";
}

std::string ViewAudit::check_presence(const Frame& frame, ObjectId character) const {
  if (frame.is_incomplete && (!frame.is_reset || frame.may_lack_shard)) return "";
  const CurrentTimes entry_times = find_entry_times(frame);
  const auto find_earliest_time = [&](std::span<const Version> versions, Instant time) {
    for (const Version& version : versions) {
      for (const ShardId shard : {version.shard, version.source_shard.value_or(version.shard)}) {
        if (entry_times.contains(shard)) time = std::min(time, entry_times.at(shard));
      }
    }
    return time;
  };
  const Instant character_time = get_version_time(character, frame.ticks.at(character));
  const Instant own_time =
      find_earliest_time(list_versions(character, character_time, frame.time), frame.time);
  for (const auto& entry : versions_) {
    const ObjectId id = entry.first;
    if (frame.ticks.contains(id)) continue;
    // An earlier start may add a shard with an older index.
    for (Instant time = own_time;;) {
      const auto versions = list_versions(id, time, frame.time);
      const auto viewpoints = list_versions(character, time, frame.time);
      if (!is_required(versions, viewpoints)) break;
      const Instant start_time = find_earliest_time(versions, find_earliest_time(viewpoints, time));
      if (std::exchange(time, start_time) == start_time)
        return fmt::format("lacks object {} without {}", to_number(id),
                           frame.is_incomplete ? "a fault" : "is_view_incomplete");
    }
  }
  return "";
}

// An incomplete frame may keep a member's outdated state, but adds no state that contradicts it.
std::string ViewAudit::check_groups(const ViewFrame& frame, const Client& client) const {
  for (const ViewObject& object : client.get_view()) {
    if (object.details->links.empty() ||
        (frame.is_view_incomplete &&
         std::ranges::count(frame.updates, object.id, &ObjectUpdate::id) == 0))
      continue;
    for (const ObjectId link : object.details->links) {
      const ViewObject* other = client.find_object(link);
      if (other == nullptr) continue;
      const std::vector<Version>& versions = versions_.at(link);
      const auto later = std::ranges::upper_bound(
          versions, object.tick, {}, [](const Version& version) { return version.object.tick; });
      const bool is_older =
          later != versions.begin() && other->tick < std::prev(later)->object.tick;
      const bool has_link = std::ranges::count(other->details->links, object.id) > 0;
      if (is_older || (!has_link && !frame.is_view_incomplete)) {
        return fmt::format("shows object {} at tick {} with a link to object {} at tick {}",
                           to_number(object.id), to_number(object.tick), to_number(link),
                           to_number(other->tick));
      }
    }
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
