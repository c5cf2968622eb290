#include "tools/checker/checks/partition_audit.h"

#include <algorithm>
#include <set>

#include "coordinator/coordinator_options.h"

namespace nimbara::bench {
namespace {

constexpr CoordinatorOptions documented_options;
constexpr std::size_t min_cut_side_percent = 10;
constexpr double moving_weight = 4;
constexpr double player_weight = 16;
constexpr double min_mean_weight = 2'000;
// The documented 45%, less a margin for the coordinator's measurements at other moments.
constexpr double max_weight_deviation = 0.43;
constexpr std::size_t max_partitions_per_node = 4;  // Above it, balance excuses no merge.
constexpr Duration reaction_delay = 5s;
constexpr Duration reversal_period = 30s;
constexpr std::size_t max_reversal_count = 2;

struct PopulatedArea {
  std::uint32_t partition = 0;
  std::uint32_t session = 0;
  Rectangle area;                               // Inside the city and the district.
  std::pair<InstanceId, InstanceId> instances;  // The first and the last.
  std::vector<Vector3> players;
  std::vector<InstanceId> player_instances;

  [[nodiscard]] bool contains_object(const VersionCursor& version) const {
    const InstanceId instance = version.get_details().instance;
    return area.contains(version.get_position()) && instances.first <= instance &&
           instance <= instances.second;
  }
};

// The start time of each condition that has held at every check so far.
using ConditionTimes = std::map<std::pair<std::uint32_t, std::uint32_t>, Instant>;

Rectangle intersect_areas(const Rectangle& first, const Rectangle& second) {
  return {std::max(first.min_x, second.min_x), std::max(first.min_y, second.min_y),
          std::min(first.max_x, second.max_x), std::min(first.max_y, second.max_y)};
}

bool has_overlap(const Rectangle& first, const Rectangle& second) {
  const Rectangle common = intersect_areas(first, second);
  return common.min_x < common.max_x && common.min_y < common.max_y;
}

// The partitions of a shard tile the whole coordinate range, but serve only this part.
Rectangle get_served_area(const Timeline& timeline, std::size_t shard) {
  const Rectangle city = read_rectangle(timeline.definition.bounds());
  const auto& districts = timeline.definition.districts();
  if (districts.empty()) return city;
  return intersect_areas(city, read_rectangle(districts[static_cast<int>(shard)].area()));
}

std::vector<PopulatedArea> count_players(const RunContext& context, std::size_t shard,
                                         Instant time) {
  const Timeline& timeline = context.timeline;
  const std::vector<SavedMap>& maps = timeline.shard_maps[shard];
  const auto next_map = std::ranges::upper_bound(maps, time, {}, &SavedMap::time);
  if (next_map == maps.begin()) return {};
  const Rectangle served_area = get_served_area(timeline, shard);
  std::vector<PopulatedArea> areas;
  for (const auto& partition : std::prev(next_map)->map.partitions()) {
    areas.push_back({partition.id(), partition.session(),
                     intersect_areas(read_rectangle(partition.area()), served_area),
                     read_instances(partition)});
  }
  const BatchNumber batch = timeline.find_batch(time);
  for (const ClientFacts& client : context.clients) {
    if (client.character == no_object) continue;
    const VersionCursor version(timeline, client.character, batch);
    if (!served_area.contains(version.get_position())) continue;
    for (PopulatedArea& area : areas) {
      if (version.get_details().is_visible() && area.contains_object(version)) {
        area.players.push_back(version.get_position());
        area.player_instances.push_back(version.get_details().instance);
      }
    }
  }
  return areas;
}

bool has_cut(PopulatedArea area, std::int32_t Vector3::*axis, std::int64_t min, std::int64_t max) {
  std::ranges::sort(area.players, {}, axis);
  const std::size_t side_count = area.players.size() * min_cut_side_percent / 100 + 1;
  const std::int64_t min_width = to_quanta(documented_options.min_partition_width_m);
  return std::max<std::int64_t>(area.players[side_count].*axis, min + min_width) <
         std::min<std::int64_t>(area.players[area.players.size() - 1 - side_count].*axis,
                                max - min_width);
}

bool has_instance_cut(std::vector<InstanceId> instances) {
  std::ranges::sort(instances);
  const std::size_t side_count = instances.size() * min_cut_side_percent / 100 + 1;
  return instances[side_count] < instances[instances.size() - 1 - side_count];
}

bool is_crowded(const PopulatedArea& area) {
  return area.players.size() > documented_options.split_player_count;
}

// The documented threshold is at least half of the mean number of players per node.
bool needs_split(const PopulatedArea& area, const std::vector<PopulatedArea>& areas) {
  std::set<std::uint32_t> sessions;
  std::size_t player_count = 0;
  for (const PopulatedArea& other : areas) {
    sessions.insert(other.session);
    player_count += other.players.size();
  }
  return is_crowded(area) && 2 * sessions.size() * area.players.size() > player_count &&
         (has_instance_cut(area.player_instances) ||
          has_cut(area, &Vector3::x, area.area.min_x, area.area.max_x) ||
          has_cut(area, &Vector3::y, area.area.min_y, area.area.max_y));
}

bool is_sparse_rectangle(const PopulatedArea& first, const PopulatedArea& second) {
  const Rectangle& low = first.area;
  const Rectangle& high = second.area;
  if (first.players.size() + second.players.size() >= documented_options.merge_player_count)
    return false;
  if (low == high && low.min_x < low.max_x && low.min_y < low.max_y) {
    return std::uint64_t{to_number(first.instances.second)} + 1 ==
           to_number(second.instances.first);
  }
  return first.instances == second.instances &&
         ((low.max_x == high.min_x && low.min_y == high.min_y && low.max_y == high.max_y) ||
          (low.max_y == high.min_y && low.min_x == high.min_x && low.max_x == high.max_x));
}

using Census = std::vector<PopulatedArea>;

bool has_held_crowd(const std::vector<Census>& censuses, const Rectangle& first,
                    const Rectangle& second) {
  return std::ranges::any_of(censuses, [&](const Census& areas) {
    std::size_t player_count = 0;
    for (const PopulatedArea& area : areas) {
      if (!has_overlap(area.area, first) && !has_overlap(area.area, second)) continue;
      player_count += std::ranges::count_if(area.players, [&](Vector3 position) {
        return first.contains(position) || second.contains(position);
      });
    }
    return player_count > documented_options.split_player_count;
  });
}

// The weights of docs/internals/partitioning.md, by partition and by session.
struct Weights {
  std::map<std::uint32_t, double> partitions;
  std::map<std::uint32_t, double> sessions;
  double mean = 0;
};

Weights measure_weights(const RunContext& context, const Census& areas, Instant time) {
  Weights weights;
  const BatchNumber batch = context.timeline.find_batch(time);
  for (ObjectNumber number = 0; number < context.timeline.objects.size(); ++number) {
    const VersionCursor version(context.timeline, number, batch);
    const auto area = std::ranges::find_if(
        areas, [&](const PopulatedArea& candidate) { return candidate.contains_object(version); });
    if (!version.get_details().is_visible() || area == areas.end()) continue;
    const double motion_weight = version.is_moving() ? moving_weight : 1;
    weights.partitions[area->partition] +=
        version.get_details().has_kind(proto::KIND_PLAYER_CHARACTER) ? player_weight
                                                                     : motion_weight;
  }
  for (const PopulatedArea& area : areas) {
    weights.sessions[area.session] += weights.partitions[area.partition];
    weights.mean += weights.partitions[area.partition];
  }
  weights.mean /= static_cast<double>(weights.sessions.size());
  return weights;
}

bool keeps_balance(const Weights& weights, const PopulatedArea& moved, const PopulatedArea& kept) {
  const auto is_tolerated = [&](std::uint32_t session, double change) {
    const double deviation = weights.sessions.at(session) - weights.mean;
    return std::abs(deviation + change) <=
           std::max(std::abs(deviation),
                    max_weight_deviation * std::max(weights.mean, min_mean_weight));
  };
  const double weight = weights.partitions.at(moved.partition);
  return is_tolerated(moved.session, -weight) && is_tolerated(kept.session, weight);
}

// Sparse neighbours on two nodes may exist for balance, and each node keeps a partition. They must
// merge if a crowd has left them, and one can move without unbalancing either node.
bool needs_merge(const RunContext& context, const std::vector<Census>& censuses,
                 const PopulatedArea& first, const PopulatedArea& second, Instant time,
                 std::optional<Weights>& cached_weights) {
  if (!is_sparse_rectangle(first, second)) return false;
  if (first.session == second.session) return true;
  const auto has_other_partition = [&](const PopulatedArea& area) {
    return std::ranges::count(censuses.back(), area.session, &PopulatedArea::session) > 1;
  };
  if ((!has_other_partition(first) && !has_other_partition(second)) ||
      !has_held_crowd(censuses, first.area, second.area)) {
    return false;
  }
  if (!cached_weights) cached_weights = measure_weights(context, censuses.back(), time);
  const Weights& weights = *cached_weights;
  if (censuses.back().size() > max_partitions_per_node * weights.sessions.size()) return true;
  return (has_other_partition(first) && keeps_balance(weights, first, second)) ||
         (has_other_partition(second) && keeps_balance(weights, second, first));
}

// Returns the partitions of the last census that need a split, as (id, 0), and the pairs that need
// a merge.
std::vector<ConditionTimes::key_type> list_due_changes(const RunContext& context,
                                                       const std::vector<Census>& censuses,
                                                       Instant time) {
  const bool is_overloaded =
      std::ranges::any_of(context.harness.overloads, [&](const OverloadRecord& overload) {
        return Period{overload.start_time, overload.end_time + max_failover_delay}.contains(time);
      });
  std::vector<ConditionTimes::key_type> changes;
  std::optional<Weights> weights;
  for (const PopulatedArea& area : censuses.back()) {
    if (needs_split(area, censuses.back())) changes.emplace_back(area.partition, 0);
    if (is_overloaded) continue;  // An overload justifies more partitions.
    for (const PopulatedArea& other : censuses.back()) {
      if (needs_merge(context, censuses, area, other, time, weights)) {
        changes.emplace_back(area.partition, other.partition);
      }
    }
  }
  return changes;
}

// Adds the census at `time`, after one before each map of the preceding second: a split usually
// follows its crowd too soon for a census of each second.
void add_censuses(const RunContext& context, std::size_t shard, Instant time,
                  std::vector<Census>& censuses) {
  const auto add_census = [&](Instant census_time) {
    censuses.push_back(count_players(context, shard, census_time));
    context.findings.add_coverage(Coverage::dense_crowd,
                                  std::ranges::any_of(censuses.back(), is_crowded));
  };
  for (const SavedMap& saved : context.timeline.shard_maps[shard]) {
    if (saved.time > time - 1s && saved.time <= time) add_census(saved.time - 1ns);
  }
  add_census(time);
}

void check_due_changes(const RunContext& context, std::size_t shard) {
  ConditionTimes start_times;
  std::vector<Census> censuses;
  for (Instant time = context.load.start; time < context.load.end; time += 1s) {
    ConditionTimes current_times;
    add_censuses(context, shard, time, censuses);
    if (!context.overlaps_fault_window({time, time})) {
      for (const auto& change : list_due_changes(context, censuses, time)) {
        const Instant start_time = start_times.try_emplace(change, time).first->second;
        const bool is_split = change.second == 0;
        if (time - start_time <=
            reaction_delay + (is_split ? 0s : documented_options.merge_delay)) {
          current_times[change] = start_time;
          continue;
        }
        context.findings.add_violation(
            {Promise::adaptive_partitions},
            "partition {} has needed a {} from {:.0f} s to {:.0f} s",
            change.first + shard * shard_id_stride, is_split ? "split" : "merge",
            context.get_run_time_s(start_time), context.get_run_time_s(time));
      }
    }
    start_times = std::move(current_times);
  }
}

void check_reversals(const RunContext& context, std::size_t shard) {
  const std::vector<SavedMap>& maps = context.timeline.shard_maps[shard];
  using RegionKey = std::pair<std::string, std::pair<InstanceId, InstanceId>>;
  const auto get_key = [](const proto::PartitionMap::Partition& partition) {
    return RegionKey{partition.area().SerializeAsString(), read_instances(partition)};
  };
  std::map<RegionKey, std::vector<Instant>> appearance_times;
  for (std::size_t index = 1; index < maps.size(); ++index) {
    const SavedMap& saved = maps[index];
    const auto& previous = maps[index - 1].map.partitions();
    if (saved.is_takeover || previous.empty()) continue;
    context.findings.add_coverage(Coverage::split, saved.map.partitions_size() > previous.size());
    context.findings.add_coverage(Coverage::merge, saved.map.partitions_size() < previous.size());
    if (!context.load.contains(saved.time)) continue;
    for (const auto& partition : saved.map.partitions()) {
      if (std::ranges::count(previous, get_key(partition), get_key) > 0) continue;
      std::vector<Instant>& times = appearance_times[get_key(partition)];
      std::erase_if(times, [&](Instant time) { return saved.time - time > reversal_period; });
      times.push_back(saved.time);
      if (times.size() > max_reversal_count + 1 &&
          !context.overlaps_fault_window({times.front(), times.back()})) {
        context.findings.add_violation(
            {Promise::adaptive_partitions},
            "the area of partition {} was formed {} times up to {:.0f} s",
            partition.id() + shard * shard_id_stride, times.size(),
            context.get_run_time_s(saved.time));
      }
    }
  }
}

bool intersects_circle(const Rectangle& area, const ZoneCircle& circle) {
  const Vector3 nearest{std::min(std::max(circle.center.x, area.min_x), area.max_x),
                        std::min(std::max(circle.center.y, area.min_y), area.max_y),
                        circle.center.z};
  return get_distance(nearest, circle.center) < circle.radius;
}

double get_mean_shard_partition_count(const Timeline& timeline, std::size_t shard,
                                      const std::vector<ZoneCircle>* zone, const Period& period) {
  const std::vector<SavedMap>& maps = timeline.shard_maps[shard];
  const Rectangle served_area = get_served_area(timeline, shard);
  double mean_count = 0;
  for (auto saved = maps.begin(); saved != maps.end(); ++saved) {
    const Instant start_time = std::max(saved->time, period.start);
    const Instant end_time =
        saved + 1 == maps.end() ? period.end : std::min(saved[1].time, period.end);
    if (end_time <= start_time) continue;
    const auto count = std::ranges::count_if(saved->map.partitions(), [&](const auto& partition) {
      const Rectangle area = intersect_areas(read_rectangle(partition.area()), served_area);
      return zone == nullptr || std::ranges::any_of(*zone, [&](const ZoneCircle& circle) {
               return intersects_circle(area, circle);
             });
    });
    mean_count += count * to_seconds(end_time - start_time) / to_seconds(period.get_duration());
  }
  return mean_count;
}

}  // namespace

void audit_partitions(const RunContext& context, std::size_t shard) {
  check_due_changes(context, shard);
  check_reversals(context, shard);
}

double get_mean_partition_count(const Timeline& timeline, const std::vector<ZoneCircle>* zone,
                                const Period& period) {
  double mean_count = 0;
  for (std::size_t shard = 0; shard < timeline.get_shard_count(); ++shard) {
    mean_count += get_mean_shard_partition_count(timeline, shard, zone, period);
  }
  return mean_count;
}

}  // namespace nimbara::bench
