#include "operations/launcher/world_division.h"

#include <gmock/gmock.h>

#include "operations/launcher/city_status.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/partition_map.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/world_definition.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::Pair;

proto::Object& add_object(proto::CreateWorld& world, std::optional<double> x_m) {
  proto::Object& object = *world.add_objects();
  object.set_id(world.objects_size());
  if (x_m) object.mutable_pose()->mutable_position()->set_x(to_quanta(*x_m));
  return object;
}

void add_district(proto::WorldDefinition& definition, double min_x_m, double max_x_m) {
  *definition.add_districts()->mutable_area() =
      to_proto(Rectangle{to_quanta(min_x_m), 0, to_quanta(max_x_m), to_quanta(1000)});
}

TEST(WorldDivisionTest, SplitsBoundsIntoEqualAreas) {
  for (const std::size_t shard_count : {2, 3, 4, 5, 6, 11}) {
    proto::WorldDefinition definition = make_world_definition(1000);
    define_districts(definition, shard_count);
    std::vector<int> point_counts(shard_count);
    for (int x_m = 1; x_m < 1000; x_m += 2) {
      for (int y_m = 1; y_m < 1000; y_m += 2) {
        ++point_counts[to_number(find_district(definition, {to_quanta(x_m), to_quanta(y_m)}))];
      }
    }
    if (shard_count >= 6) {
      EXPECT_EQ(point_counts.front(), 0);
      point_counts.erase(point_counts.begin());
    }
    for (const int count : point_counts)
      EXPECT_NEAR(count * point_counts.size() / 250'000.0, 1, 0.02);
    const std::string console_key = make_account_key("console:a");
    EXPECT_EQ(
        find_district(definition, find_console_pose(definition, console_key).value().position),
        directory_shard);
    const std::string bytes = definition.SerializeAsString();
    define_districts(definition, shard_count);
    EXPECT_EQ(definition.SerializeAsString(), bytes);
  }
}

TEST(WorldDivisionTest, KeepsGivenAreasAndExtendsOuterEdges) {
  proto::WorldDefinition definition = make_world_definition(1000);
  add_district(definition, 0, 100);
  add_district(definition, 100, 1000);
  define_districts(definition, 2);
  EXPECT_EQ(from_proto(definition.districts(1).area()),
            (Rectangle{to_quanta(100), whole_area.min_y, whole_area.max_x, whole_area.max_y}));
}

TEST(WorldDivisionTest, NamesGapOverlapAndWrongCount) {
  const auto define = [](double border_m, std::size_t shard_count) {
    return [=] {
      proto::WorldDefinition definition = make_world_definition(1000);
      add_district(definition, 0, 100);
      add_district(definition, border_m, 1000);
      define_districts(definition, shard_count);
    };
  };
  EXPECT_THAT(define(150, 2), throws_error_containing("[100, 0] is in 0 districts"));
  EXPECT_THAT(define(50, 2), throws_error_containing("[50, 0] is in 2 districts"));
  EXPECT_THAT(define(100, 3), throws_error_containing("2 districts, but shard_count is 3"));
}

TEST(WorldDivisionTest, KeepsGroupsWholeAndKeysInShardZero) {
  proto::CreateWorld world;
  *world.mutable_definition() = make_world_definition(1000);
  add_object(world, 499).mutable_data()->add_links(2);
  proto::ObjectData& anchor = *add_object(world, 501).mutable_data();
  anchor.add_links(1);
  anchor.set_anchor_rank(1);
  add_object(world, std::nullopt).set_holder(1);
  add_object(world, 900).mutable_data()->set_unique_key("plate");
  add_object(world, std::nullopt);

  const std::vector<proto::CreateWorld> shards = divide_world(world, {{"a:1"}, {"b:1"}});
  const auto make_id = [](int counter) {
    return to_number(make_object_id(ShardId{1}, {}, counter));
  };
  std::vector<std::pair<std::uint32_t, std::uint64_t>> ids;
  for (const proto::CreateWorld& shard : shards) {
    for (const auto& object : shard.objects())
      ids.emplace_back(shard.definition().shard(), object.id());
  }
  EXPECT_THAT(ids, ElementsAre(Pair(0, 4), Pair(0, 5), Pair(1, make_id(1)), Pair(1, make_id(2)),
                               Pair(1, make_id(3))));
  EXPECT_THAT(shards[1].objects(0).data().links(), ElementsAre(make_id(2)));
  EXPECT_EQ(shards[1].objects(2).holder(), make_id(1));
  EXPECT_THAT(shards[0].definition().districts(1).replica_addresses(), ElementsAre("b:1"));
}

TEST(WorldDivisionTest, InitializesReplicasOfEachShard) {
  const TemporaryDirectory root;
  const Deployment expected = make_loopback_deployment(3, 4, 1, 2);
  proto::CreateWorld world;
  *world.mutable_definition() = make_world_definition(1000);
  initialize_cluster(root.get_path(), expected, world);

  const ClusterDirectory directory(root.get_path());
  const auto& addresses = expected.replica_addresses;
  EXPECT_THAT(directory.load_deployment().get_shard_addresses(ShardId{1}),
              ElementsAre(addresses[3], addresses[4], addresses[5]));
  EXPECT_FALSE(std::filesystem::is_empty(directory.get_data_directory(5)));
}

TEST(CityStatusTest, MergesShardsThatAnswered) {
  proto::Status status;
  *status.mutable_definition() = make_world_definition(900);
  define_districts(*status.mutable_definition(), 3);
  status.set_object_count(7);
  status.add_nodes()->set_session(2);
  *status.add_partitions()->mutable_partition()->mutable_area() = to_proto(whole_area);

  const proto::Status city =
      merge_statuses({status, std::nullopt, status}).value_or(proto::Status{});
  EXPECT_EQ(city.object_count(), 14U);
  EXPECT_EQ(city.nodes(1).session(), 2 * merged_id_stride + 2);
  EXPECT_EQ(from_proto(city.partitions(1).partition().area()),
            from_proto(status.definition().districts(2).area()));
  EXPECT_FALSE(merge_statuses({std::nullopt, std::nullopt}));
}

}  // namespace
}  // namespace nimbara
