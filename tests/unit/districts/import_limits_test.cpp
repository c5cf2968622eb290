// The window of imports, and the groups that wait behind it.
#include "tests/unit/districts/district_city.h"

namespace nimbara {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20U;

// Shard 3 starts with containers of about 1 MiB that lie in district 0, so it seals them at once.
class ImportLimitsTest : public testing::Test, protected DistrictCity {
 protected:
  ImportLimitsTest() {
    for (ObjectId& id : arriving_ids_) id = add_large_container(3);
    for (Replica& replica : replicas) replica.options.checkpoint_interval_byte_count = mebibyte;
  }
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  ObjectId add_large_container(std::uint32_t shard) {
    const ObjectId container =
        add_object(shard, [](ObjectId id) { return game::make_container(id, make_pose(9, 9)); });
    proto::PublicState state;
    state.set_name(std::string(16'000, 'x'));
    for (int count = 0; count < 66; ++count) {
      add_object(shard, [&](ObjectId id) {
        proto::Object item = game::make_item(id, container, 0);
        item.mutable_data()->set_public_state(state.SerializeAsString());
        return item;
      });
    }
    return container;
  }
  void set_state_limit(std::uint32_t shard, std::size_t byte_count) {
    for (Replica& replica : replicas) {
      if (replica.shard == shard) replica.options.service.growth.max_state_byte_count = byte_count;
    }
  }
  void block_messages(std::uint32_t source_shard, std::uint32_t destination_shard) {
    for (const Replica& source : replicas) {
      for (const Replica& destination : replicas) {
        if (source.shard != source_shard || destination.shard != destination_shard) continue;
        cluster.get_network().block(*source.host, *destination.host);
      }
    }
  }
  void block_imports() { block_messages(3, 0); }
  [[nodiscard]] std::size_t count_imported_groups() const {
    return std::ranges::count_if(arriving_ids_, [&](ObjectId id) { return find_shard(id) == 0U; });
  }

  std::array<ObjectId, 10> arriving_ids_{};
  const ObjectId source_player_ = add_character(3, make_pose(1500, 1500));
};

TEST_F(ImportLimitsTest, SourceSendsOneWindowUntilItIsAcknowledged) {
  block_imports();
  start_city();
  for (const std::uint32_t shard : {0, 3}) {
    SimulatedHost& leader = *find_leader(shard)->host;
    leader.kill();
    leader.restart();
    cluster.run_for(2s);
  }
  EXPECT_EQ(count_imported_groups(), 0U);

  observe_record = [&](const Authority&, const proto::Record& record, const ApplyResult&) {
    if (record.has_import_entries()) block_messages(0, 3);
  };
  cluster.get_network().heal();
  wait_until([&] { return count_imported_groups() > 0; });
  cluster.run_for(1s);
  EXPECT_EQ(count_imported_groups(), 4U);

  observe_record = {};
  cluster.get_network().heal();
  set_state_limit(0, mebibyte / 2);
  stop_shard(0);
  restart_shard(0);
  wait_until([&] { return are_outboxes_empty(); });
  EXPECT_EQ(count_imported_groups(), arriving_ids_.size());
}

TEST_F(ImportLimitsTest, GroupsInOutboxCountTowardTheirSource) {
  block_imports();
  set_state_limit(3, 8 * mebibyte);
  start_city();
  cluster.run_for(1s);
  const std::string creation = "create_object { kind: KIND_ACCOUNT }";
  EXPECT_EQ(run_action(source_player_, {}, creation), proto::RESULT_LIMIT_EXCEEDED);

  cluster.get_network().heal();
  wait_until([&] { return count_imported_groups() > 0; });
  cluster.run_for(1s);
  EXPECT_EQ(run_action(source_player_, {}, creation), proto::RESULT_OK);
}

}  // namespace
}  // namespace nimbara
