// The order of a bot thread's work, its timestamps, and the tick check of every client.
#include <gmock/gmock.h>

#include <thread>

#include "protocol/client.pb.h"
#include "protocol/codec/view_sections.h"
#include "tests/unit/net/scripted_process.h"
#include "tools/bots/player.h"
#include "tools/harness/bot_thread.h"
#include "tools/harness/core_plan.h"

namespace nimbara::bench {
namespace {

using testing::ElementsAre;

struct ScriptedBot final : StampedProcess {
  ScriptedBot() = default;
  ScriptedBot(const ScriptedBot&) = delete;
  ScriptedBot& operator=(const ScriptedBot&) = delete;
  ScriptedBot(ScriptedBot&&) = delete;
  ScriptedBot& operator=(ScriptedBot&&) = delete;

  Instant handle_event(NetworkEvent event) override { return event_callback(std::move(event)); }
  void handle_postponed_events() override { calls.emplace_back("postponed"); }
  Instant run_timers() override {
    if (now >= send_time) {
      calls.emplace_back("send");
      send_callback();
      send_time = Instant::max();
    }
    return send_time;
  }
  void handle_connect(ConnectionId /*connection*/, const PeerIdentity& /*peer*/) override {}
  void handle_message(ConnectionId /*connection*/, std::string_view /*message*/) override {}
  void handle_disconnect(ConnectionId /*connection*/) override {}
  Instant poll() override { return Instant::max(); }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  std::function<Instant(NetworkEvent)> event_callback = [this](NetworkEvent event) {
    calls.push_back(std::move(event.message));
    return Instant::max();
  };
  std::function<void()> send_callback = [] {};
  Instant now{1s};
  Instant send_time = Instant::max();
  std::vector<std::string> calls;
};

TEST(BotSchedulerTest, RunsDueTimerBeforeTheRestOfTheBacklog) {
  ScriptedBot receiver;
  ScriptedBot sender;
  sender.send_time = sender.now + 1ms;
  BotScheduler scheduler;
  const std::size_t receiver_index = scheduler.add_bot(receiver);
  scheduler.add_bot(sender);
  for (const char* message : {"a", "b", "c"}) {
    scheduler.queue_event(receiver_index, {.message = message});
  }
  receiver.event_callback = [&](NetworkEvent event) {
    sender.now += 1ms;  // The decoding time.
    return sender.event_callback(std::move(event));
  };
  while (scheduler.run_step(sender.now) != Instant::max()) {
  }
  EXPECT_THAT(sender.calls, ElementsAre("a", "send", "b", "c"));
}

TEST(BotSchedulerTest, RunsOnlyOtherBotsTimersDuringAnEvent) {
  ScriptedBot receiver;
  ScriptedBot sender;
  receiver.send_time = sender.send_time = sender.now + 1ms;
  BotScheduler scheduler;
  scheduler.queue_event(scheduler.add_bot(receiver), {});
  scheduler.add_bot(sender);
  receiver.event_callback = [&](const NetworkEvent&) {
    receiver.now = sender.now = sender.send_time;
    scheduler.run_due_timers(sender.now);
    receiver.calls.emplace_back("decoded");
    return Instant::max();
  };
  scheduler.run_step(sender.now);
  EXPECT_THAT(sender.calls, ElementsAre("send"));
  EXPECT_THAT(receiver.calls, ElementsAre("decoded", "send"));
}

// A bot yields while it starts a session, and a nested call would start a second one.
TEST(BotSchedulerTest, DoesNotReenterTheTimersThatFollowAnEvent) {
  ScriptedBot bot;
  bot.send_time = bot.now + 1ms;
  BotScheduler scheduler;
  scheduler.queue_event(scheduler.add_bot(bot), {});
  bot.event_callback = [&](const NetworkEvent&) {
    bot.now = bot.send_time;
    return Instant::max();
  };
  bot.send_callback = [&] { scheduler.run_due_timers(bot.now); };
  scheduler.run_step(bot.now);
  EXPECT_THAT(bot.calls, ElementsAre("send"));
}

TEST(BotSchedulerTest, DeliversPostponedEventAtItsTimeAndAfterDueTimers) {
  ScriptedBot bot;
  const Instant due_time = bot.now + 5ms;
  bot.send_time = due_time + 1ms;
  bot.event_callback = [&](const NetworkEvent&) { return due_time; };
  BotScheduler scheduler;
  scheduler.queue_event(scheduler.add_bot(bot), {});
  scheduler.run_step(bot.now);
  EXPECT_EQ(scheduler.run_step(bot.now), due_time);
  EXPECT_THAT(bot.calls, testing::IsEmpty());
  bot.now = bot.send_time;
  scheduler.run_step(bot.now);
  EXPECT_THAT(bot.calls, ElementsAre("send", "postponed"));
}

// The bot's thread is blocked while both messages arrive, so one read returns them.
TEST(BotThreadTest, StampLagCoversTheArrivalOfAMessageThatWasReadLate) {
  constexpr Duration message_gap = 20ms;
  net::EventLoop server_loop({.is_timing_player_links = true});
  net::ScriptedProcess server(server_loop, {.listen_address = "ws://127.0.0.1:0"});
  std::vector<Instant> send_times;
  std::promise<void> sent_promise;
  server.message_callback = [&](ConnectionId connection) {
    for (const char* message : {"first", "second"}) {
      send_times.push_back(Instant::clock::now());
      server.host.send(connection, message);
      std::this_thread::sleep_for(message_gap);
    }
    sent_promise.set_value();
  };
  server.disconnect_callback = [&] { server_loop.stop(); };

  ScriptedBot bot;
  BotThread thread;
  net::Host& host = thread.add_host({});
  std::vector<ArrivalStamp> stamps;
  bot.event_callback = [&](const NetworkEvent& event) {
    if (event.type == NetworkEvent::Type::connect) {
      host.send(event.connection, "ready");
      sent_promise.get_future().wait();
    } else {
      stamps.push_back(event.stamp);
    }
    if (stamps.size() == 2) thread.request_stop();
    return Instant::max();
  };
  thread.add_bot(host, bot);
  std::ignore = host.dial(server.host.get_listen_address());
  thread.start(get_available_cpus());
  server_loop.run();
  thread.join();

  ASSERT_EQ(stamps.size(), 2U);
  EXPECT_LE(stamps[0].time - stamps[0].max_lag, send_times[0]);
  EXPECT_GE(stamps[0].time, send_times[0]);
  EXPECT_GE(stamps[1].time, send_times[1]);
}

// The parameter is ClientHistory::is_sampled, which selects the recorder's code path.
class TickOrderTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr ConnectionId connection{1};
  static constexpr ObjectId other_id{2};

  TickOrderTest() {
    player_.schedule_login({});
    std::ignore = player_.poll({});
    player_.handle_event({NetworkEvent::Type::connect, connection});
    receive_record(10, 0, /*is_reset=*/true);
  }

  void receive_record(std::uint64_t tick, std::int32_t x, bool is_reset = false) {
    ByteBuffer view;
    const std::size_t viewpoint_start = begin_section(SectionType::viewpoint, 0, view);
    append_viewpoint({.mid = {100, 100}}, view);
    view.end_sized_part(viewpoint_start);
    const std::size_t record_start = begin_section(SectionType::record, 0, view);
    append_record_header({other_id}, view);
    append_row({static_cast<std::uint32_t>(tick), static_cast<std::uint32_t>(x)}, {}, view);
    view.end_sized_part(record_start);
    proto::Frame frame;
    frame.set_view(std::string(view.get_bytes()));
    if (is_reset) frame.mutable_welcome()->set_character(1);
    receive_frame(frame);
  }

  void receive_removal() {
    proto::Frame frame;
    ByteBuffer view;
    append_removal_section(other_id, view);
    frame.set_view(std::string(view.get_bytes()));
    receive_frame(frame);
  }

  void receive_frame(const proto::Frame& frame) {
    proto::FromGateway message;
    *message.mutable_frame() = frame;
    arrival_time_ += 1s;
    player_.handle_event(
        {NetworkEvent::Type::message, connection, message.SerializeAsString(), {arrival_time_}});
  }

  // Returns the numbers of the violating frames, from their timestamps. The login's frame is 1.
  std::vector<std::int64_t> list_violating_frames() {
    const ClientHistory history = std::move(player_).take_history();
    std::vector<std::int64_t> numbers;
    numbers.reserve(history.tick_order_violations.size());
    for (const TickOrderViolation& violation : history.tick_order_violations) {
      numbers.push_back(violation.time.time_since_epoch() / 1s);
    }
    return numbers;
  }

  net::EventLoop loop_;  // Never runs, and the gateway's address is malformed: no socket opens.
  Player player_{loop_.add_host(),
                 {.gateway_addresses = {"unused"}},
                 ClientHistory{.character = ObjectId{1}, .is_sampled = GetParam()}};
  Instant arrival_time_;
};

TEST_P(TickOrderTest, ReportsRepeatedAndLowerTicks) {
  for (std::int32_t x = 0; const std::uint64_t tick : {11, 11, 12, 9}) receive_record(tick, ++x);
  EXPECT_THAT(list_violating_frames(), ElementsAre(3, 5));
}

TEST_P(TickOrderTest, ComparesEntryWithTheLastStateBeforeTheRemoval) {
  receive_record(20, 5);
  for (const auto& [tick, x] : {std::pair{20, 5}, {20, 6}, {15, 6}}) {
    receive_removal();
    receive_record(tick, x);
  }
  EXPECT_THAT(list_violating_frames(), ElementsAre(6, 8));
}

TEST_P(TickOrderTest, ComparesEntryWithTheLastStateBeforeTheReset) {
  receive_record(20, 5);
  receive_record(20, 5, /*is_reset=*/true);
  receive_record(30, 6);
  receive_record(25, 6, /*is_reset=*/true);
  EXPECT_THAT(list_violating_frames(), ElementsAre(5));
}

INSTANTIATE_TEST_SUITE_P(IsSampled, TickOrderTest, testing::Bool());

}  // namespace
}  // namespace nimbara::bench
