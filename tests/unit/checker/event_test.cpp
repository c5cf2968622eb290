// Each test corrupts the correct delivery of three chat messages once.
#include <gmock/gmock.h>

#include "tests/unit/checker/game_run.h"

namespace nimbara::bench {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;
using testing::IsEmpty;

class EventTest : public testing::Test {
 protected:
  EventTest() {
    send_chat("text: 'one'", {actor_id, neighbor_id, incapacitated_id});
    send_chat("text: '/me waves'", {actor_id, neighbor_id, incapacitated_id});
    send_chat("text: 'three' channel: 'radio'", {actor_id, distant_id});
  }

  void send_chat(const std::string& fields, std::initializer_list<ObjectId> receivers) {
    run_.run_action(actor_id, {}, "chat { " + fields + " }");
    for (const ObjectId id : receivers) get_events(id).push_back(run_.make_received_event());
  }

  std::deque<ReceivedEvent>& get_events(ObjectId id) { return run_.get_client(id).game_events; }

  void expect_violation(const std::string& pattern) const {
    EXPECT_THAT(run_.list_safety_violations(), ElementsAre(ContainsRegex(pattern)));
    EXPECT_THAT(run_.list_timed_violations(), ElementsAre(ContainsRegex(pattern)));
  }

  void expect_no_violation() const {
    EXPECT_THAT(run_.list_safety_violations(), IsEmpty());
    EXPECT_THAT(run_.list_timed_violations(), IsEmpty());
  }

  GameRun run_;
};

TEST_F(EventTest, AcceptsCorrectDelivery) { expect_no_violation(); }

TEST_F(EventTest, DetectsChangedContent) {
  get_events(neighbor_id)[0].content_hash = get_events(neighbor_id)[1].content_hash;
  expect_violation("P17: .* differs from the saved");
}

TEST_F(EventTest, DetectsUnsavedEvent) {
  get_events(neighbor_id).push_back({.time = get_step_time(9), .index = 99});
  expect_violation("P17: .* no such event");
}

TEST_F(EventTest, DetectsRepeatedEvent) {
  get_events(neighbor_id).push_back(get_events(neighbor_id).back());
  expect_violation("P14: .* twice");
}

TEST_F(EventTest, DetectsReorderedEvents) {
  std::swap(get_events(neighbor_id)[0], get_events(neighbor_id)[1]);
  expect_violation("P7: .* after a later one");
}

TEST_F(EventTest, DetectsListenerOutsideArea) {
  get_events(distant_id).push_front(get_events(actor_id).front());
  expect_violation("P17: .* outside its audience");
}

TEST_F(EventTest, DetectsListenerOutsideChannel) {
  get_events(neighbor_id).push_back(get_events(actor_id).back());
  expect_violation("P17: .* outside its audience");
}

TEST_F(EventTest, DetectsListenerThatJoinsAfterTheEvent) {
  run_.run_action(neighbor_id, {}, "join_channel { name: 'radio' }");
  get_events(neighbor_id).push_back(get_events(actor_id).back());
  get_events(neighbor_id).back().time += 500ms;
  expect_violation("P17: .* outside its audience");
}

TEST_F(EventTest, DetectsLossBeforeLaterEvent) {
  get_events(neighbor_id).pop_front();
  expect_violation("P23: .* is lost");
}

TEST_F(EventTest, DetectsLossOfLastEvent) {
  get_events(distant_id).clear();
  expect_violation("P23: .* is lost");
}

TEST_F(EventTest, ExcusesLossOnlyByGapFlagInItsIntervalAndFault) {
  get_events(neighbor_id).pop_front();
  run_.get_client(neighbor_id).event_gap_times = {get_step_time(0), get_step_time(9)};
  expect_violation("P23: .* is lost");
  run_.get_client(neighbor_id).event_gap_times = {get_events(neighbor_id).front().time};
  EXPECT_THAT(run_.list_safety_violations(), IsEmpty());
  EXPECT_THAT(run_.list_timed_violations(), ElementsAre(ContainsRegex("P23: .* is lost")));
  run_.history.harness.faults = {{.start_time = get_step_time(1), .end_time = get_step_time(1)}};
  expect_no_violation();
}

TEST_F(EventTest, DetectsLateEvent) {
  get_events(distant_id).back().time += 6s;
  EXPECT_THAT(run_.list_timed_violations(), ElementsAre(ContainsRegex("P23: .* late")));
}

TEST_F(EventTest, RequiresNoEventAroundRequestedClose) {
  get_events(distant_id).clear();
  run_.get_client(distant_id)
      .connection_events.push_back({ConnectionEventType::close_requested, get_step_time(4)});
  expect_no_violation();
}

TEST_F(EventTest, RequiresNoEventFromListenerThatLeaves) {
  get_events(neighbor_id).pop_back();
  run_.run_action(neighbor_id, portal_id, "enter {}");
  expect_no_violation();
}

TEST_F(EventTest, RequiresAnEventAtAPoseThatItsBatchReplaces) {
  proto::Transaction& chat = run_.run_action(actor_id, {}, "chat { text: 'four' }");
  for (const ObjectId id : {actor_id, neighbor_id, incapacitated_id})
    get_events(id).push_back(run_.make_received_event());
  const auto add_teleport = [](proto::Transaction& transaction, double x_m) {
    proto::Operation::Update& update = *transaction.add_operations()->mutable_update();
    update.set_object(to_number(distant_id));
    update.mutable_pose()->mutable_position()->set_x(to_quanta(x_m));
    update.mutable_pose()->mutable_position()->set_y(to_quanta(100));
  };
  add_teleport(chat, 100);
  add_teleport(*run_.get_last_batch().add_transactions(), 500);

  const auto has_loss = testing::Contains(ContainsRegex("P23: .* is lost"));
  EXPECT_THAT(run_.list_safety_violations(), has_loss);
  get_events(distant_id).push_back(run_.make_received_event());
  EXPECT_THAT(run_.list_safety_violations(), testing::Not(has_loss));
}

TEST_F(EventTest, PrivateEventOvertakesChannelChatOnlyAfter2SecondsOfAFault) {
  run_.run_action(actor_id, {}, "chat { text: 'four' }")
      .mutable_events(0)
      ->set_character(to_number(distant_id));
  std::deque<ReceivedEvent>& events = get_events(distant_id);
  events.push_front(run_.make_received_event());
  events.back().time = events.front().time;

  const auto has_reordering = testing::Contains(ContainsRegex("P7: .* after a later one"));
  EXPECT_THAT(run_.list_safety_violations(), has_reordering);
  for (ReceivedEvent& event : events) event.time += 2s;
  EXPECT_THAT(run_.list_safety_violations(), testing::Not(has_reordering));
  EXPECT_THAT(run_.list_timed_violations(), has_reordering);
  run_.history.harness.faults = {{.start_time = get_step_time(1), .end_time = get_step_time(4)}};
  EXPECT_THAT(run_.list_timed_violations(), testing::Not(has_reordering));
}

}  // namespace
}  // namespace nimbara::bench
