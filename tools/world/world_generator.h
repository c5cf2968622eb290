// Generates the initial world of a scenario.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/ids.h"
#include "protocol/record.pb.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

// The character of one bot.
struct GeneratedPlayer {
  std::string account;  // "COHORT-INDEX"
  ObjectId character{};
  std::string cohort;
  int index_in_cohort = 0;
  Point spawn_position_m;
  InstanceId spawn_instance{};
  std::string network_profile;  // Empty for none.
  // An extra character, with no cohort, that sends the privileged actions of object_churn and of
  // movement phases of NPCs.
  [[nodiscard]] bool is_operator() const { return cohort.empty(); }
};

// One group of a coupled_groups entry. Its members start uncoupled and in range of each other.
struct GeneratedGroup {
  struct Vehicle {
    ObjectId id{};
    ObjectId parent{};                       // The vehicle that it is attached to; 0 for the root.
    std::vector<std::size_t> rider_indexes;  // Into GeneratedWorld::players, in boarding order.
  };
  std::string name;               // The name of the coupled_groups entry.
  std::vector<Vehicle> vehicles;  // The root is first.
  ObjectId container{};           // Attached to the root in vehicle_with_container, else 0.
};

struct GeneratedWorld {
  [[nodiscard]] const proto::Object& get_object(ObjectId id) const {
    return world.objects(static_cast<int>(get_object_counter(id)) - 1);
  }

  proto::CreateWorld world;              // The ids have the counters 1, 2 and so on, holders first.
  std::vector<GeneratedPlayer> players;  // In cohort order, then the operators.
  std::map<std::string, std::vector<ObjectId>> named_placements;
  std::vector<GeneratedGroup> groups;
};

// `scenario` must be valid, as parse_scenario guarantees. The result depends only on `scenario`,
// which includes the seed. Throws std::runtime_error if its districts don't tile the city.
[[nodiscard]] GeneratedWorld generate_world(const Scenario& scenario);

}  // namespace nimbara::bench
