// Prints the actions per second of one partition on one core, from the input to the serialized
// batch, for built-in and scripted actions.
#include <fmt/core.h>

#include <ctime>
#include <random>
#include <thread>

#include "simulation/feed/ghost_feed.h"
#include "simulation/node/partition.h"
#include "tests/unit/script/test_content.h"
#include "tests/unit/simulation/benchmark/offline_environment.h"

namespace nimbara::simulation {
namespace {

constexpr std::uint64_t character_count = 400;
constexpr int action_count = 100'000;
constexpr ObjectId door{character_count + 1};

constexpr const char* source = R"(
  nimbara.define_action('empty', function() end)
  nimbara.define_action('pay', function(actor, _, target)
    nimbara.transfer_money(actor, target, 1)
  end)
  nimbara.define_action('trade', function(actor, _, target)
    local mine, theirs = actor.items[1], target.items[1]
    nimbara.transfer_item(mine, actor, target)
    nimbara.transfer_item(theirs, target, actor)
    nimbara.transfer_money(actor, target, 1)
    actor.fields.count = actor.fields.count + 1
    nimbara.emit_event('trade', {buyer = actor, seller = target})
  end)
)";

// Stands for the rest of a large world's scripts.
std::string make_idle_handlers(int upvalue_count) {
  std::string text;
  for (int index = 0; index < upvalue_count; ++index) {
    text += fmt::format("do local n = {0} nimbara.on_timer('t{0}', function() return n end) end\n",
                        index);
  }
  return text;
}

std::vector<Object> make_objects() {
  std::vector<Object> objects;
  const auto add_root = [&](proto::Object root) {
    root.set_session(2);
    root.set_partition(1);
    objects.push_back(from_proto(root));
  };
  add_root(game::make_door(door, game::make_pose(100, 102)));
  for (std::uint64_t id = 1; id <= character_count; ++id) {
    proto::Object character =
        game::make_character(ObjectId{id}, game::make_pose(100, 100), 1'000'000);
    character.set_layers(game::online_character_layers);
    character.mutable_data()->mutable_input()->set_login_nonce(1);
    add_root(character);
    objects.push_back(from_proto(game::make_item(ObjectId{1'000 + id}, ObjectId{id}, 1)));
  }
  return objects;
}

// An action without a target gets a random other character.
void measure_action(const char* label, const proto::Action& pattern, const std::string& scripts) {
  OfflineEnvironment environment;
  LogLink link(environment, {"replica:1"});
  connect_link(link);
  const WorldClock clock;
  GhostFeed ghost_feed(environment, link);
  proto::WorldDefinition definition = game::make_definition();
  if (!scripts.empty()) definition.set_content(script::make_content(scripts).SerializeAsString());
  SessionContext context{environment,  clock,      ghost_feed.get_doors(),    ghost_feed,
                         SessionId{2}, definition, Outbox(link, SessionId{2})};
  context.scripts.start_load(environment, definition);
  NIMBARA_CHECK(context.scripts.finish_load(environment).has_value(),
                "the scripts of '{}' don't load", label);
  context.outbox.resume({});
  context.map.add_partitions()->set_id(1);
  *context.map.mutable_partitions(0)->mutable_area() = definition.bounds();
  Partition partition(context, PartitionId{1});
  MoveTable moves;
  partition.adopt_objects(make_objects(), {}, moves);
  // Actions wait for the feed's answer about the doors around them.
  std::ignore =
      ghost_feed.load_doors(game::make_pose(100, 100), game::make_pose(100, 102).position);
  proto::FeedUpdate answer;
  answer.set_request(std::numeric_limits<std::uint64_t>::max());
  ghost_feed.apply_update(answer);

  int success_count = 0;
  std::clock_t check_clock_count = 0;
  environment.observe_message = [&](const std::string& bytes) {
    const std::clock_t start = std::clock();
    {
      proto::ToReplica message;
      message.ParseFromString(bytes);
      success_count += std::ranges::count(message.session_record().batch().transactions(),
                                          proto::RESULT_OK, &proto::Transaction::result);
    }
    check_clock_count += std::clock() - start;
  };
  std::mt19937_64 random(1);
  proto::Action action = pattern;
  const std::clock_t start = std::clock();
  for (std::uint64_t index = 0; index < action_count; ++index) {
    if (pattern.target() == 0)
      action.set_target((index + 1 + random() % (character_count - 1)) % character_count + 1);
    proto::Input input;
    input.set_character(index % character_count + 1);
    input.mutable_action()->set_sequence(index / character_count + 1);
    input.mutable_action()->set_acknowledged_sequence(index / character_count);
    input.mutable_action()->set_action(action.SerializeAsString());
    partition.handle_input(input);
    context.outbox.handle_saved(Sequence{~0ULL});
    if (index % character_count == 0) std::ignore = partition.poll();
  }
  const double seconds =
      static_cast<double>(std::clock() - start - check_clock_count) / CLOCKS_PER_SEC;
  std::this_thread::sleep_for(context.step_duration);
  std::ignore = partition.poll();
  NIMBARA_CHECK(success_count == action_count, "{} of the actions of '{}' succeeded", success_count,
                label);
  fmt::print("{:<42} {:7.0f} actions/s {:6.1f} us {:4} bytes\n", label, action_count / seconds,
             seconds * 1e6 / action_count, environment.sent_byte_count / action_count);
}

}  // namespace
}  // namespace nimbara::simulation

int main() {
  using namespace nimbara;
  using script::make_script_action;
  using simulation::measure_action;
  const std::string source = simulation::source;
  const proto::Action toggle = game::make_action(simulation::door, "toggle_door {}");
  measure_action("toggle_door, no scripts", toggle, "");
  measure_action("toggle_door, scripts without its hook", toggle, source);
  measure_action("toggle_door, empty before_action", toggle,
                 "nimbara.before_action('toggle_door', function() end)");
  measure_action("script: empty", make_script_action("empty"), source);
  measure_action("script: pay", make_script_action("pay"), source);
  measure_action("script: trade", make_script_action("trade"), source);
  measure_action("script: trade, among 1,000 upvalues", make_script_action("trade"),
                 source + simulation::make_idle_handlers(1'000));
}
