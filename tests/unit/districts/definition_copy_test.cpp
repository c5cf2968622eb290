// Which definitions of shard 0 the other shards copy by themselves.
#include "tests/unit/districts/district_city.h"

namespace nimbara {
namespace {

TEST(DefinitionCopyTest, ShardKeepsATypeUntilShard0HasItsHistory) {
  DistrictCity city;
  city.start_city();
  const auto get_definition = [&](std::uint32_t shard) {
    return *city.find_authority(shard)->get_metadata().definition;
  };
  const auto change_content = [&](std::uint32_t shard, const proto::Content& content) {
    proto::Record record;
    auto& definition = *record.mutable_change_definition()->mutable_definition() =
        get_definition(shard);
    definition.set_version(definition.version() + 1);
    definition.set_content(content.SerializeAsString());
    SimulatedHost& host = *city.find_leader(shard)->host;
    host.post([&] { host.get_process<ReplicaProcess>()->propose(record.SerializeAsString()); });
    city.cluster.run_for(3s);
  };
  proto::Content content;
  content.add_retired_types()->set_name("car");
  change_content(1, content);
  for (int count = 0; count < 2; ++count) change_content(0, {});
  EXPECT_EQ(get_definition(1).content(), content.SerializeAsString());

  change_content(0, content);
  EXPECT_EQ(get_definition(1).version(), get_definition(0).version());
}

}  // namespace
}  // namespace nimbara
