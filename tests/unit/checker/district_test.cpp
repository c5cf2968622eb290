// A correct run on two shards, whose logs come from the production state machine. Each test
// corrupts it once, and expects the checker to name the promise.
#include <gmock/gmock.h>

#include "authority/apply/authority.h"
#include "core/check.h"
#include "game/transaction/objects.h"
#include "operations/launcher/world_division.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"
#include "protocol/codec/rules_version.h"
#include "tests/support/check_in_parts.h"
#include "tests/support/world_definition.h"
#include "tests/unit/checker/example_run.h"
#include "tests/unit/game/action_builders.h"
#include "tools/checker/evidence/findings.h"
#include "tools/history/view_log.h"

namespace nimbara::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::Not;

constexpr std::uint32_t west = 0;  // The border is at x = 500 m.
constexpr std::uint32_t east = 1;
constexpr std::uint32_t node_session = 2;  // In each shard.
constexpr ObjectId traveler_id{1};         // Starts in the west.
constexpr ObjectId luggage_id{2};
constexpr ObjectId payee_id = make_object_id(ShardId{east}, {}, 3);
constexpr ObjectId walking_npc_id{4};                                      // Stays in the west.
constexpr ObjectId border_door_id = make_object_id(ShardId{east}, {}, 5);  // Starts closed.
constexpr ObjectId container_id{6};  // In the west, behind the border door.
constexpr ObjectId payment_id = make_object_id(ShardId{west}, SessionId{node_session}, 1);

proto::CreateWorld make_world() {
  const auto make_pose = [](double x_m) { return Pose{.position = {to_quanta(x_m), 100, 0}}; };
  proto::Route route;
  route.set_speed_mm_per_s(1000);
  proto::CreateWorld world;
  *world.mutable_definition() = make_world_definition(1000);
  *world.add_objects() = game::make_character(traveler_id, make_pose(499), 100);
  *world.add_objects() = game::make_item(luggage_id, traveler_id, 5);
  *world.add_objects() = game::make_character(ObjectId{3}, make_pose(900), 100);
  *world.add_objects() =
      game::make_npc(proto::KIND_NPC_PEDESTRIAN, walking_npc_id, make_pose(10), route);
  *world.add_objects() = game::make_door(ObjectId{5}, game::make_pose(500.1, 5));
  *world.add_objects() = game::make_container(container_id, game::make_pose(499.95, 6));
  for (const int index : {0, 2}) {
    world.mutable_objects(index)->set_layers(game::online_character_layers);
  }
  define_districts(*world.mutable_definition(), 2);
  assign_first_shards(world);
  return world;
}

class DistrictTest : public testing::Test {
 protected:
  DistrictTest() {
    history_.harness = {.initial_world = make_world(),
                        .load_start_time = time_,
                        .load_end_time = time_ + 20s,
                        .drain_end_time = time_ + 20s};
    for (const auto& world : divide_world(make_world(), {{"west:1"}, {"east:1"}})) {
      const std::uint32_t shard = world.definition().shard();
      proto::Record record;
      *record.mutable_create_world() = world;
      save_record(shard, record);
      record.mutable_open_session()->set_node_name(fmt::format("node-{}", shard));
      save_record(shard, record);
      proto::Takeover& takeover = *record.mutable_takeover();
      takeover.set_session(to_number(genesis_session));
      takeover.mutable_map()->set_version(1);
      takeover.mutable_map()->set_last_partition_id(1);
      proto::PartitionMap::Partition& partition = *takeover.mutable_map()->add_partitions();
      partition.set_id(1);
      partition.set_session(node_session);
      *partition.mutable_area() = to_proto(whole_area);
      save_record(shard, record);
    }
  }

  // The returned entry stays valid.
  proto::DumpEntry& save_record(std::uint32_t shard, proto::Record record) {
    time_ += 1ms;
    record.set_world_time_us(to_microseconds(time_.time_since_epoch()));
    record.set_wall_time_us(record.world_time_us());
    Authority& authority = authorities_[shard];
    const LogIndex index = get_successor(authority.get_metadata().index);
    const ApplyResult result = authority.apply(index, record);
    NIMBARA_CHECK(result.verdict == proto::VERDICT_ACCEPTED, "{}", result.rejection_detail);
    proto::DumpEntry& entry = logs_[shard].emplace_back();
    entry.set_index(to_number(index));
    for (const ObjectId id : result.granted_roots) {
      const Object& root = authority.get_store().get(id);
      proto::DumpEntry::Grant& grant = *entry.add_grants();
      grant.set_object(to_number(id));
      grant.set_session(to_number(root.session));
      grant.set_partition(to_number(root.partition));
      grant.set_epoch(to_number(root.epoch));
    }
    entry.mutable_departures()->Add(result.departures.begin(), result.departures.end());
    *entry.mutable_record() = std::move(record);
    return entry;
  }

  [[nodiscard]] proto::ShardState get_state(std::uint32_t shard) const {
    return authorities_[shard].take_snapshot().to_proto();
  }

  proto::ShardState& save_checkpoint(std::uint32_t shard) {
    proto::DumpEntry& entry = logs_[shard].emplace_back();
    *entry.mutable_checkpoint() = get_state(shard);
    entry.set_index(entry.checkpoint().index());
    return *entry.mutable_checkpoint();
  }

  proto::Record make_session_record(std::uint32_t shard) {
    proto::Record record;
    record.mutable_session_record()->set_session(node_session);
    record.mutable_session_record()->set_sequence(++sequences_[shard]);
    return record;
  }

  [[nodiscard]] proto::Fence make_fence(std::uint32_t shard, ObjectId id) const {
    proto::Fence fence;
    fence.set_object(to_number(id));
    fence.set_epoch(to_number(authorities_[shard].get_store().get(id).epoch));
    return fence;
  }

  proto::DumpEntry& save_batch(std::uint32_t shard, proto::Batch batch) {
    batch.mutable_header()->set_partition(1);
    batch.mutable_header()->set_tick(++tick_);
    batch.mutable_header()->set_slot(tick_);
    proto::Record record = make_session_record(shard);
    *record.mutable_session_record()->mutable_batch() = std::move(batch);
    return save_record(shard, std::move(record));
  }

  void step_shards(std::initializer_list<std::uint32_t> shards, int step_count) {
    for (int step = 0; step < step_count; ++step) {
      time_ += 50ms;
      for (const std::uint32_t shard : shards) save_batch(shard, {});
    }
  }

  void step_npc() {
    const Object& npc = authorities_[west].get_store().get(walking_npc_id);
    const MovementRow row{npc.id, npc.epoch, Vector3{1, 0, 0} - npc.pose.velocity};
    proto::Batch batch;
    batch.add_slices()->set_rows(encode_movement({&row, 1}));
    save_batch(west, batch);
  }

  proto::DumpEntry& seal_traveler(std::uint32_t source) {
    proto::Record record = make_session_record(source);
    auto& group = *record.mutable_session_record()->mutable_handoff()->add_groups();
    *group.add_members() = make_fence(source, traveler_id);
    group.set_destination_shard(1 - source);
    return save_record(source, std::move(record));
  }

  proto::DumpEntry& import_outbox(std::uint32_t source) {
    const proto::ShardState state = get_state(source);
    proto::Record record;
    record.mutable_import_entries()->set_source_shard(source);
    *record.mutable_import_entries()->mutable_groups() = state.sealed_groups();
    *record.mutable_import_entries()->mutable_messages() = state.forwarded_messages();
    return save_record(1 - source, std::move(record));
  }

  void release_outbox(std::uint32_t source) {
    const proto::ShardState state = get_state(source);
    proto::Record record;
    proto::Release& release = *record.mutable_release_entries();
    release.set_destination_shard(1 - source);
    for (const proto::SealedGroup& group : state.sealed_groups()) {
      proto::Fence& fence = *release.add_groups();
      fence.set_object(group.objects(0).id());
      fence.set_epoch(group.objects(0).epoch());
    }
    for (const auto& forwarded : state.forwarded_messages()) {
      release.set_message_sequence(forwarded.sequence());
    }
    save_record(source, std::move(record));
  }

  // Returns the import.
  proto::DumpEntry& move_traveler(std::uint32_t source) {
    seal_traveler(source);
    proto::DumpEntry& import = import_outbox(source);
    release_outbox(source);
    return import;
  }

  // Returns a batch in which the traveler's next action succeeds, without its effects.
  [[nodiscard]] proto::Batch make_action_batch(const proto::Action& action) {
    proto::Batch batch;
    *batch.add_fences() = make_fence(west, traveler_id);
    proto::Transaction& transaction = *batch.add_transactions();
    transaction.set_actor(to_number(traveler_id));
    transaction.set_arguments(action.SerializeAsString());
    transaction.set_action_sequence(++action_sequence_);
    auto& result = *transaction.add_operations()->mutable_record_result();
    result.set_character(to_number(traveler_id));
    result.mutable_result()->set_sequence(action_sequence_);
    return batch;
  }

  // The NPC takes a step while it is lent to the traveler.
  void return_lent_npc(bool is_teleported_to_lent_location, bool is_restored_there) {
    proto::Record record;
    record.mutable_activate_rules()->set_version(newest_rules_version);
    save_record(west, record);
    const Object npc = authorities_[west].get_store().get(walking_npc_id);
    const std::uint64_t loan_id = to_number(payment_id);
    const auto save_transaction = [&](ObjectId actor, proto::Transaction transaction) {
      proto::Batch batch;
      *batch.add_fences() = make_fence(west, actor);
      transaction.set_actor(to_number(actor));
      *batch.add_transactions() = std::move(transaction);
      save_batch(west, batch);
    };
    proto::Transaction loan;
    auto& lend = *loan.add_operations()->mutable_lend();
    lend.set_id(loan_id);
    lend.set_root(to_number(npc.id));
    lend.set_borrower(to_number(traveler_id));
    save_transaction(npc.id, loan);
    step_npc();

    proto::Transaction use;
    use.add_loans(loan_id);
    proto::ServerState state;
    ASSERT_TRUE(state.ParseFromString(npc.data->server_state()));
    state.set_loan_teleport_count(is_teleported_to_lent_location ? 1 : 0);
    auto& update = *use.add_operations()->mutable_update();
    update.set_object(to_number(npc.id));
    update.set_server_state(state.SerializeAsString());
    save_transaction(traveler_id, use);

    proto::Transaction restore;
    auto& consume = *restore.add_operations()->mutable_consume_message();
    consume.set_id(loan_id);
    consume.set_is_refused(true);
    save_transaction(traveler_id, restore);
    consume.set_is_refused(false);
    if (is_restored_there) {
      auto& move = *restore.add_operations()->mutable_update();
      move.set_object(to_number(npc.id));
      *move.mutable_pose() = to_proto(npc.pose);
    }
    save_transaction(npc.id, restore);
  }

  void send_payment() {
    proto::Batch batch =
        make_action_batch(game::make_action(payee_id, "remote_pay { amount: 30 }"));
    auto& send = *batch.mutable_transactions(0)->add_operations()->mutable_send_message();
    send.set_id(to_number(payment_id));
    send.set_sender(to_number(traveler_id));
    send.set_target(to_number(payee_id));
    send.set_amount(30);
    save_batch(west, batch);
  }

  void consume_payment(bool is_refused = false) {
    proto::Batch batch;
    *batch.add_fences() = make_fence(east, payee_id);
    auto& consume = *batch.add_transactions()->add_operations()->mutable_consume_message();
    consume.set_id(to_number(payment_id));
    consume.set_is_refused(is_refused);
    save_batch(east, batch);
  }

  // The one replica of `shard` is down for the first 12 s.
  void add_outage(std::uint32_t shard) {
    const Instant start_time = history_.harness.load_start_time;
    history_.harness.faults.push_back({.targets = {{Role::replica, shard}},
                                       .includes_log_leader = true,
                                       .start_time = start_time,
                                       .end_time = start_time,
                                       .restart_time = start_time + 12s,
                                       .exceeds_single_failure = true});
  }

  [[nodiscard]] std::vector<DumpStream> make_dumps() const {
    std::vector<DumpStream> dumps;
    dumps.reserve(logs_.size());
    for (const auto& log : logs_) dumps.push_back(make_dump_stream({log.begin(), log.end()}));
    return dumps;
  }

  [[nodiscard]] Report check_logs() const {
    check_both_ways({}, history_, [this] { return make_dumps(); });
    return check_safety(history_, make_dumps(), true);
  }
  [[nodiscard]] std::vector<int> find_violations() const {
    return list_violated_promises(check_logs());
  }
  [[nodiscard]] std::vector<int> find_timed_violations() const {
    return list_violated_promises(check_both_ways({}, history_, [this] { return make_dumps(); }));
  }

  History history_;
  Instant time_{100s};
  std::array<Authority, 2> authorities_;
  std::array<std::deque<proto::DumpEntry>, 2> logs_;
  std::array<std::uint64_t, 2> sequences_{};
  std::uint64_t tick_ = 0;
  std::uint64_t action_sequence_ = 0;
};

TEST_F(DistrictTest, AcceptsPaymentAndRoundTripWithRepeatedImports) {
  send_payment();
  seal_traveler(west);
  save_checkpoint(west);
  const proto::Record first_import = import_outbox(west).record();
  import_outbox(west);
  save_checkpoint(east);
  consume_payment();
  release_outbox(west);
  move_traveler(east);
  save_record(east, first_import);
  save_checkpoint(west);
  save_checkpoint(east);
  EXPECT_THAT(list_violations(check_logs()), IsEmpty());
  EXPECT_EQ(check_both_ways({}, history_, [this] { return make_dumps(); })
                .metrics.at("district_crossing_count"),
            2);
}

TEST_F(DistrictTest, OrdersImportAfterSealDespiteClockOffset) {
  move_traveler(west);
  move_traveler(east);
  for (proto::DumpEntry& entry : logs_[east]) {
    proto::Record& record = *entry.mutable_record();
    record.set_wall_time_us(record.wall_time_us() - 2'000'000);
  }
  EXPECT_THAT(list_violations(check_logs()), IsEmpty());
}

class NeighbourDoorTest : public DistrictTest {
 protected:
  NeighbourDoorTest() {
    history_.harness.clock_samples = {{}};
    set_door_open(true);
    step_shards({west, east}, 60);
    set_door_open(false);
  }

  void set_door_open(bool is_open) {
    proto::PublicState state;
    state.set_is_open(is_open);
    proto::Batch batch;
    *batch.add_fences() = make_fence(east, border_door_id);
    auto& update = *batch.add_transactions()->add_operations()->mutable_update();
    update.set_object(to_number(border_door_id));
    update.set_public_state(state.SerializeAsString());
    save_batch(east, batch);
  }

  // Saves a successful action through the door. Returns whether the checker reports the door.
  [[nodiscard]] bool is_reach_reported() {
    save_batch(west, make_action_batch(game::make_action(container_id, "store { item: 2 }")));
    return testing::Value(list_violations(check_logs()),
                          Contains(HasSubstr("an obstacle hides the target")));
  }
};

TEST_F(NeighbourDoorTest, DetectsReachThroughDoorThatClosedThreeSecondsBefore) {
  step_shards({west, east}, 60);
  EXPECT_TRUE(is_reach_reported());
}

TEST_F(NeighbourDoorTest, AcceptsPreviousStateWhileTheFeedMayLackTheChange) {
  step_shards({west, east}, 10);
  EXPECT_FALSE(is_reach_reported());
}

TEST_F(NeighbourDoorTest, AcceptsPreviousStateWhileTheChangeMayBeUnsaved) {
  step_shards({west}, 100);
  EXPECT_FALSE(is_reach_reported());
}

TEST_F(NeighbourDoorTest, AcceptsEitherStateWithoutCommonClock) {
  history_.harness.clock_samples.clear();
  step_shards({west, east}, 60);
  EXPECT_FALSE(is_reach_reported());
}

class DoubleTeleportTest : public DistrictTest {
 protected:
  // The container visits `x_m` between two steps, and leaves the traveler's view for 100 ms.
  [[nodiscard]] bool is_removal_reported(double x_m) {
    ViewLogWriter view;
    view.write_frame(time_);
    view.write_update({container_id});
    step_shards({west}, 60);
    for (const double destination_x_m : {x_m, 490.0}) {
      proto::Batch batch = make_action_batch(game::make_action(container_id, "teleport {}"));
      batch.mutable_header()->set_type(proto::BATCH_ACTIONS);
      *batch.add_fences() = make_fence(west, container_id);
      auto& update = *batch.mutable_transactions(0)->add_operations()->mutable_update();
      update.set_object(to_number(container_id));
      *update.mutable_pose() = to_proto(game::make_pose(destination_x_m, 6));
      save_batch(west, batch);
    }
    view.write_frame(time_);
    view.write_removal(container_id);
    view.write_frame(time_ + 100ms);
    view.write_update({container_id, Tick{tick_}});
    step_shards({west}, 20);
    history_.clients.push_back(
        {.character = traveler_id,
         .is_sampled = true,
         .connection_events = {{ConnectionEventType::logged_in, history_.harness.load_start_time}},
         .view_chunks = std::move(view).take_chunks()});
    return testing::Value(
        list_violations(check_both_ways({}, history_, [this] { return make_dumps(); })),
        Contains(HasSubstr("object 6 left the view")));
  }
};

TEST_F(DoubleTeleportTest, AcceptsRemovalOfObjectThatLeftTheRange) {
  EXPECT_FALSE(is_removal_reported(/*x_m=*/10));
}

TEST_F(DoubleTeleportTest, DetectsRemovalOfObjectThatStayedInRange) {
  EXPECT_TRUE(is_removal_reported(/*x_m=*/450));
}

TEST_F(DistrictTest, DetectsImportWithoutSeal) {
  seal_traveler(west);
  import_outbox(west);
  logs_[west].pop_back();
  EXPECT_THAT(find_violations(), IsSupersetOf({12, 14}));
}

TEST_F(DistrictTest, DetectsImportThatLosesItem) {
  proto::Import& import = *move_traveler(west).mutable_record()->mutable_import_entries();
  import.mutable_groups(0)->mutable_objects()->RemoveLast();
  EXPECT_THAT(find_violations(), Contains(13));
}

TEST_F(DistrictTest, DetectsSkippedImport) {
  move_traveler(west).clear_grants();
  EXPECT_THAT(find_violations(), Contains(12));
}

TEST_F(DistrictTest, DetectsOldImportThatAppliesAgain) {
  const proto::DumpEntry first_import = move_traveler(west);
  move_traveler(east);
  *save_record(east, first_import.record()).mutable_grants() = first_import.grants();
  EXPECT_THAT(find_violations(), IsSupersetOf({5, 14}));
}

TEST_F(DistrictTest, DetectsWriteAfterSeal) {
  const proto::Fence fence = make_fence(west, traveler_id);
  seal_traveler(west);
  proto::Record& record = *save_batch(west, {}).mutable_record();
  *record.mutable_session_record()->mutable_batch()->add_fences() = fence;
  EXPECT_THAT(find_violations(), IsSupersetOf({4, 12}));
}

TEST_F(DistrictTest, DetectsMissingDeparture) {
  seal_traveler(west).clear_departures();
  EXPECT_THAT(find_violations(), Contains(12));
}

TEST_F(DistrictTest, DetectsReleaseOfGroupBeforeImport) {
  seal_traveler(west);
  release_outbox(west);
  EXPECT_THAT(list_violations(check_logs()), Contains(HasSubstr("released before its import")));
}

TEST_F(DistrictTest, DetectsReleaseOfMessageBeforeImport) {
  send_payment();
  release_outbox(west);
  EXPECT_THAT(find_violations(), Contains(13));
}

TEST_F(DistrictTest, DetectsChangedAmountOfForwardedMessage) {
  send_payment();
  proto::Import& import = *import_outbox(west).mutable_record()->mutable_import_entries();
  import.mutable_messages(0)->mutable_message()->set_amount(31);
  EXPECT_THAT(find_violations(), Contains(13));
}

TEST_F(DistrictTest, DetectsFreedKeyOfLentOwner) {
  proto::Record record;
  record.mutable_activate_rules()->set_version(4);
  save_record(west, record);
  record.mutable_claim_key()->set_key("plate");
  record.mutable_claim_key()->set_object(to_number(traveler_id));
  save_record(west, record);
  const std::uint64_t claim_id = to_number(payment_id);
  proto::Batch batch;
  for (const ObjectId id : {traveler_id, walking_npc_id})
    *batch.add_fences() = make_fence(west, id);
  auto& begin = *batch.add_transactions()->add_operations()->mutable_begin_key_claim();
  begin.set_object(to_number(walking_npc_id));
  begin.mutable_claim()->set_id(claim_id);
  begin.mutable_claim()->set_key("plate");
  auto& lend = *batch.add_transactions()->add_operations()->mutable_lend();
  lend.set_id(claim_id + 1);
  lend.set_root(to_number(traveler_id));
  lend.set_borrower(to_number(payee_id));
  lend.set_borrower_shard(east);
  save_batch(west, batch);

  auto& decision = *record.mutable_decide_key_claims()->add_decisions();
  decision.set_claim(claim_id);
  decision.set_owner(to_number(traveler_id));
  decision.set_is_owner_absent(true);
  save_record(west, record);

  EXPECT_THAT(list_violations(check_logs()), Contains(HasSubstr("loses key 'plate'")));
}

TEST_F(DistrictTest, AcceptsTeleportToLentLocation) {
  return_lent_npc(/*is_teleported_to_lent_location=*/true, /*is_restored_there=*/true);
  EXPECT_THAT(list_violations(check_logs()), IsEmpty());
}

TEST_F(DistrictTest, DetectsLostTeleportToLentLocation) {
  return_lent_npc(/*is_teleported_to_lent_location=*/true, /*is_restored_there=*/false);
  EXPECT_THAT(list_violations(check_logs()), Contains(HasSubstr("where its borrower has put it")));
}

TEST_F(DistrictTest, DetectsRestoreThatRewindsWithoutTeleport) {
  return_lent_npc(/*is_teleported_to_lent_location=*/false, /*is_restored_there=*/true);
  EXPECT_THAT(list_violations(check_logs()), Contains(HasSubstr("without a teleport")));
}

TEST_F(DistrictTest, DetectsCheckpointWithoutOutboxEntry) {
  seal_traveler(west);
  save_checkpoint(west).clear_sealed_groups();
  EXPECT_THAT(find_violations(), Contains(3));
}

TEST_F(DistrictTest, DetectsCheckpointWithoutTombstone) {
  move_traveler(west);
  save_checkpoint(west).clear_tombstones();
  EXPECT_THAT(find_violations(), Contains(3));
}

TEST_F(DistrictTest, DetectsFinalReadWithObjectOfOtherShard) {
  move_traveler(west);
  history_.harness.final_reads.resize(2);
  proto::Status& read = history_.harness.final_reads[east];
  read.set_applied_index(get_state(east).index());
  const auto add_object = [&](ObjectId id, double x_m, std::int32_t y = 100) {
    read.mutable_objects()->add_ids(to_number(id));
    read.mutable_objects()->add_x(to_quanta(x_m));
    read.mutable_objects()->add_y(y);
  };
  add_object(traveler_id, 499);
  add_object(payee_id, 900);
  add_object(border_door_id, 500.1, to_quanta(5));
  EXPECT_THAT(find_violations(), IsEmpty());
  add_object(walking_npc_id, 10);
  EXPECT_THAT(find_violations(), Contains(3));
}

TEST_F(DistrictTest, DetectsMissingFinalRead) {
  EXPECT_THAT(find_violations(), IsEmpty());
  history_.harness.unread_shards = {ShardId{1}};
  EXPECT_THAT(find_violations(), Contains(17));
}

TEST_F(DistrictTest, DetectsSealThatIsNeverImported) {
  seal_traveler(west);
  time_ += 6s;
  save_batch(west, {});
  EXPECT_THAT(find_violations(), IsSupersetOf({12, 13}));
}

TEST_F(DistrictTest, ExcusesLateImportOnlyIfShardWasDown) {
  seal_traveler(west);
  time_ += 13s;
  import_outbox(west);
  EXPECT_THAT(find_timed_violations(), Contains(12));
  add_outage(east);
  EXPECT_THAT(find_timed_violations(), Not(Contains(12)));
}

TEST_F(DistrictTest, OutageOfEitherShardExcusesMessageInOutbox) {
  send_payment();
  time_ += 13s;
  import_outbox(west);
  consume_payment();
  EXPECT_THAT(find_timed_violations(), Contains(13));
  for (const std::uint32_t shard : {west, east}) {
    history_.harness.faults.clear();
    add_outage(shard);
    EXPECT_THAT(find_timed_violations(), Not(Contains(13))) << "shard " << shard;
  }
}

TEST_F(DistrictTest, OutageOfSendersShardExcusesNoMessageThatHasLeftIt) {
  send_payment();
  import_outbox(west);
  history_.harness.load_start_time = time_ += 10ms;
  add_outage(west);
  time_ += 13s;
  consume_payment();
  EXPECT_THAT(find_timed_violations(), Contains(13));
}

TEST_F(DistrictTest, OutageOfSendersShardExcusesReturnedMessage) {
  send_payment();
  import_outbox(west);
  history_.harness.load_start_time = time_ += 10ms;
  add_outage(west);
  consume_payment(/*is_refused=*/true);
  history_.harness.drain_end_time = time_ + 16s;
  EXPECT_THAT(find_timed_violations(), Not(Contains(13)));
  history_.harness.drain_end_time = time_ + 18s;
  EXPECT_THAT(find_timed_violations(), Contains(13));
}

TEST_F(DistrictTest, ExcusesLateLoginOnlyIfShardOfItsLookupWasDown) {
  move_traveler(west);
  move_traveler(east);
  history_.harness.load_start_time = time_ += 10ms;
  history_.clients = {{.character = traveler_id,
                       .connection_events = {{ConnectionEventType::login_scheduled, time_},
                                             {ConnectionEventType::logged_in, time_ + 13s}}}};
  add_outage(east);
  EXPECT_THAT(find_timed_violations(), Contains(8));
  history_.harness.faults.clear();
  add_outage(west);
  history_.clients[0].character = payee_id;
  EXPECT_THAT(find_timed_violations(), Not(Contains(8)));
}

TEST_F(DistrictTest, ExcusesStallOnlyInDistrictWhoseShardIsDown) {
  step_npc();
  for (time_ += 13s; time_ < history_.harness.load_end_time + 1s; time_ += 49ms) step_npc();
  add_outage(east);
  EXPECT_THAT(find_timed_violations(), Contains(10));
  history_.harness.faults.clear();
  add_outage(west);
  EXPECT_THAT(find_timed_violations(), Not(Contains(10)));
}

TEST_F(DistrictTest, ExcusesOnlyActionsThatWaitForStoppedShard) {
  add_outage(east);
  ClientHistory& client = history_.clients.emplace_back(ClientHistory{.character = traveler_id});
  client.connection_events = {{ConnectionEventType::logged_in, time_}};
  const auto is_late = [&](std::initializer_list<ObjectId> targets) {
    client.actions.clear();
    client.results.clear();
    for (const ObjectId target : targets) {
      proto::Action action;
      action.set_target(to_number(target));
      client.actions.push_back(
          {client.actions.size() + 1, time_, time_, action.SerializeAsString()});
      client.results.push_back({client.actions.size(), time_ + 13s});
    }
    return std::ranges::count(find_timed_violations(), 8) > 0;
  };
  EXPECT_TRUE(is_late({walking_npc_id}));
  EXPECT_FALSE(is_late({payee_id}));
  EXPECT_FALSE(is_late({payee_id, walking_npc_id}));
  EXPECT_TRUE(is_late({walking_npc_id, payee_id}));
}

TEST_F(DistrictTest, RequiresAnObservationForAMergedWorldField) {
  proto::Record record;
  record.mutable_activate_rules()->set_version(newest_rules_version);
  for (const std::uint32_t shard : {west, east}) save_record(shard, record);
  proto::Batch batch;
  proto::WorldField& field = *batch.add_transactions()->add_world_fields();
  field.set_name("weather");
  field.set_version(1);
  proto::ObserveShard observation;
  observation.set_shard(west);
  observation.set_index(save_batch(west, batch).index());
  *record.mutable_merge_world_fields()->add_fields() = field;
  *record.add_observations() = observation;
  proto::DumpEntry& merge = save_record(east, record);
  proto::ShardState& checkpoint = save_checkpoint(east);
  ASSERT_THAT(find_violations(), IsEmpty());

  checkpoint.mutable_world_fields()->mutable_fields(0)->set_value("other");
  EXPECT_THAT(find_violations(), Contains(static_cast<int>(Promise::exact_replay)));

  logs_[east].pop_back();
  merge.mutable_record()->clear_observations();
  EXPECT_THAT(find_violations(), Contains(static_cast<int>(Promise::crash_survival)));
}

TEST_F(DistrictTest, AcceptsNewDefinitionWithObjects) {
  proto::Record record;
  proto::ChangeDefinition& change = *record.mutable_change_definition();
  *change.mutable_definition() = get_state(west).definition();
  change.mutable_definition()->set_version(1);
  *change.add_new_objects() = game::make_container(ObjectId{1}, {});
  *change.add_new_objects() = game::make_item(ObjectId{2}, ObjectId{1}, 5);
  save_record(west, record);
  save_checkpoint(west);
  EXPECT_THAT(list_violations(check_logs()), IsEmpty());
}

class DistrictRefusalTest : public DistrictTest {
 protected:
  // After the traveler has crossed to the east, the payee's payment to it gets `code` after
  // `delay`.
  void refuse_payment(proto::ResultCode code, Duration delay) {
    move_traveler(west);
    history_.harness.load_start_time = time_ += 10ms;
    proto::Action action;
    action.set_target(to_number(traveler_id));
    action.mutable_remote_pay()->set_amount(101);
    history_.clients = {{.character = payee_id,
                         .actions = {{1, time_, time_, action.SerializeAsString()}},
                         .results = {{1, time_ + delay + 5ms, static_cast<std::uint32_t>(code)}},
                         .connection_events = {{ConnectionEventType::login_scheduled, time_},
                                               {ConnectionEventType::logged_in, time_}}}};
    time_ += delay;
    proto::Batch batch;
    *batch.add_fences() = make_fence(east, payee_id);
    proto::Transaction& transaction = *batch.add_transactions();
    transaction.set_actor(to_number(payee_id));
    transaction.set_action_sequence(1);
    transaction.set_arguments(action.SerializeAsString());
    auto& record = *transaction.add_operations()->mutable_record_result();
    record.set_character(to_number(payee_id));
    record.mutable_result()->set_sequence(1);
    record.mutable_result()->set_code(code);
    save_batch(east, batch);
  }

  [[nodiscard]] std::vector<std::string> list_safety_violations() const {
    return list_violations(check_safety(history_, make_dumps(), /*is_drained=*/false));
  }
};

TEST_F(DistrictRefusalTest, OutageOfTargetsFormerShardExcusesNoRefusalByGameRule) {
  refuse_payment(proto::RESULT_INSUFFICIENT_FUNDS, 13s);
  add_outage(west);
  EXPECT_THAT(find_timed_violations(), Contains(8));
}

TEST_F(DistrictRefusalTest, DetectsUnavailableBeforeItsTimeout) {
  refuse_payment(proto::RESULT_UNAVAILABLE, 20s);
  EXPECT_THAT(list_safety_violations(), IsEmpty());
  history_.clients[0].results[0].time -= 1s;
  EXPECT_THAT(list_safety_violations(), Contains(HasSubstr("RESULT_UNAVAILABLE after only")));
}

}  // namespace
}  // namespace nimbara::bench
