#include "tools/harness/support.h"

#include <fmt/core.h>

#include "game/transaction/constants.h"
#include "tools/bots/workload.h"
#include "tools/scenario/names.h"
#include "tools/scenario/object_counts.h"

namespace nimbara::bench {
namespace {

// Returns why the burst's action has nothing to act on, or an empty string.
std::string find_target_defect(const Scenario& scenario, const Burst& burst) {
  const std::string action = fmt::format("action \"{}\"", get_name(burst.action));
  const proto::Kind kind = get_target_kind(burst.action);
  if (!burst.target.empty()) {
    const proto::Kind target_kind = find_by_name(scenario.placements, burst.target)->kind;
    const bool is_trunk =
        kind == proto::KIND_CONTAINER && target_kind == proto::KIND_PLAYER_VEHICLE;
    if (target_kind == kind || is_trunk) return "";
    return fmt::format("{} can't have a target of kind {}", action, get_name(target_kind));
  }
  if (kind == proto::KIND_UNKNOWN) return "";
  if (kind == proto::KIND_PLAYER_CHARACTER) {
    const bool has_partner =
        burst.pattern == BurstPattern::race
            ? scenario.cohorts.size() > 1 || scenario.cohorts.front().player_count > 1
            : burst.player_count > 1;
    return has_partner ? "" : action + " needs a second player or a target";
  }
  if (get_object_count(scenario, kind) > 0) return "";
  return fmt::format("{} needs a {} in the city", action, get_name(kind));
}

}  // namespace

void check_support(const Scenario& scenario) {
  for (std::size_t index = 0; index < scenario.bursts.size(); ++index) {
    const std::string defect = find_target_defect(scenario, scenario.bursts[index]);
    if (!defect.empty()) throw std::runtime_error(fmt::format("bursts[{}]: {}", index, defect));
  }
}

std::vector<std::string> list_speed_warnings(const Scenario& scenario) {
  constexpr double max_speed_mps = game::max_walking_speed_mm_per_s / 1'000.0;
  std::vector<std::string> warnings;
  for (const MovementPhase& phase : scenario.movement_phases) {
    const double speed_mps = phase.pattern == MovementPattern::oscillate_at_boundary
                                 ? 4 * phase.amplitude_m / phase.period_s
                                 : phase.speed_mps.max;
    for (const Cohort& cohort : scenario.cohorts) {
      if (speed_mps <= max_speed_mps || !has_name(phase.cohorts, cohort.name) ||
          count_riders(scenario, cohort.name) == cohort.player_count) {
        continue;
      }
      warnings.push_back(
          fmt::format("cohort \"{}\" needs {} m/s, but players on foot are limited to {} m/s",
                      cohort.name, speed_mps, max_speed_mps));
    }
  }
  return warnings;
}

}  // namespace nimbara::bench
