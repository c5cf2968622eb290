// Handlers whose parties are in other partitions and districts, or dormant.
#include "script/bindings/saved_state.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

using script::make_script_action;

constexpr const char* source = R"(
  nimbara.define_action('open_bank', function(actor, key)
    local bank = nimbara.create_object('bank')
    actor.fields.partner = bank
    nimbara.claim_key(bank, key)
  end)
  nimbara.on_key_claim(function(bank, _, is_claimed)
    if not is_claimed then nimbara.delete_object(bank) end
  end)
  nimbara.define_action('deposit', function(actor)
    local bank = nimbara.find_by_key('bank') or nimbara.refuse()
    nimbara.transfer_money(actor, bank, 1)
    bank.fields.count = bank.fields.count + 1
  end)
  nimbara.define_action('rotate', function(actor, others)
    for _, other in ipairs(others) do
      nimbara.transfer_money(actor, other, 1)
      if other.items[1] then nimbara.transfer_item(other.items[1], other, actor) end
    end
    actor.fields.count = actor.fields.count + 1
  end)
  nimbara.define_action('notify', function(actor, others)
    nimbara.send_message(actor, others[1], 'forward', {money = 1})
  end)
  nimbara.on_message('forward', function(receiver, message)
    local bank = nimbara.find_by_key('bank')
    nimbara.transfer_money(receiver, bank, message.money)
    bank.fields.count = bank.fields.count + 1
  end)
  nimbara.on_timer('wage', function(character)
    nimbara.transfer_money(nimbara.find_by_key('bank'), character, 1)
  end)
  nimbara.define_action('work', function(actor) nimbara.set_timer(actor, 'wage', 0.5) end)
  nimbara.define_action('tow', function(actor)
    nimbara.couple(nimbara.create_object('container', {position = actor.position}), actor)
  end)
  nimbara.define_action('start_timer', function(actor, name)
    local bank = nimbara.find_by_key('bank')
    nimbara.set_timer(bank, name, 0.5, {interval = 0.5, arguments = actor})
  end)
  nimbara.on_timer('mint', function(bank) nimbara.mint_money(bank, 1000000) end)
  nimbara.on_timer('audit', function(_, founder) founder.fields.count = founder.fields.count + 1 end)
  nimbara.define_action('expect_absent', function(actor) assert(not actor.fields.partner.is_accessible) end)
  nimbara.define_action('expect_nearby', function(actor, count)
    assert(#nimbara.find_nearby(actor, 30, {kind = 'character'}) == count)
  end))";

class ScriptsTest : public testing::TestWithParam<std::uint64_t>, protected DistrictCity {
 protected:
  ScriptsTest() : DistrictCity(GetParam()) {
    set_content(script::make_content(source));
    for (std::uint32_t index = 0; index < 8; ++index) {
      const double offset_m = index < 4 ? 5 : 500;
      characters_.push_back(
          add_character(index % 4, make_pose(1000 + (index % 2 == 0 ? -offset_m : offset_m),
                                             1000 + (index % 4 < 2 ? -offset_m : offset_m))));
      add_item(characters_.back());
    }
    offline_character_ = add_object(
        3, [](ObjectId id) { return game::make_character(id, make_pose(1900, 1900), 0); });
    start_city(/*node_count_per_shard=*/2);
  }
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  std::uint32_t run_script(ObjectId actor, const std::string& name,
                           const std::string& arguments = "") {
    return run_action(actor, {}, make_script_action(name, {}, arguments).ShortDebugString());
  }

  ObjectId open_bank(ObjectId founder) {
    EXPECT_EQ(run_script(founder, "open_bank", "text: 'bank'"), proto::RESULT_OK);
    cluster.run_for(1s);
    return find_authority(0)->find_key_owner("bank");
  }

  Object get_object(ObjectId id) {
    wait_until([&] { return find_object(id) != nullptr; });
    return *find_object(id);
  }
  std::int64_t get_count(ObjectId id) {
    return game::collect_saved_fields(*get_object(id).data)["count"].integer();
  }
  std::int64_t count_results(ObjectId id, proto::ResultCode code) {
    return std::ranges::count(get_driver().get_results(id), code);
  }
  std::size_t draw(std::size_t count) { return cluster.get_scheduler().draw_number() % count; }

  proto::Action make_group_action(const std::string& name, std::size_t actor_index,
                                  std::size_t party_count) {
    proto::Action action = make_script_action(name);
    for (std::size_t count = 0; count < party_count; ++count) {
      const ObjectId other =
          characters_[(actor_index + 1 + draw(characters_.size() - 1)) % characters_.size()];
      action.mutable_script()->mutable_arguments()->mutable_list()->add_elements()->set_object(
          to_number(other));
    }
    return action;
  }

  std::vector<ObjectId> characters_;
  ObjectId offline_character_{};
};

TEST_P(ScriptsTest, HotAccountServesEveryDistrictAndBecomesDormant) {
  EXPECT_EQ(run_script(characters_[0], "deposit"), proto::RESULT_REFUSED);
  const ObjectId bank = open_bank(characters_[7]);
  ASSERT_NE(bank, ObjectId{});
  EXPECT_EQ(open_bank(characters_[2]), bank);
  EXPECT_EQ(run_script(characters_[2], "expect_absent"), proto::RESULT_OK);
  wait_until([&] { return get_object(bank).session == SessionId{}; });

  for (int round = 0; round < 10; ++round) {
    for (const ObjectId id : characters_)
      get_driver().queue_action(id, make_script_action("deposit"));
  }
  wait_until([&] { return get_driver().is_idle(); }, 5s);
  EXPECT_EQ(get_object(bank).data->balance(), 80);
  EXPECT_EQ(run_script(characters_[5], "work"), proto::RESULT_OK);
  wait_until([&] { return get_object(characters_[5]).data->balance() == 91; });
}

// Over slow links, another partition's request for the account waits at each of its arrivals.
TEST_P(ScriptsTest, TimersOfAHotAccountDoNotStarve) {
  const ObjectId founder = characters_[7];
  const ObjectId bank = open_bank(founder);
  for (SimulatedHost* node : nodes) node->network_delay = {10ms, 20ms};
  for (const char* name : {"text: 'mint'", "text: 'audit'"}) {
    ASSERT_EQ(run_script(founder, "start_timer", name), proto::RESULT_OK);
  }
  for (int round = 0; round < 200; ++round) {
    for (const ObjectId id : std::span(characters_).first(7))
      get_driver().queue_action(id, make_script_action("deposit"));
    cluster.run_for(50ms);
  }

  // Each timer was due 20 times.
  EXPECT_GE(get_object(bank).data->balance() / 1'000'000, 15);
  EXPECT_GE(get_count(founder), 15);
  EXPECT_GE(get_count(bank), 500);
}

TEST_P(ScriptsTest, CoupledGroupFromBeyondTheMarginMovesOnlyInItsDistrict) {
  const ObjectId driver = characters_[7];
  const std::string parties =
      fmt::format("list {{ elements {{ object: {} }} }}", to_number(driver));
  ASSERT_EQ(run_script(driver, "tow"), proto::RESULT_OK);
  get_driver().set_velocity(driver, {5'000, 0, 0});
  cluster.run_for(1s);
  std::size_t far_slice_count = 0;
  observe_record = [&](const Authority& authority, const proto::Record& record,
                       const ApplyResult&) {
    if (authority.get_metadata().definition->shard() == 3) return;
    far_slice_count += record.session_record().batch().movement().empty() ? 0 : 1;
  };
  const std::int32_t start_x = get_object(driver).pose.position.x;
  const Instant start_time = cluster.get_scheduler().get_time();

  for (int round = 0; round < 10; ++round) {
    ASSERT_EQ(run_script(characters_[4], "rotate", parties), proto::RESULT_OK);
    cluster.run_for(300ms);
  }

  observe_record = {};
  EXPECT_EQ(far_slice_count, 0U);
  EXPECT_NEAR(to_meters(get_object(driver).pose.position.x - start_x),
              5 * to_seconds(cluster.get_scheduler().get_time() - start_time), 0.5);
}

TEST_P(ScriptsTest, OfflineCharacterIsWokenAndBecomesDormantAgain) {
  EXPECT_EQ(run_script(
                characters_[4], "rotate",
                fmt::format("list {{ elements {{ object: {} }} }}", to_number(offline_character_))),
            proto::RESULT_OK);
  wait_until([&] { return get_object(offline_character_).session == SessionId{}; });
  EXPECT_EQ(get_object(offline_character_).data->balance(), 1);
}

TEST_P(ScriptsTest, NearbyObjectsIncludeOtherDistricts) {
  for (std::size_t index = 0; index < characters_.size(); ++index) {
    EXPECT_EQ(
        run_script(characters_[index], "expect_nearby", index < 4 ? "integer: 3" : "integer: 0"),
        proto::RESULT_OK);
  }
}

TEST_P(ScriptsTest, NearbyObjectsIncludeADistrictThatWasDownAtTheFirstRun) {
  stop_shard(1);
  Scheduler& scheduler = cluster.get_scheduler();
  scheduler.schedule(scheduler.get_time() + 2s, [&] { restart_shard(1); });
  EXPECT_EQ(run_script(characters_[0], "expect_nearby", "integer: 3"), proto::RESULT_OK);
}

TEST_P(ScriptsTest, HandlersThatNeedEachOthersPartiesAllFinish) {
  for (int round = 0; round < 5; ++round) {
    for (std::size_t index = 0; index < characters_.size(); ++index) {
      get_driver().queue_action(characters_[index], make_group_action("rotate", index, 4));
    }
  }
  wait_until([&] { return get_driver().is_idle(); }, 10s);
  for (const ObjectId id : characters_) EXPECT_EQ(count_results(id, proto::RESULT_OK), 5);
}

// The fetches take longer than a visitor's residence, so this needs the pins.
TEST_P(ScriptsTest, PartiesStayWhileOthersAreFetchedOverSlowLinks) {
  for (SimulatedHost* node : nodes) node->network_delay = {40ms, 50ms};
  for (const Replica& replica : replicas) replica.host->network_delay = {10ms, 20ms};
  cluster.run_for(2s);
  for (std::size_t index = 4; index < characters_.size(); ++index) {
    get_driver().queue_action(characters_[index], make_group_action("rotate", index, 40));
  }
  wait_until([&] { return get_driver().is_idle(); });
  for (std::size_t index = 4; index < characters_.size(); ++index) {
    EXPECT_EQ(count_results(characters_[index], proto::RESULT_OK), 1);
  }
}

TEST_P(ScriptsTest, HandlerWithTwoLoansFinishesOnVerySlowLinks) {
  for (const Replica& replica : replicas) replica.host->background_delay = {400ms, 400ms};
  cluster.run_for(3s);
  const std::string others =
      fmt::format("list {{ elements {{ object: {} }} elements {{ object: {} }} }}",
                  to_number(characters_[6]), to_number(characters_[7]));
  EXPECT_EQ(run_script(characters_[4], "rotate", others), proto::RESULT_OK);
}

TEST_P(ScriptsTest, EveryHandlerCommitsOnceWhileNodesAndLeadersFail) {
  const ObjectId bank = open_bank(characters_[0]);
  const CityInventory expected_inventory = count_inventory();
  std::map<ObjectId, std::vector<std::string>> action_names{{characters_[0], {"open_bank"}}};
  for (int round = 0; round < 240; ++round) {
    const std::size_t index = draw(characters_.size());
    const std::string name = std::array{"deposit", "rotate", "notify"}[draw(3)];
    action_names[characters_[index]].push_back(name);
    get_driver().queue_action(characters_[index], make_group_action(name, index, 2));
    cluster.run_for(cluster.get_scheduler().draw_duration(1ms, 200ms));
    if (round % 20 != 10) continue;
    const Replica* leader = find_leader(draw(shard_count));
    SimulatedHost& host =
        leader != nullptr && draw(3) == 0 ? *leader->host : *nodes[draw(nodes.size())];
    get_driver().queue_action(characters_[index], make_script_action("deposit"));
    action_names[characters_[index]].emplace_back("deposit");
    cluster.run_for(cluster.get_scheduler().draw_duration(1ms, 20ms));
    host.kill();
    cluster.run_for(100ms);
    host.restart();
  }
  wait_until([&] { return get_driver().is_idle() && are_outboxes_empty(); });

  std::int64_t payment_count = 0;
  for (const auto& [id, names] : action_names) {
    ASSERT_EQ(count_results(id, proto::RESULT_OK), std::ssize(names));
    EXPECT_EQ(get_count(id), std::ranges::count(names, "rotate"));
    payment_count += std::ranges::count(names, "deposit") + std::ranges::count(names, "notify");
  }
  EXPECT_EQ(get_count(bank), payment_count);
  EXPECT_EQ(get_object(bank).data->balance(), payment_count);
  EXPECT_TRUE(count_inventory() == expected_inventory);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScriptsTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace nimbara
