#include <fmt/core.h>

#include <random>

#include "log/feed/topic_copier.h"
#include "log_client/feed_mirror.h"
#include "protocol/codec/change_columns.h"
#include "protocol/codec/step_encoder.h"
#include "tests/support/all_objects.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FeedTest : public ShardTest {
 protected:
  void commit_move(std::uint64_t id, Vector3 velocity) {
    const Object& object = get_object(id);
    proto::Record record = make_batch(to_number(object.session), {});
    add_slice(record, get_cell(object.pose, fine_cell_shift).x,
              {{object.id, object.epoch, velocity - object.pose.velocity}});
    EXPECT_EQ(commit_record(record).verdict, proto::VERDICT_ACCEPTED);
  }

  proto::FeedUpdate take_update(ConnectionId connection) {
    const std::vector<proto::FromReplica> replies = take_replies(connection);
    EXPECT_THAT(replies, ElementsAre(has_fields("feed_update {}")));
    return replies.empty() ? proto::FeedUpdate{} : replies.back().feed_update();
  }

  std::vector<PoseRow> take_poses(ConnectionId connection) {
    const proto::FeedUpdate update = take_update(connection);
    EXPECT_THAT(update.upserts(), IsEmpty());
    std::vector<PoseRow> rows;
    for (const std::string& bytes : update.poses()) EXPECT_TRUE(decode_pose_rows(bytes, rows));
    return rows;
  }

  // Commits steps of the east partition.
  void expire_history() {
    for (Duration age{}; age <= feed_history_retention; age += 50ms) {
      proto::Record record = make_batch(3, {});
      record.set_world_time_us(authority.get_metadata().world_time_us + 50'000);
      commit_record(record);
    }
  }

  // Returns the request that resumes west_subscription at the present state.
  std::string make_resume_request(std::int64_t time_error_us = 0) {
    const ShardMetadata& metadata = authority.get_metadata();
    return fmt::format(
        "subscribe {{ request: 1 is_reset: true minimum_index: {} resume_world_time_us: {} "
        "added {{ cell {{ layer: LAYER_FINE x: -1 }} }} }}",
        to_number(metadata.index), metadata.world_time_us + time_error_us);
  }

  static constexpr const char* west_subscription =
      "subscribe { request: 1 is_reset: true added { cell { layer: LAYER_FINE x: -1 } } }";
};

TEST_F(FeedTest, MovementInASubscribedCellIsOnlyASlice) {
  send_text(gateway, west_subscription);
  EXPECT_EQ(take_update(gateway).upserts_size(), 3);
  commit_move(1, {-5, 0, 0});
  const proto::FeedUpdate update = take_update(gateway);
  FeedSliceReader reader;
  ASSERT_TRUE(reader.read_update(update.slices()));
  ASSERT_EQ(reader.get_slices().size(), 1U);
  const FeedSlice& slice = reader.get_slices()[0];
  ASSERT_EQ(slice.rows.size(), 1U);
  EXPECT_THAT(expand_rows({{{slice.rows[0].id}}}, slice.columns),
              ElementsAre(MovementRow{ObjectId{1}, {}, {-5, 0, 0}}));
  EXPECT_THAT(update.upserts(), IsEmpty());
}

TEST_F(FeedTest, HolderTopicReportsMovementOutsideTheSubscribedCells) {
  send_text(gateway, "subscribe { request: 1 is_reset: true added { holder: 2 } }");
  take_replies(gateway);
  commit_move(2, {-5, 0, 0});
  EXPECT_THAT(take_poses(gateway), ElementsAre(PoseRow{ObjectId{2}, {-205, 0, 0}, {-5, 0, 0}}));
}

TEST_F(FeedTest, CoarseAndHolderTopicsShareOnePoseRowUnlessTheSliceIsSent) {
  commit_batch(2, {"update { object: 2 layers: 3 }"});
  send_text(gateway, R"(subscribe { request: 1 is_reset: true added { holder: 2 }
                                    added { cell { layer: LAYER_COARSE x: -1 } } })");
  take_replies(gateway);
  commit_move(2, {-5, 0, 0});
  EXPECT_THAT(take_poses(gateway), ElementsAre(PoseRow{ObjectId{2}, {-205, 0, 0}, {-5, 0, 0}}));
  send_text(gateway, "subscribe { request: 2 added { cell { layer: LAYER_FINE x: -1 } } }");
  take_replies(gateway);
  commit_move(2, {-5, 0, 0});
  EXPECT_THAT(take_poses(gateway), IsEmpty());
}

TEST_F(FeedTest, PoseRowsAndSnapshotsHaveThePosture) {
  send_text(gateway, "subscribe { request: 1 is_reset: true added { holder: 2 } }");
  take_replies(gateway);
  const Posture posture(-1, 2, "aim");
  StepEncoder encoder;
  encoder.start_step(proto::BATCH_STEP, /*sequence=*/0);
  encoder.add_row(0, {ObjectId{2}, Epoch{2}}, get_object(2).pose);
  encoder.set_changes(0, {.posture = posture});
  proto::Record record = make_batch(2, {});
  record.mutable_session_record()->mutable_batch()->set_movement(encoder.finish_step());
  commit_record(record);
  EXPECT_THAT(take_poses(gateway), ElementsAre(testing::Field(&PoseRow::posture, posture)));

  send_text(gateway, "subscribe { request: 2 is_reset: true added { holder: 2 } }");
  const proto::FeedUpdate snapshot = take_update(gateway);
  ASSERT_GT(snapshot.upserts_size(), 0);
  EXPECT_EQ(from_proto(snapshot.upserts(0).posture()), posture);
}

TEST_F(FeedTest, NewLeaderReplaysEachStepThatItAppliedAsAFollower) {
  const std::string request = make_resume_request();
  service.handle_leadership({term, /*is_leader=*/false});
  commit_move(1, {-5, 0, 0});
  commit_move(1, {-6, 0, 0});
  change_term();
  send_text(gateway, request);
  const std::vector<proto::FromReplica> replies = take_replies(gateway);
  ASSERT_EQ(replies.size(), 3U);
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const proto::FeedUpdate& update = replies[index].feed_update();
    EXPECT_FALSE(update.is_reset());
    EXPECT_THAT(update.upserts(), IsEmpty());
    EXPECT_EQ(update.slices_size(), index < 2 ? 1 : 0);
  }
}

TEST_F(FeedTest, ReplayHasEachStepOfHolderOutsideTheSubscribedCells) {
  auto request = parse_text<proto::ToReplica>(make_resume_request());
  request.mutable_subscribe()->mutable_added(0)->set_holder(1);
  request.mutable_subscribe()->add_added()->set_holder(2);
  // The second step enters another cell, and the last one stops the root.
  for (const int velocity : {-5, -(1 << fine_cell_shift), -5, 0}) commit_move(2, {velocity, 0, 0});
  service.handle_message(gateway, request.SerializeAsString());
  advance_time(0s);
  std::vector<int> slice_counts;
  for (const proto::FromReplica& reply : take_replies(gateway)) {
    slice_counts.push_back(reply.feed_update().slices_size());
  }
  EXPECT_THAT(slice_counts, ElementsAre(1, 1, 1, 1, 0));
}

TEST_F(FeedTest, SubscribersThatResumeTogetherGetOnlyTheStepsThatTheyLack) {
  const ConnectionId current = connect_peer(Role::gateway);
  send_text(current, west_subscription);
  std::map<ConnectionId, std::string> requests;
  for (const ConnectionId connection : {gateway, east}) {
    requests[connection] = parse_text<proto::ToReplica>(make_resume_request()).SerializeAsString();
    commit_move(1, {-5, 0, 0});
  }
  for (const auto& [connection, request] : requests) service.handle_message(connection, request);
  advance_time(0s);
  const auto count_slices = [&](ConnectionId connection) {
    int count = 0;
    for (const auto& reply : take_replies(connection)) count += reply.feed_update().slices_size();
    return count;
  };
  EXPECT_EQ(count_slices(gateway), 2);
  EXPECT_EQ(count_slices(east), 1);
  EXPECT_EQ(count_slices(current), 2);
}

TEST_F(FeedTest, ReplaySendsNoEventBeforeTheStateOfItsRecord) {
  const std::string request = make_resume_request();
  for (int count = 0; count < 3; ++count) {
    proto::Record record = make_batch(2, {});
    record.mutable_session_record()->mutable_batch()->MergeFrom(
        parse_text<proto::Batch>(R"(transactions { events { channel: "police" } })"));
    commit_record(record);
  }
  send_text(gateway, request);
  int event_count = 0;
  for (const proto::FromReplica& reply : take_replies(gateway)) {
    for (const proto::EventBatch& batch : reply.feed_update().events()) {
      event_count += batch.events_size();
      EXPECT_THAT(batch.events(), testing::Each(testing::Property(&proto::FeedEvent::index,
                                                                  reply.feed_update().index())));
    }
  }
  EXPECT_EQ(event_count, 3);
}

TEST_F(FeedTest, ResumeFromAnotherOrAnExpiredStateGetsAReset) {
  const std::string request = make_resume_request();
  send_text(gateway, make_resume_request(/*time_error_us=*/1));
  EXPECT_TRUE(take_update(gateway).is_reset());
  commit_move(1, {-5, 0, 0});
  expire_history();
  take_replies(gateway);
  send_text(gateway, request);
  EXPECT_TRUE(take_update(gateway).is_reset());
}

TEST_F(FeedTest, UnrelatedActionBatchCausesNoUpdate) {
  send_text(gateway, west_subscription);
  take_replies(gateway);
  proto::Record record = make_batch(2, {});
  record.mutable_session_record()->mutable_batch()->mutable_header()->set_type(
      proto::BATCH_ACTIONS);
  commit_record(record);
  EXPECT_THAT(take_replies(gateway), IsEmpty());
}

TEST_F(FeedTest, OnlyGatewaysHearOfUnrelatedBatchesAndOnlyOfNearbyPartitions) {
  const ConnectionId node = connect_peer(Role::simulation);
  for (const ConnectionId connection : {gateway, node}) {
    send_text(connection, west_subscription);
    take_replies(connection);
  }
  commit_record(make_batch(2, {}));
  EXPECT_EQ(take_update(gateway).batch().partition(), 1U);
  commit_move(5, {1, 0, 0});
  EXPECT_THAT(take_replies(gateway), IsEmpty());
  send_text(gateway, "subscribe { request: 2 added { cell { layer: LAYER_FINE x: 9 } } }");
  take_replies(gateway);
  commit_move(5, {2, 0, 0});
  EXPECT_EQ(take_update(gateway).batch().partition(), 2U);
  EXPECT_THAT(take_replies(node), IsEmpty());

  advance_time(50ms);
  take_replies(node);
  advance_time(50ms);
  EXPECT_EQ(LogIndex{take_update(node).index()}, authority.get_metadata().index);
}

// The border with shard 1 is at x = 1,000,000.
class DistrictFeedTest : public FeedTest {
 protected:
  DistrictFeedTest() {
    proto::ShardState state = authority.take_snapshot().to_proto();
    state.mutable_definition()->MergeFrom(parse_text<proto::WorldDefinition>(R"(
        districts { shard: 0 replica_addresses: "a:1"
                    area { min_x: -2147483648 min_y: -2147483648 max_x: 1000000 max_y: 2147483647 } }
        districts { shard: 1 replica_addresses: "b:1"
                    area { min_x: 1000000 min_y: -2147483648 max_x: 2147483647 max_y: 2147483647 } })"));
    authority = Authority(state);
    service.handle_state_replaced();
    change_term();
    take_replies(gateway);
    send_text(gateway, west_subscription);
    take_replies(gateway);
  }

  proto::FeedUpdate teleport_object(std::int32_t x, const std::string& seals = "") {
    const std::string update =
        fmt::format("update {{ object: 1 pose {{ position {{ x: {} }} }} }}", x);
    proto::Record record = make_batch(2, {update});
    record.mutable_session_record()->mutable_batch()->MergeFrom(parse_text<proto::Batch>(seals));
    EXPECT_EQ(commit_record(record).verdict, proto::VERDICT_ACCEPTED);
    return take_update(gateway);
  }
};

TEST_F(DistrictFeedTest, TeleportWithinMarginIsPlainRemoval) {
  const proto::FeedUpdate update = teleport_object(1'500'000);
  EXPECT_THAT(update.removals(), ElementsAre(1));
  EXPECT_THAT(update.departures(), IsEmpty());
}

TEST_F(DistrictFeedTest, TeleportBeyondMarginIsDepartureWithNewState) {
  const proto::FeedUpdate update = teleport_object(
      3'000'000, "seals { groups { members { object: 1 epoch: 2 } destination_shard: 1 } }");
  ASSERT_EQ(update.departures_size(), 1);
  EXPECT_EQ(update.departures(0).destination_shard(), 1U);
  ASSERT_EQ(update.upserts_size(), 1);
  EXPECT_EQ(update.upserts(0).pose().position().x(), 3'000'000);
  EXPECT_EQ(update.upserts(0).data().balance(), 0);
  EXPECT_LT(update.upserts(0).epoch(), update.departures(0).epoch());
}

TEST_F(DistrictFeedTest, SealedRootIsReportedInItsNewCellUntilTheRelease) {
  const std::string cell =
      fmt::format("added {{ cell {{ layer: LAYER_FINE x: {} }} }}", 3'000'000 >> fine_cell_shift);
  const std::string reset = "subscribe { request: 1 is_reset: true " + cell + "}";
  const auto expect_sealed_root = [&](ConnectionId connection) {
    EXPECT_THAT(take_replies(connection),
                ElementsAre(has_fields(
                    "feed_update { upserts { id: 1 } removals: 1 departures { object: 1 } }")));
  };
  const ConnectionId observer = connect_peer(Role::gateway);
  send_text(observer, reset);
  take_replies(observer);
  teleport_object(3'000'000,
                  "seals { groups { members { object: 1 epoch: 2 } destination_shard: 1 } }");
  expect_sealed_root(observer);
  send_text(observer, reset);
  expect_sealed_root(observer);
  send_text(gateway, "subscribe { request: 2 " + cell + "}");
  expect_sealed_root(gateway);

  commit_record(parse_text<proto::Record>(
      "release_entries { destination_shard: 1 groups { object: 1 epoch: 3 } }"));
  send_text(observer, reset);
  EXPECT_THAT(take_update(observer).upserts(), IsEmpty());
}

TEST_F(FeedTest, LocateReplyDoesNotOvertakePausedUpdates) {
  send_text(gateway, west_subscription);
  environment.queued_byte_counts[gateway] = 2 * options.max_feed_queue_byte_count;
  commit_move(1, {-5, 0, 0});
  take_replies(gateway);
  send_text(gateway, "locate_request { object: 1 }");
  EXPECT_THAT(take_replies(gateway), IsEmpty());

  environment.queued_byte_counts[gateway] = 0;
  advance_time(50ms);
  EXPECT_TRUE(take_replies(gateway).back().has_dropped_replies());
  send_text(gateway, "locate_request { object: 1 }");
  EXPECT_THAT(take_replies(gateway), ElementsAre(has_fields("locate_reply { object: 1 }")));
}

// Each of 8 gateways adds 3 cells of its own, which take two parts, while the feed stage is paused.
class CopyWindowTest : public FeedTest {
 protected:
  static constexpr int gateway_count = 8;
  static constexpr int cell_count = 3 * gateway_count;
  static constexpr int cell_object_count = 1'100;

  CopyWindowTest() {
    proto::ShardState state = authority.take_snapshot().to_proto();
    for (int index = 0; index < cell_count * cell_object_count; ++index) {
      proto::Object& object = *state.add_objects();
      object.set_id(100 + index);
      object.set_session(3);
      object.set_partition(2);
      object.set_layers(proto::LAYER_FINE);
      object.mutable_pose()->mutable_position()->set_x((1 + index % cell_count) << fine_cell_shift);
    }
    service.handle_leadership({term = get_successor(term), /*is_leader=*/false});
    poll_service();
    authority = Authority(state);
    service.handle_state_replaced();
    change_term();
    for (int count = 0; count < gateway_count; ++count)
      gateways.push_back(connect_peer(Role::gateway));
    for (const ConnectionId connection : gateways) send_text(connection, west_subscription);
    send_text(gateway, west_subscription);
    environment.sent_messages.clear();
    environment.set_stage_paused("feed", true);
    for (int x = 1; const ConnectionId connection : gateways) {
      std::string request = "subscribe { request: 2";
      for (int count = 0; count < 3; ++count)
        request += fmt::format(" added {{ cell {{ layer: LAYER_FINE x: {} }} }}", x++);
      send_text(connection, request + "}");
    }
  }

  // Returns the upserts that all 8 gateways have got since the previous call.
  int count_upserts() {
    int upsert_count = 0;
    for (const ConnectionId connection : gateways) {
      for (const proto::FromReplica& reply : take_replies(connection))
        upsert_count += reply.feed_update().upserts_size();
    }
    return upsert_count;
  }

  std::vector<ConnectionId> gateways;
};

TEST_F(CopyWindowTest, StepAndProbeWaitForOneWindowOfCopiesAtMost) {
  environment.poll_stage("feed");  // It requests the copies.
  commit_move(2, {1, 0, 0});
  send_text(gateway, "subscribe { request: 2 added { holder: 999999 } }");
  environment.poll_stage("feed");
  EXPECT_THAT(take_replies(gateway), testing::Contains(has_fields("feed_update { request: 2 }")));
  // Two whole copies fill the window. Taking turns would have finished none.
  const int first_count = count_upserts();
  EXPECT_EQ(first_count, 2 * 3 * cell_object_count);

  environment.set_stage_paused("feed", false);
  poll_service();
  EXPECT_EQ(first_count + count_upserts(), cell_count * cell_object_count);
}

TEST_F(FeedTest, RejectedBatchReachesNoSubscriber) {
  send_text(gateway, west_subscription);
  take_replies(gateway);
  commit_record(make_batch(2, {"mint { object: 1 balance: 1 }", "mint { object: 5 balance: 1 }"}));
  EXPECT_THAT(take_replies(gateway), IsEmpty());
}

TEST_F(FeedTest, RefusesForbiddenTopics) {
  send_text(west, "subscribe { added { holder: 1 } }");
  expect_refusal(west, "only gateways and administrators");
  send_text(east, "subscribe { added { cell { layer: 3 } } }");
  expect_refusal(east, "layer 3");
  send_text(gateway, R"(subscribe { added { channel: "police" } })");
  expect_refusal(gateway, "neither a cell nor a holder");
}

TEST_F(FeedTest, AnswersWaitForMinimumIndex) {
  send_text(gateway, "subscribe { request: 1 is_reset: true minimum_index: 5 }");
  send_text(gateway, "subscribe { request: 2 added { holder: 5 } }");
  advance_time(50ms);
  EXPECT_THAT(take_replies(gateway), IsEmpty());

  commit_batch(2, {});
  advance_time(50ms);
  // One reset may answer both requests.
  EXPECT_THAT(
      take_replies(gateway),
      testing::AnyOf(ElementsAre(has_fields("feed_update { index: 5 request: 1 is_reset: true }"),
                                 has_fields("feed_update { request: 2 upserts { id: 5 } }")),
                     ElementsAre(has_fields(
                         "feed_update { index: 5 request: 2 is_reset: true upserts { id: 5 } }"))));
}

TEST_F(FeedTest, SlowSubscriberContinuesFromTheHistory) {
  send_text(gateway, west_subscription);
  environment.queued_byte_counts[gateway] = 2 * options.max_feed_queue_byte_count;
  commit_move(1, {-5, 0, 0});
  take_replies(gateway);
  commit_move(1, {-5, 0, 0});
  send_text(gateway, "subscribe { request: 2 added { holder: 5 } }");
  advance_time(50ms);
  EXPECT_THAT(take_replies(gateway), IsEmpty());

  environment.queued_byte_counts[gateway] = options.max_feed_queue_byte_count / 2;
  advance_time(50ms);
  const std::vector<proto::FromReplica> replies = take_replies(gateway);
  ASSERT_THAT(replies, ElementsAre(has_fields("feed_update { request: 1 batch {} }"),
                                   has_fields("feed_update { request: 1 }"),
                                   has_fields("feed_update { request: 2 upserts { id: 5 } }")));
  EXPECT_EQ(replies[0].feed_update().slices_size(), 1);
  EXPECT_FALSE(replies[1].feed_update().is_reset());
}

TEST_F(FeedTest, SubscriberBehindTheHistoryGetsAResetOnceDrained) {
  send_text(gateway, west_subscription);
  environment.queued_byte_counts[gateway] = 2 * options.max_feed_queue_byte_count;
  commit_move(1, {-5, 0, 0});
  take_replies(gateway);
  commit_move(1, {-5, 0, 0});
  expire_history();
  advance_time(50ms);
  EXPECT_THAT(take_replies(gateway), IsEmpty());

  environment.queued_byte_counts[gateway] = 0;
  advance_time(50ms);
  const proto::FeedUpdate update = take_update(gateway);
  EXPECT_TRUE(update.is_reset());
  EXPECT_EQ(update.upserts(0).pose().position().x(), -110);
}

class IgnoringObserver final : public MirrorObserver {
  void handle_movement(std::span<const ObjectIndex> /*indexes*/) override {}
  void handle_upsert(ObjectIndex /*index*/, const Object* /*before*/) override {}
  void handle_removal(ObjectIndex /*index*/) override {}
};

class FeedMirror : public FeedSubscription {
 public:
  FeedMirror(LogLink& link, MirrorObserver& observer) : FeedSubscription(link), store_(observer) {}

  void apply_update(const proto::FeedUpdate& update) {
    if (accept_update(update)) store_.apply_update(update, get_slices(), get_poses());
  }
  [[nodiscard]] const ObjectStore& get_store() const { return store_.get_store(); }

 private:
  MirrorStore store_;
};

// Compares a FeedMirror with an independent filter of the state machine's store.
class FeedPropertyTest : public FeedTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr std::int32_t cell_width = 1 << fine_cell_shift;
  static constexpr ConnectionId link_connection{1};

  FeedPropertyTest() {
    EXPECT_EQ(link.poll(), Instant::max());
    EXPECT_FALSE(link.handle_message(
        link_connection,
        parse_text<proto::FromReplica>("leader_status { is_leader: true }").SerializeAsString()));
    mirror.resubscribe();
  }

  int draw_integer(int min, int max) { return std::uniform_int_distribution{min, max}(random); }

  void toggle_random_topic() {
    const auto layer = static_cast<proto::Layer>((1 << draw_integer(0, 3)) / 2);
    Topic topic{layer};
    if (layer == proto::LAYER_NONE) {
      topic.holder = ObjectId{std::array{1U, 2U, 5U, 6U, 11U}[draw_integer(0, 4)]};
    } else {
      topic.cell.x = layer == proto::LAYER_FINE ? draw_integer(-3, 2) : draw_integer(-1, 0);
    }
    if (topics.insert(topic).second) return mirror.add_topic(topic);
    topics.erase(topic);
    mirror.remove_topic(topic);
  }

  void commit_random_change() {
    const std::uint64_t id = draw_integer(1, 2);
    const int x = draw_integer(-3 * cell_width, 3 * cell_width);
    const std::uint64_t holder = to_number(get_object(11).holder);
    switch (draw_integer(0, 7)) {
      case 0:
        return commit_batch(
            2, {fmt::format("update {{ object: {} layers: {} }}", id, draw_integer(0, 7))});
      case 1:
        return commit_batch(2,
                            {fmt::format(R"(update {{ object: {0} pose {{ position {{ x: {1} }} }}
          public_state: "{1}" controller_state: "{1}" server_state: "{1}" }})",
                                         id, x),
                             fmt::format("change_login {{ character: {} nonce: 7 }}", id)});
      case 2:
        return commit_batch(2, {fmt::format("move_item {{ item: 11 source: {} destination: {} }}",
                                            holder, 3 - holder)});
      case 3:
        return replace_temporary_object(x);
      case 4:
        return commit_move(id, {});
      default:
        return commit_move(id, {(x - get_object(id).pose.position.x) / draw_integer(1, 20), 0, 0});
    }
  }

  void replace_temporary_object(int x) {
    std::vector<std::string> operations;
    if (counter > 0)
      operations.push_back(fmt::format("delete_object {{ object: {} }}", make_id(2, counter)));
    operations.push_back(
        fmt::format("create {{ object {{ id: {} layers: 5 pose {{ position {{ x: {} }} }} }} }}",
                    make_id(2, ++counter), x));
    commit_batch(2, operations);
  }

  // With `is_interrupted`, a random suffix of each direction is lost.
  void exchange_messages(bool is_interrupted = false) {
    const auto is_lost = [&] { return is_interrupted && draw_integer(0, 2) == 0; };
    mirror.flush_subscriptions();
    for (const std::string& bytes : link_environment.take_messages(link_connection)) {
      if (is_lost()) break;
      service.handle_message(gateway, bytes);
    }
    advance_time(0s);
    for (const proto::FromReplica& reply : take_replies(gateway)) {
      if (is_lost()) break;
      mirror.apply_update(reply.feed_update());
      if (reply.feed_update().is_reset()) ++reset_count;
    }
  }

  void make_random_changes() {
    for (int count = draw_integer(0, 2); count > 0; --count) {
      commit_random_change();
      record_last_changes();
    }
    for (int count = draw_integer(-3, 3); count > 0; --count) {
      toggle_random_topic();
      if (draw_integer(0, 1) == 0) mirror.flush_subscriptions();
    }
  }

  [[nodiscard]] bool is_in_cell_topic(const Object& object) const {
    return std::ranges::any_of(topics, [&](const Topic& topic) {
      const int shift = topic.layer == proto::LAYER_FINE ? fine_cell_shift : coarse_cell_shift;
      return (object.layers & topic.layer) != 0 && get_cell(object.pose, shift) == topic.cell;
    });
  }

  [[nodiscard]] std::map<ObjectId, std::string> describe_expected_objects() const {
    std::map<ObjectId, std::string> descriptions;
    for (const Object& object : collect_all_objects(authority.get_store())) {
      const bool is_private =
          topics.contains({.holder = object.id}) || topics.contains({.holder = object.holder});
      if (!is_private && !is_in_cell_topic(object)) continue;
      proto::Object message = to_proto(object);
      message.clear_session();
      message.clear_partition();
      message.clear_epoch();
      message.clear_grant_index();
      proto::ObjectData& data = *message.mutable_data();
      data.clear_server_state();
      if (!is_private) {
        data.clear_balance();
        data.clear_controller_state();
        if (data.has_input()) data.mutable_input()->clear_login_nonce();
      }
      descriptions[object.id] = message.ShortDebugString();
    }
    return descriptions;
  }

  [[nodiscard]] std::map<ObjectId, std::string> describe_mirrored_objects() const {
    std::map<ObjectId, std::string> descriptions;
    for (const Object& object : mirror.get_store().get_elements()) {
      if (object.id == ObjectId{}) continue;
      // A grant is no change, so the mirror's epoch may be any since the object's last change.
      const Object* saved = authority.get_store().find(object.id);
      EXPECT_TRUE(saved == nullptr || object.epoch <= saved->epoch);
      EXPECT_TRUE(object.layers == 0 || object.epoch >= last_changes.at(object.id).second)
          << "object " << to_number(object.id);
      proto::Object message = to_proto(object);
      message.clear_epoch();
      descriptions[object.id] = message.ShortDebugString();
    }
    return descriptions;
  }

  void record_last_changes() {
    for (const Object& object : collect_all_objects(authority.get_store())) {
      const auto entry = last_changes.try_emplace(object.id, object.tick, object.epoch).first;
      if (entry->second.first != object.tick) entry->second = {object.tick, object.epoch};
    }
  }

  std::map<ObjectId, std::pair<Tick, Epoch>> last_changes;
  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  RecordingEnvironment link_environment;
  LogLink link{link_environment, {"replica"}};
  IgnoringObserver observer;
  FeedMirror mirror{link, observer};
  std::set<Topic> topics;
  std::uint32_t counter = 0;
  int reset_count = 0;
};

TEST_P(FeedPropertyTest, MirrorEqualsTheUnionOfItsTopics) {
  record_last_changes();
  exchange_messages();
  int expiry_count = 0;
  for (int step = 0; step < 1'000; ++step) {
    make_random_changes();
    while (draw_integer(0, 3) == 0) {
      exchange_messages(/*is_interrupted=*/true);
      make_random_changes();
      if (draw_integer(0, 10) == 0) {
        expire_history();
        ++expiry_count;
      }
      change_term();
      link_environment.take_messages(link_connection);
      mirror.resubscribe();
      make_random_changes();
    }
    exchange_messages();
    ASSERT_EQ(describe_mirrored_objects(), describe_expected_objects()) << "step " << step;
    ASSERT_TRUE(mirror.is_synchronized()) << "step " << step;
    for (const Topic& topic : topics) ASSERT_TRUE(mirror.is_topic_ready(topic)) << "step " << step;
  }
  EXPECT_LE(reset_count, 1 + expiry_count);
}

// Empty cells spread the other topics over several parts, between which the objects change.
TEST_P(FeedPropertyTest, SnapshotFromSeveralPartsEqualsTheStateAtItsIndex) {
  std::vector<Topic> empty_cells;
  for (int y = 1; empty_cells.size() < 5 * copy_part_element_count; ++y) {
    for (int x = -3; x <= 2; ++x) empty_cells.push_back({proto::LAYER_FINE, {.x = x, .y = y}});
  }
  record_last_changes();
  exchange_messages();
  for (int step = 0; step < 40; ++step) {
    for (const Topic& topic : empty_cells) {
      step % 2 == 0 ? mirror.add_topic(topic) : mirror.remove_topic(topic);
    }
    for (int count = 0; count < 12; ++count) toggle_random_topic();
    commit_batch(2, {"update { object: 1 layers: 1 }", "update { object: 2 layers: 3 }"});
    record_last_changes();
    if (step % 4 == 0) {
      change_term();
      expire_history();
      expire_history();
      mirror.resubscribe();
    }
    has_single_polls = true;
    exchange_messages();
    const auto is_ready = [&] { return mirror.is_synchronized() && !mirror.has_unanswered_cell(); };
    ASSERT_TRUE(step % 2 != 0 || !is_ready()) << "step " << step;
    // Any other change is an upsert, which would repair a step that the snapshot has missed.
    const bool has_only_steps = draw_integer(0, 2) != 0;
    for (int count = 0; count < 10; ++count) {
      has_only_steps ? commit_move(1 + count % 2, {draw_integer(-9, 9), 0, 0})
                     : commit_random_change();
      record_last_changes();
      if (draw_integer(0, 3) == 0) toggle_random_topic();
      if (draw_integer(0, 3) == 0) exchange_messages();
    }
    has_single_polls = false;
    std::ignore = mirror.request_answer();  // A cell may have been added and removed unsent.
    exchange_messages();
    ASSERT_TRUE(is_ready()) << "step " << step;
    ASSERT_EQ(describe_mirrored_objects(), describe_expected_objects()) << "step " << step;
  }
  EXPECT_EQ(reset_count, 11);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FeedPropertyTest, testing::Range(1, 6));

}  // namespace
}  // namespace nimbara::shard
