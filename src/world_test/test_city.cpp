#include "world_test/test_city.h"

#include <fmt/core.h>

#include "gateway/server/gateway.h"
#include "log/replica/replica_process.h"
#include "log_store/bootstrap.h"
#include "simulation/node/simulation_node.h"
#include "world_test/log_proposer.h"

namespace nimbara::world_test {
namespace {

constexpr const char* replica_address = "replica:1";
constexpr const char* gateway_address = "gateway:1";
constexpr const char* data_directory = "/data";  // In the MemoryFileSystem.
constexpr const char* token_secret = "the secret of a city that opens no socket";
// Longer than an action's wait for its objects, which has a result of its own.
constexpr Duration operation_timeout = 60s;

const Authority& get_authority(const SimulatedHost& replica) {
  return replica.get_process<ReplicaProcess>()->get_authority();
}

}  // namespace

TestCity::TestCity(const world::World& world, const assets::ChunkMap& chunks, std::uint64_t seed)
    : cluster_(seed),
      replica_(cluster_.add_host(replica_address, Role::replica)),
      node_(cluster_.add_host("node", Role::simulation)),
      gateway_(cluster_.add_host(gateway_address, Role::gateway)),
      administrator_(cluster_.add_host("administrator", Role::administrator)) {
  start_roles(world, chunks);
  apply_world(world);
}

void TestCity::start_roles(const world::World& world, const assets::ChunkMap& chunks) {
  proto::CreateWorld initial_world;
  *initial_world.mutable_definition() = world.make_initial_definition();
  for (const auto& [hash, chunk] : chunks) initial_world.add_asset_chunks(*chunk);
  const InitialReplica voters[] = {{&file_system_, data_directory, replica_address}};
  bootstrap_shard(voters, initial_world, replica_.get_wall_time(),
                  [&] { return replica_.draw_random_number(); });
  replica_.start([this](Environment& environment) {
    return std::make_unique<ReplicaProcess>(
        environment, file_system_,
        ReplicaOptions{.storage = {.data_directory = data_directory}, .address = replica_address});
  });
  const std::vector<std::string> addresses{replica_address};
  node_.start([addresses](Environment& environment) {
    return std::make_unique<SimulationNode>(environment, SimulationNodeOptions{addresses, "node"});
  });
  gateway_.start([addresses](Environment& environment) {
    return std::make_unique<Gateway>(environment, GatewayOptions{addresses, token_secret});
  });
  administrator_.start([addresses](Environment& environment) {
    return std::make_unique<LogProposer>(environment, addresses);
  });
}

void TestCity::apply_world(const world::World& world) {
  wait_until([&] { return administrator_.get_process<LogProposer>()->has_leader(); },
             "the log's start");
  while (auto plan =
             world::plan_change(world, *get_authority(replica_).get_metadata().definition)) {
    // The log numbers the new objects in their order.
    std::uint32_t counter = get_authority(replica_).get_metadata().last_counter;
    for (const std::string& key : plan->created_keys) {
      placements_[key] = make_object_id(ShardId{}, SessionId{}, counter + 1);
      counter += world.placements.at(key).objects.size();
    }
    proto::Record record;
    *record.mutable_change_definition() = std::move(plan->change);
    save_record(record);
  }
}

void TestCity::save_record(const proto::Record& record) {
  LogProposer& proposer = *administrator_.get_process<LogProposer>();
  proposer.reply.reset();
  administrator_.post([&proposer, record] { proposer.propose_record(record); });
  wait_until([&] { return proposer.reply.has_value(); }, "saving the world files");
  if (proposer.reply->verdict() != proto::VERDICT_ACCEPTED)
    throw std::runtime_error("the log refused the world files: " +
                             proposer.reply->rejection_detail());
}

TestCity::Player& TestCity::start_client(TokenClaims claims, ClientOptions options) {
  Player& player = players_.emplace_back();
  player.account = claims.account;
  player.host = &cluster_.add_host(fmt::format("player-{}", players_.size()), Role::player);
  claims.expiry_time = gateway_.get_wall_time() + std::chrono::years(100);
  options.gateway_addresses = {fmt::format("ws://{}", gateway_address)};
  options.token = sign_token(claims, token_secret);
  player.host->start([options, &player](Environment& environment) {
    return std::make_unique<Client>(environment, options, player);
  });
  return player;
}

ObjectId TestCity::log_in(TokenClaims claims, ObjectId character) {
  Player& player = start_client(std::move(claims), {.character = character});
  wait_until([&] { return player.get_client().is_logged_in(); }, "the login");
  latest_players_[player.get_client().get_character()] = &player;
  return player.get_client().get_character();
}

proto::CharacterList TestCity::request_characters(TokenClaims claims,
                                                  const proto::CharacterRequest& request) {
  const Player& player = start_client(std::move(claims), {.character_request = request});
  wait_until([&] { return player.characters || player.get_client().is_finished(); }, "the request");
  return player.characters.value_or(proto::CharacterList());
}

void TestCity::log_out(ObjectId character) {
  SimulatedHost& host = *get_player(character).host;
  if (host.is_running()) host.request_shutdown();
  wait_until([&] { return !host.is_running(); }, "the logout");
}

proto::ActionResult TestCity::perform_action(ObjectId character, const proto::Action& action) {
  Player& player = get_player(character);
  wait_until([&] { return player.get_client().is_logged_in(); }, "the login");
  player.last_result.reset();
  player.host->post([&player, action] { player.get_client().send_action(action); });
  wait_until([&] { return player.last_result || !player.get_client().is_logged_in(); },
             "the action");
  return player.last_result.value();
}

std::vector<GameEvent> TestCity::take_events(ObjectId character) {
  return std::exchange(get_player(character).events, {});
}

void TestCity::advance_clock(Duration duration) {
  cluster_.run_for(duration);
  check_roles();
}

void TestCity::shift_wall_clock(Duration offset) {
  for (SimulatedHost* host : {&replica_, &node_, &gateway_}) host->step_wall_clock(offset);
}

ObjectId TestCity::get_placement(const std::string& key) const {
  if (placements_.contains(key)) return placements_.at(key);
  throw std::runtime_error(fmt::format("the world has no placement '{}'", key));
}

ObjectId TestCity::get_root(ObjectId id) const {
  check_roles();
  const ObjectStore& store = get_authority(replica_).get_store();
  const Object* object = store.find(id);
  return object == nullptr ? id : store.get_root(*object).id;
}

void TestCity::wait_until(const std::function<bool()>& condition, std::string_view subject) {
  const bool is_met = cluster_.run_until(condition, operation_timeout);
  check_roles();
  if (is_met) return;
  throw std::runtime_error(fmt::format("{} did not complete within {} s of the city's clock",
                                       subject, to_seconds(operation_timeout)));
}

void TestCity::check_roles() const {
  for (const SimulatedHost* host : {&replica_, &node_, &gateway_}) {
    if (host->is_running()) continue;
    throw std::runtime_error(
        fmt::format("{} has stopped: {}", host->get_address(), host->get_failure()));
  }
}

TestCity::Player& TestCity::get_player(ObjectId character) {
  if (latest_players_.contains(character)) return *latest_players_.at(character);
  throw std::runtime_error(
      fmt::format("Object {} is no result of test.log_in", to_number(character)));
}

Client& TestCity::Player::get_client() const {
  if (host->is_running() && end_reason == SessionEndReason::none)
    return *host->get_process<Client>();
  throw std::runtime_error(fmt::format(
      "the session of '{}' has ended: {}{}", account,
      host->get_failure().empty() ? get_reason_name(end_reason) : host->get_failure(),
      end_reason == SessionEndReason::logged_out || end_detail.empty() ? "" : ": " + end_detail));
}

}  // namespace nimbara::world_test
