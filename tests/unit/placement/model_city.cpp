#include "tests/unit/placement/model_city.h"

#include <fmt/core.h>

#include <set>

#include "gateway/balancing/load_state.h"
#include "protocol/codec/area_keys.h"

namespace nimbara::placement {
namespace {

constexpr Duration report_interval = 250ms;

std::uint64_t get_exact_cell(const Object& character) {
  return get_area_cell(ShardId{}, character.pose.instance, character.pose.position);
}

}  // namespace

ModelCity::ModelCity(std::size_t gateway_count, std::vector<Cohort> cohorts, std::uint64_t seed)
    : cohorts_(std::move(cohorts)), random_(seed) {
  while (gateways.size() < gateway_count) {
    gateways.push_back({.address = fmt::format("ws://host{:02}:1", gateways.size())});
    gateways.back().advisor.set_layout(std::make_shared<proto::WorldDefinition>());
  }
  std::map<std::uint64_t, double> character_counts;
  for (const Cohort& cohort : cohorts_) {
    for (std::size_t index = 0; index < cohort.player_count; ++index) {
      Player& player = players_.emplace_back(Player{.cohort = &cohort});
      player.character.id = ObjectId{players_.size()};
      player.character.pose.position = player.destination = draw_position(cohort);
      if (cohort.instance_count > 0)
        player.character.pose.instance = static_cast<InstanceId>(1 + index % cohort.instance_count);
      ++character_counts[get_exact_cell(player.character)];
    }
  }
  CellCosts costs;
  for (const auto& [cell, count] : character_counts)
    costs.emplace_back(cell, estimate_cell_cost(count, count * count));
  predicted_loads_ = LoadMap(std::move(costs));
  replace_leader();
}

void ModelCity::log_in_players() {
  run_for(2s);
  for (Player& player : players_) {
    player.gateway_index = random_() % gateways.size();
    if (follow_advice(player, /*is_login=*/true)) follow_advice(player, /*is_login=*/true);
  }
}

std::size_t ModelCity::run_for(Duration duration) {
  std::size_t switch_count = 0;
  for (const Instant end_time = now_ + duration; now_ < end_time;) {
    const std::vector<std::size_t> session_counts = count_sessions();
    for (std::size_t index = 0; index < gateways.size(); ++index)
      gateways[index].advisor.allow_moves(session_counts[index]);
    for (Player& player : players_) {
      if (!player.gateway_index) continue;
      move_player(player);
      switch_count += follow_advice(player, /*is_login=*/false) ? 1 : 0;
    }
    send_reports();
    std::ignore = controller_->poll(now_);
    now_ += report_interval;
  }
  return switch_count;
}

void ModelCity::replace_leader() {
  const auto send_directive = [this](ConnectionId connection,
                                     const proto::PlacementDirective& directive) {
    Gateway& gateway = gateways[to_number(connection) - 1];
    gateway.placement.install_directive(ShardId{}, directive.SerializeAsString(), now_);
    gateway.advisor.set_placement(std::make_shared<gateway::Placement>(gateway.placement));
  };
  controller_.emplace(static_cast<CityModel*>(this), send_directive, now_);
}

std::vector<std::size_t> ModelCity::count_sessions() const {
  std::vector<std::size_t> counts(gateways.size());
  for (const Player& player : players_) {
    if (player.gateway_index) ++counts[*player.gateway_index];
  }
  return counts;
}

std::size_t ModelCity::count_mirrored_cells() const {
  std::set<std::pair<std::optional<std::size_t>, std::uint64_t>> cells;
  for (const Player& player : players_)
    cells.emplace(player.gateway_index, get_exact_cell(player.character));
  return cells.size();
}

std::size_t ModelCity::count_occupied_cells() const {
  std::set<std::uint64_t> cells;
  for (const Player& player : players_) cells.insert(get_exact_cell(player.character));
  return cells.size();
}

Vector3 ModelCity::draw_position(const Cohort& cohort) {
  std::uniform_real_distribution<double> offset(-cohort.radius_m, cohort.radius_m);
  return {to_quanta(cohort.center_x_m + offset(random_)),
          to_quanta(cohort.center_y_m + offset(random_))};
}

void ModelCity::move_player(Player& player) {
  Vector3& position = player.character.pose.position;
  const double fraction = player.speed_mps * to_seconds(report_interval) * quanta_per_meter /
                          std::max(get_distance(position, player.destination), 1.0);
  if (player.speed_mps == 0 || fraction >= 1) {
    player.destination = draw_position(*player.cohort);
    player.speed_mps = std::uniform_real_distribution<double>(
        player.cohort->min_speed_mps, player.cohort->max_speed_mps)(random_);
    return;
  }
  position.x += static_cast<std::int32_t>(fraction * (player.destination.x - position.x));
  position.y += static_cast<std::int32_t>(fraction * (player.destination.y - position.y));
}

bool ModelCity::follow_advice(Player& player, bool is_login) {
  Gateway& gateway = gateways[*player.gateway_index];
  proto::Frame frame;
  if (gateway.is_running) {
    std::ignore = gateway.advisor.update_advice(player.character, is_login, player.advice);
    gateway.advisor.write_departure(ShardId{}, player.character.id, now_, frame);
  }
  for (const std::string& address : player.advice.addresses) {
    if (address == gateway.address && gateway.is_running && !frame.is_slow()) return false;
    const auto other = std::ranges::find(gateways, address, &Gateway::address);
    proto::FromGateway::Heartbeat heartbeat;
    other->advisor.write_arrival(ShardId{}, heartbeat);
    if (!other->is_running || heartbeat.is_recovering()) continue;
    player.gateway_index = other - gateways.begin();
    player.advice = {};
    return true;
  }
  return false;
}

void ModelCity::send_reports() {
  std::vector<gateway::CellLoads> loads(gateways.size());
  for (const Player& player : players_) {
    if (!player.advice.cell) continue;
    gateway::CellLoad& load = loads[*player.gateway_index][*player.advice.cell];
    ++load.session_count;
    load.visible_object_count += player.cohort->visible_object_count;
  }
  const std::vector<std::size_t> session_counts = count_sessions();
  for (std::size_t index = 0; index < gateways.size(); ++index) {
    const Gateway& gateway = gateways[index];
    if (!gateway.is_running || !gateway.reaches_leader) continue;
    proto::PlacementReport report;
    report.set_address(gateway.address);
    report.set_session_count(session_counts[index]);
    report.set_cpu_share(
        static_cast<float>(gateway.cpu_share_per_session * report.session_count()));
    report.set_min_delay_us((gateway.delay + gateway.delay_per_session * report.session_count()) /
                            1us);
    report.set_stolen_share(gateway.stolen_share);
    report.set_max_delay_us(report.min_delay_us());
    for (const auto& [cell, load] : loads[index]) {
      report.add_cells(cell);
      report.add_cell_costs(static_cast<float>(
          estimate_cell_cost(load.session_count, static_cast<double>(load.visible_object_count))));
    }
    if (gateway.placement.table) *report.mutable_table() = *gateway.placement.table;
    controller_->handle_report(ConnectionId{index + 1}, std::move(report), now_);
  }
}

}  // namespace nimbara::placement
