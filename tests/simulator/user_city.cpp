#include "tests/simulator/user_city.h"

#include <google/protobuf/text_format.h>

#include "core/check.h"
#include "game/transaction/objects.h"
#include "operations/launcher/world_division.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "protocol/content.pb.h"
#include "tests/simulator/simulated_administrator.h"

namespace nimbara {
namespace {

constexpr int side_m = 16'000;
constexpr int spawn_point_count = 997;
constexpr const char* staff_account = "staff";

template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  NIMBARA_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message), "'{}' is not a {}",
                text, message.GetTypeName());
  return message;
}

// Consecutive characters start in different districts, and see few others.
proto::CreateWorld make_world(const UserCityOptions& options) {
  WorldBuilder builder(side_m);
  for (const int x_m : {100, side_m - 100}) {
    for (const int y_m : {100, side_m - 100})
      builder.add_root(proto::KIND_CONTAINER, make_pose(x_m, y_m));
  }
  proto::CreateWorld world = builder.get_world();
  proto::WorldDefinition& definition = *world.mutable_definition();
  *definition.mutable_player_limits() = parse_text<proto::PlayerLimits>(options.limits);
  *definition.mutable_new_character() =
      game::make_character({}, {}, UserCity::initial_balance).data();
  for (int index = 0; index < spawn_point_count; ++index) {
    const int x_m = 200 + index % 2 * side_m / 2 + index / 4 % 16 * 480;
    const int y_m = 200 + index / 2 % 2 * side_m / 2 + index / 64 * 480;
    *definition.add_spawn_points() = to_proto(make_pose(x_m, y_m));
  }
  proto::Content content;
  content.set_is_allowlist_required(options.is_allowlist_required);
  if (!options.script.empty()) {
    content.add_scripts()->set_name("users.lua");
    content.mutable_scripts(0)->set_source(options.script);
  }
  definition.set_content(content.SerializeAsString());
  define_districts(definition, options.shard_count);
  assign_first_shards(world);
  return world;
}

}  // namespace

void UserClient::handle_connection_event(const ConnectionEvent& event) {
  if (event.type == ConnectionEvent::Type::logged_in)
    character = host->get_process<Client>()->get_character();
  if (event.type == ConnectionEvent::Type::login_waiting) wait_cause = event.detail;
  end_reason = event.end_reason;
  end_detail = event.detail;
}

UserCity::UserCity(std::uint64_t seed, const UserCityOptions& options)
    : SimulatedCity(seed, make_world(options),
                    {.node_count = options.shard_count + 1,
                     .gateway_count = 3,
                     .are_gateways_advertised = options.shard_count > 1,
                     .gateway_worker_count = options.gateway_worker_count}) {}

UserCity::~UserCity() {
  for (const UserClient& client : clients_) {
    if (client.host->is_running()) client.host->kill();
  }
}

void UserCity::wait_until(const std::string& description, const std::function<bool()>& condition) {
  const Instant deadline = cluster.get_scheduler().get_time() + 30s;
  for (; !condition(); cluster.run_for(10ms)) {
    if (cluster.get_scheduler().get_time() > deadline)
      throw std::runtime_error("timeout while waiting for " + description);
  }
}

UserClient& UserCity::start_client(const ClientOptions& options) {
  UserClient& client = clients_.emplace_back();
  client.host = &cluster.add_host(fmt::format("client-{}", clients_.size()), Role::player);
  client.host->start([options, &client](Environment& environment) {
    return std::make_unique<Client>(environment, options, client);
  });
  return client;
}

UserClient& UserCity::start_login(const TokenClaims& claims, ObjectId character) {
  ClientOptions options = make_client_options(claims);
  options.character = character;
  return start_client(options);
}

UserClient& UserCity::wait_for_answer(UserClient& client) {
  wait_until("an answer",
             [&] { return client.is_online() || client.has_ended() || !client.positions.empty(); });
  return client;
}

UserClient& UserCity::start_request(const std::string& account, const std::string& request) {
  ClientOptions options = make_client_options(TokenClaims{account});
  options.character_request = parse_text<proto::CharacterRequest>(request);
  return start_client(options);
}

ObjectId UserCity::create_character(const std::string& account) {
  const UserClient& client = send_request(account, "create { name: 'Kim' }");
  if (client.characters.created_character() == 0) throw std::runtime_error(client.end_detail);
  return ObjectId{client.characters.created_character()};
}

UserClient& UserCity::delete_character(const std::string& account, ObjectId character) {
  return send_request(account, fmt::format("delete_character: {}", to_number(character)));
}

void UserCity::log_out(UserClient& client) {
  client.host->request_shutdown();
  wait_for_end(client);
}

SessionEndReason UserCity::wait_for_end(const UserClient& client) {
  wait_until("the end of a session", [&] { return client.has_ended(); });
  return client.end_reason;
}

proto::ResultCode UserCity::perform_action(UserClient& client, const proto::Action& action) {
  client.last_result.reset();
  client.host->post([&client, action] { client.host->get_process<Client>()->send_action(action); });
  wait_until("a result", [&] { return client.last_result.has_value(); });
  wait_for_messages();
  return static_cast<proto::ResultCode>(client.last_result.value_or(proto::ActionResult()).code());
}

void UserCity::wait_for_messages() {
  wait_until("the delivery of all messages", [&] {
    return std::ranges::all_of(list_shards(), [&](ShardId shard) {
      return find_leader(shard) != nullptr &&
             get_leader_state(shard).get_store().get_messages().empty() &&
             get_leader_state(shard).get_metadata().transfers.forwarded_messages.empty();
    });
  });
}

void UserCity::run_staff_command(ObjectId target, const std::string& command) {
  if (staff_ == nullptr) staff_ = &log_in({.account = staff_account, .is_service = true});
  EXPECT_EQ(perform_action(
                *staff_,
                make_action(target, "staff { staff_name: 'sam' reason: 'spam' " + command + "}")),
            proto::RESULT_OK);
}

void UserCity::change_limits(const std::string& limits) {
  proto::ToReplica request;
  proto::WorldDefinition& definition = *request.mutable_proposal()
                                            ->mutable_record()
                                            ->mutable_change_definition()
                                            ->mutable_definition();
  definition = *get_leader_state({}).get_metadata().definition;
  definition.set_version(definition.version() + 1);
  *definition.mutable_player_limits() = parse_text<proto::PlayerLimits>(limits);
  SimulatedHost& host =
      cluster.add_host(fmt::format("administrator-{}", definition.version()), Role::administrator);
  host.start([address = find_leader()->options.address](Environment& environment) {
    return std::make_unique<SimulatedAdministrator>(
        environment, std::vector<std::vector<std::string>>{{address}});
  });
  wait_until("the new limits", [&] {
    host.post([&host, request] {
      host.get_process<SimulatedAdministrator>()->send_request({}, request);
    });
    return get_leader_state({}).get_metadata().definition->version() == definition.version();
  });
}

void UserCity::request_erasure(const std::string& account, bool ends_ban) {
  if (administrator_ == nullptr) {
    std::vector<std::string> addresses;
    for (const Replica& replica : replicas) {
      if (replica.shard == ShardId{}) addresses.push_back(replica.options.address);
    }
    administrator_ = &cluster.add_host("console", Role::administrator);
    administrator_->start([addresses](Environment& environment) {
      return std::make_unique<SimulatedAdministrator>(
          environment, std::vector<std::vector<std::string>>{addresses});
    });
    cluster.run_for(100ms);
  }
  proto::ToReplica request;
  request.mutable_erasure_request()->set_account(account);
  request.mutable_erasure_request()->mutable_erasure()->set_ends_ban(ends_ban);
  administrator_->post([this, request] {
    administrator_->get_process<SimulatedAdministrator>()->send_request({}, request);
  });
}

Object UserCity::find_character(ObjectId id) {
  const Object* character = nullptr;
  wait_until("a shard with the character", [&] {
    return std::ranges::any_of(list_shards(), [&](ShardId shard) {
      character =
          find_leader(shard) == nullptr ? nullptr : get_leader_state(shard).get_store().find(id);
      return character != nullptr;
    });
  });
  return *character;
}

UserCity::OnlinePeaks UserCity::measure_online_peaks() {
  std::multimap<Instant, const proto::Operation::ChangeLogin*> changes;
  for (const ShardId shard : list_shards()) {
    for (const proto::DumpEntry& entry : get_log(shard).get_dump()) {
      if (entry.verdict() != proto::VERDICT_ACCEPTED) continue;
      for (const auto& transaction : entry.record().session_record().batch().transactions()) {
        for (const proto::Operation& operation : transaction.operations()) {
          if (operation.has_change_login())
            changes.emplace(get_log(shard).get_save_time(LogIndex{entry.index()}),
                            &operation.change_login());
        }
      }
    }
  }
  wait_until("a leader", [&] { return find_leader() != nullptr; });
  OnlinePeaks peaks;
  std::set<ObjectId> online_ids;
  std::map<std::string_view, std::set<ObjectId>> online_ids_by_account;
  for (const auto& [time, change] : changes) {
    const ObjectId id{change->character()};
    const std::string_view account =
        parse_account_key(get_leader_state({}).get_state().keys.get_key(id))
            .value_or(AccountKey{})
            .account;
    if (account == staff_account) continue;
    for (std::set<ObjectId>* ids : {&online_ids, &online_ids_by_account[account]}) {
      ids->erase(id);
      if (change->nonce() != 0) ids->insert(id);
    }
    if (change->nonce() != 0) ++peaks.login_count;
    peaks.player_count = std::max(peaks.player_count, online_ids.size());
    peaks.character_count = std::max(peaks.character_count, online_ids_by_account[account].size());
  }
  return peaks;
}

}  // namespace nimbara
