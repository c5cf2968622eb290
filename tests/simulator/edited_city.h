// A ScriptedCity of 2000 m whose world files a test applies, as `nimbara apply` does.
#pragma once

#include "tests/simulator/scripted_city.h"
#include "tests/simulator/simulated_administrator.h"
#include "world/world.h"

namespace nimbara {

class EditedCity : public ScriptedCity {
 public:
  // Has `nodes_per_shard` pinned nodes for each shard, and a logged-in player at each of `poses`.
  EditedCity(std::uint64_t seed, std::size_t shard_count, std::size_t nodes_per_shard,
             const std::vector<Pose>& poses);

  // Saves the records of a world with `tables` and `script`, and returns the time from the last one
  // until the edit is complete.
  Duration apply_files(const std::string& tables, const std::string& script);
  // `arguments` are the Action.Script's, in Protobuf text format.
  std::uint64_t send_call(const Player& player, const std::string& name,
                          const std::string& arguments = "");

 private:
  EditedCity(std::uint64_t seed, const proto::CreateWorld& world, std::size_t node_count);

  [[nodiscard]] SimulatedAdministrator& get_administrator() const {
    return *administrator_host_.get_process<SimulatedAdministrator>();
  }

  SimulatedHost& administrator_host_ = cluster.add_host("administrator", Role::administrator);
};

}  // namespace nimbara
