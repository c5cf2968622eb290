#include "tests/unit/log/replica_cluster.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "core/check.h"
#include "log_store/bootstrap.h"

namespace nimbara {
namespace {

constexpr Duration progress_timeout = 10s;

proto::CreateWorld make_world() {
  proto::CreateWorld world;
  world.mutable_definition()->set_tick_hz(20);
  world.mutable_definition()->add_spawn_points();
  proto::Object& object = *world.add_objects();
  object.set_id(1);
  object.set_layers(proto::LAYER_FINE);
  object.mutable_pose();
  return world;
}

std::string serialize_state(const ReplicaCluster::Replica& replica) {
  return replica.get_process().get_authority().take_snapshot().to_proto().SerializeAsString();
}

}  // namespace

ReplicaProcess& ReplicaCluster::Replica::get_process() const {
  NIMBARA_CHECK(host->is_running(), "{} is not running: {}", options.address, host->get_failure());
  return *host->get_process<ReplicaProcess>();
}

std::vector<proto::DumpEntry> ReplicaCluster::Replica::read_entries() const {
  std::vector<proto::DumpEntry> entries;
  read_dump(*disk, {options.storage.data_directory, options.storage.archive_directory},
            [&](const proto::DumpEntry& entry) { entries.push_back(entry); });
  return entries;
}

ReplicaCluster::ReplicaCluster(std::uint64_t seed, std::size_t voter_count) : simulation(seed) {
  spdlog::set_level(spdlog::level::off);
  std::vector<InitialReplica> voters;
  while (voters.size() < voter_count) {
    const Replica& replica = add_replica();
    voters.push_back(
        {replica.disk.get(), replica.options.storage.data_directory, replica.options.address});
  }
  if (voter_count == 1) replicas.front().options.join_addresses.resize(1);  // Only the members.
  bootstrap_shard(voters, make_world(), WallTime{},
                  [&] { return simulation.get_scheduler().draw_number(); });
  for (Replica& replica : replicas) start_replica(replica);
}

ReplicaCluster::Replica& ReplicaCluster::add_replica() {
  Replica& replica = replicas.emplace_back();
  ReplicaOptions& options = replica.options;
  options.storage = {"/data", "/archive", 600, 1'200};
  options.address = fmt::format("replica-{}:1", replicas.size());
  options.join_addresses = {"replica-1:1", "replica-2:1", "replica-3:1"};
  options.checkpoint_interval_byte_count = 900;
  options.raft.retained_byte_count = 1'000;
  options.raft.max_batch_byte_count = 500;
  options.observe_applied_entry = [this](const raft::Entry& entry, const ApplyResult*) {
    const std::pair contents{entry.term, *entry.payload};
    EXPECT_EQ(applied_entries_.emplace(entry.index, contents).first->second, contents)
        << "index " << to_number(entry.index);
  };
  replica.host = &simulation.add_host(options.address, Role::replica);
  return replica;
}

void ReplicaCluster::start_replica(Replica& replica) {
  replica.host->start([&replica](Environment& environment) {
    return std::make_unique<ReplicaProcess>(environment, *replica.disk, replica.options);
  });
}

ReplicaCluster::Replica* ReplicaCluster::wait_for_leader() {
  return simulation.run_until([&] { return find_leader() != nullptr; }, progress_timeout)
             ? find_leader()
             : nullptr;
}

ReplicaCluster::Replica& ReplicaCluster::get_follower() {
  return wait_for_leader() == &replicas[0] ? replicas[1] : replicas[0];
}

bool ReplicaCluster::save_accounts(std::size_t count) {
  for (std::size_t saved_count = 0; saved_count < count; ++saved_count) {
    const std::string key = fmt::format("account:{}", saved_keys_.size());
    // A leader may fail with the record in flight, and so may its successor.
    if (!save_account(key) && !save_account(key) && !save_account(key)) return false;
    saved_keys_.push_back(key);
  }
  return true;
}

bool ReplicaCluster::wait_for_agreement() {
  const auto have_all_caught_up = [&] {
    const Replica* leader = find_leader();
    return leader != nullptr && std::ranges::all_of(replicas, [&](const Replica& replica) {
             return !replica.host->is_running() || has_caught_up(replica, *leader);
           });
  };
  if (!simulation.run_until(have_all_caught_up, progress_timeout)) return false;
  const Replica& leader = *find_leader();
  const Authority& authority = leader.get_process().get_authority();
  return std::ranges::all_of(
             saved_keys_,
             [&](const std::string& key) { return authority.find_key_owner(key) != ObjectId{}; }) &&
         std::ranges::all_of(replicas, [&](const Replica& replica) {
           return !replica.host->is_running() ||
                  serialize_state(replica) == serialize_state(leader);
         });
}

ReplicaCluster::Replica* ReplicaCluster::find_leader() {
  for (Replica& replica : replicas) {
    if (replica.host->is_running() && !replica.host->is_paused() &&
        replica.get_process().get_raft_status().can_propose) {
      return &replica;
    }
  }
  return nullptr;
}

bool ReplicaCluster::save_account(const std::string& key) {
  Replica* leader = wait_for_leader();
  if (leader == nullptr) return false;
  proto::Record record;
  record.mutable_claim_key()->set_key(key);
  leader->host->post(
      [leader, bytes = record.SerializeAsString()] { leader->get_process().propose(bytes); });
  const auto is_saved = [&] {
    return leader->host->is_running() &&
           leader->get_process().get_authority().find_key_owner(key) != ObjectId{};
  };
  return simulation.run_until([&] { return is_saved() || find_leader() != leader; }, 2s) &&
         is_saved();
}

bool ReplicaCluster::has_caught_up(const Replica& replica, const Replica& leader) const {
  const ReplicaProcess& process = replica.get_process();
  const LogIndex last_index = leader.get_process().get_raft_status().last_index;
  return process.get_raft_status().is_verified &&
         process.get_raft_status().synced_index == last_index &&
         process.get_authority().get_metadata().index == last_index &&
         std::ranges::any_of(leader.get_process().describe_members(), [&](const auto& status) {
           return to_number(status.member.id) == process.get_identity().replica_id &&
                  status.member.is_voter;
         });
}

}  // namespace nimbara
