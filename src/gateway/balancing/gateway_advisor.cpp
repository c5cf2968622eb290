#include "gateway/balancing/gateway_advisor.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>
#include <utility>

#include "protocol/codec/addresses.h"
#include "protocol/codec/area_keys.h"
#include "protocol/codec/districts.h"

namespace nimbara::gateway {
namespace {

// A character keeps its cell until it is this far outside. It is less than a tile's side.
constexpr std::int32_t hysteresis = 192 * quanta_per_meter;
constexpr std::size_t max_advised_address_count = 4;
constexpr std::size_t min_moves_per_pass = 4;
constexpr std::size_t sessions_per_move = 32;
constexpr Duration evacuation_spread = 100ms;  // Spares the standbys a burst of first frames.
constexpr Duration departure_period = 1s;

// Every gateway must compute the same value, so no library's unspecified hash will do.
std::uint64_t mix_hash(std::uint64_t hash, std::uint64_t value) {
  hash = (hash ^ value) * 0x9E3779B97F4A7C15U;
  return hash ^ hash >> 32U;
}

// Returns a number in [0, 1).
double hash_to_fraction(ObjectId character, Instant time) {
  const auto salt = static_cast<std::uint64_t>(time.time_since_epoch().count());
  return std::ldexp(mix_hash(mix_hash(0, salt), to_number(character)) >> 11U, -53);
}

}  // namespace

bool Placement::install_directive(ShardId shard, const std::string& bytes, Instant now) {
  proto::PlacementDirective message;
  if (!message.ParseFromString(bytes)) return false;
  const bool has_table = message.has_table();
  const auto is_valid = [&](const proto::PlacementTable::Range& range) {
    return std::cmp_less(std::max(range.owner(), range.standby()), message.table().gateways_size());
  };
  if (has_table && std::ranges::all_of(message.table().ranges(), is_valid))
    table = std::make_shared<proto::PlacementTable>(std::move(*message.mutable_table()));
  message.clear_table();
  Directive& directive = directives[shard];
  if (!directive.message.is_evacuating()) directive.evacuation_time = now;
  // A new table repeats the fraction, whose period must not start again.
  if (!has_table || message.departure_fraction() != directive.message.departure_fraction())
    directive.receive_time = now;
  directive.message = std::move(message);
  return has_table;
}

void GatewayAdvisor::allow_moves(std::size_t session_count) {
  allowed_move_count_ = std::max(min_moves_per_pass, session_count / sessions_per_move);
}

bool GatewayAdvisor::is_table_pending() const {
  return !address_.empty() && !placement_->table &&
         (!placement_->directives.contains(directory_shard) ||
          get_directive(directory_shard).message.is_table_pending());
}

std::optional<proto::FromGateway::Advice> GatewayAdvisor::update_advice(const Object& character,
                                                                        bool is_login,
                                                                        AdviceState& state) {
  if (!placement_->table) return std::nullopt;
  const std::uint64_t version = placement_->table->version();
  const bool is_staying = !state.addresses.empty() && state.addresses.front() == address_;
  // A client may arrive before the table that has sent it here, or that follows a failure.
  const bool is_cell_outdated =
      state.table_version != version && (!is_staying || state.has_arrived_outside);
  const std::uint64_t cell =
      is_login ? find_cell(character)
               : choose_cell(character, is_cell_outdated ? std::nullopt : state.cell);
  if (state.cell == cell && state.table_version == version) return std::nullopt;
  std::vector<std::string> addresses = rank_gateways(cell, character.id);
  if (is_staying && !addresses.empty() && addresses.front() != address_) {
    if (allowed_move_count_ == 0) return std::nullopt;
    --allowed_move_count_;
  }
  const bool has_changed = addresses != state.addresses;
  const bool has_arrived_outside =
      (!state.cell || state.has_arrived_outside) && cell != find_cell(character);
  state = {cell, has_arrived_outside, version, std::move(addresses)};
  if (!has_changed) return std::nullopt;
  proto::FromGateway::Advice advice;
  advice.set_sender_address(address_);
  advice.mutable_addresses()->Add(state.addresses.begin(), state.addresses.end());
  return advice;
}

void GatewayAdvisor::write_arrival(ShardId shard, proto::FromGateway::Heartbeat& heartbeat) const {
  heartbeat.set_is_slow(get_directive(shard).message.is_slow());
  heartbeat.set_is_recovering(get_directive(shard).message.refuses_arrivals() ||
                              get_directive(directory_shard).message.refuses_arrivals());
}

const Placement::Directive& GatewayAdvisor::get_directive(ShardId shard) const {
  static const Placement::Directive default_directive;
  const auto entry = placement_->directives.find(shard);
  return entry == placement_->directives.end() ? default_directive : entry->second;
}

bool GatewayAdvisor::is_evacuated(ShardId shard, ObjectId character, Instant now) const {
  const Placement::Directive& directive = get_directive(shard);
  return directive.message.is_evacuating() &&
         now - directive.evacuation_time >= hash_to_fraction(character, {}) * evacuation_spread;
}

bool GatewayAdvisor::is_move_advised(ObjectId character, Instant now) const {
  const Placement::Directive& directive = get_directive(directory_shard);
  return now < directive.receive_time + departure_period &&
         hash_to_fraction(character, directive.receive_time) <
             directive.message.departure_fraction();
}

std::uint64_t GatewayAdvisor::find_cell(const Object& character, Vector3 offset) const {
  const Vector3 position = character.pose.position + offset;
  return get_area_cell(find_district(*layout_, position), character.pose.instance, position);
}

bool GatewayAdvisor::owns_cell(std::uint64_t cell, ObjectId character) const {
  const proto::PlacementTable& table = *placement_->table;
  if (table.ranges().empty()) return true;
  const auto owner = static_cast<int>(table.ranges(find_range(cell, character)).owner());
  return table.gateways(owner).address() == address_;
}

// A character that leaves its cell takes a nearby one of this gateway, if there is one. So it moves
// only once it is `hysteresis` outside all of the gateway's ranges.
std::uint64_t GatewayAdvisor::choose_cell(const Object& character,
                                          std::optional<std::uint64_t> current) const {
  constexpr std::array<std::int32_t, 3> offsets{0, -hysteresis, hysteresis};
  std::array<std::uint64_t, offsets.size() * offsets.size()> cells{};
  for (std::size_t index = 0; index < cells.size(); ++index) {
    cells[index] =
        find_cell(character, {offsets[index % offsets.size()], offsets[index / offsets.size()]});
    if (cells[index] == current) return cells[index];
  }
  const auto own_cell = std::ranges::find_if(
      cells, [&](std::uint64_t cell) { return owns_cell(cell, character.id); });
  return own_cell == cells.end() ? cells.front() : *own_cell;
}

int GatewayAdvisor::find_range(std::uint64_t cell, ObjectId character) const {
  const auto& ranges = placement_->table->ranges();
  const auto next =
      std::ranges::upper_bound(ranges.begin() + 1, ranges.end(), get_area_key(cell, character), {},
                               &proto::PlacementTable::Range::start);
  return static_cast<int>(next - ranges.begin()) - 1;
}

// The owner and the standby of the character's range are first, and the owners of the nearest
// ranges follow. Without ranges this gateway is first, and rendezvous hashing spreads the standbys.
std::vector<std::string> GatewayAdvisor::rank_gateways(std::uint64_t cell,
                                                       ObjectId character) const {
  const proto::PlacementTable& table = *placement_->table;
  std::vector<std::string> addresses;
  const auto add_gateway = [&](const proto::PlacementTable::Gateway& gateway, bool may_be_slow) {
    if (addresses.size() < max_advised_address_count && (may_be_slow || !gateway.is_slow()) &&
        std::ranges::count(addresses, gateway.address()) == 0)
      addresses.push_back(gateway.address());
  };
  if (table.ranges().empty()) {
    std::map<std::tuple<bool, bool, std::uint64_t>, const proto::PlacementTable::Gateway*> ranks;
    for (const proto::PlacementTable::Gateway& gateway : table.gateways()) {
      std::uint64_t affinity = to_number(character);
      for (const char byte : gateway.address())
        affinity = mix_hash(affinity, static_cast<unsigned char>(byte));
      ranks[{gateway.is_slow(), get_host(gateway.address()) == get_host(address_), affinity}] =
          &gateway;
    }
    addresses.push_back(address_);
    for (const auto& [rank, gateway] : ranks) add_gateway(*gateway, /*may_be_slow=*/true);
    if (addresses.size() == 1) addresses.clear();
    return addresses;
  }
  const int index = find_range(cell, character);
  for (const std::uint32_t gateway : {table.ranges(index).owner(), table.ranges(index).standby()})
    add_gateway(table.gateways(static_cast<int>(gateway)), /*may_be_slow=*/true);
  for (int distance = 1;
       distance < table.ranges_size() && addresses.size() < max_advised_address_count; ++distance) {
    for (const int other : {index + distance, index + table.ranges_size() - distance}) {
      const auto owner = static_cast<int>(table.ranges(other % table.ranges_size()).owner());
      add_gateway(table.gateways(owner), /*may_be_slow=*/false);
    }
  }
  return addresses;
}

}  // namespace nimbara::gateway
