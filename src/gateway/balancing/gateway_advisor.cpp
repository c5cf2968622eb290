#include "gateway/balancing/gateway_advisor.h"

#include <algorithm>

#include "protocol/addresses.h"
#include "protocol/districts.h"

namespace nimbara::gateway {
namespace {

// A character keeps its gateways until it is this far outside their district.
constexpr std::int64_t district_hysteresis = 64 * quanta_per_meter;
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
  for (const auto& [shard, addresses] : district_addresses_) {
    if (std::ranges::count(addresses, address_) > 0) report.add_shards(to_number(shard));
  }
}

void GatewayAdvisor::install_directory(const std::string& bytes) {
  proto::GatewayDirectory directory;
  if (!directory.ParseFromString(bytes)) return;
  ++directory_version_;
  district_addresses_.clear();
  for (const proto::GatewayDirectory::Entry& entry : directory.gateways()) {
    for (const std::uint32_t shard : entry.shards()) {
      district_addresses_[ShardId{shard}].push_back(entry.address());
    }
  }
}

std::optional<proto::FromGateway::Advice> GatewayAdvisor::update_advice(const Object& character,
                                                                        AdviceState& state) const {
  if (directory_version_ == 0) return std::nullopt;
  const ShardId district = choose_district(character, state.district);
  if (state.district == district && state.directory_version == directory_version_)
    return std::nullopt;
  std::vector<std::string> addresses = rank_gateways(character.id, district);
  const bool has_changed = addresses != state.addresses;
  state = {district, directory_version_, std::move(addresses)};
  if (!has_changed) return std::nullopt;
  proto::FromGateway::Advice advice;
  advice.set_sender_address(address_);
  advice.mutable_addresses()->Add(state.addresses.begin(), state.addresses.end());
  return advice;
}

// A session that has just come here takes the district that sent it here.
ShardId GatewayAdvisor::choose_district(const Object& character,
                                        std::optional<ShardId> current) const {
  const Vector3 position = character.pose.position;
  const std::vector<ShardId> nearby = find_nearby_districts(
      links_.get_layout(), {position.x, position.y, position.x, position.y}, district_hysteresis);
  if (current && std::ranges::count(nearby, *current) > 0) return *current;
  for (const ShardId district : nearby) {
    const std::vector<std::string> addresses = rank_gateways(character.id, district);
    if (!addresses.empty() && addresses.front() == address_) return district;
  }
  return find_district(links_.get_layout(), position);
}

// Rendezvous hashing: a district's characters spread evenly, and one more gateway takes only its
// own share from the others. The second address is on another host if the district has one.
std::vector<std::string> GatewayAdvisor::rank_gateways(ObjectId character, ShardId district) const {
  const auto entry = district_addresses_.find(district);
  if (entry == district_addresses_.end()) return {};
  std::vector<std::string> addresses = entry->second;
  std::ranges::sort(addresses, {}, [&](const std::string& address) {
    return compute_affinity(character, address);
  });
  const auto remote = std::ranges::find_if(addresses, [&](const std::string& address) {
    return get_host(address) != get_host(addresses.front());
  });
  if (remote != addresses.end()) std::rotate(addresses.begin() + 1, remote, remote + 1);
  addresses.resize(std::min(addresses.size(), max_advised_address_count));
  return addresses;
}

}  // namespace nimbara::gateway
