#include "tests/unit/districts/district_city.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "authority/state/log_lineage.h"
#include "log_store/bootstrap.h"
#include "objects/state_codec.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/partition_map.h"
#include "simulation/node/simulation_node.h"
#include "tests/support/world_definition.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {

Pose make_pose(double x_m, double y_m) { return {.position = {to_quanta(x_m), to_quanta(y_m), 0}}; }

DistrictCity::DistrictCity(std::uint64_t seed)
    : definition_(make_world_definition(2000)), cluster(seed) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  *definition_.mutable_new_character() = game::make_character(ObjectId{1}, {}, 100).data();
  *definition_.add_spawn_points() = to_proto(make_pose(1500, 1500));
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    Rectangle area = whole_area;
    (shard % 2 == 0 ? area.max_x : area.min_x) = to_quanta(1000);
    (shard / 2 == 0 ? area.max_y : area.min_y) = to_quanta(1000);
    proto::District& district = *definition_.add_districts();
    district.set_shard(shard);
    *district.mutable_area() = to_proto(area);
    for (int index = 0; index < 3; ++index) {
      add_replica(shard);
      district.add_replica_addresses(replicas.back().options.address);
    }
  }
}

ObjectId DistrictCity::add_object(std::uint32_t shard,
                                  const std::function<proto::Object(ObjectId)>& make_object) {
  const ObjectId id = make_object_id(ShardId{shard}, {}, worlds_[shard].objects_size() + 1);
  *worlds_[shard].add_objects() = make_object(id);
  return id;
}

ObjectId DistrictCity::add_character(std::uint32_t shard, const Pose& pose) {
  return characters_.emplace_back(
      add_object(shard, [&](ObjectId id) { return game::make_character(id, pose, 100); }));
}

ObjectId DistrictCity::add_item(ObjectId holder) {
  return add_object(to_number(get_object_shard(holder)),
                    [&](ObjectId id) { return game::make_item(id, holder, 10); });
}

void DistrictCity::arrange_districts_in_columns() {
  for (proto::District& district : *definition_.mutable_districts()) {
    Rectangle area = whole_area;
    if (district.shard() > 0) area.min_x = to_quanta(500.0 * district.shard());
    if (district.shard() + 1 < shard_count) area.max_x = to_quanta(500.0 * (district.shard() + 1));
    *district.mutable_area() = to_proto(area);
  }
}

void DistrictCity::start_shards(Duration start_interval) {
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    *worlds_[shard].mutable_definition() = definition_;
    worlds_[shard].mutable_definition()->set_shard(shard);
    std::vector<InitialReplica> voters;
    for (const Replica& replica : replicas) {
      if (replica.shard == shard)
        voters.push_back({replica.disk.get(), "/data", replica.options.address});
    }
    bootstrap_shard(voters, worlds_[shard], replicas.front().host->get_wall_time(),
                    [&] { return cluster.get_scheduler().draw_number(); });
    for (Replica& replica : replicas) {
      if (replica.shard == shard) start_replica(replica);
    }
    cluster.run_for(start_interval);
  }
  driver_host_ = &cluster.add_host("driver", Role::gateway);
  driver_host_->start([this](Environment& environment) {
    return std::make_unique<InputDriver>(environment, definition_, [this](ObjectId id) {
      return InputDriver::Sighting{find_object(id), find_shard(id).value_or(0)};
    });
  });
}

SimulatedHost& DistrictCity::add_node(std::uint32_t dialled_shard,
                                      std::optional<ShardId> pinned_shard) {
  const SimulationNodeOptions options{get_addresses(dialled_shard),
                                      fmt::format("node-{}", nodes.size()), pinned_shard};
  SimulatedHost& host = cluster.add_host(options.node_name, Role::simulation);
  host.start([options](Environment& environment) {
    return std::make_unique<SimulationNode>(environment, options);
  });
  return *nodes.emplace_back(&host);
}

void DistrictCity::start_city(int node_count_per_shard, Duration start_interval) {
  start_shards(start_interval);
  for (std::uint32_t index = 0; index < shard_count * node_count_per_shard; ++index) {
    add_node(index % shard_count, ShardId{index % shard_count});
  }
  for (const ObjectId id : characters_) get_driver().log_in(id);
  wait_until([&] {
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      const ShardMetadata& metadata = find_authority(shard)->get_metadata();
      if (metadata.map.partitions().empty()) return false;
    }
    return get_driver().is_idle();
  });
}

void DistrictCity::replace_replica(std::uint32_t shard) {
  const Replica& oldest = *std::ranges::find_if(replicas, [&](const Replica& replica) {
    return replica.shard == shard && replica.host->is_running();
  });
  add_replica(shard);
  replicas.back().options.join_addresses = {oldest.options.address};
  start_replica(replicas.back());
  cluster.run_for(2s);
  wait_until([&] {
    const Replica* leader = find_leader(shard);
    return leader != nullptr && leader->host->get_process<ReplicaProcess>()
                                        ->remove_replica(oldest.options.address)
                                        .status() == proto::RemoveReplicaReply::STATUS_DONE;
  });
  oldest.host->kill();
}

void DistrictCity::stop_shard(std::uint32_t shard) {
  for (const Replica& replica : replicas) {
    if (replica.shard == shard) replica.host->kill();
  }
}

void DistrictCity::block_shard_dials(std::uint32_t source, std::uint32_t destination) {
  for (const Replica& dialler : replicas) {
    for (const Replica& listener : replicas) {
      if (dialler.shard == source && listener.shard == destination)
        cluster.get_network().block_dials(*dialler.host, *listener.host);
    }
  }
}

void DistrictCity::restart_shard(std::uint32_t shard) {
  for (const Replica& replica : replicas) {
    if (replica.shard == shard) replica.host->restart();
  }
}

void DistrictCity::lose_records(std::uint32_t shard, const std::function<void()>& run_workload) {
  cluster.run_for(1s);
  const Replica* leader = find_leader(shard);
  const Replica& survivor = *std::ranges::find_if(replicas, [&](const Replica& replica) {
    return replica.shard == shard && &replica != leader;
  });
  survivor.host->kill();
  run_workload();
  cluster.run_for(1s);
  stop_shard(shard);
  for (Replica& replica : replicas) {
    if (replica.shard != shard || &replica == &survivor) continue;
    replica.disk = std::make_unique<storage::MemoryFileSystem>();
    replica.options.is_recovery_forced = true;
    for (const Replica& member : replicas) {
      if (member.shard == shard) replica.options.join_addresses.push_back(member.options.address);
    }
  }
  restart_shard(shard);
  wait_until([&] { return find_leader(shard) != nullptr; });
  cluster.run_for(3s);
}

void DistrictCity::restore_shards(std::vector<proto::ShardState> states) {
  std::vector<SimulatedHost*> hosts = nodes;
  hosts.push_back(driver_host_);
  for (SimulatedHost* host : hosts) host->kill();
  std::array<std::vector<InitialReplica>, shard_count> voters;
  for (Replica& replica : replicas) {
    replica.host->kill();
    if (replica.shard < states.size()) hosts.push_back(replica.host);
    replica.disk = std::make_unique<storage::MemoryFileSystem>();
    replica.options.is_recovery_forced = false;
    voters[replica.shard].push_back({replica.disk.get(), "/data", replica.options.address});
  }
  for (std::uint32_t shard = 0; shard < states.size(); ++shard) {
    for (proto::District& district : *states[shard].mutable_definition()->mutable_districts()) {
      const std::vector<std::string> addresses = get_addresses(district.shard());
      district.mutable_replica_addresses()->Assign(addresses.begin(), addresses.end());
    }
    for (proto::Session& session : *states[shard].mutable_sessions()) session.set_is_closed(true);
    restart_terms(states[shard]);
    const LogIndex index = observed_indexes_[shard] = LogIndex{states[shard].index()};
    std::string bytes;
    append_encoded_state(std::move(states[shard]), bytes);
    bootstrap_restored_shard(voters[shard], index, bytes,
                             [&] { return cluster.get_scheduler().draw_number(); });
  }
  for (SimulatedHost* host : hosts) host->restart();
  cluster.run_for(3s);
  for (const ObjectId id : characters_) {
    get_driver().log_in(id);
    get_driver().forget_results(id);
  }
  wait_until([&] { return get_driver().is_idle(); });
}

DistrictCity::Replica* DistrictCity::find_leader(std::uint32_t shard) {
  for (Replica& replica : replicas) {
    const auto* process = replica.host->get_process<ReplicaProcess>();
    if (replica.shard == shard && process != nullptr && process->get_raft_status().can_propose) {
      return &replica;
    }
  }
  return nullptr;
}

const Authority* DistrictCity::find_authority(std::uint32_t shard) const {
  const Authority* newest = nullptr;
  for (const Replica& replica : replicas) {
    if (replica.shard != shard || !replica.host->is_running()) continue;
    const Authority& authority = replica.host->get_process<ReplicaProcess>()->get_authority();
    if (newest == nullptr || authority.get_metadata().index > newest->get_metadata().index) {
      newest = &authority;
    }
  }
  return newest;
}

std::optional<std::uint32_t> DistrictCity::find_shard(ObjectId id) const {
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    const Authority* authority = find_authority(shard);
    if (authority != nullptr && authority->get_store().find(id) != nullptr) return shard;
  }
  return std::nullopt;
}

const Object* DistrictCity::find_object(ObjectId id) const {
  const std::optional<std::uint32_t> shard = find_shard(id);
  return shard ? find_authority(*shard)->get_store().find(id) : nullptr;
}

std::size_t DistrictCity::count_open_sessions(std::uint32_t shard) const {
  return std::ranges::count_if(find_authority(shard)->get_metadata().sessions,
                               [](const auto& entry) { return !entry.second.is_closed(); });
}

bool DistrictCity::are_outboxes_empty() const {
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    const Authority& authority = *find_authority(shard);
    const TransferState& transfers = authority.get_metadata().transfers;
    if (!transfers.sealed_groups.empty() || !transfers.forwarded_messages.empty() ||
        !authority.get_store().get_messages().empty()) {
      return false;
    }
  }
  return true;
}

CityInventory DistrictCity::count_inventory() const {
  std::vector<proto::ShardState> states;
  states.reserve(shard_count);
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    states.push_back(find_authority(shard)->take_snapshot().to_proto());
  }
  return CityInventory(states);
}

void DistrictCity::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const Instant deadline = cluster.get_scheduler().get_time() + timeout;
  while (!condition()) {
    ASSERT_LT(cluster.get_scheduler().get_time(), deadline) << "the condition did not hold in time";
    cluster.run_for(1ms);
  }
}

std::uint32_t DistrictCity::run_action(ObjectId character, ObjectId target,
                                       const std::string& action_text) {
  auto action = parse_text<proto::Action>(action_text);
  action.set_target(to_number(target));
  get_driver().queue_action(character, action);
  wait_until([&] { return get_driver().is_idle(); });
  return get_driver().get_results(character).empty() ? ~0U
                                                     : get_driver().get_results(character).back();
}

void DistrictCity::add_replica(std::uint32_t shard) {
  Replica& replica = replicas.emplace_back(Replica{shard});
  ReplicaOptions& options = replica.options;
  options.address = fmt::format("replica-{}:1", replicas.size());
  options.storage = {.data_directory = "/data"};
  options.checkpoint_interval_byte_count = 32 << 10;  // A restart then loads a checkpoint.
  options.observe_applied_entry = [this, &replica](const raft::Entry& entry,
                                                   const ApplyResult* result) {
    if (result != nullptr) handle_entry(replica, entry, *result);
  };
  replica.host = &cluster.add_host(options.address, Role::replica);
}

void DistrictCity::start_replica(Replica& replica) {
  replica.host->start([&replica](Environment& environment) {
    return std::make_unique<ReplicaProcess>(environment, *replica.disk, replica.options);
  });
}

void DistrictCity::handle_entry(const Replica& replica, const raft::Entry& entry,
                                const ApplyResult& result) {
  if (entry.index <= observed_indexes_[replica.shard]) return;
  observed_indexes_[replica.shard] = entry.index;
  // A node's records may follow its takeover.
  if (result.verdict > proto::VERDICT_SESSION_CLOSED) rejections.push_back(result.rejection_detail);
  if (result.verdict != proto::VERDICT_ACCEPTED || !observe_record) return;
  proto::Record record;
  record.ParseFromString(*entry.payload);
  observe_record(replica.host->get_process<ReplicaProcess>()->get_authority(), record, result);
}

std::vector<std::string> DistrictCity::get_addresses(std::uint32_t shard) const {
  const auto& addresses = definition_.districts(static_cast<int>(shard)).replica_addresses();
  return {addresses.begin(), addresses.end()};
}

}  // namespace nimbara
