#include "gateway/balancing/gateway_advisor.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "protocol/codec/addresses.h"
#include "protocol/codec/area_keys.h"
#include "protocol/codec/districts.h"

namespace nimbara::gateway {
namespace {

// A character keeps its gateways until it is this far outside its tile or district.
constexpr std::int32_t hysteresis = 64 * quanta_per_meter;
// A failed gateway's clients go to the areas up to this many before and after its own. Those mirror
// some of its cells already, and few gateways need snapshots of the rest.
constexpr std::ptrdiff_t max_standby_distance = 2;
constexpr std::size_t max_advised_address_count = 4;

// Every gateway must compute the same value, so no library's unspecified hash will do.
std::uint64_t compute_affinity(ObjectId character, const std::string& address) {
  std::uint64_t value = to_number(character);
  for (const char byte : address) {
    value = (value ^ static_cast<unsigned char>(byte)) * 0x9E3779B97F4A7C15U;
    value ^= value >> 32U;
  }
  return value;
}

}  // namespace

void GatewayAdvisor::write_assignment(proto::GatewayReport& report) const {
  for (const auto& [shard, areas] : district_areas_) {
    const auto area = std::ranges::find(areas, address_, &Area::address);
    if (area == areas.end()) continue;
    report.add_shards(to_number(shard));
    report.add_area_starts(area->start);
  }
  *report.mutable_next_gateway() = next_gateway_;
  report.set_is_contended(move_limits_.departure_group_count() != 0);
}

void GatewayAdvisor::install_directory(const std::string& bytes) {
  proto::GatewayDirectory directory;
  if (!directory.ParseFromString(bytes)) return;
  move_limits_ = directory.move_limits();
  directory.clear_move_limits();
  // Concatenated messages parse as their union.
  directory_ = directory.gateways().empty() ? entries_ + bytes : bytes;
  std::string entries = directory.SerializeAsString();
  if (entries.empty() || entries == entries_) return;
  entries_ = std::move(entries);
  ++directory_version_;
  district_areas_.clear();
  const proto::GatewayDirectory::Entry* previous_entry = &*directory.gateways().rbegin();
  for (const proto::GatewayDirectory::Entry& entry : directory.gateways()) {
    if (std::exchange(previous_entry, &entry)->address() == address_) next_gateway_ = entry;
    for (int index = 0; index < std::min(entry.shards_size(), entry.area_starts_size()); ++index) {
      district_areas_[ShardId{entry.shards(index)}].push_back(
          {entry.address(), entry.area_starts(index)});
    }
  }
}

std::optional<proto::FromGateway::Advice> GatewayAdvisor::update_advice(const Object& character,
                                                                        AdviceState& state) const {
  if (directory_version_ == 0) return std::nullopt;
  // A failed gateway's client may arrive before the directory without that gateway.
  const bool is_location_outdated = state.directory_version != directory_version_ &&
                                    !state.addresses.empty() && state.addresses.front() != address_;
  const Location location =
      choose_location(character, is_location_outdated ? std::nullopt : state.location);
  if (state.location == location && state.directory_version == directory_version_)
    return std::nullopt;
  std::vector<std::string> addresses = rank_gateways(character.id, location);
  const bool has_changed = addresses != state.addresses;
  state = {location, directory_version_, std::move(addresses)};
  if (!has_changed) return std::nullopt;
  proto::FromGateway::Advice advice;
  advice.set_sender_address(address_);
  advice.mutable_addresses()->Add(state.addresses.begin(), state.addresses.end());
  return advice;
}

// A session that has just come here takes the location that sent it here.
Location GatewayAdvisor::choose_location(const Object& character,
                                         std::optional<Location> current) const {
  constexpr std::array<Vector3, 5> offsets{{{},
                                            {-hysteresis, -hysteresis},
                                            {-hysteresis, hysteresis},
                                            {hysteresis, -hysteresis},
                                            {hysteresis, hysteresis}}};
  const auto locate = [&](Vector3 offset) {
    const Vector3 position = character.pose.position + offset;
    return Location{find_district(*layout_, position), get_area_tile(position)};
  };
  for (const Vector3 offset : offsets) {
    const Location location = locate(offset);
    if (location == current) return location;
    if (current) continue;
    const std::vector<std::string> addresses = rank_gateways(character.id, location);
    if (!addresses.empty() && addresses.front() == address_) return location;
  }
  return locate({});
}

// The gateway of the character's area is first, and its neighbors follow. Rendezvous hashing breaks
// ties, and orders a district without areas: its characters spread evenly, and one more gateway
// takes only its own share. The second address is on another host if the district has one.
// The characters of a vacant area stay with the neighbors that had their standbys.
std::vector<std::string> GatewayAdvisor::rank_gateways(ObjectId character,
                                                       Location location) const {
  const auto entry = district_areas_.find(location.district);
  if (entry == district_areas_.end()) return {};
  const std::vector<Area>& areas = entry->second;
  // All gateways of an undivided city suit every character, so a redirect would only delay a login.
  // Its clients only learn of the others, for their standbys.
  const bool is_undivided =
      layout_->districts_size() <= 1 && areas.back().start == 0 && areas.front().start == 0;
  if (is_undivided && areas.size() == 1 && areas.front().address == address_) return {};
  // The first area also has the keys below its start.
  const auto owner =
      std::ranges::upper_bound(areas.begin() + 1, areas.end(),
                               get_area_key(location.tile, character), {}, &Area::start) -
      1;
  std::vector<std::tuple<std::ptrdiff_t, std::uint64_t, const Area*>> ranks;
  for (auto area = areas.begin(); area != areas.end(); ++area) {
    if (area->address.empty()) continue;
    const std::ptrdiff_t distance =
        std::min(std::abs(area - owner), std::ssize(areas) - std::abs(area - owner));
    ranks.emplace_back(
        area == owner || area->start == 0 ? 0 : std::max(distance, max_standby_distance),
        compute_affinity(character, area->address), &*area);
  }
  if (ranks.empty()) return {};
  std::ranges::sort(ranks);
  std::vector<std::string_view> addresses;
  addresses.reserve(ranks.size());
  for (const auto& [distance, affinity, area] : ranks) addresses.push_back(area->address);
  if (is_undivided) {
    std::erase(addresses, address_);
    addresses.insert(addresses.begin(), address_);
  }
  const auto remote = std::ranges::find_if(addresses, [&](std::string_view address) {
    return get_host(address) != get_host(addresses.front());
  });
  if (remote != addresses.end()) std::rotate(addresses.begin() + 1, remote, remote + 1);
  addresses.resize(std::min(addresses.size(), max_advised_address_count));
  return {addresses.begin(), addresses.end()};
}

}  // namespace nimbara::gateway
