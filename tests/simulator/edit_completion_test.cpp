// Applies random edits in tiny records, under a workload and faults. Once EditBarrier reports an
// edit as complete, no client can receive a value that it hides, each of its on_create handlers has
// found all of its placements, and none has overwritten a confirmed action.
#include <fmt/format.h>

#include "core/planted_bugs.h"
#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "operations/launcher/world_division.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "tests/simulator/scripted_city.h"
#include "tests/simulator/simulated_administrator.h"
#include "tests/support/environment_variables.h"
#include "world/change_planner.h"
#include "world/edit_barrier.h"

namespace nimbara {
namespace {

constexpr int edit_count = 3;  // After edit 0, which has the initial files.
constexpr int cart_count = 4;
constexpr int player_count = 4;
constexpr Duration poll_interval = 25ms;
constexpr Duration timeout = 60s;
// The centres of the four districts, and their common corner.
constexpr std::array<std::pair<int, int>, 5> sites_m{
    {{400, 400}, {1600, 400}, {400, 1600}, {1600, 1600}, {998, 998}}};

constexpr const char* script = R"lua(
local function write_secrets(object)
  for index = 1, 3 do
    pcall(function() object.fields["code_" .. index] = "secret-" .. index end)
  end
end
nimbara.on_create("cart", write_secrets)
nimbara.on_create("character", function(player)
  write_secrets(player)
  write_secrets(nimbara.mint_item(player, "card"))
end)
nimbara.on_create("safe", function(safe)
  safe.fields.found_count = 1 + #nimbara.find_nearby(safe, 50, { type = "safe" })
  safe.fields.rent_count = 0
end)
nimbara.define_action("rent", function(player, key)
  local safe = nimbara.find_by_key(key) or nimbara.refuse("the safe does not exist")
  safe.fields.rent_count = safe.fields.rent_count + 1
end)
nimbara.define_action("fetch_cart", function(player, key)
  nimbara.teleport(nimbara.find_by_key(key), player.position)
end)
nimbara.define_action("rewrite_carts", function()
  for index = 0, 3 do write_secrets(nimbara.find_by_key("cart:" .. index)) end
end))lua";

std::int64_t get_integer_field(const Object& object, const std::string& name) {
  return game::collect_saved_fields(*object.data)[name].integer();
}

// Its methods throw std::runtime_error at the first violation.
class EditRun {
 public:
  EditRun(std::uint64_t seed, std::size_t shard_count)
      : city_(seed, make_world(shard_count),
              {.node_count = 2 * shard_count, .gateway_count = 1, .are_nodes_pinned = true}) {
    std::vector<std::vector<std::string>> addresses(shard_count);
    for (const auto& replica : city_.replicas)
      addresses[to_number(replica.shard)].push_back(replica.options.address);
    administrator_host_.start([addresses](Environment& environment) {
      return std::make_unique<SimulatedAdministrator>(environment, addresses);
    });
    for (const ObjectId character : characters_) city_.add_player(character);
  }

  void run_edits() {
    wait_for_players();
    for (edit_index_ = 0; edit_index_ <= edit_count; ++edit_index_) {
      const world::World world = draw_edit();
      draw_node_delays();
      is_workload_running_ = edit_index_ > 0;
      run_for(500ms);
      are_faults_injected_ = true;
      if (draw_index(2) == 0) block_imports(city_.cluster.get_scheduler().get_time() + 4s);
      wait_for_completion(save_world(world));
      are_faults_injected_ = false;
      completed_edit_index_ = edit_index_;
      check_saved_state();
      check_found_counts();
      run_for(500ms);
      is_workload_running_ = false;
      wait_for_players();
      run_for(1s);
      check_clients();
      check_rent_count();
    }
  }

 private:
  proto::CreateWorld make_world(std::size_t shard_count) {
    WorldBuilder builder(2000);
    for (int index = 0; index < player_count; ++index) {
      const auto [x_m, y_m] = sites_m.at(index < 2 ? 0 : 3);
      builder.add_character(make_pose(x_m, y_m), 100);
    }
    proto::CreateWorld world = builder.get_world();
    define_districts(*world.mutable_definition(), shard_count);
    assign_first_shards(world);
    for (const proto::Object& object : world.objects())
      characters_.push_back(ObjectId{object.id()});
    return world;
  }

  std::size_t draw_index(std::size_t count) {
    return city_.cluster.get_scheduler().draw_number() % count;
  }

  ShardId draw_shard() { return city_.replicas[draw_index(city_.replicas.size())].shard; }

  // Edit N hides the field code_N, and adds safes. The first of them has the key "safe:N".
  world::World draw_edit() {
    if (edit_index_ > 0 && draw_index(2) == 0)
      hidden_fields_ += fmt::format("fields.code_{} = {{ type = 'text' }}\n", edit_index_);
    std::string fields = hidden_fields_;
    for (int index = edit_index_ + 1; index <= edit_count; ++index)
      fields += fmt::format("fields.code_{} = {{ type = 'text', visibility = 'public' }}\n", index);
    for (int index = 0; edit_index_ == 0 && index < cart_count; ++index)
      add_placement("cart", fmt::format("cart:{}", index));
    for (std::size_t index = 0, count = 1 + draw_index(12); index < count; ++index)
      ++safe_counts_[add_placement("safe", index == 0 ? get_safe_key() : "")];
    std::string text = fmt::format(R"(
      bounds_m = [0, 0, 2000, 2000]
      spawn_points = [{{ position_m = [1, 1] }}]
      [types.character]
      {0}
      [types.card]
      kind = 'item'
      {0}
      [types.cart]
      kind = 'prop'
      {0}
      [types.safe]
      kind = 'container'
      fields.site.type = 'integer'
      fields.found_count.type = 'integer'
      fields.rent_count.type = 'integer'
    )",
                                   fields);
    return world::parse_world({{"world.toml", text + placements_}, {"scripts/main.lua", script}});
  }

  // Returns the index of its site.
  std::size_t add_placement(const std::string& type, const std::string& unique_key) {
    const std::size_t site = draw_index(sites_m.size());
    placements_ +=
        fmt::format("[placements.p{}]\ntype = '{}'\nposition_m = [{}, {}]\n", placement_count_++,
                    type, sites_m.at(site).first + draw_index(5), sites_m.at(site).second);
    if (!unique_key.empty()) placements_ += fmt::format("unique_key = '{}'\n", unique_key);
    if (type == "safe") placements_ += fmt::format("fields.site = {}\n", site);
    return site;
  }

  [[nodiscard]] std::string get_safe_key() const { return fmt::format("safe:{}", edit_index_); }

  SimulatedAdministrator& get_administrator() {
    return *administrator_host_.get_process<SimulatedAdministrator>();
  }

  // Returns the state of the running replica that has applied most.
  const Authority& get_saved_state(ShardId shard) {
    const auto get_index = [&](const SimulatedCity::Replica& replica) -> std::optional<LogIndex> {
      if (replica.shard != shard || replica.find_process() == nullptr) return std::nullopt;
      return replica.find_process()->get_authority().get_metadata().index;
    };
    return std::ranges::max_element(city_.replicas, {}, get_index)->find_process()->get_authority();
  }

  // Returns the last version. The other shards copy it by themselves.
  std::uint64_t save_world(const world::World& world) {
    const std::size_t byte_budget = 1 + draw_index(300);
    const auto get_definition = [&] {
      return get_saved_state(ShardId{}).get_metadata().definition;
    };
    wait_until("the last record", [&] {
      if (draw_index(4) != 0) return false;
      const auto plan = world::plan_change(world, *get_definition(), {}, byte_budget);
      if (!plan) return true;
      proto::ToReplica request;
      *request.mutable_proposal()->mutable_record()->mutable_change_definition() = plan->change;
      administrator_host_.post([this, request] { get_administrator().send_request({}, request); });
      return false;
    });
    return get_definition()->version();
  }

  void wait_for_completion(std::uint64_t version) {
    world::EditBarrier barrier(version, city_.list_shards().size());
    const Instant deadline = city_.cluster.get_scheduler().get_time() + timeout;
    while (true) {
      administrator_host_.post([this] { get_administrator().request_statuses(); });
      run_for(poll_interval);
      const auto delays = barrier.process_statuses(get_administrator().get_statuses());
      if (delays.empty()) return;
      if (city_.cluster.get_scheduler().get_time() > deadline)
        report_violation(fmt::format("timeout, because {}", fmt::join(delays, "; ")));
    }
  }

  void wait_for_players() {
    wait_until("the logins and results", [&] {
      return std::ranges::all_of(city_.players, [&](const SimulatedCity::Player& player) {
        SimulatedPlayer& process = player.get_process();
        if (process.get_client().is_finished()) player.host->post([&process] { process.log_in(); });
        return process.is_active() && process.has_all_results();
      });
    });
  }

  void wait_until(const std::string& description, const std::function<bool()>& condition) {
    for (Duration elapsed{}; !condition(); elapsed += poll_interval) {
      if (elapsed > timeout) report_violation("timeout while waiting for " + description);
      run_for(poll_interval);
    }
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += poll_interval) {
      if (is_workload_running_) start_random_input();
      if (are_faults_injected_ && draw_index(120) == 0) inject_random_fault();
      city_.cluster.run_for(poll_interval);
      check_saved_state();
    }
  }

  void draw_node_delays() {
    for (SimulatedHost* node : city_.nodes) {
      node->background_delay = {1ms, draw_index(2) == 0 ? 800ms : 2ms};
      node->network_delay = {100us, draw_index(3) == 0 ? 15ms : 1ms};
    }
  }

  void inject_random_fault() {
    Scheduler& scheduler = city_.cluster.get_scheduler();
    const Instant end_time = scheduler.get_time() + scheduler.draw_duration(100ms, 1500ms);
    const ShardId shard = draw_shard();
    const auto restart_host = [&](SimulatedHost* host) {
      if (!host->is_running()) return;
      host->kill();
      scheduler.schedule(end_time, [host] { host->restart(); });
    };
    const std::size_t choice = draw_index(3);
    if (choice == 0) return restart_host(city_.nodes[draw_index(city_.nodes.size())]);
    if (choice == 1 && city_.are_replicas_healthy(shard))
      return restart_host(city_.find_leader(shard)->host);
    block_imports(end_time);
  }

  // One shard, preferably a lender, still copies the definition, but gets no group and no returned
  // loan.
  void block_imports(Instant end_time) {
    ShardId shard = draw_shard();
    const auto is_lent = [](const Object& object) {
      return object.id != ObjectId{} && object.is_lent();
    };
    for (const ShardId other : city_.list_shards()) {
      if (std::ranges::any_of(get_saved_state(other).get_store().get_elements(), is_lent))
        shard = other;
    }
    for (const auto& source : city_.replicas) {
      for (const auto& destination : city_.replicas) {
        if (source.shard != shard && destination.shard == shard)
          city_.cluster.get_network().block_dials(*source.host, *destination.host);
      }
    }
    city_.cluster.get_scheduler().schedule(end_time,
                                           [this] { city_.cluster.get_network().heal(); });
  }

  void start_random_input() {
    const std::size_t index = draw_index(player_count);
    SimulatedPlayer& player = city_.players[index].get_process();
    city_.players[index].host->post([this, index, &player] {
      if (!player.is_active() || !player.has_all_results()) return;
      const auto call_action = [&](const std::string& name, const std::string& argument) {
        return player.send_action(make_action(
            {}, fmt::format("script {{ name: '{}' arguments {{ text: '{}' }} }}", name, argument)));
      };
      const auto& inventory = player.get_client().get_private_state().inventory;
      const std::size_t choice = draw_index(40);
      if (choice < 4 && index == 0) {
        player.log_out();  // Until the edit is complete.
      } else if (choice < 14) {
        rents_.emplace_back(&player, call_action("rent", get_safe_key()));
      } else if (choice < 24) {
        call_action("fetch_cart", fmt::format("cart:{}", draw_index(cart_count)));
      } else if (choice < 30) {
        call_action("rewrite_carts", "");
      } else if (!inventory.empty()) {
        player.send_action(make_action(
            characters_[index ^ 1U],
            fmt::format("offer_trade {{ offered_item: {} }}", to_number(inventory.front().id))));
      }
    });
  }

  void check_secrets(const std::string& bytes, const char* subject, ObjectId id) const {
    for (int index = 1; index <= completed_edit_index_; ++index) {
      if (bytes.find(fmt::format("secret-{}", index)) != std::string::npos)
        report_violation(
            fmt::format("{} {} has the hidden code_{}", subject, to_number(id), index));
    }
  }

  // Gateways forward these two sections.
  void check_saved_state() {
    for (const ShardId shard : city_.list_shards()) {
      const ObjectStore& store = get_saved_state(shard).get_store();
      for (const Object& object : store.get_elements()) {
        if (object.id == ObjectId{} || store.get_root(object).layers == 0) continue;
        check_secrets(object.data->public_state() + object.data->controller_state(),
                      "visible object", object.id);
        if (object.has_pose) check_margin(object, shard);
      }
    }
  }

  // A gateway subscribes to a cell only at the shards near it.
  void check_margin(const Object& root, ShardId shard) {
    const proto::WorldDefinition& definition = *get_saved_state(shard).get_metadata().definition;
    if (!definition.districts().empty() &&
        !from_proto(definition.districts(static_cast<int>(shard)).area())
             .contains(root.pose.position, district_margin)) {
      report_violation(fmt::format("object {} is far from the district of its shard {}",
                                   to_number(root.id), to_number(shard)));
    }
  }

  void check_clients() {
    for (const SimulatedCity::Player& player : city_.players) {
      const Client& client = player.get_process().get_client();
      std::string bytes = client.get_private_state().controller_state.SerializeAsString();
      for (const HeldItem& item : client.get_private_state().inventory)
        bytes += item.public_state.SerializeAsString();
      for (const ViewObject& object : client.get_view())
        bytes += object.details->serialized_public_state;
      check_secrets(bytes, "the client of", player.character);
      if (edit_index_ < edit_count &&
          bytes.find(fmt::format("secret-{}", edit_count)) == std::string::npos)
        report_violation("a client lacks the field that is still public");
    }
  }

  void check_found_counts() {
    for (const ShardId shard : city_.list_shards()) {
      const Authority& authority = get_saved_state(shard);
      for (const Object& object : authority.get_store().get_elements()) check_found_count(object);
      for (const auto& [key, group] : authority.get_metadata().transfers.sealed_groups) {
        // Until its release, the outbox keeps an outdated copy of an imported group.
        if (get_saved_state(key.destination)
                .get_metadata()
                .transfers.has_imported_group(shard, group->sequence()))
          continue;
        for (const proto::Object& object : group->objects()) check_found_count(from_proto(object));
      }
    }
    if (std::ssize(checked_safes_) != placement_count_ - cart_count)
      report_violation(fmt::format("the city has only {} safes", checked_safes_.size()));
  }

  void check_found_count(const Object& object) {
    if (object.id == ObjectId{} || game::get_type_name(object) != "safe" ||
        !checked_safes_.insert(object.id).second)
      return;
    const std::int64_t expected_count = safe_counts_.at(get_integer_field(object, "site"));
    if (const std::int64_t count = get_integer_field(object, "found_count");
        count != expected_count)
      report_violation(fmt::format("on_create has found {} of {} safes", count, expected_count));
  }

  void check_rent_count() {
    const auto expected_count = std::ranges::count_if(std::exchange(rents_, {}), [](auto rent) {
      return rent.first->find_result(rent.second) == proto::RESULT_OK;
    });
    const ObjectId id = get_saved_state(ShardId{}).find_key_owner(get_safe_key());
    std::int64_t count = 0;
    wait_until("the return of the safe", [&] {
      return std::ranges::any_of(city_.list_shards(), [&](ShardId shard) {
        const Object* safe = get_saved_state(shard).get_store().find(id);
        if (safe == nullptr || safe->is_lent()) return false;
        count = get_integer_field(*safe, "rent_count");
        return true;
      });
    });
    if (count != expected_count)
      report_violation(fmt::format("{} of {} confirmed rents are saved", count, expected_count));
  }

  [[noreturn]] void report_violation(const std::string& description) const {
    throw std::runtime_error(fmt::format("edit {}: {}", edit_index_, description));
  }

  std::vector<ObjectId> characters_;
  SimulatedCity city_;
  SimulatedHost& administrator_host_ = city_.cluster.add_host("administrator", Role::administrator);
  int edit_index_ = 0;
  int completed_edit_index_ = 0;
  bool is_workload_running_ = false;
  bool are_faults_injected_ = false;
  std::string hidden_fields_;  // The declarations of those that no edit has removed.
  std::string placements_;
  int placement_count_ = 0;
  std::array<std::int64_t, sites_m.size()> safe_counts_{};
  std::set<ObjectId> checked_safes_;
  std::vector<std::pair<const SimulatedPlayer*, std::uint64_t>> rents_;  // With action sequences.
};

// Returns the first violation, or an empty string.
std::string run_seeds(std::uint64_t first_seed, std::uint64_t seed_count, std::size_t shard_count) {
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      EditRun(seed, shard_count).run_edits();
    } catch (const std::runtime_error& error) {
      return fmt::format("seed {}, {}", seed, error.what());
    }
  }
  return "";
}

class EditCompletionTest : public testing::TestWithParam<std::size_t> {};

TEST_P(EditCompletionTest, CompleteEditHoldsEverywhere) {
  EXPECT_EQ(run_seeds(read_environment_number("NIMBARA_FIRST_SEED", 1),
                      read_environment_number("NIMBARA_SEED_COUNT", 8), GetParam()),
            "");
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, EditCompletionTest, testing::Values(1, 2, 4),
                         testing::PrintToStringParamName());

TEST(EditPlantedBugTest, EachIsCaught) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs the CMake option NIMBARA_PLANTED_BUGS";
  for (const auto& [name, expected_message] :
       {std::pair{"on_create_sees_partial_edit", "on_create has found [1-9]"},
        {"apply_waits_one_round", "on_create has found 0|has the hidden"},
        {"apply_ignores_loans", "has the hidden"}}) {
    plant_bug(name);
    const std::string violation = run_seeds(1, 500, /*shard_count=*/2);
    plant_bug("");
    RecordProperty(name, violation);
    EXPECT_THAT(violation, testing::ContainsRegex(expected_message)) << name;
  }
}

}  // namespace
}  // namespace nimbara
