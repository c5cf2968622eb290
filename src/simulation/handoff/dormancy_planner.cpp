#include "simulation/handoff/dormancy_planner.h"

#include "game/transaction/objects.h"

namespace nimbara::simulation {
namespace {

constexpr Duration account_dormancy_delay = 2s;
// Every replica packs the groups of a record at once, so the excess waits for the next step.
constexpr std::size_t max_dormancy_root_count = 512;
constexpr std::size_t max_dormancy_byte_count = std::size_t{2} << 20U;
// A record takes no compression of its own.
constexpr std::size_t max_dormancy_record_count = 2'048;

bool is_record(const Object& root) { return game::get_kind(root) == proto::KIND_RECORD; }

}  // namespace

void DormancyPlanner::refresh_root(const Object& root) {
  if (root.layers != 0 || game::get_kind(root) == proto::KIND_PLAYER_CHARACTER) return;
  if (scripts_.get_timers().has_timers(root.id) || !root.data->links().empty()) {
    account_change_times_.erase(root.id);
  } else if (is_record(root) && root.epoch == Epoch{1}) {
    account_change_times_[root.id] = Instant::min();
  } else {
    account_change_times_[root.id] = environment_.get_time();
  }
}

std::vector<PlannedHandoff> DormancyPlanner::plan_handoffs(std::vector<ObjectId> idle_ids) const {
  const Instant idle_time = environment_.get_time() - account_dormancy_delay;
  for (const auto& [id, change_time] : account_change_times_) {
    if (change_time <= idle_time) idle_ids.push_back(id);
  }
  std::vector<PlannedHandoff> groups;
  std::size_t byte_count = 0;
  std::size_t record_count = 0;
  for (const ObjectId id : idle_ids) {
    if (groups.size() - record_count == max_dormancy_root_count ||
        record_count == max_dormancy_record_count || byte_count >= max_dormancy_byte_count)
      break;
    if (scripts_.has_work(id)) continue;
    groups.push_back({{id}, PartitionId{}});
    if (is_record(store_.get(id))) ++record_count;
    byte_count += game::measure_with_contents(store_, id);
  }
  return groups;
}

}  // namespace nimbara::simulation
