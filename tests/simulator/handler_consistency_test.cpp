// Every root has timers, messages and actions that query at once, over delayed links and under
// faults. The scripts assert what each run may read, and count the calls that have ended.
#include "operations/launcher/world_division.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/scripted_city.h"
#include "tests/support/environment_variables.h"
#include "world/world.h"

namespace nimbara {
namespace {

constexpr Duration input_interval = 50ms;
constexpr Duration workload_duration = 10s;
constexpr Duration timeout = 120s;

constexpr const char* world_text = R"(
  bounds_m = [0, 0, 2000, 2000]
  spawn_points = [{ position_m = [1, 1] }]
  [types.character.fields]
  start_time = { type = "number" }
  wage_count = { type = "integer" }
  step_count = { type = "integer" }
  pending_count = { type = "integer" }
  bid_count = { type = "integer" }
  order_count = { type = "integer" }
  plate = { type = "object" }
  [types.bid]
  kind = "record"
  fields.auction = { type = "object" }
  fields.number = { type = "integer" }
  fields.is_open = { type = "boolean" }
  indexes.by_number = { fields = ["auction", "number"] }
  [types.plate]
  kind = "record"
  fields.text = { type = "text" }
  indexes.by_text = { fields = ["text"] }
)";

constexpr const char* script_source = R"lua(
local function add(object, name, amount) object.fields[name] = object.fields[name] + amount end
local function place_bid(auction)
  add(auction, "bid_count", 1)
  nimbara.create_object("bid", {fields = {auction = auction, number = auction.fields.bid_count}})
end
-- A page has every bid that the run has counted, after its on_create.
local function check_bids(auction)
  local count = auction.fields.bid_count
  local options = {equal = {auction = auction}, is_descending = true, limit = 2}
  for _ = 1, 2 do
    local entries, cursor = nimbara.query_index("bid", "by_number", options)
    assert(count == 0 or entries[1].fields.number == count, "the page differs from the count")
    for _, entry in ipairs(entries) do assert(entry.fields.is_open, "on_create has not run") end
    if cursor == nil then return end
    count, options.cursor = count - #entries, cursor
  end
end
nimbara.on_create("bid", function(bid) bid.fields.is_open = true end)

nimbara.define_action("start", function(player)
  player.fields.start_time = nimbara.get_time()
  nimbara.set_timer(player, "step", 0, {interval = 0.05})
  nimbara.set_timer(player, "wage", 0.2, {interval = 0.2, clock = "wall"})
  nimbara.set_timer(player, "scan", 0, {interval = 0.05, clock = "wall"})
end)
nimbara.define_action("stop", function(player)
  for _, name in ipairs({"step", "wage", "scan"}) do nimbara.cancel_timer(player, name) end
end)
nimbara.on_timer("step", function(player)
  add(player, "step_count", 1)
  if player.fields.step_count % 4 == 0 then place_bid(player) end
end)
nimbara.on_timer("wage", function(player)
  add(player, "wage_count", 1)
  assert(not HAS_STEADY_CLOCK or
    player.fields.wage_count <= (nimbara.get_time() - player.fields.start_time) / 0.2 + 0.01, "a wage is early")
end)
nimbara.on_timer("scan", function(player)
  nimbara.query_index("plate", "by_text", {max = tostring(nimbara.get_time() + player.position.x)})
  check_bids(player)
end)

nimbara.define_action("bid", function(_, other) place_bid(other) end)
nimbara.define_action("check", function(_, other) check_bids(other) end)
nimbara.define_action("order", function(player, other)
  add(player, "pending_count", 1)
  nimbara.send_message(player, other, "order", {money = 1})
end)
nimbara.on_message("order", function(player, message)
  check_bids(player)
  place_bid(player)
  nimbara.send_message(player, message.sender, "receipt", {money = 1})
end)
nimbara.on_message("receipt", function(player) add(player, "pending_count", -1) end)
nimbara.on_message_return("order", function() error("an order has failed") end)

-- The replaced call may still wait for its page.
nimbara.define_action("replace_timer", function(player)
  add(player, "order_count", 1)
  local text = player.id .. ":" .. player.fields.order_count
  nimbara.create_object("plate", {fields = {text = text}})
  nimbara.set_timer(player, "find_plate", 0, {arguments = text})
end)
nimbara.on_timer("find_plate", function(player, text)
  local entries = nimbara.query_index("plate", "by_text", {prefix = player.id .. ":", limit = 100})
  assert(#entries >= tonumber(text:match(":(%d+)")), "the page is older than the timer")
end)

nimbara.define_action("register", function(player)
  local plate = nimbara.create_object("plate")
  local text = ("P%X"):format(plate.id)
  assert(#nimbara.query_index("plate", "by_text", {equal = {text = text}}) == 0, "the id is not new")
  plate.fields.text = text
  nimbara.claim_key(plate, text)
  player.fields.plate = plate
end)
nimbara.define_action("expect_no_work", function(player)
  if player.fields.pending_count > 0 then nimbara.refuse() end
  check_bids(player)
end)
)lua";

constexpr const char* contended_world_text = R"(
  bounds_m = [0, 0, 2000, 2000]
  spawn_points = [{ position_m = [1, 1] }]
  world_fields.left = { type = "integer" }
  world_fields.right = { type = "integer" }
  [types.character.fields]
  pending_count = { type = "integer" }
  ticket_count = { type = "integer" }
  crate_count = { type = "integer" }
  car = { type = "object" }
  [types.ticket]
  kind = "record"
  fields.office = { type = "object" }
  fields.number = { type = "integer" }
  indexes.by_number = { fields = ["office", "number"] }
  [types.crate]
  kind = "prop"
  [types.car]
  kind = "prop"
)";

// All handlers of a district wait on its one player, and actions also on the other players.
constexpr const char* contended_script_source = R"lua(
local function add(object, name, amount) object.fields[name] = object.fields[name] + amount end
local function get_spot(player, offset)
  local position = player.position
  return {x = position.x < 1000 and 200 + offset or 1800 + offset, y = position.y < 1000 and 200 or 1800}
end

-- The query waits for handlers that change what the run has read.
nimbara.on_create("ticket", function(ticket)
  add(ticket.fields.office, "ticket_count", 1)
  ticket.fields.number = ticket.fields.office.fields.ticket_count
end)
local function check_tickets(office)
  local count = office.fields.ticket_count
  local entries = nimbara.query_index("ticket", "by_number", {equal = {office = office}, limit = 100})
  assert(#entries == math.min(count, 100), "the page differs from the count")
  for number, entry in ipairs(entries) do assert(entry.fields.number == number, "on_create has not run") end
end

-- Each waits between its search and its write.
local function toggle_crate(player)
  local spot = get_spot(player, 10)
  local crates = nimbara.find_nearby(spot, 1, {type = "crate"})
  nimbara.list_online_players()
  assert(#crates == player.fields.crate_count, "the search differs from the count")
  if #crates > 0 then nimbara.delete_object(crates[1].object) else nimbara.create_object("crate", {position = spot}) end
  player.fields.crate_count = 1 - #crates
end
local function check_crates(player)
  local count = player.fields.crate_count
  assert(#nimbara.find_nearby(get_spot(player, 10), 1, {type = "crate"}) == count, "the search is older than the count")
end
local function check_fields()
  assert(nimbara.get_world_field("left") + nimbara.get_world_field("right") == 0, "the world fields are mixed")
end

nimbara.define_action("start", function(player)
  nimbara.set_timer(player, "step", 0, {interval = 0.3})
  nimbara.set_timer(player, "scan", 0, {interval = 0.5})
  for _, key in ipairs({"first", "second"}) do nimbara.set_timer(player, "toggle", 0, {interval = 1, key = key}) end
end)
nimbara.define_action("stop", function(player)
  for _, name in ipairs({"step", "scan"}) do nimbara.cancel_timer(player, name) end
  for _, key in ipairs({"first", "second"}) do nimbara.cancel_timer(player, "toggle", key) end
end)
nimbara.on_timer("step", function(player)
  check_fields()
  nimbara.create_object("ticket", {fields = {office = player}})
end)
nimbara.on_timer("scan", function(player)
  check_crates(player)
  check_tickets(player)
end)
nimbara.on_timer("toggle", toggle_crate)

nimbara.define_action("check", function(_, other) check_tickets(other) end)
nimbara.define_action("toggle", toggle_crate)
nimbara.define_action("assign", function(player)
  local number = math.random(1000000)
  nimbara.set_world_field("left", number)
  for limit = 1, number % 3 do nimbara.list_online_players({limit = limit}) end
  nimbara.set_world_field("right", -number)
end)
nimbara.define_action("order", function(player, other)
  add(player, "pending_count", 1)
  nimbara.send_message(player, other, "order", {money = 1, arguments = player.fields.car})
  if player.fields.car then nimbara.delete_object(player.fields.car) end
  player.fields.car = nimbara.create_object("car", {position = get_spot(player, 20)})
  nimbara.claim_key(player.fields.car, "car:" .. player.fields.car.id)
end)
nimbara.on_message("order", function(player, message)
  local car = message.arguments
  assert(car == nil or nimbara.find_by_key("car:" .. car.id) == nil, "the key names a deleted car")
  toggle_crate(player)
  nimbara.send_message(player, message.sender, "receipt", {money = 1})
end)
nimbara.on_message("receipt", function(player) add(player, "pending_count", -1) end)
nimbara.on_message_return("order", function() error("an order has failed") end)
nimbara.define_action("expect_no_work", function(player)
  if player.fields.pending_count > 0 then nimbara.refuse() end
  check_fields()
  check_crates(player)
  check_tickets(player)
end)
)lua";

// Its script has the actions "start", "stop", "order" and "expect_no_work", and the timer "scan".
struct Workload {
  const char* world_text = nullptr;
  const char* script_source = nullptr;
  std::vector<std::string> action_names;
  // Returns the round trip between a node and the log, for a number from 1 to 5.
  std::function<DurationRange(int)> get_round_trip;
};

Workload make_mixed_workload() {
  return {world_text,
          script_source,
          {"bid", "check", "order", "order", "replace_timer", "register"},
          [](int number) {
            return DurationRange{10ms * number, 20ms * number};
          }};
}

Workload make_contended_workload() {
  return {contended_world_text,
          contended_script_source,
          {"check", "toggle", "assign", "order"},
          [](int number) {
            return DurationRange{30ms + 30ms * number, 50ms + 30ms * number};
          }};
}

proto::CreateWorld make_world(const Workload& workload, std::size_t shard_count, bool has_faults) {
  WorldBuilder builder(2000);
  for (const int x_m : {200, 1800}) {
    for (const int y_m : {200, 1800}) builder.add_character(make_pose(x_m, y_m), 1'000);
  }
  proto::CreateWorld world = builder.get_world();
  const std::string source =
      fmt::format("local HAS_STEADY_CLOCK = {}\n{}", !has_faults, workload.script_source);
  world.mutable_definition()->set_content(
      world::parse_world({{"world.toml", workload.world_text}, {"scripts/main.lua", source}})
          .content.SerializeAsString());
  define_districts(*world.mutable_definition(), shard_count);
  assign_first_shards(world);
  return world;
}

std::vector<ObjectId> list_characters(const proto::CreateWorld& world) {
  std::vector<ObjectId> ids;
  for (const proto::Object& character : world.objects()) ids.push_back(ObjectId{character.id()});
  return ids;
}

class ConsistencyRun {
 public:
  ConsistencyRun(Workload workload, std::uint64_t seed, std::size_t shard_count, bool has_faults)
      : workload_(std::move(workload)),
        has_faults_(has_faults),
        world_(make_world(workload_, shard_count, has_faults)),
        city_(seed, world_, list_characters(world_),
              {.node_count = 2 * shard_count, .are_nodes_pinned = true}) {}

  void run_workload() {
    for (const Player& player : city_.players) ASSERT_EQ(run_action(player, "start"), ok);
    FaultInjector faults(city_);
    const DurationRange delay = workload_.get_round_trip(static_cast<int>(1 + draw_index(5)));
    for (SimulatedHost* node : city_.nodes) node->network_delay = delay;
    for (Duration elapsed{}; elapsed < workload_duration; elapsed += input_interval) {
      if (has_faults_ && draw_index(40) == 0) faults.inject_fault();
      send_random_action(city_.players[draw_index(city_.players.size())]);
      city_.cluster.run_for(input_interval);
    }
    if (has_faults_) faults.heal();
    // The timers still compete with every job.
    for (const Player& player : city_.players) {
      for (int count = 0; run_action(player, "expect_no_work") != ok; ++count)
        ASSERT_LT(count, 200) << "the messages of player " << to_number(player.character);
    }
    for (const Player& player : city_.players) ASSERT_EQ(run_action(player, "stop"), ok);
    check_log();
    EXPECT_THAT(faults.get_violations(), testing::IsEmpty());
    city_.expect_no_violations();
  }

 private:
  using Player = SimulatedCity::Player;
  static constexpr proto::ResultCode ok = proto::RESULT_OK;

  std::size_t draw_index(std::size_t count) {
    return city_.cluster.get_scheduler().draw_number() % count;
  }

  static proto::Action make_call(const std::string& name, ObjectId argument = {}) {
    proto::Action action = make_action({}, "script { name: '" + name + "' }");
    if (argument != ObjectId{})
      action.mutable_script()->mutable_arguments()->set_object(to_number(argument));
    return action;
  }

  void wait_for_results(const Player& player) {
    SimulatedPlayer& process = player.get_process();
    city_.wait_until(
        "the results",
        [&] {
          if (process.get_client().is_finished())
            player.host->post([&process] {
              if (process.get_client().is_finished()) process.log_in();
            });
          return process.is_active() && process.has_all_results();
        },
        timeout);
  }

  proto::ResultCode run_action(const Player& player, const std::string& name) {
    wait_for_results(player);
    const std::uint64_t sequence = city_.send_action(player, make_call(name));
    wait_for_results(player);
    return player.get_process().find_result(sequence).value();
  }

  void send_random_action(const Player& player) {
    const std::string name = workload_.action_names.at(draw_index(workload_.action_names.size()));
    const ObjectId other = city_.players[draw_index(city_.players.size())].character;
    const std::int32_t speed_mm_per_s = draw_index(2) == 0 ? 1'000 : -1'000;
    player.host->post([=] {
      SimulatedPlayer& process = player.get_process();
      if (!process.is_active()) return;
      process.send_move({speed_mm_per_s, 0, 0});
      if (process.has_all_results()) process.send_action(make_call(name, other));
    });
  }

  void check_log() {
    std::map<std::string, int> counts;  // By handler.
    for (const ShardId shard : city_.list_shards()) {
      for (const proto::DumpEntry& entry : city_.get_log(shard).get_dump()) {
        for (const auto& transaction : entry.record().session_record().batch().transactions()) {
          ++counts[transaction.handler()];
          const bool is_allowed =
              transaction.result() == ok || transaction.result() == proto::RESULT_REFUSED ||
              (has_faults_ && transaction.result() == proto::RESULT_UNAVAILABLE);
          ASSERT_TRUE(is_allowed) << transaction.ShortDebugString();
        }
      }
    }
    EXPECT_EQ(counts["on_message('order')"] > 0, counts["define_action('order')"] > 0);
    EXPECT_GT(counts["on_timer('scan')"], 0);
  }

  Workload workload_;
  bool has_faults_;
  proto::CreateWorld world_;
  ScriptedCity city_;
};

// The parameters are the shard count, and whether faults are injected.
class HandlerConsistencyTest : public testing::TestWithParam<std::tuple<std::size_t, bool>> {
 protected:
  static void run_seeds(const Workload& workload) {
    const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
    const std::uint64_t seed_count = read_environment_number("NIMBARA_SEED_COUNT", 4);
    for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("seed {}", seed));
      ConsistencyRun(workload, seed, std::get<0>(GetParam()), std::get<1>(GetParam()))
          .run_workload();
    }
  }
};

TEST_P(HandlerConsistencyTest, EveryCallEndsOnceWithConsistentAnswers) {
  run_seeds(make_mixed_workload());
}

TEST_P(HandlerConsistencyTest, ContendedCallsEndAtRoundTripsOf60To200Ms) {
  run_seeds(make_contended_workload());
}

INSTANTIATE_TEST_SUITE_P(Simulator, HandlerConsistencyTest,
                         testing::Combine(testing::Values(1, 4), testing::Bool()));

}  // namespace
}  // namespace nimbara
