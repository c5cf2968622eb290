#include "tests/simulator/simulated_city.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "auth/token.h"
#include "gateway/server/gateway.h"
#include "log_store/bootstrap.h"
#include "operations/launcher/world_division.h"
#include "protocol/codec/districts.h"
#include "simulation/node/simulation_node.h"
#include "tests/simulator/world_builder.h"
#include "tests/support/all_objects.h"
#include "tools/checker/driver/checker.h"

namespace nimbara {
namespace {

constexpr const char* token_secret = "a secret of the simulator, at least 32 bytes long";
constexpr Duration progress_timeout = 20s;

}  // namespace

SimulatedCity::SimulatedCity(std::uint64_t seed, const proto::CreateWorld& world,
                             const CityOptions& options)
    : world_(world),
      options_(options),
      logs_(get_shard_count(world.definition())),
      replica_addresses_(logs_.size()),
      cluster(seed) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();

  std::vector<std::vector<InitialReplica>> voters(logs_.size());
  for (std::size_t index = 0; index < logs_.size() * options.replica_count; ++index) {
    const std::uint32_t shard = index / options.replica_count;
    const Replica& replica = prepare_replica(ShardId{shard});
    voters[shard].push_back({replica.disk.get(), "/data", replica.options.address});
    replica_addresses_[shard].push_back(replica.options.address);
  }
  for (const proto::CreateWorld& part : divide_world(world, replica_addresses_)) {
    bootstrap_shard(voters[part.definition().shard()], part, replicas.front().host->get_wall_time(),
                    [&] { return cluster.get_scheduler().draw_number(); });
  }
  for (Replica& replica : replicas) start_replica(replica);
  while (nodes.size() < options.node_count) add_node();
  while (gateways.size() < options.gateway_count) {
    const std::string address = fmt::format("gateway-{}:1", gateways.size());
    gateway_addresses_.push_back("ws://" + address);
    gateways.push_back(&cluster.add_host(address, Role::gateway));
    GatewayOptions gateway_options{replica_addresses_.front(), token_secret};
    gateway_options.worker_count = options.gateway_worker_count;
    gateway_options.min_worker_connection_count = 1;
    if (options.are_gateways_advertised) gateway_options.advertised_address = "ws://" + address;
    gateways.back()->start([gateway_options](Environment& environment) {
      return std::make_unique<Gateway>(environment, gateway_options);
    });
  }
}

SimulatedCity::Replica& SimulatedCity::add_replica(ShardId shard) {
  Replica& replica = prepare_replica(shard);
  start_replica(replica);
  return replica;
}

SimulatedHost& SimulatedCity::add_node() {
  const std::string name = fmt::format("node-{}", nodes.size());
  SimulatedHost& host = cluster.add_host(name, Role::simulation);
  const std::uint32_t shard = nodes.size() % logs_.size();
  SimulationNodeOptions options{replica_addresses_[shard], name};
  options.notice_batch_count = options_.notice_batch_count;
  if (options_.are_nodes_pinned) options.pinned_shard = ShardId{shard};
  if (options_.max_session_id_count) options.max_session_id_count = *options_.max_session_id_count;
  host.start([options](Environment& environment) {
    return std::make_unique<SimulationNode>(environment, options);
  });
  return *nodes.emplace_back(&host);
}

SimulatedCity::Player& SimulatedCity::add_player(ObjectId character, bool is_privileged) {
  SimulatedHost& host = cluster.add_host(get_account_name(character), Role::player);
  host.start([character,
              options = make_client_options(character, is_privileged)](Environment& environment) {
    return std::make_unique<SimulatedPlayer>(environment, character, options);
  });
  if (options_.are_views_audited) {
    host.get_process<SimulatedPlayer>()->observe_frame = [this](const ViewFrame& frame,
                                                                const Client& client) {
      view_audit.record_frame(frame, client, cluster.get_scheduler().get_time());
    };
  }
  return players.emplace_back(Player{character, &host});
}

ClientOptions SimulatedCity::make_client_options(ObjectId character, bool is_privileged,
                                                 bool is_service) const {
  return make_client_options({get_account_name(character), {}, is_privileged, is_service});
}

ClientOptions SimulatedCity::make_client_options(TokenClaims claims) const {
  if (claims.expiry_time == WallTime{})
    claims.expiry_time = replicas.front().host->get_wall_time() + 24h;
  return {gateway_addresses_, sign_token(claims, token_secret)};
}

SimulatedCity::Replica* SimulatedCity::find_leader(ShardId shard) {
  Replica* leader = nullptr;
  Term leader_term{};
  for (Replica& replica : replicas) {
    if (replica.shard != shard || replica.find_process() == nullptr) continue;
    const raft::Status status = replica.find_process()->get_raft_status();
    if (status.can_propose && status.term > leader_term) {
      leader = &replica;
      leader_term = status.term;
    }
  }
  return leader;
}

bool SimulatedCity::are_replicas_healthy(ShardId shard, LogIndex index) {
  const Replica* leader = find_leader(shard);
  if (leader == nullptr) return false;
  return std::ranges::all_of(leader->find_process()->describe_members(), [&](const auto& status) {
    const ReplicaProcess* process = std::ranges::find_if(replicas, [&](const Replica& replica) {
                                      return replica.options.address == status.member.address;
                                    })->find_process();
    return status.member.is_voter && status.is_verified && process != nullptr &&
           process->get_raft_status().is_verified &&
           process->get_authority().get_metadata().index >= index;
  });
}

SimulatedHost* SimulatedCity::find_owner(ObjectId object) {
  for (const ShardId shard : list_shards()) {
    if (find_leader(shard) == nullptr) continue;
    const Authority& authority = get_leader_state(shard);
    const ObjectStore& store = authority.get_store();
    if (store.find(object) == nullptr) continue;
    const proto::Session* session =
        authority.find_open_session(store.get_root(store.get(object)).session);
    if (session == nullptr) continue;
    return *std::ranges::find(nodes, session->node_name(), &SimulatedHost::get_address);
  }
  return nullptr;
}

std::vector<ShardId> SimulatedCity::list_shards() const {
  std::vector<ShardId> shards(logs_.size());
  for (std::uint32_t number = 0; number < shards.size(); ++number) shards[number] = ShardId{number};
  return shards;
}

const Authority& SimulatedCity::get_leader_state(ShardId shard) {
  return find_leader(shard)->find_process()->get_authority();
}

std::vector<std::string> SimulatedCity::drain_and_check(
    const std::function<std::string()>& describe_imbalance) {
  const Instant deadline = cluster.get_scheduler().get_time() + progress_timeout;
  if (private_state_audit) private_state_audit->set_start_time(cluster.get_scheduler().get_time());
  // The second condition in a row shows that the last messages and frames have arrived too.
  std::string missing_progress;
  for (int quiet_count = 0; quiet_count < 2;) {
    std::vector<LogIndex> indexes(logs_.size());
    std::ranges::transform(logs_, indexes.begin(), &LogObserver::get_last_index);
    cluster.run_for(500ms);
    missing_progress = describe_missing_progress(indexes);
    if (missing_progress.empty() && describe_imbalance) missing_progress = describe_imbalance();
    quiet_count = missing_progress.empty() ? quiet_count + 1 : 0;
    if (cluster.get_scheduler().get_time() > deadline) break;
  }
  if (private_state_audit) {
    cluster.run_for(std::max(
        Duration{}, private_state_audit->get_last_deadline() - cluster.get_scheduler().get_time()));
  }
  std::vector<std::string> violations = list_log_violations();
  if (!violations.empty()) return violations;
  if (!missing_progress.empty()) violations.push_back("after the drain: " + missing_progress);

  bench::History history{.harness = {.initial_world = world_}};
  history.harness.clock_samples = {{}};  // The dumps have the times of the scheduler.
  for (Player& player : players) history.clients.push_back(player.get_process().take_history());
  for (const bench::ClientHistory& client : history.clients) {
    std::string text = private_state_audit ? private_state_audit->check_client(client) : "";
    if (!text.empty()) violations.push_back(std::move(text));
  }
  if (observe_history) observe_history(history);
  std::vector<bench::DumpStream> dumps;
  dumps.reserve(logs_.size());
  for (const LogObserver& log : logs_)
    dumps.push_back(bench::make_dump_stream(log.make_timed_dump()));
  const bench::Report report =
      bench::check_safety(history, std::move(dumps), missing_progress.empty());
  std::ranges::move(bench::list_violations(report), std::back_inserter(violations));
  std::ranges::move(view_audit.list_violations(), std::back_inserter(violations));
  return violations;
}

std::vector<std::string> SimulatedCity::list_log_violations() const {
  std::vector<std::string> violations;
  for (const LogObserver& log : logs_) {
    std::ranges::copy(log.get_violations(), std::back_inserter(violations));
  }
  return violations;
}

SimulatedCity::Replica& SimulatedCity::prepare_replica(ShardId shard) {
  const std::string address = fmt::format("replica-{}:1", replicas.size());
  Replica& replica = replicas.emplace_back(Replica{shard});
  replica.host = &cluster.add_host(address, Role::replica);
  // Small sizes, so that a few seconds cover segment changes, checkpoints, trims and snapshots.
  ReplicaOptions& options = replica.options;
  options.address = address;
  options.storage = {.data_directory = "/data",
                     .segment_byte_count = 8 << 10,
                     .retained_log_byte_count = 32 << 10};
  options.checkpoint_interval_byte_count = 24 << 10;
  options.raft.retained_byte_count = 16 << 10;
  options.raft.max_batch_byte_count = 2 << 10;
  options.service.coordinator = options_.coordinator;
  options.observe_applied_entry = [this, &replica](const raft::Entry& entry,
                                                   const ApplyResult* result) {
    LogObserver& log = logs_[to_number(replica.shard)];
    const Authority& authority = replica.find_process()->get_authority();
    const Instant now = cluster.get_scheduler().get_time();
    if (options_.are_views_audited && result != nullptr && entry.index > log.get_last_index())
      view_audit.record_entry(replica.shard, authority, *result, now);
    if (private_state_audit && entry.index > log.get_last_index())
      private_state_audit->record_entry(replica.shard, authority, now);
    log.observe_entry(replica.options.address, authority, entry, result, now);
  };
  return replica;
}

void SimulatedCity::start_replica(Replica& replica) {
  replica.options.join_addresses = replica_addresses_[to_number(replica.shard)];
  replica.host->start([&replica](Environment& environment) {
    return std::make_unique<ReplicaProcess>(environment, *replica.disk, replica.options);
  });
}

std::string SimulatedCity::describe_missing_progress(const std::vector<LogIndex>& earlier_indexes) {
  for (const ShardId shard : list_shards()) {
    const LogIndex index = earlier_indexes[to_number(shard)];
    if (get_log(shard).get_last_index() == index) {
      return fmt::format("the log of shard {} does not grow", to_number(shard));
    }
    if (!are_replicas_healthy(shard, index)) {
      return fmt::format("a replica of shard {} is not a verified, current voter",
                         to_number(shard));
    }
  }
  for (const Player& player : players) {
    const bool has_active_client = std::ranges::any_of(players, [&](const Player& other) {
      return other.character == player.character && other.get_process().is_active();
    });
    if (!has_active_client || !player.get_process().has_all_results()) {
      const Client& client = player.get_process().get_client();
      const ActionBacklog backlog = client.export_actions();
      return fmt::format("player {} (logged in: {}) awaits {} results from action {}: {}",
                         to_number(player.character), client.is_logged_in(), backlog.actions.size(),
                         backlog.first_sequence,
                         backlog.actions.empty() ? "" : backlog.actions.front().ShortDebugString());
    }
  }
  for (const ShardId shard : list_shards()) {
    if (const std::string work = describe_pending_work(shard); !work.empty()) {
      return fmt::format("in shard {}, {}", to_number(shard), work);
    }
  }
  return "";
}

// Groups cross borders until the end, so the checker judges how long they have been in an outbox.
std::string SimulatedCity::describe_pending_work(ShardId shard) {
  const Authority& authority = get_leader_state(shard);
  const ObjectStore& store = authority.get_store();
  if (!authority.get_metadata().transfers.forwarded_messages.empty()) {
    return "a message is in the outbox";
  }
  if (!store.get_messages().empty()) return "a message is not consumed";
  for (const Object& object : collect_all_objects(store)) {
    if (object.layers != 0 && find_owner(object.id) == nullptr) {
      return fmt::format("object {} has no owner", to_number(object.id));
    }
  }
  return "";
}

}  // namespace nimbara
