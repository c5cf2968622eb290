#include "placement/range_table.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "core/check.h"
#include "protocol/codec/addresses.h"
#include "protocol/codec/area_keys.h"

namespace nimbara::placement {
namespace {

// The clients of a failed gateway spread over this many others, each with a compact part.
constexpr std::size_t max_standby_count = 4;
constexpr std::size_t max_ranges_per_gateway = 3 * max_standby_count;
// A standby loses a range above this multiple of an equal share, plus the margin.
constexpr double max_standby_load_ratio = 1.5;
constexpr double standby_load_margin = 16;

// A host's failure must not take both connections of a client, if the city has a second host.
bool can_be_standby(const std::string& gateway, const std::string& owner,
                    const std::vector<std::string>& usable_gateways) {
  const auto is_remote = [&](const std::string& other) {
    return get_host(other) != get_host(owner);
  };
  return gateway != owner && std::ranges::binary_search(usable_gateways, gateway) &&
         (is_remote(gateway) || std::ranges::none_of(usable_gateways, is_remote));
}

}  // namespace

RangeTable::RangeTable(const LoadMap& loads, const std::vector<std::string>& gateways) {
  const std::size_t part_count = std::clamp<std::size_t>(gateways.size() - 1, 1, max_standby_count);
  const std::size_t range_count = gateways.size() * part_count;
  for (std::size_t index = 0; index < range_count; ++index) {
    const double load =
        loads.get_total_load() * static_cast<double>(index) / static_cast<double>(range_count);
    ranges_.push_back(
        {.start = index == 0 ? 0 : std::max(loads.find_key(load), ranges_.back().start + 1),
         .owner = gateways[index / part_count]});
  }
}

std::map<std::string, double> RangeTable::sum_loads(const LoadMap& loads) const {
  std::map<std::string, double> sums;
  for (std::size_t index = 0; index < ranges_.size(); ++index)
    sums[ranges_[index].owner] += get_load(loads, index);
  return sums;
}

void RangeTable::repair_ranges(const LoadMap& loads,
                               const std::vector<std::string>& usable_gateways) {
  NIMBARA_CHECK(!usable_gateways.empty(), "repair_ranges needs a usable gateway");
  for (std::size_t index = 0; index < ranges_.size(); ++index) {
    Range& range = ranges_[index];
    if (std::ranges::binary_search(usable_gateways, range.owner)) continue;
    if (!std::ranges::binary_search(usable_gateways, range.standby))
      choose_standby(loads, index, usable_gateways);
    if (range.former_owner.empty()) range.former_owner = range.owner;
    range.owner = std::exchange(range.standby, {});
    if (range.former_owner == range.owner) range.former_owner.clear();
  }
  for (std::size_t index = 0; index < ranges_.size(); ++index) {
    if (!can_be_standby(ranges_[index].standby, ranges_[index].owner, usable_gateways))
      choose_standby(loads, index, usable_gateways);
  }
  for (const std::string& owner : usable_gateways) spread_standbys(loads, owner, usable_gateways);
  merge_ranges(loads, max_ranges_per_gateway * usable_gateways.size());
}

// A former owner is preferred, and then a neighbor, so that each gateway's area stays compact.
double RangeTable::transfer_load(const LoadMap& loads,
                                 std::map<std::string, TransferLimits>& limits, double max_load) {
  struct Transfer {
    // The preference, the load that the two gateways have in excess, and the smallness of the
    // range.
    std::tuple<int, double, double> rank;
    std::size_t index = 0;
    std::string receiver;
    bool is_at_start = false;
    double load = 0;
  };
  const auto has_less_room = [](const auto& first, const auto& second) {
    return std::pair(first.second.is_unbalanced && first.second.max_taken_load >= 1,
                     first.second.max_taken_load) <
           std::pair(second.second.is_unbalanced && second.second.max_taken_load >= 1,
                     second.second.max_taken_load);
  };
  const std::string& emptiest_gateway = std::ranges::max_element(limits, has_less_room)->first;
  std::optional<Transfer> best;
  for (std::size_t index = 0; index < ranges_.size(); ++index) {
    const Range& range = ranges_[index];
    const double range_load = get_load(loads, index);
    const std::string& previous_owner = ranges_[index == 0 ? 0 : index - 1].owner;
    const std::string& next_owner = ranges_[std::min(index + 1, ranges_.size() - 1)].owner;
    const auto offer_transfer = [&](const std::string& receiver, int preference, bool is_at_start) {
      if (receiver == range.owner || !limits.contains(receiver) || !limits.contains(range.owner))
        return;
      const TransferLimits& source = limits.at(range.owner);
      const TransferLimits& destination = limits.at(receiver);
      const double load = std::min({max_load, source.max_given_load, destination.max_taken_load});
      if (load < 1 || range_load <= 0 || !(source.is_unbalanced || destination.is_unbalanced))
        return;
      const std::tuple rank(preference, source.max_given_load + destination.max_taken_load,
                            -range_load);
      if (!best || rank > best->rank)
        best = {rank, index, receiver, is_at_start, std::min(load, range_load)};
    };
    offer_transfer(range.former_owner, 3, /*is_at_start=*/next_owner != range.former_owner);
    offer_transfer(previous_owner, 2, /*is_at_start=*/true);
    offer_transfer(next_owner, 2, /*is_at_start=*/false);
    const bool is_inner = previous_owner == range.owner && next_owner == range.owner;
    offer_transfer(emptiest_gateway, is_inner ? 0 : 1, /*is_at_start=*/next_owner == range.owner);
  }
  if (!best) return 0;
  Range& part = ranges_[split_range(loads, best->index, best->load, best->is_at_start)];
  limits.at(part.owner).max_given_load -= best->load;
  limits.at(best->receiver).max_taken_load -= best->load;
  // The clients keep their former connection as the standby.
  part.standby = std::exchange(part.owner, best->receiver);
  // Clients in transit are missing from `loads`, which must not make a return take further ranges.
  if (std::exchange(part.former_owner, {}) == best->receiver &&
      !has_lost_load(loads, best->receiver))
    limits.at(best->receiver).is_unbalanced = false;
  return best->load;
}

std::uint64_t RangeTable::get_end(std::size_t index) const {
  return index + 1 < ranges_.size() ? ranges_[index + 1].start
                                    : area_cell_count * keys_per_area_cell;
}

double RangeTable::get_load(const LoadMap& loads, std::size_t index) const {
  return loads.get_load_below(get_end(index)) - loads.get_load_below(ranges_[index].start);
}

bool RangeTable::has_lost_load(const LoadMap& loads, const std::string& gateway) const {
  for (std::size_t index = 0; index < ranges_.size(); ++index) {
    if (ranges_[index].former_owner == gateway && get_load(loads, index) > 0) return true;
  }
  return false;
}

std::size_t RangeTable::split_range(const LoadMap& loads, std::size_t index, double load,
                                    bool is_at_start) {
  if (load >= get_load(loads, index)) return index;
  Range second = ranges_[index];
  second.start = loads.find_key(is_at_start ? loads.get_load_below(second.start) + load
                                            : loads.get_load_below(get_end(index)) - load);
  if (second.start <= ranges_[index].start || second.start >= get_end(index)) return index;
  ranges_.insert(ranges_.begin() + static_cast<std::ptrdiff_t>(index) + 1, std::move(second));
  return is_at_start ? index : index + 1;
}

// The owners of nearby ranges mirror some of the same cells, and all of a shared crowd's.
std::vector<std::string> RangeTable::list_standbys(
    std::size_t index, const std::vector<std::string>& usable_gateways) const {
  std::vector<std::string> standbys;
  const auto add_standby = [&](const std::string& gateway) {
    if (standbys.size() < max_standby_count && std::ranges::count(standbys, gateway) == 0 &&
        can_be_standby(gateway, ranges_[index].owner, usable_gateways))
      standbys.push_back(gateway);
  };
  for (std::size_t distance = 1; distance < ranges_.size() && standbys.size() < max_standby_count;
       ++distance) {
    add_standby(ranges_[(index + ranges_.size() - distance) % ranges_.size()].owner);
    add_standby(ranges_[(index + distance) % ranges_.size()].owner);
  }
  std::ranges::for_each(usable_gateways, add_standby);
  return standbys;
}

std::map<std::string, double> RangeTable::sum_standby_loads(const LoadMap& loads,
                                                            const std::string& owner) const {
  // Empty ranges count a little, so that they spread too.
  constexpr double min_range_load = 0.01;
  std::map<std::string, double> sums;
  for (std::size_t index = 0; index < ranges_.size(); ++index) {
    if (ranges_[index].owner == owner)
      sums[ranges_[index].standby] += get_load(loads, index) + min_range_load;
  }
  return sums;
}

void RangeTable::choose_standby(const LoadMap& loads, std::size_t index,
                                const std::vector<std::string>& usable_gateways) {
  Range& range = ranges_[index];
  range.standby.clear();
  const std::vector<std::string> standbys = list_standbys(index, usable_gateways);
  if (standbys.empty()) return;
  std::map<std::string, double> sums = sum_standby_loads(loads, range.owner);
  range.standby = *std::ranges::min_element(
      standbys, {}, [&](const std::string& standby) { return sums[standby]; });
}

void RangeTable::spread_standbys(const LoadMap& loads, const std::string& owner,
                                 const std::vector<std::string>& usable_gateways) {
  const std::map<std::string, double> sums = sum_standby_loads(loads, owner);
  if (sums.empty()) return;
  const auto& [standby, standby_load] =
      *std::ranges::max_element(sums, {}, [](const auto& entry) { return entry.second; });
  double owner_load = 0;
  for (const auto& [address, load] : sums) owner_load += load;
  std::optional<std::size_t> largest;
  for (std::size_t index = 0; index < ranges_.size(); ++index) {
    if (ranges_[index].owner == owner && ranges_[index].standby == standby &&
        (!largest || get_load(loads, index) > get_load(loads, *largest)))
      largest = index;
  }
  if (!largest || standby.empty()) return;
  const double share =
      owner_load / static_cast<double>(list_standbys(*largest, usable_gateways).size());
  if (standby_load <= max_standby_load_ratio * share + standby_load_margin) return;
  const double load = std::min(share, standby_load - share);
  choose_standby(loads, split_range(loads, *largest, load, /*is_at_start=*/true), usable_gateways);
}

// Above `max_range_count`, the range with the least load joins its predecessor.
void RangeTable::merge_ranges(const LoadMap& loads, std::size_t max_range_count) {
  const auto duplicates = std::ranges::unique(ranges_, {}, [](const Range& range) {
    return std::tie(range.owner, range.standby, range.former_owner);
  });
  ranges_.erase(duplicates.begin(), duplicates.end());
  if (ranges_.size() <= max_range_count) return;
  std::size_t smallest = 1;
  for (std::size_t index = 2; index < ranges_.size(); ++index) {
    if (get_load(loads, index) < get_load(loads, smallest)) smallest = index;
  }
  ranges_.erase(ranges_.begin() + static_cast<std::ptrdiff_t>(smallest));
}

}  // namespace nimbara::placement
