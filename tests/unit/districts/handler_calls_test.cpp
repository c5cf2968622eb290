// After failing handlers, gifts, loans, takeovers and a full shard, a correct script completes one
// call for each accepted cause. NIMBARA_HANDLER_CALL_SEED_COUNT runs more seeds.
#include "tests/support/environment_variables.h"
#include "tests/unit/districts/content_reload.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/raft/planted_bug_scope.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr const char* source = R"(
  local function record(name) return function(subject)
    assert(math.random(100) > failure_percent, 'broken')
    if (subject.holder or subject).position.x < 1000 then nimbara.emit_event(name) end
  end end
  nimbara.on_login(record('login'))
  nimbara.on_zone_enter('plaza', record('enter'))
  nimbara.on_zone_leave('plaza', record('leave'))
  nimbara.on_key_claim(record('claimed'))
  nimbara.on_message_return('order', record('returned'))
  nimbara.on_message('order', function() nimbara.refuse() end)
  nimbara.define_action('claim', function(actor)
    for _ = 1, 4 do
      nimbara.claim_key(actor.items[1] or actor, ('k'):rep(50) .. math.random(1000))
      nimbara.emit_event('claim')
    end
  end)
  nimbara.define_action('send', function(actor)
    nimbara.send_message(actor, actor, 'order', {arguments = ('x'):rep(math.random(6000))})
    nimbara.emit_event('send')
  end)
  -- Shard 3 has `other`, so the loan of `lender` lasts while that shard is stopped.
  nimbara.define_action('borrow', function(_, roots)
    local lender, other = roots[1], roots[2]
    return lender.balance + other.balance
  end))";

class HandlerCallRun : DistrictCity {
 public:
  explicit HandlerCallRun(std::uint64_t seed) : DistrictCity(seed), seed_(seed) {}

  // Returns the violations of the invariant.
  std::vector<std::string> run_workload() {
    set_content(make_content(seed_ % 2 == 0 ? 100 : 70));
    observe_record = [this](const Authority& authority, const proto::Record& record,
                            const ApplyResult& /*result*/) {
      record_causes_and_calls(authority, record);
    };
    if (seed_ % 3 == 0) {
      for (Replica& replica : replicas) replica.options.service.growth.max_state_byte_count = 1;
    }
    start_city(/*node_count_per_shard=*/1);
    for (int round = 0; round < 60; ++round) run_round(round);
    get_driver().set_velocity(walker_, {});
    reload_correct_script();

    std::vector<std::string> violations;
    for (const auto& [cause, call] :
         {std::pair{"claim", "claimed"}, {"send", "returned"}, {"log_in", "login"}}) {
      if (counts_[cause] == 0 || counts_[cause] != counts_[call])
        violations.push_back(
            fmt::format("{} '{}', but {} '{}'", counts_[cause], cause, counts_[call], call));
    }
    if (zone_calls_ != zone_changes_)
      violations.push_back(
          fmt::format("zone changes {}, but calls {}", zone_changes_, zone_calls_));
    EXPECT_GT(lent_zone_change_count_, 0);
    EXPECT_THAT(rejections, testing::IsEmpty());
    return violations;
  }

 private:
  static proto::Content make_content(int failure_percent) {
    return script::make_content(
        fmt::format("local failure_percent = {} {}", failure_percent, source));
  }
  std::uint64_t draw_index(std::uint64_t count) {
    return cluster.get_scheduler().draw_number() % count;
  }

  void run_round(int round) {
    const bool is_in_zone = zone_changes_.size() % 2 == 1;
    get_driver().set_velocity(walker_, {is_in_zone ? -5'000 : 5'000, 0, 0});
    const std::size_t index = draw_index(2);
    const std::array actions{
        script::make_script_action("claim"), script::make_script_action("send"),
        game::make_action(traders_[1 - index],
                          fmt::format("give {{ item: {} }}", to_number(item_)))};
    get_driver().queue_action(traders_[index], actions[draw_index(actions.size())]);
    if (round == 10) stop_shard(3);
    if (round == 40) restart_shard(3);
    if (round % 10 == 0 || draw_index(10) == 0) {
      get_driver().queue_action(
          borrower_,
          script::make_script_action(
              "borrow", {},
              fmt::format("list {{ elements {{ object: {} }} elements {{ object: {} }} }}",
                          to_number(round <= 10 ? walker_ : traders_[index]),
                          to_number(container_))));
    }
    if (round > 15 && draw_index(20) == 0) {
      nodes[0]->kill();
      nodes[0]->restart();
    }
    cluster.run_for(200ms);
  }

  void reload_correct_script() {
    reload_content(*this, make_content(0));
    wait_until([&] { return get_driver().is_idle() && are_outboxes_empty(); });
    cluster.run_for(2s);
  }

  void record_causes_and_calls(const Authority& authority, const proto::Record& record) {
    for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
      for (const proto::Event& event : transaction.events()) {
        ++counts_[event.name()];
        if (event.name() == "enter" || event.name() == "leave") zone_calls_ += event.name().front();
      }
      if (transaction.action() == "login" && ObjectId{transaction.actor()} != borrower_)
        ++counts_["log_in"];
    }
    const Object* walker = authority.get_store().find(walker_);
    if (walker == nullptr) return;
    const bool is_in_zone = walker->layers != 0 && walker->pose.position.x >= to_quanta(490);
    if (is_in_zone == (zone_changes_.size() % 2 == 1)) return;
    zone_changes_ += is_in_zone ? 'e' : 'l';
    if (walker->is_lent()) ++lent_zone_change_count_;
  }

  std::uint64_t seed_;
  ObjectId walker_ = add_character(0, make_pose(489.7, 100));
  std::array<ObjectId, 2> traders_{add_character(0, make_pose(100, 100)),
                                   add_character(0, make_pose(101, 100))};
  ObjectId item_ = add_item(traders_[0]);
  ObjectId borrower_ = add_character(1, make_pose(1'900, 100));
  ObjectId container_ =
      add_object(3, [](ObjectId id) { return game::make_container(id, make_pose(1'900, 1'900)); });
  std::map<std::string, int> counts_;  // By event name.
  std::string zone_changes_;           // Both have 'e' for an entry, and 'l' for a departure.
  std::string zone_calls_;
  int lent_zone_change_count_ = 0;
};

TEST(HandlerCallsTest, CompletedCallsEqualAcceptedCauses) {
  const std::uint64_t seed_count = read_environment_number("NIMBARA_HANDLER_CALL_SEED_COUNT", 6);
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_THAT(HandlerCallRun(seed).run_workload(), testing::IsEmpty());
  }
}

TEST(HandlerCallsTest, DetectsThePlantedBugs) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  for (const auto& [bug, violation] : {std::pair{"full_root_drops_return_call", "'returned'"},
                                       {"loan_skips_presence_changes", "zone changes"}}) {
    const raft::PlantedBugScope scope(bug);
    EXPECT_THAT(HandlerCallRun(2).run_workload(),
                testing::ElementsAre(testing::HasSubstr(violation)));
  }
}

}  // namespace
}  // namespace nimbara
