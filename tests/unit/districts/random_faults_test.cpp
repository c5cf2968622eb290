// A crowd on the corner of four districts, while leaders, nodes and connections fail.
#include "tests/unit/districts/district_city.h"
#include "tests/unit/raft/planted_bug_scope.h"

namespace nimbara {
namespace {

class RandomFaults : private DistrictCity {
 public:
  explicit RandomFaults(std::uint64_t seed) : DistrictCity(seed) {
    for (std::uint32_t index = 0; index < 8; ++index) {
      const Pose pose = make_pose(index % 2 == 0 ? 998 : 1002, index % 4 < 2 ? 998 : 1002);
      characters_.push_back(add_character(draw(4), pose));
      items_.push_back(add_item(characters_.back()));
      add_wandering_vehicle(index % 4, pose, seed + index);
    }
  }

  // Returns the first violation, or an empty string.
  std::string run_faults(int fault_count) {
    start_city(/*node_count_per_shard=*/2);
    const CityInventory expected = count_inventory();
    for (int index = 0; index < fault_count; ++index) {
      const std::function<void()> repair = inject_fault();
      run_workload(1 + draw(15));
      repair();
      // A shard tolerates the loss of one replica at a time.
      run_workload(20);
      if (count_inventory() != expected) return fmt::format("fault {} changed a total", index);
    }
    if (!cluster.run_until([&] { return get_driver().is_idle() && are_outboxes_empty(); }, 30s)) {
      return "an action or an outbox is unresolved";
    }
    if (count_inventory() != expected) return "the final totals differ";
    for (const Replica& replica : replicas) {
      if (!replica.host->get_failure().empty()) return replica.host->get_failure();
    }
    return rejections.empty() ? "" : rejections.front();
  }

  // Blocks what each leader sends to each other one in turn, so that imports or their
  // acknowledgments are lost. Returns whether the totals are conserved.
  bool is_conserved_across_blocked_links() {
    // With only the constructor's vehicles, most runs have no crossing on a blocked link.
    for (std::uint32_t index = 0; index < 100; ++index)
      add_wandering_vehicle(0, make_pose(998, 998), 100 + index);
    start_city(/*node_count_per_shard=*/2);
    const CityInventory expected = count_inventory();
    for (std::uint32_t source = 0; source < shard_count; ++source) {
      for (std::uint32_t destination = 0; destination < shard_count; ++destination) {
        if (source == destination) continue;
        SimulatedHost& receiver = *find_leader(destination)->host;
        cluster.get_network().block(*find_leader(source)->host, receiver);
        run_workload(15);
        receiver.kill();  // Loses the messages that the block has delayed.
        cluster.get_network().heal();
        receiver.restart();
        run_workload(30);
        if (count_inventory() != expected) return false;
      }
    }
    return true;
  }

  std::size_t count_successes() {
    std::size_t count = 0;
    for (const ObjectId id : characters_) {
      count += std::ranges::count(get_driver().get_results(id), proto::RESULT_OK);
    }
    return count;
  }

 private:
  void add_wandering_vehicle(std::uint32_t shard, const Pose& pose, std::uint64_t wander_seed) {
    proto::Route route;
    route.set_speed_mm_per_s(30'000);
    route.mutable_wander_center()->set_x(to_quanta(1000));
    route.mutable_wander_center()->set_y(to_quanta(1000));
    route.set_wander_radius(to_quanta(60));
    route.set_wander_seed(wander_seed);
    add_object(shard, [&](ObjectId id) {
      return game::make_npc(proto::KIND_NPC_VEHICLE, id, pose, route);
    });
  }

  std::uint32_t draw(std::size_t count) {
    return static_cast<std::uint32_t>(cluster.get_scheduler().draw_number() % count);
  }

  void run_workload(std::uint32_t round_count) {
    for (std::uint32_t round = 0; round < round_count; ++round) {
      const Object* item = find_object(items_[draw(items_.size())]);
      proto::Action action;
      action.set_target(to_number(characters_[draw(characters_.size())]));
      if (item != nullptr) {
        (draw(2) == 0 ? action.mutable_give() : action.mutable_remote_give())
            ->set_item(to_number(item->id));
        get_driver().queue_action(item->holder, action);
      }
      action.mutable_remote_pay()->set_amount(1 + draw(20));
      get_driver().queue_action(characters_[draw(characters_.size())], action);
      cluster.run_for(cluster.get_scheduler().draw_duration(50ms, 150ms));
    }
  }

  // Returns the function that ends the fault.
  std::function<void()> inject_fault() {
    SimulatedNetwork& network = cluster.get_network();
    const std::uint32_t shard = draw(shard_count);
    const Replica* leader = find_leader(shard);
    const Replica* other_leader = find_leader((shard + 1 + draw(3)) % shard_count);
    SimulatedHost* host = nodes[draw(nodes.size())];
    const std::uint32_t type = draw(6);
    if (leader == nullptr || other_leader == nullptr || type == 0) {
      for (int index = 0; index < 20; ++index) network.reset_random_connection();
      return [] {};
    }
    if (type == 1 || type == 2) {
      type == 1 ? network.block(*leader->host, *other_leader->host)
                : network.isolate(*leader->host);
      return [&network] { network.heal(); };
    }
    if (type == 3) {
      leader->host->pause();
      return [leader] { leader->host->resume(); };
    }
    if (type == 4) host = leader->host;
    host->kill();
    return [host] { host->restart(); };
  }

  std::vector<ObjectId> characters_;
  std::vector<ObjectId> items_;
};

constexpr std::uint64_t seed_count = 4;
constexpr int fault_count = 12;

TEST(RandomFaultsTest, ConservesEveryObjectAndAllMoney) {
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    RandomFaults run(seed);
    EXPECT_EQ(run.run_faults(fault_count), "") << "seed " << seed;
    EXPECT_GT(run.count_successes(), 200U) << "seed " << seed;
  }
}

TEST(BlockedLinkTest, ConservesEveryObjectAndAllMoney) {
  EXPECT_TRUE(RandomFaults(1).is_conserved_across_blocked_links());
}

TEST(BlockedLinkTest, DetectsThePlantedBugs) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  for (const char* bug : {"unseal_on_timeout", "outbox_dropped_before_import"}) {
    const raft::PlantedBugScope scope(bug);
    // A planted bug shows only if a transfer meets the blocked link, which depends on the timing.
    bool is_conserved = true;
    for (std::uint64_t seed = 1; is_conserved && seed <= 7; ++seed)
      is_conserved = RandomFaults(seed).is_conserved_across_blocked_links();
    EXPECT_FALSE(is_conserved) << bug;
  }
}

}  // namespace
}  // namespace nimbara
