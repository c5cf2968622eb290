#include "gateway/events/event_delivery.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "protocol/codec/event_index.h"
#include "protocol/game.pb.h"

namespace nimbara::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* broadcast = "channel: '*'";
constexpr const char* nearby = "area { radius: 4096 }";

class EventDeliveryTest : public testing::Test {
 protected:
  EventDeliveryTest() {
    proto::ControllerState state;
    state.add_channels("police");
    proto::Object character;
    character.set_id(1);
    character.set_layers(proto::LAYER_COARSE);
    character.mutable_data()->set_controller_state(state.SerializeAsString());
    character_ = from_proto(character);
  }

  // Each pair is an index and an Event in Protobuf text format, of shard 0.
  proto::FeedUpdate make_update(const std::vector<std::pair<std::uint64_t, std::string>>& events,
                                Duration age = {}) {
    proto::FeedUpdate update;
    update.add_events()->set_stream(to_number(get_area_stream(ShardId{})));
    update.add_events()->set_stream(to_number(get_city_stream(ShardId{})));
    for (const auto& [index, text] : events) {
      proto::FeedEvent saved;
      EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, saved.mutable_event()));
      saved.set_index(index);
      saved.add_known_indexes(0);
      saved.add_known_indexes(known_index_);
      saved.set_world_time_us(get_world_time_us() - to_microseconds(age));
      saved.set_age_ms(static_cast<std::uint32_t>(age / 1ms));
      *update.mutable_events(saved.event().has_area() ? 0 : 1)->add_events() = saved;
      update.set_index(index);
    }
    return update;
  }

  void add_events(const std::vector<std::pair<std::uint64_t, std::string>>& events,
                  Duration age = {}) {
    store_.apply_update(ShardId{}, make_update(events, age), now_);
  }

  [[nodiscard]] std::int64_t get_world_time_us() const {
    return to_microseconds(now_.time_since_epoch());
  }

  void edit_controller_state(const std::function<void(proto::ControllerState&)>& edit_state) {
    proto::ControllerState state;
    ASSERT_TRUE(state.ParseFromString(character_.data->controller_state()));
    edit_state(state);
    auto data = std::make_shared<proto::ObjectData>();
    data->set_controller_state(state.SerializeAsString());
    character_.data = data;
  }

  // Shard 1 saves the change at the next index. `barrier_index` is that of shard 0, or 0 if that
  // was unreachable. Returns the update of the feed that has the change.
  proto::FeedUpdate save_membership(const std::string& channel, bool is_member,
                                    std::uint64_t barrier_index) {
    proto::FeedUpdate update;
    update.set_index(change_index_ += 2);
    proto::EventBatch& batch = *update.add_events();
    batch.set_stream(to_number(get_city_stream(ShardId{1})));
    proto::FeedEvent& saved = *batch.add_events();
    saved.set_shard(1);
    saved.set_index(change_index_);
    proto::MembershipChange& change = *saved.mutable_membership_change();
    change.set_character(to_number(character_.id));
    change.set_channel(channel);
    change.set_is_member(is_member);
    change.mutable_version()->set_number(change_index_);
    change.mutable_version()->set_shard(1);
    change.mutable_version()->add_barrier_indexes(barrier_index);
    change.mutable_version()->add_barrier_indexes(change_index_ - 1);
    edit_controller_state([&](proto::ControllerState& state) {
      is_member ? state.add_channels(channel) : state.mutable_channels()->RemoveLast();
      *change.mutable_previous_version() =
          std::exchange(*state.mutable_membership_version(), change.version());
    });
    return update;
  }

  void join_channel(const std::string& channel, std::uint64_t barrier_index) {
    store_.apply_update(ShardId{1}, save_membership(channel, true, barrier_index), now_);
  }

  // `channel` is the latest that the character has joined.
  void leave_channel(const std::string& channel, std::uint64_t barrier_index) {
    store_.apply_update(ShardId{1}, save_membership(channel, false, barrier_index), now_);
  }

  // Leaves the store of a new gateway, whose feed of shard 1 has lost the saved changes.
  void restart_gateway() {
    store_ = {};
    proto::FeedUpdate update;
    update.set_index(change_index_ + 100);
    update.add_events()->set_stream(to_number(get_city_stream(ShardId{1})));
    update.mutable_events(0)->set_dropped_index(change_index_);
    store_.apply_update(ShardId{1}, update, now_);
  }

  // The character is in `shard`, whose feed then answers no probe until the next call.
  void confirm_copy(ShardId shard) {
    character_shard_ = shard;
    confirmed_time_ = now_;
  }

  void move_character(std::int32_t x) {
    character_.pose.position.x = x;
    ++teleport_count_;
    TrailStore::Sample& sample = *saved_trail_.emplace(saved_trail_.begin());
    sample.set_world_time_us(get_world_time_us());
    sample.set_index(++change_index_);
    sample.mutable_position()->set_x(x);
  }

  void write_events(EventDelivery& delivery) {
    const FeedPoint point{confirmed_time_.value_or(now_), character_shard_,
                          store_.get_reached_index(character_shard_)};
    const RootCopy copy{character_, point, loan_count_, teleport_count_, continuity_id_};
    delivery.start_round(now_, slot_duration_);
    delivery.write_events(
        {copy, copy, has_controller_sections_, nearby_shards_, has_former_shards_}, frame_);
  }

  // Reports that the events of `stream` up to index 9 are lost, and at least `age` old.
  void add_gap(EventStream stream, Duration age) {
    proto::FeedUpdate update;
    proto::EventBatch& batch = *update.add_events();
    batch.set_stream(to_number(stream));
    batch.set_dropped_index(9);
    batch.set_dropped_age_ms(static_cast<std::uint32_t>(age / 1ms));
    store_.apply_update(ShardId{}, update, now_);
  }

  // Returns the indexes of the next frame's events, and of those that then wait for saved_trail_.
  std::vector<std::uint64_t> read_frame(EventDelivery& delivery) {
    frame_.Clear();
    write_events(delivery);
    while (const auto range = delivery.get_awaited_range()) {
      trails_.request_trail(character_.id, {}, *range, now_);
      proto::TrailReply reply;
      *reply.mutable_request() = trails_.take_due_requests(now_).at(0).message.trail_request();
      reply.set_shard(1);
      reply.set_world_time_us(get_world_time_us());
      reply.mutable_samples()->Assign(saved_trail_.begin(), saved_trail_.end());
      trails_.handle_reply(reply, now_);
      write_events(delivery);
    }
    delivery.write_positions(frame_);
    activate_.mutable_event_positions()->MergeFrom(frame_.event_positions());
    std::vector<std::uint64_t> indexes;
    for (const proto::Frame::Event& event : frame_.events()) indexes.push_back(event.index());
    return indexes;
  }

  Instant now_{1h};
  Duration slot_duration_ = 50ms;
  Object character_;
  ShardId character_shard_{1};
  std::optional<Instant> confirmed_time_;  // Absent while the copy is always current.
  std::uint32_t loan_count_ = 0;
  std::uint32_t teleport_count_ = 0;
  std::uint64_t continuity_id_ = 0;
  bool has_controller_sections_ = true;
  bool has_former_shards_ = false;
  std::uint64_t change_index_ = 1'000;  // The latest index of shard 1.
  std::uint64_t known_index_ = 1;       // The latest one that the leader of shard 0 knows of.
  EventDelivery::Signer sign_text_ = std::hash<std::string>();
  EventStore store_;
  TrailStore trails_;
  std::vector<TrailStore::Sample> saved_trail_;  // Latest first.
  std::vector<ShardId> nearby_shards_{ShardId{}};
  EventDelivery delivery_{store_, trails_, sign_text_, now_};
  proto::Frame frame_;
  proto::ToGateway::Activate activate_;
};

TEST_F(EventDeliveryTest, SendsOnlyEntitledEventsInLogOrder) {
  add_events({{1, "channel: 'police'"},
              {2, "channel: 'mafia'"},
              {3, nearby},
              {4, "area { radius: 4096 center { z: 4097 } }"},
              {5, "area { radius: 4096 instance: 1 }"},
              {6, "character: 1"},
              {7, "character: 2"},
              {8, broadcast}});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(1, 3, 6, 8));
  EXPECT_THAT(read_frame(delivery_), IsEmpty());
  EXPECT_THAT(frame_.event_positions(), IsEmpty());
}

TEST_F(EventDeliveryTest, DropsEventsThatAnotherLeaderOrShardRepeats) {
  add_events({{1, broadcast}, {1, broadcast}});
  store_.apply_update(ShardId{5}, make_update({{1, broadcast}, {1, broadcast}, {2, broadcast}}),
                      now_);
  add_events({{2, broadcast}, {3, broadcast}});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(1, 1, 2, 3));
}

TEST_F(EventDeliveryTest, NewSessionSkipsEarlierEventsEvenIfTheyArriveLate) {
  add_events({{1, broadcast}}, /*age=*/1s);
  add_events({{2, broadcast}});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(2));
}

TEST_F(EventDeliveryTest, ResumedSessionGetsWhatItMissedButNotWhatItSkipped) {
  move_character(40'960);
  add_events({{1, broadcast}, {2, nearby}});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(1));
  now_ += 50ms;
  move_character(0);
  add_events({{3, broadcast}, {4, nearby}});
  now_ += 5s;
  EventDelivery resumed(store_, trails_, sign_text_, now_);
  resumed.resume_after(activate_);
  EXPECT_THAT(read_frame(resumed), ElementsAre(3, 4));
  EXPECT_FALSE(frame_.has_event_gap());
}

// Only the second gateway has subscribed to a replica that restarted at index 9.
TEST_F(EventDeliveryTest, SwitchReportsOnlyAGapFromAfterTheLogin) {
  add_gap(get_area_stream(ShardId{}), 1s);
  add_gap(get_city_stream(ShardId{}), 1s);
  for (const std::uint64_t login_index : {8U, 9U}) {
    activate_.Clear();
    EventStore first_store;
    proto::FeedUpdate update;
    update.set_index(login_index);
    first_store.apply_update(ShardId{}, update, now_);
    EventDelivery first_delivery(first_store, trails_, sign_text_, now_);
    first_delivery.skip_events_before(now_);
    read_frame(first_delivery);

    EventDelivery resumed(store_, trails_, sign_text_, now_);
    resumed.resume_after(activate_);
    read_frame(resumed);

    EXPECT_EQ(frame_.has_event_gap(), login_index < 9) << login_index;
  }
}

TEST_F(EventDeliveryTest, LoginAtALostIndexSkipsNoEventAfterTheRecovery) {
  const auto add_relayed_event = [&](LogIndex index) {
    const std::uint64_t event_index = to_number(to_event_index(index, /*recovery_count=*/1));
    store_.apply_update(ShardId{1}, make_update({{event_index, broadcast}}), now_);
  };
  add_events({{100, broadcast}});
  add_relayed_event(LogIndex{5});
  now_ += 1s;
  delivery_.skip_events_before(now_);
  add_relayed_event(LogIndex{6});

  EXPECT_THAT(read_frame(delivery_), ElementsAre(6));
}

TEST_F(EventDeliveryTest, RewindingClientGetsNothingFromBeforeItJoined) {
  add_events({{1, "channel: 'mafia'"}, {2, "channel: 'police'"}});
  now_ += 1s;
  join_channel("mafia", /*barrier_index=*/3);
  add_events({{4, "channel: 'mafia'"}});
  EventDelivery resumed(store_, trails_, sign_text_, now_);
  resumed.resume_after({});
  EXPECT_THAT(read_frame(resumed), ElementsAre(2, 4));
  EXPECT_FALSE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, SendsChatThatRanBeforeTheJoinAndWasSavedAfterIt) {
  const proto::FeedUpdate update = make_update({{2, "channel: 'radio'"}});
  now_ += 1s;
  join_channel("radio", /*barrier_index=*/1);
  now_ += 1s;
  store_.apply_update(ShardId{}, update, now_);

  EXPECT_THAT(read_frame(delivery_), ElementsAre(2));
}

TEST_F(EventDeliveryTest, SkipsChatFromBeforeTheJoinWhoseWorldTimeAndReceiptAreLater) {
  join_channel("radio", /*barrier_index=*/2);
  read_frame(delivery_);
  now_ += 1s;
  add_events({{1, "channel: 'radio'"}});

  EXPECT_THAT(read_frame(delivery_), IsEmpty());
  EXPECT_FALSE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, OrdersChatOfTheJoinsShardByItsPositionInTheRecord) {
  proto::FeedUpdate update = save_membership("radio", /*is_member=*/true, /*barrier_index=*/1);
  proto::EventBatch& batch = *update.mutable_events(0);
  batch.mutable_events(0)->set_position(1);
  for (const std::uint32_t position : {0U, 1U}) {
    proto::FeedEvent& chat = *batch.add_events();
    chat.set_shard(1);
    chat.set_index(change_index_);
    chat.set_position(position);
    chat.mutable_event()->set_channel("radio");
  }
  store_.apply_update(ShardId{1}, update, now_);

  ASSERT_EQ(read_frame(delivery_).size(), 1U);
  EXPECT_EQ(frame_.events(0).position(), 1U);
}

TEST_F(EventDeliveryTest, SkippedEventsForceAFrameAfterADelay) {
  add_events({{1, "character: 2"}});
  write_events(delivery_);
  EXPECT_FALSE(delivery_.are_positions_due(now_));
  EXPECT_TRUE(delivery_.are_positions_due(now_ + 1s));
}

TEST_F(EventDeliveryTest, TeleportSkipsTheRepeatedEventsOfTheDestination) {
  move_character(to_quanta(5'000));
  read_frame(delivery_);
  now_ += 10s;
  move_character(0);
  add_events({{1, nearby}}, /*age=*/5s);
  add_events({{2, nearby}});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(2));
}

TEST_F(EventDeliveryTest, ReportsAGapOnceAfterEventsExpire) {
  add_events({{1, broadcast}});
  read_frame(delivery_);
  add_events({{2, broadcast}});
  now_ += gateway_event_retention;
  add_events({{3, broadcast}});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(3));
  EXPECT_TRUE(frame_.has_event_gap());
  add_events({{4, broadcast}});
  read_frame(delivery_);
  EXPECT_FALSE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, RestartedLeaderCausesAGapOnlyAboveTheFeedIndex) {
  add_events({{1, broadcast}, {9, nearby}});
  read_frame(delivery_);
  for (const std::uint64_t checkpoint_index : {9, 20}) {
    proto::FeedUpdate update = make_update({});
    update.set_index(checkpoint_index);
    update.mutable_events(1)->set_dropped_index(checkpoint_index);
    store_.apply_update(ShardId{}, update, now_);
    read_frame(delivery_);
    EXPECT_EQ(frame_.has_event_gap(), checkpoint_index == 20);
  }
}

TEST_F(EventDeliveryTest, SwitchReportsNoRestartThatThePreviousGatewayHadPassed) {
  proto::FeedUpdate update;
  update.set_index(20);
  store_.apply_update(ShardId{}, update, now_);
  add_gap(get_city_stream({}), 0s);
  read_frame(delivery_);
  EXPECT_FALSE(frame_.has_event_gap());

  store_ = {};
  add_gap(get_city_stream({}), 0s);
  EventDelivery resumed(store_, trails_, sign_text_, now_);
  resumed.resume_after(activate_);
  read_frame(resumed);
  EXPECT_FALSE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, ReportsTheLossOfTheFirstEventsOfAStream) {
  read_frame(delivery_);
  EventDelivery resumed(store_, trails_, sign_text_, now_);
  resumed.resume_after(activate_);
  for (const EventStream stream :
       {get_city_stream({}), get_area_stream({}), get_city_stream(ShardId{3})}) {
    store_ = {};
    now_ += 20s;
    add_gap(stream, event_retention);
    for (EventDelivery* delivery : {&delivery_, &resumed}) {
      read_frame(*delivery);
      EXPECT_TRUE(frame_.has_event_gap()) << to_number(stream);
    }
  }
}

TEST_F(EventDeliveryTest, ReportsNoGapFromBeforeTheLoginOrTheArrivalNearADistrict) {
  add_gap(get_city_stream({}), 1s);
  read_frame(delivery_);
  EXPECT_FALSE(frame_.has_event_gap());
  now_ += 60s;
  add_gap(get_area_stream(ShardId{2}), 0s);
  nearby_shards_.push_back(ShardId{1});
  add_gap(get_area_stream(ShardId{1}), event_retention);
  read_frame(delivery_);
  EXPECT_FALSE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, StalledAndRewindingClientsGetOnlyWhatWasSaidNearThemAtTheTime) {
  const std::string distant = "area { radius: 4096 center { x: 409600 } }";
  move_character(409'600);
  add_events({{1, nearby}, {2, distant}});
  now_ += 300ms;
  move_character(0);
  now_ += 1ms;
  add_events({{3, nearby}, {4, distant}});
  EventDelivery rewinding(store_, trails_, sign_text_, now_);
  rewinding.resume_after({});
  EXPECT_THAT(read_frame(rewinding), ElementsAre(2, 3));
  now_ += 5s;
  EXPECT_THAT(read_frame(delivery_), ElementsAre(2, 3));
  EXPECT_FALSE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, ReportsAGapInsteadOfGuessingAnUnknownPosition) {
  add_events({{1, nearby}});
  now_ += 1s;
  move_character(0);
  add_events({{2, nearby}});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(2));
  EXPECT_TRUE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, SendsAnEventFromJustBeforeATeleport) {
  std::uint64_t index = 0;
  for (const Duration delay : {0ms, 10ms}) {
    move_character(0);
    now_ += 50ms;
    read_frame(delivery_);
    now_ += 10ms;
    add_events({{++index, nearby}});
    now_ += delay;
    move_character(to_quanta(500));
    now_ += 10ms;
    EXPECT_THAT(read_frame(delivery_), ElementsAre(index));
  }
}

TEST_F(EventDeliveryTest, StepAcrossTheEdgeDoesNotChangeAnEarlierEventsAudience) {
  move_character(4'200);
  read_frame(delivery_);
  for (std::uint64_t index = 0; const std::int32_t x : {4'000, 4'200}) {
    now_ += 10ms;
    add_events({{++index, nearby}});
    now_ += 10ms;
    move_character(x);
    now_ += 30ms;
    EXPECT_EQ(read_frame(delivery_).size(), x == 4'000 ? 0U : 1U) << x;
    EXPECT_FALSE(frame_.has_event_gap());
  }
}

TEST_F(EventDeliveryTest, WalkAlongTheEdgeNeedsNoTrail) {
  for (const std::int32_t x : {4'200, 4'000}) {
    move_character(x);
    read_frame(delivery_);
    now_ += 50ms;
  }
  add_events({{1, nearby}});
  now_ += 10ms;
  move_character(4'090);
  write_events(delivery_);
  EXPECT_EQ(frame_.events_size(), 1);
}

// The event is of shard 0, and the listener of shard 1, so only their world times order them.
TEST_F(EventDeliveryTest, KnownDefectSendsAnEventFromBeforeAnEntryIfItsShardsClockIsAhead) {
  std::uint64_t index = 0;
  for (const Duration clock_lead : {0ms, 200ms}) {
    move_character(to_quanta(500));
    read_frame(delivery_);
    now_ += 500ms;
    proto::FeedUpdate update = make_update({{++index, nearby}});
    update.mutable_events(0)->mutable_events(0)->set_world_time_us(get_world_time_us() +
                                                                   to_microseconds(clock_lead));
    store_.apply_update(ShardId{}, update, now_);
    now_ += 100ms;
    move_character(0);
    now_ += 150ms;
    EXPECT_EQ(read_frame(delivery_).size(), clock_lead == 0ms ? 0U : 1U);
    now_ += 500ms;
  }
}

TEST_F(EventDeliveryTest, DecidesAnEventFromABacklogByThePositionAtItsSave) {
  move_character(409'600);
  read_frame(delivery_);
  const Instant confirmed_time = now_;
  now_ += 50ms;
  const proto::FeedUpdate update =
      make_update({{1, nearby}, {2, "area { radius: 4096 center { x: 409600 } }"}});
  now_ += 400ms;
  move_character(0);
  read_frame(delivery_);
  now_ += 400ms;
  store_.apply_update(ShardId{}, update, now_, confirmed_time);
  EXPECT_THAT(read_frame(delivery_), ElementsAre(2));
}

TEST_F(EventDeliveryTest, StationaryListenerNeedsNoTrailForADelayedEvent) {
  read_frame(delivery_);
  now_ += 900ms;
  add_events({{1, nearby}}, /*age=*/800ms);
  write_events(delivery_);
  EXPECT_EQ(frame_.events_size(), 1);
}

TEST_F(EventDeliveryTest, TrailFromBeforeTheCommitOfAnEventDoesNotDecideIt) {
  move_character(40'960);
  read_frame(delivery_);
  now_ += 5s;
  add_events({{1, nearby}}, /*age=*/3s);
  EXPECT_THAT(read_frame(delivery_), IsEmpty());  // Fetches a trail.

  // A record that was stamped before that request teleports the listener to its event.
  now_ -= 50ms;
  move_character(0);
  now_ += 250ms;
  add_events({{2, nearby}}, /*age=*/250ms);

  EXPECT_THAT(read_frame(delivery_), ElementsAre(2));
}

TEST_F(EventDeliveryTest, EventWaitsForTheLateFeedOfTheListener) {
  read_frame(delivery_);
  confirm_copy(ShardId{1});
  now_ += 500ms;
  add_events({{1, nearby}});
  EXPECT_THAT(read_frame(delivery_), IsEmpty());
  confirm_copy(ShardId{1});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(1));
}

TEST_F(EventDeliveryTest, ChannelEventWaitsForTheLateFeedOfTheListener) {
  confirm_copy(ShardId{1});
  now_ += 1ms;
  add_events({{1, "channel: 'police'"}});
  EXPECT_THAT(read_frame(delivery_), IsEmpty());
  confirm_copy(ShardId{1});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(1));
}

TEST_F(EventDeliveryTest, RelayedEventOfTheListenersShardWaitsForThatShardsFeed) {
  confirm_copy(ShardId{});
  now_ += 1ms;
  store_.apply_update(ShardId{1}, make_update({{1, "channel: 'police'"}}), now_);
  EXPECT_THAT(read_frame(delivery_), IsEmpty());
  add_events({{1, "channel: 'police'"}});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(1));
}

TEST_F(EventDeliveryTest, StalledFeedDelaysUnconditionalEventsBy2SecondsAndFlagsOthersAfter117) {
  confirm_copy(ShardId{1});
  now_ += 1ms;
  add_events({{1, nearby}, {2, "channel: 'police'"}, {3, "character: 1"}, {4, broadcast}});
  for (int second = 0; second <= 117; ++second, now_ += 1s) {
    const auto expected =
        second == 2 ? std::vector<std::uint64_t>{3, 4} : std::vector<std::uint64_t>{};
    EXPECT_EQ(read_frame(delivery_), expected) << second;
    EXPECT_EQ(frame_.has_event_gap(), second == 117) << second;
  }
}

TEST_F(EventDeliveryTest, ResumedSessionGetsOvertakenEventsButNotTheOvertakingOnes) {
  confirm_copy(ShardId{1});
  now_ += 1ms;
  add_events({{1, "channel: 'police'"}, {2, broadcast}, {3, "channel: 'police'"}});
  read_frame(delivery_);
  now_ += 2s;
  add_events({{4, broadcast}});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(2));

  confirm_copy(ShardId{1});
  EventDelivery resumed(store_, trails_, sign_text_, now_);
  resumed.resume_after(activate_);
  EXPECT_THAT(read_frame(resumed), ElementsAre(1, 3, 4));
  EXPECT_FALSE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, AreaEventOfTheCityStreamWaitsForACurrentPose) {
  confirm_copy(ShardId{1});
  now_ += 1ms;
  proto::FeedUpdate update = make_update({{1, nearby}});
  update.mutable_events(1)->mutable_events()->Swap(update.mutable_events(0)->mutable_events());
  store_.apply_update(ShardId{}, update, now_);
  read_frame(delivery_);
  now_ += 60s;
  add_events({});
  EXPECT_THAT(read_frame(delivery_), IsEmpty());
  confirm_copy(ShardId{1});
  saved_trail_.emplace_back().mutable_position();
  EXPECT_THAT(read_frame(delivery_), ElementsAre(1));
  EXPECT_FALSE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, SealedCharacterGetsOnlyUnconditionalEventsUntilItsImport) {
  read_frame(delivery_);
  now_ += 1ms;
  has_controller_sections_ = false;
  add_events({{1, broadcast}, {2, "channel: 'police'"}});
  EXPECT_THAT(read_frame(delivery_), ElementsAre(1));
  has_controller_sections_ = true;
  EXPECT_THAT(read_frame(delivery_), ElementsAre(2));
}

TEST_F(EventDeliveryTest, RemovalWithoutABarrierFlagsOnlyUnorderedChatOfItsChannel) {
  std::uint64_t index = 1;
  for (const std::string channel : {"mafia", "radio"}) {
    join_channel("radio", /*barrier_index=*/++index);
    read_frame(delivery_);
    leave_channel("radio", /*barrier_index=*/0);
    add_events({{++index, "channel: '" + channel + "'"}});
    EXPECT_THAT(read_frame(delivery_), IsEmpty());
    EXPECT_EQ(frame_.has_event_gap(), channel == "radio");
    known_index_ = change_index_;
    add_events({{++index, "channel: 'radio'"}});
    EXPECT_THAT(read_frame(delivery_), IsEmpty());
    EXPECT_FALSE(frame_.has_event_gap());
  }
}

TEST_F(EventDeliveryTest, FormerMemberGetsDelayedChatFromBeforeItsRemoval) {
  leave_channel("police", /*barrier_index=*/2);
  read_frame(delivery_);
  now_ += 3s;
  add_events({{1, "channel: 'police'"}, {3, "channel: 'police'"}});
  EventDelivery resumed(store_, trails_, sign_text_, now_);
  resumed.resume_after(activate_);
  for (EventDelivery* delivery : {&delivery_, &resumed}) {
    EXPECT_THAT(read_frame(*delivery), ElementsAre(1));
    EXPECT_FALSE(frame_.has_event_gap());
  }
}

TEST_F(EventDeliveryTest, DecidesChatAmongAnyNumberOfChangesBetweenTwoFrames) {
  std::vector<std::uint64_t> expected_indexes;
  for (std::uint64_t index = 1; index < 400; index += 4) {
    join_channel("radio", index);
    leave_channel("radio", index + 2);
    add_events({{index + 1, "channel: 'radio'"}, {index + 3, "channel: 'radio'"}});
    expected_indexes.push_back(index + 1);
  }
  EXPECT_EQ(read_frame(delivery_), expected_indexes);
  EXPECT_FALSE(frame_.has_event_gap());
}

// The character has returned to shard 2 from a loan in shard 1.
TEST_F(EventDeliveryTest, ChatWaitsForAChangeThatIsStillBeingRelayed) {
  character_shard_ = ShardId{2};
  const proto::FeedUpdate update = save_membership("police", false, /*barrier_index=*/2);
  add_events({{1, "channel: 'police'"}});
  EXPECT_THAT(read_frame(delivery_), IsEmpty());
  store_.apply_update(ShardId{2}, update, now_);
  EXPECT_THAT(read_frame(delivery_), ElementsAre(1));
  EXPECT_FALSE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, JoinDuringAPartitionRevealsNoChatOfThatPartition) {
  confirm_copy(ShardId{1});
  read_frame(delivery_);
  now_ += 3s;
  add_events({{1, "channel: 'mafia'"}, {2, "channel: 'police'"}});
  now_ += 3s;
  join_channel("mafia", /*barrier_index=*/0);
  confirm_copy(ShardId{1});
  EventDelivery resumed(store_, trails_, sign_text_, now_);
  resumed.resume_after(activate_);
  for (EventDelivery* delivery : {&delivery_, &resumed}) {
    EXPECT_THAT(read_frame(*delivery), ElementsAre(2));
    EXPECT_TRUE(frame_.has_event_gap());
  }
}

TEST_F(EventDeliveryTest, SavedBarrierDecidesChatAfterTheChangeHasExpired) {
  join_channel("radio", /*barrier_index=*/2);
  read_frame(delivery_);
  restart_gateway();
  add_events({{3, "channel: 'radio'"}});
  EventDelivery resumed(
      store_, trails_, [](const std::string&) { return 0; }, now_);
  resumed.resume_after(activate_);
  EXPECT_THAT(read_frame(resumed), ElementsAre(3));
  EXPECT_FALSE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, OnlyASignedBoundOrdersAJoinWithoutABarrier) {
  join_channel("radio", /*barrier_index=*/0);
  read_frame(delivery_);
  restart_gateway();
  add_events({{1, "channel: 'radio'"}});
  known_index_ = change_index_;
  add_events({{2, "channel: 'radio'"}});
  EventDelivery resumed(store_, trails_, sign_text_, now_);
  resumed.resume_after(activate_);
  const proto::ToGateway::Activate honest_activation = activate_;
  EXPECT_THAT(read_frame(resumed), ElementsAre(2));

  for (int index = 0; index < honest_activation.event_positions_size(); ++index) {
    proto::ToGateway::Activate forged_activation = honest_activation;
    forged_activation.mutable_event_positions(index)->set_index(1);
    EventDelivery forged(store_, trails_, sign_text_, now_);
    forged.resume_after(forged_activation);
    EXPECT_THAT(read_frame(forged), testing::Not(testing::Contains(1))) << "position " << index;
  }
}

TEST_F(EventDeliveryTest, SendsAnEventBetweenTwoTeleportsOfOneRound) {
  std::uint64_t index = 0;
  move_character(to_quanta(500));
  for (const Duration delay : {0ms, 10ms}) {
    now_ += 1s;
    read_frame(delivery_);
    now_ += 10ms;
    move_character(0);
    add_events({{++index, nearby}});
    now_ += delay;
    move_character(to_quanta(500));
    now_ += 1ms;
    EXPECT_THAT(read_frame(delivery_), ElementsAre(index));
  }
}

// The character visits x = 0 and returns to its shard through another one, whose feed arrives
// first. The mirror ignores the poses of the outdated epoch, so it counts at most one teleport.
TEST_F(EventDeliveryTest, SendsAnEventAtAPoseThatTheMirrorIgnoredAsOutdated) {
  std::uint64_t index = 0;
  move_character(to_quanta(500));
  for (const std::int32_t final_x : {to_quanta(500), to_quanta(600)}) {
    now_ += 1s;
    read_frame(delivery_);
    const std::uint32_t observed_teleport_count =
        teleport_count_ + (final_x == character_.pose.position.x ? 0 : 1);
    now_ += 10ms;
    move_character(0);
    add_events({{++index, nearby}});
    now_ += 10ms;
    move_character(final_x);
    ++continuity_id_;
    teleport_count_ = observed_teleport_count;
    now_ += 1ms;
    EXPECT_THAT(read_frame(delivery_), ElementsAre(index)) << "final_x " << final_x;
    EXPECT_FALSE(frame_.has_event_gap());
  }
}

TEST_F(EventDeliveryTest, NextGatewaySearchesTheRouteWhileAFormerDistrictIsUnread) {
  character_.tick = Tick{10};
  read_frame(delivery_);
  character_.tick = Tick{500};
  activate_.set_character_tick(500);
  for (const bool has_former_shards : {true, false}) {
    has_former_shards_ = has_former_shards;
    read_frame(delivery_);
    EventDelivery resumed(store_, trails_, sign_text_, now_);
    resumed.resume_after(activate_);
    EXPECT_EQ(resumed.start_route_search(), Tick{has_former_shards ? 10U : 500U});
  }
}

// The event is of shard 2, whose leader may not have heard from the character's shard yet.
TEST_F(EventDeliveryTest, DepartureDuringAnEventsTransitIsNoProofOfAbsence) {
  std::uint64_t index = 0;
  for (const bool is_time_precise : {true, false}) {
    const Duration transit_time = 900ms;
    known_index_ = is_time_precise ? 1 : 0;
    move_character(0);
    now_ += 2s;
    proto::FeedUpdate update = make_update({{++index, nearby}});
    update.mutable_events(0)->mutable_events(0)->set_shard(2);
    const Instant save_time = now_;
    now_ += 50ms;
    move_character(to_quanta(500));
    now_ = save_time + transit_time;
    store_.apply_update(ShardId{2}, update, now_, save_time);
    EXPECT_EQ(read_frame(delivery_).size(), is_time_precise ? 1U : 0U);
    EXPECT_EQ(frame_.has_event_gap(), !is_time_precise);
  }
}

TEST_F(EventDeliveryTest, NeedsNoTrailAtOneStepPerSecond) {
  slot_duration_ = 1s;
  read_frame(delivery_);
  now_ += 1'010ms;
  add_events({{1, nearby}}, /*age=*/5ms);
  write_events(delivery_);
  EXPECT_EQ(frame_.events_size(), 1);
}

TEST_F(EventDeliveryTest, ChannelEventWaitsForTheCurrentLoanButNotForTheNextOne) {
  auto data = std::make_shared<proto::ObjectData>(*character_.data);
  data->set_borrower(2);
  character_.data = data;
  loan_count_ = 1;
  add_events({{1, "channel: 'police'"}});
  EXPECT_THAT(read_frame(delivery_), IsEmpty());
  now_ += 1s;
  EXPECT_THAT(read_frame(delivery_), IsEmpty());
  loan_count_ = 2;
  EXPECT_THAT(read_frame(delivery_), ElementsAre(1));
}

TEST_F(EventDeliveryTest, ReportsAnExpiredEventOfADistrictThatWasEnteredDuringAStall) {
  nearby_shards_ = {ShardId{1}};
  confirm_copy(ShardId{1});
  read_frame(delivery_);
  now_ += 1s;
  add_events({{1, nearby}});
  now_ += gateway_event_retention;
  add_events({});
  read_frame(delivery_);
  EXPECT_FALSE(frame_.has_event_gap());
  nearby_shards_ = {ShardId{}};
  confirm_copy(ShardId{});
  read_frame(delivery_);
  EXPECT_TRUE(frame_.has_event_gap());
}

TEST_F(EventDeliveryTest, BoundsTheWindowAndEachFrame) {
  const std::string large_event = "channel: '*' payload: '" + std::string(16'384, 'x') + "'";
  for (std::uint64_t index = 1; index <= 300; ++index) add_events({{index, large_event}});
  const std::vector<std::uint64_t> indexes = read_frame(delivery_);
  ASSERT_EQ(indexes.size(), 1U);
  EXPECT_EQ(indexes[0], 46U) << "4 MiB hold 255 such events";
  EXPECT_THAT(read_frame(delivery_), ElementsAre(47));
}

}  // namespace
}  // namespace nimbara::gateway
