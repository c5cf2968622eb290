// Forced recoveries of one or two shards under the random workload, from survivors that lag by a
// random time. The checker decides whether the surviving logs form a consistent cut.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "authority/repair/cut_repair.h"
#include "authority/state/log_lineage.h"
#include "core/planted_bugs.h"
#include "log_store/bootstrap.h"
#include "log_store/dump.h"
#include "log_store/replica_storage.h"
#include "objects/state_codec.h"
#include "operations/backup/game_state_repair.h"
#include "tests/simulator/random_workload.h"
#include "tests/support/city_inventory.h"
#include "tests/support/environment_variables.h"
#include "tools/checker/driver/checker.h"

namespace nimbara {
namespace {

struct RecoveryRunResult {
  std::vector<std::string> violations;
  bool has_lost_records = false;
  bool has_resumed = false;
  std::vector<std::string> repairs;
};

class RecoveryRun {
 public:
  explicit RecoveryRun(std::uint64_t seed)
      : shard_count_(seed % 2 == 0 ? 2 : 4),
        world_(seed, shard_count_),
        city_(seed, world_.get_record(),
              {.node_count = shard_count_ + 1, .are_nodes_pinned = true}) {}

  // With `is_loss_local`, no other shard can learn of the lost records.
  RecoveryRunResult simulate(bool is_loss_local = false) && {
    city_.cluster.run_for(scheduler_.draw_duration(2s, 4s));
    force_recoveries(is_loss_local);
    // The verification must survive a leader change of any shard.
    city_.cluster.run_for(scheduler_.draw_duration(1s, 2s));
    if (const auto* leader = city_.find_leader(draw_shard());
        leader != nullptr && city_.are_replicas_healthy(leader->shard)) {
      leader->host->kill();
      leader->host->restart();
    }
    city_.cluster.run_for(5s);
    const std::vector<AuthoritySnapshot> snapshots = take_snapshots();
    result_.has_resumed = std::ranges::none_of(
        snapshots, [](const auto& snapshot) { return snapshot.metadata.transfers.is_fenced; });
    compare_with_checker(snapshots);
    check_surviving_entries();
    if (!result_.has_resumed) {
      check_repair(snapshots);
    } else if (const RepairedCut cut = repair_cut(snapshots);
               !cut.gaps.empty() || !cut.losses.empty()) {
      add_violation("the repair changes a running city: {} {}", cut.gaps, cut.losses);
    }
    return std::move(result_);
  }

 private:
  ShardId draw_shard() { return static_cast<ShardId>(scheduler_.draw_number() % shard_count_); }

  void separate_shards() {
    for (const SimulatedCity::Replica& source : city_.replicas) {
      for (const SimulatedCity::Replica& destination : city_.replicas) {
        if (source.shard != destination.shard)
          city_.cluster.get_network().block(*source.host, *destination.host);
      }
      // A node reads the objects across its border. The nodes are pinned to the shards in turn.
      for (std::size_t index = 0; index < city_.nodes.size(); ++index) {
        if (index % shard_count_ != to_number(source.shard))
          city_.cluster.get_network().block(*source.host, *city_.nodes[index]);
      }
    }
    city_.cluster.run_for(300ms);
  }

  void force_recoveries(bool is_loss_local) {
    if (is_loss_local) separate_shards();
    std::set<ShardId> shards{draw_shard()};
    if (scheduler_.draw_number() % 2 == 0) shards.insert(draw_shard());
    std::map<ShardId, LogIndex> survivor_indexes;
    for (const ShardId shard : shards) {
      const auto& survivor = *std::ranges::find_if(city_.replicas, [&](const auto& replica) {
        return replica.shard == shard && &replica != city_.find_leader(shard);
      });
      survivor_indexes[shard] = survivor.find_process()->get_raft_status().last_index;
      const LogIndex applied_index = survivor.find_process()->get_authority().get_metadata().index;
      surviving_entries_[shard] = {applied_index,
                                   city_.get_log(shard).get_save_time(applied_index)};
      survivor.host->kill();
      city_.cluster.run_for(
          scheduler_.draw_duration(0s, scheduler_.draw_number() % 2 == 0 ? 100ms : 2s));
    }
    if (is_loss_local) city_.cluster.run_for(200ms);
    for (const auto& [shard, index] : survivor_indexes)
      result_.has_lost_records |= city_.get_log(shard).get_last_index() > index;
    for (SimulatedCity::Replica& replica : city_.replicas) {
      if (!shards.contains(replica.shard)) continue;
      if (replica.host->is_running()) {
        replace_disk(replica);
        replica.options.is_recovery_forced = true;
      }
    }
    if (is_loss_local) {
      city_.cluster.run_for(16s);  // The blocked connections time out, and drop their messages.
      city_.cluster.get_network().heal();
    }
    for (SimulatedCity::Replica& replica : city_.replicas) {
      if (shards.contains(replica.shard)) replica.host->restart();
      replica.options.is_recovery_forced = false;
    }
  }

  static void replace_disk(SimulatedCity::Replica& replica) {
    replica.host->kill();
    replica.disk = std::make_unique<storage::MemoryFileSystem>();
  }

  // Takes a snapshot of the replica of each shard that has applied most.
  std::vector<AuthoritySnapshot> take_snapshots() {
    std::vector<AuthoritySnapshot> snapshots(shard_count_);
    for (const SimulatedCity::Replica& replica : city_.replicas) {
      const Authority& authority = replica.find_process()->get_authority();
      AuthoritySnapshot& snapshot = snapshots[to_number(replica.shard)];
      if (authority.get_metadata().index > snapshot.metadata.index)
        snapshot = authority.take_snapshot();
    }
    return snapshots;
  }

  // The clients have seen lost records, so the checker gets only the logs.
  void compare_with_checker(const std::vector<AuthoritySnapshot>& snapshots) {
    result_.violations = city_.list_log_violations();
    bench::History history{.harness = {.initial_world = world_.get_record()}};
    history.harness.clock_samples = {{}};
    std::vector<bench::DumpStream> dumps;
    for (const ShardId shard : city_.list_shards())
      dumps.push_back(bench::make_dump_stream(city_.get_log(shard).make_timed_dump()));
    const std::vector<std::string> findings = bench::list_violations(
        bench::check_safety(history, std::move(dumps), /*is_drained=*/false));
    if (result_.has_resumed && !findings.empty())
      add_violation("the shards resumed in an inconsistent cut: {}", fmt::join(findings, "\n"));
    if (!result_.has_resumed && findings.empty())
      add_violation("a shard is fenced in a consistent cut: {}", repair_cut(snapshots).gaps);
  }

  // LogObserver accepts any loss in a forced recovery. A replaced entry has a later save time.
  void check_surviving_entries() {
    for (const auto& [shard, entry] : surviving_entries_) {
      const auto& [index, save_time] = entry;
      const LogObserver& log = city_.get_log(shard);
      if (log.get_last_index() < index || log.get_save_time(index) != save_time)
        add_violation("shard {} lost its survivor's entry {}", to_number(shard), to_number(index));
    }
  }

  std::vector<TransferLog> read_transfer_logs(const std::vector<AuthoritySnapshot>& snapshots) {
    std::vector<TransferLog> logs(shard_count_);
    for (const ShardId shard : city_.list_shards()) {
      const auto add_record = [&](const ShardMetadata& metadata, const auto&... arguments) {
        if (metadata.index <= snapshots[to_number(shard)].metadata.index)
          logs[to_number(shard)].add_record(metadata, arguments...);
      };
      std::ignore = replay_stored_log(*city_.find_leader(shard)->disk, {"/data"}, add_record);
    }
    return logs;
  }

  // Returns whether a surviving transaction has deleted the object `id`.
  bool is_deleted(std::uint64_t id, const std::vector<AuthoritySnapshot>& snapshots) {
    return std::ranges::any_of(read_transfer_logs(snapshots), [&](const TransferLog& log) {
      return log.deleted_ids.contains(id) || log.deleted_own_ids.contains(id);
    });
  }

  // Returns whether an equal stack has gained the units of item `id` from one of its former copies.
  static bool is_merged(std::uint64_t id, const std::vector<proto::ShardState>& former_states,
                        const std::vector<proto::ShardState>& repaired_states) {
    const proto::ObjectData* item = nullptr;
    std::map<std::uint64_t, std::int64_t> min_quantities;
    for (const proto::ShardState& state : former_states) {
      for (const proto::Object& object : state.objects()) {
        if (object.id() == id) item = &object.data();
        const std::int64_t quantity = object.data().quantity();
        std::int64_t& min_quantity =
            min_quantities.try_emplace(object.id(), quantity).first->second;
        min_quantity = std::min(min_quantity, quantity);
      }
    }
    if (item == nullptr || item->quantity() == 0 || item->balance() != 0) return false;
    return std::ranges::any_of(repaired_states, [&](const proto::ShardState& state) {
      return std::ranges::any_of(state.objects(), [&](const proto::Object& stack) {
        return stack.data().public_state() == item->public_state() &&
               min_quantities.contains(stack.id()) &&
               stack.data().quantity() >= min_quantities.at(stack.id()) + item->quantity();
      });
    });
  }

  void check_repair(const std::vector<AuthoritySnapshot>& snapshots) {
    RepairedCut cut = repair_cut(snapshots, [&] { return read_transfer_logs(snapshots); });
    backup::repair_game_state(*snapshots.front().metadata.definition, cut);
    result_.repairs = cut.losses;
    const CityInventory inventory(cut.states);
    for (const auto& [id, count] : CityInventory(to_states(snapshots)).copy_counts) {
      if (!inventory.copy_counts.contains(id) && !is_deleted(id, snapshots) &&
          !is_merged(id, to_states(snapshots), cut.states))
        add_violation("the repair lost object {}", id);
    }
    check_objects(cut.states);
    if (!result_.violations.empty()) return;

    restart_city(cut.states);
    city_.cluster.run_for(8s);
    workload_.stop();
    const Instant deadline = scheduler_.get_time() + 30s;
    while (!describe_pending_work().empty() && scheduler_.get_time() < deadline)
      city_.cluster.run_for(100ms);
    if (const std::string work = describe_pending_work(); !work.empty())
      add_violation("in the repaired city, {}", work);
    check_objects(to_states(take_snapshots()));
  }

  static std::vector<proto::ShardState> to_states(const std::vector<AuthoritySnapshot>& snapshots) {
    std::vector<proto::ShardState> states(snapshots.size());
    std::ranges::transform(snapshots, states.begin(), &AuthoritySnapshot::to_proto);
    return states;
  }

  void check_objects(const std::vector<proto::ShardState>& states) {
    for (const auto& [id, count] : CityInventory(states).copy_counts) {
      if (count != 1) add_violation("object {} has {} copies after the repair", id, count);
    }
    const std::vector<Authority> shards(states.begin(), states.end());
    for (const proto::ShardState& state : states) {
      for (const proto::Object& object : state.objects()) {
        const ObjectId id{object.id()};
        const std::string& key = object.data().unique_key();
        if (!key.empty() && shards.front().find_key_owner(key) != id)
          add_violation("the directory lacks the key '{}' of object {}", key, object.id());
        if (object.holder() == 0 && !is_locatable(shards, id))
          add_violation("no tombstones lead to object {}", object.id());
      }
    }
  }

  static bool is_locatable(const std::vector<Authority>& shards, ObjectId id) {
    return std::ranges::all_of(shards, [&](const Authority& first_shard) {
      std::optional<ShardId> shard = first_shard.locate_object(id).shard;
      for (std::size_t hop_count = 0; shard && hop_count < shards.size(); ++hop_count)
        shard = shards[to_number(*shard)].locate_object(id).shard;
      return shard && shards[to_number(*shard)].get_store().contains(id);
    });
  }

  // Like `nimbara restore --from-replicas` to the same addresses.
  void restart_city(std::vector<proto::ShardState> states) {
    std::vector<SimulatedHost*> hosts = city_.nodes;
    hosts.insert(hosts.end(), city_.gateways.begin(), city_.gateways.end());
    for (SimulatedHost* host : hosts) host->kill();
    std::vector<std::vector<InitialReplica>> voters(shard_count_);
    for (SimulatedCity::Replica& replica : city_.replicas) {
      replace_disk(replica);
      replica.options.observe_applied_entry = [this](const raft::Entry& entry,
                                                     const ApplyResult* result) {
        // A wake may follow a takeover that leaves no partition.
        if (result != nullptr && result->verdict > proto::VERDICT_SESSION_CLOSED &&
            !parse_record(*entry.payload).has_wake())
          add_violation("the repaired city rejects a record: {}", result->rejection_detail);
      };
      voters[to_number(replica.shard)].push_back(
          {replica.disk.get(), "/data", replica.options.address});
      hosts.push_back(replica.host);
    }
    for (proto::ShardState& state : states) {
      for (proto::Session& session : *state.mutable_sessions()) session.set_is_closed(true);
      restart_terms(state);
      std::string bytes;
      append_encoded_state(proto::ShardState(state), bytes);
      bootstrap_restored_shard(voters[state.definition().shard()], LogIndex{state.index()}, bytes,
                               [&] { return scheduler_.draw_number(); });
    }
    for (SimulatedHost* host : hosts) host->restart();
  }

  std::string describe_pending_work() {
    for (const proto::ShardState& state : to_states(take_snapshots())) {
      if (!state.messages().empty()) {
        const proto::Message& message = state.messages(0);
        const auto target =
            std::ranges::find(state.objects(), message.target(), &proto::Object::id);
        return fmt::format("a message is pending: {}; its target is {}", message.ShortDebugString(),
                           target == state.objects().end() ? "absent" : target->ShortDebugString());
      }
      if (!state.forwarded_messages().empty() || !state.sealed_groups().empty())
        return "an outbox is not empty";
      if (!state.open_key_claims().empty()) return "a key claim is open";
      for (const proto::Object& object : state.objects()) {
        if (object.data().borrower() != 0) return fmt::format("object {} is lent", object.id());
        if (!object.data().key_claims().empty())
          return fmt::format("object {} claims a key", object.id());
      }
    }
    return "";
  }

  template <typename... Arguments>
  void add_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    result_.violations.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  RecoveryRunResult result_;
  std::map<ShardId, std::pair<LogIndex, Instant>> surviving_entries_;
  std::size_t shard_count_;
  CrowdedWorld world_;
  SimulatedCity city_;
  RandomWorkload workload_{city_, world_};
  Scheduler& scheduler_ = city_.cluster.get_scheduler();
};

TEST(RandomRecoveryTest, ResumesExactlyInAConsistentCutAndIsRepairableOtherwise) {
  constexpr std::uint64_t default_seed_count = 12;
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count =
      read_environment_number("NIMBARA_SEED_COUNT", default_seed_count);
  std::size_t lossy_resumption_count = 0;
  std::size_t fenced_count = 0;
  std::size_t repair_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const RecoveryRunResult result = RecoveryRun(seed).simulate();
    EXPECT_TRUE(result.violations.empty())
        << fmt::format("seed {}: {}", seed, fmt::join(result.violations, "\n"));
    lossy_resumption_count += result.has_lost_records && result.has_resumed ? 1 : 0;
    fenced_count += result.has_resumed ? 0 : 1;
    repair_count += result.repairs.size();
  }
  fmt::print("{} runs resumed after a loss, and {} stayed fenced and needed {} repairs\n",
             lossy_resumption_count, fenced_count, repair_count);
  if (seed_count < default_seed_count) return;
  EXPECT_GT(repair_count, 0U);
}

TEST(RandomRecoveryTest, ResumesAfterALossThatNoOtherShardHasSeen) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    const RecoveryRunResult result = RecoveryRun(seed).simulate(/*is_loss_local=*/true);
    EXPECT_THAT(result.violations, testing::IsEmpty());
    EXPECT_TRUE(result.has_lost_records);
    EXPECT_TRUE(result.has_resumed);
  }
}

std::string find_first_violation(std::string_view planted_bug, std::uint64_t first_seed = 1) {
  plant_bug(planted_bug);
  std::vector<std::string> violations;
  for (std::uint64_t seed = first_seed; seed < first_seed + 300 && violations.empty(); ++seed)
    violations = RecoveryRun(seed).simulate().violations;
  plant_bug("");
  return fmt::to_string(fmt::join(violations, "\n"));
}

TEST(RandomRecoveryTest, FindsThePlantedBugs) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs the CMake option NIMBARA_PLANTED_BUGS";
  // About one seed in a hundred finds it, and a search from seed 1 would approach the timeout.
  EXPECT_THAT(find_first_violation("cut_ignores_releases", /*first_seed=*/98),
              testing::HasSubstr("resumed in an inconsistent cut"));
  EXPECT_THAT(find_first_violation("repair_keeps_duplicate_items"),
              testing::HasSubstr("copies after the repair"));
}

}  // namespace
}  // namespace nimbara
