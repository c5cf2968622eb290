#include "simulation/scripts/script_cost_table.h"

#include "game/transaction/objects.h"

namespace nimbara::simulation {

// Hidden and removed objects run no script.
void ScriptCostTable::update_cost(ObjectId id) {
  if (const auto entry = costs_.find(id); entry != costs_.end()) {
    total_cost_ -= entry->second;
    costs_.erase(entry);
  }
  const Object* root = store_.find(id);
  if (root == nullptr || root->layers == 0) return;
  const std::chrono::microseconds cost{game::get_server_state(*root->data).script_cost_us()};
  if (cost == Duration{}) return;
  costs_.emplace(id, cost);
  total_cost_ += cost;
}

std::pair<ObjectId, Duration> ScriptCostTable::find_costliest_group(Duration step_cost) const {
  std::map<ObjectId, Duration> costs = costs_;
  // The coordinator cuts by script cost if there is any, which helps only if that is the load.
  if (handler_costs_.get_total_cost() > step_cost / 2) {
    for (const auto& [id, cost] : handler_costs_.get_root_costs()) {
      if (store_.find(id) != nullptr) costs[id] += cost;
    }
  }
  std::pair<ObjectId, Duration> costliest{};
  HashSet<ObjectId> visited_ids;
  for (const auto& [id, own_cost] : costs) {
    if (visited_ids.contains(id)) continue;
    Duration group_cost{};
    for (const ObjectId member : store_.collect_group(store_.get(id))) {
      visited_ids.insert(member);
      const auto entry = costs.find(member);
      if (entry != costs.end()) group_cost += entry->second;
    }
    if (group_cost > costliest.second) costliest = {id, group_cost};
  }
  return costliest;
}

}  // namespace nimbara::simulation
