// Pending handler calls at their limits: key claims, returned messages and zone changes.
#include "script/bindings/saved_state.h"
#include "tests/unit/districts/content_reload.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

class HandlerCallLimitsTest : public testing::Test, protected DistrictCity {
 protected:
  HandlerCallLimitsTest() {
    observe_record = [this](const Authority& /*authority*/, const proto::Record& record,
                            const ApplyResult& /*result*/) {
      for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
        for (const proto::Event& event : transaction.events()) event_names_.push_back(event.name());
      }
    };
  }
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  // `source` reads the variable is_corrected.
  static proto::Content make_content(const std::string& source, bool is_corrected) {
    return script::make_content(fmt::format("local is_corrected = {} {}", is_corrected, source));
  }
  std::uint32_t run_script_action(ObjectId actor, const std::string& name, int argument = 0) {
    return run_action(
        actor, {},
        fmt::format("script {{ name: '{}' arguments {{ integer: {} }} }}", name, argument));
  }
  [[nodiscard]] std::vector<std::string> find_events(const std::string& prefix) const {
    std::vector<std::string> names;
    std::ranges::copy_if(event_names_, std::back_inserter(names),
                         [&](const std::string& name) { return name.starts_with(prefix); });
    return names;
  }

  const ObjectId alice_ = add_character(0, make_pose(489.5, 100));

 private:
  std::vector<std::string> event_names_;
};

TEST_F(HandlerCallLimitsTest, SeventeenthClaimIsRefusedAndSixteenCallsFollowTheirItem) {
  constexpr const char* source = R"(
    nimbara.define_action('claim', function(actor, index)
      nimbara.claim_key(actor.items[1], 'key_' .. index)
    end)
    nimbara.on_key_claim(function(item, key)
      assert(is_corrected)
      nimbara.emit_event(key)
      nimbara.mint_money(item.holder, 1)
    end))";
  const ObjectId bob = add_character(0, make_pose(489, 100));
  const ObjectId item = add_item(alice_);
  set_content(make_content(source, /*is_corrected=*/false));
  start_city();
  std::vector<std::string> expected_events;
  for (int index = 0; index < 16; ++index) {
    ASSERT_EQ(run_script_action(alice_, "claim", index), proto::RESULT_OK);
    expected_events.push_back(fmt::format("key_{}", index));
  }
  cluster.run_for(1s);
  ASSERT_EQ(script::get_script_state(*find_object(item)).failed_calls_size(), 16);
  EXPECT_EQ(run_script_action(alice_, "claim", 16), proto::RESULT_LIMIT_EXCEEDED);
  ASSERT_EQ(run_action(alice_, bob, fmt::format("give {{ item: {} }}", to_number(item))),
            proto::RESULT_OK);
  EXPECT_EQ(run_script_action(bob, "claim", 17), proto::RESULT_LIMIT_EXCEEDED);

  reload_content(*this, make_content(source, /*is_corrected=*/true));

  EXPECT_THAT(find_events("key_"), testing::UnorderedElementsAreArray(expected_events));
  EXPECT_EQ(find_object(bob)->data->balance(), 116);
  EXPECT_EQ(run_script_action(bob, "claim", 18), proto::RESULT_OK);
}

TEST_F(HandlerCallLimitsTest, FullShardKeepsExcessReturnCallsAndRunsTimers) {
  constexpr const char* source = R"(
    nimbara.define_action('start', function(actor)
      nimbara.set_timer(actor, 'tick', 1, {interval = 1})
    end)
    nimbara.on_timer('tick', function() nimbara.emit_event('tick') end)
    nimbara.define_action('send', function(actor, index)
      nimbara.send_message(actor, actor, 'order', {arguments = {index, ('x'):rep(1000)}})
    end)
    nimbara.on_message('order', function() nimbara.refuse() end)
    nimbara.on_message_return('order', function(_, message)
      assert(is_corrected)
      nimbara.emit_event('returned_' .. message.arguments[1])
    end))";
  constexpr int message_count = 24;
  for (Replica& replica : replicas) replica.options.service.growth.max_state_byte_count = 1;
  set_content(make_content(source, /*is_corrected=*/false));
  start_city();
  cluster.run_for(1s);
  ASSERT_EQ(run_action(alice_, {}, "create_object { kind: KIND_ACCOUNT }"),
            proto::RESULT_LIMIT_EXCEEDED);
  ASSERT_EQ(run_script_action(alice_, "start"), proto::RESULT_OK);
  std::vector<std::string> expected_events;
  for (int index = 0; index < message_count; ++index) {
    ASSERT_EQ(run_script_action(alice_, "send", index), proto::RESULT_OK);
    expected_events.push_back(fmt::format("returned_{}", index));
  }
  const std::size_t previous_tick_count = find_events("tick").size();
  cluster.run_for(5s);
  EXPECT_EQ(find_events("tick").size() - previous_tick_count, 5U);
  EXPECT_LE(script::get_script_state(*find_object(alice_)).failed_calls_size(), 8);

  reload_content(*this, make_content(source, /*is_corrected=*/true));

  EXPECT_THAT(find_events("returned_"), testing::UnorderedElementsAreArray(expected_events));
}

TEST_F(HandlerCallLimitsTest, LentCharacterGetsEveryZoneHandlerAfterTakeovers) {
  // Each pass crosses the west boundaries of all zones, between x = 490 m and 491 m.
  constexpr int zone_count = 100;
  constexpr int pass_count = 44;
  proto::Content content = script::make_content(fmt::format(R"(
    for index = 0, {} do
      local zone = 'zone_' .. index
      nimbara.on_zone_enter(zone, function() nimbara.emit_event(zone .. '_enter') end)
      nimbara.on_zone_leave(zone, function() nimbara.emit_event(zone .. '_leave') end)
    end
    nimbara.define_action('borrow', function(_, roots)
      return roots[1].balance + roots[2].balance
    end))",
                                                            zone_count - 1));
  for (int index = 0; index < zone_count; ++index) {
    proto::Zone& zone = *content.add_zones();
    zone.set_name(fmt::format("zone_{}", index));
    *zone.mutable_area() =
        to_proto(Rectangle{to_quanta(490 + (index * 0.01)), 0, to_quanta(900), to_quanta(200)});
  }
  set_content(content);
  const ObjectId borrower = add_character(1, make_pose(1'900, 100));
  const ObjectId container =
      add_object(3, [](ObjectId id) { return game::make_container(id, make_pose(1'900, 1'900)); });
  const auto get_alice = [&]() -> const Object& {
    return find_authority(0)->get_store().get(alice_);
  };
  start_city();
  // Shard 1 borrows alice_, and stops while it waits for `container`.
  stop_shard(3);
  get_driver().queue_action(
      borrower, script::make_script_action(
                    "borrow", {},
                    fmt::format("list {{ elements {{ object: {} }} elements {{ object: {} }} }}",
                                to_number(alice_), to_number(container))));
  ASSERT_NO_FATAL_FAILURE(wait_until([&] { return get_alice().is_lent(); }));
  stop_shard(1);

  for (int pass = 0; pass < pass_count; ++pass) {
    const bool is_entry = pass % 2 == 0;
    const bool has_takeover = pass == 3 || pass == 42;  // After 300 and 4,200 crossings.
    const SessionId previous_session = get_alice().session;
    get_driver().set_velocity(alice_, {is_entry ? 5'000 : -5'000, 0, 0});
    if (has_takeover) {
      ASSERT_NO_FATAL_FAILURE(
          wait_until([&] { return (get_alice().pose.position.x > to_quanta(490.5)) == is_entry; }));
      nodes[pass == 3 ? 0 : shard_count]->kill();
      add_node(0, ShardId{0});
      ASSERT_NO_FATAL_FAILURE(wait_until([&] { return get_alice().session != previous_session; }));
    }
    ASSERT_NO_FATAL_FAILURE(wait_until([&] {
      const auto x = get_alice().pose.position.x;
      return is_entry ? x > to_quanta(491) : x < to_quanta(490);
    })) << "pass "
        << pass;
  }
  get_driver().set_velocity(alice_, {});
  ASSERT_TRUE(get_alice().is_lent());
  ASSERT_THAT(find_events("zone_"), testing::IsEmpty());

  restart_shard(1);
  restart_shard(3);
  ASSERT_NO_FATAL_FAILURE(wait_until([&] {
    return !get_alice().is_lent() &&
           game::get_server_state(*get_alice().data).presence().changes().empty();
  }));
  cluster.run_for(1s);

  for (int index = 0; index < zone_count; ++index) {
    const std::string prefix = fmt::format("zone_{}_", index);
    std::vector<std::string> expected_events(pass_count, prefix);
    for (std::size_t pass = 0; pass < expected_events.size(); ++pass)
      expected_events[pass] += pass % 2 == 0 ? "enter" : "leave";
    ASSERT_EQ(find_events(prefix), expected_events);
  }
}

}  // namespace
}  // namespace nimbara
