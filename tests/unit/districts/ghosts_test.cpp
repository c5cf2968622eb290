// find_nearby has each object that is between two shards exactly once.
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr const char* source = R"(
  local function find_props() return nimbara.find_nearby({x = 1000, y = 500}, 120, {kind = 'prop'}) end
  nimbara.define_action('expect_prop', function() assert(#find_props() == 1) end)
  nimbara.define_action('expect_no_prop', function() assert(#find_props() == 0) end))";

// The border between shards 0 and 1 is at x = 1000 m.
class GhostInTransitTest : public testing::Test, protected DistrictCity {
 protected:
  GhostInTransitTest() {
    set_content(script::make_content(source));
    start_city();
  }
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  void expect_script_success(const std::string& name) {
    for (const ObjectId actor : {west_actor_, east_actor_}) {
      EXPECT_EQ(run_action(actor, {}, script::make_script_action(name).ShortDebugString()),
                proto::RESULT_OK);
    }
  }
  void teleport_prop(ObjectId actor, double x_m) {
    ASSERT_EQ(run_action(actor, prop_,
                         fmt::format("teleport {{ position {{ x: {} y: {} }} }}", to_quanta(x_m),
                                     to_quanta(500))),
              proto::RESULT_OK);
  }
  void seal_prop() {
    block_shard_dials(0, 1);
    teleport_prop(west_actor_, 1090);
    cluster.run_for(1s);
    ASSERT_EQ(find_shard(prop_), std::nullopt);
  }

  ObjectId west_actor_ = add_character(0, make_pose(950, 500));
  ObjectId east_actor_ = add_character(1, make_pose(1050, 500));
  ObjectId prop_ = add_object(
      0, [](ObjectId id) { return game::make_root(proto::KIND_PROP, id, make_pose(951, 500)); });
};

TEST_F(GhostInTransitTest, SubscribedGhostStaysUntilItsImport) {
  expect_script_success("expect_prop");
  seal_prop();
  expect_script_success("expect_prop");

  cluster.get_network().heal();
  wait_until([&] { return find_shard(prop_) == 1U; });
  expect_script_success("expect_prop");
}

TEST_F(GhostInTransitTest, FirstSearchHasSealedRoot) {
  seal_prop();
  expect_script_success("expect_prop");
}

TEST_F(GhostInTransitTest, FirstSearchOmitsUnreleasedCopyOfImportedRoot) {
  observe_record = [&](const Authority&, const proto::Record& record, const auto&) {
    if (!record.import_entries().groups().empty()) block_shard_dials(0, 1);
  };
  teleport_prop(west_actor_, 1090);
  wait_until([&] { return find_shard(prop_) == 1U; });
  teleport_prop(east_actor_, 1500);
  expect_script_success("expect_no_prop");
  EXPECT_FALSE(are_outboxes_empty());
}

}  // namespace
}  // namespace nimbara
