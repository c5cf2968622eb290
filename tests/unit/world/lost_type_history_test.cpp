// Shard 0 has lost edits that another shard has.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "protocol/codec/type_lineage.h"
#include "tests/support/error_matchers.h"
#include "world/change_planner.h"

namespace nimbara::world {
namespace {

World make_world(const std::string& fields, int version = 1) {
  SourceFiles files{
      {"world.toml",
       fmt::format("bounds_m = [0, 0, 100, 100]\nspawn_points = [{{ position_m = [1, 1] }}]\n"
                   "[types.car]\nkind = 'vehicle'\nversion = {}\n{}",
                   version, fields)}};
  for (; version > 1; --version) {
    files["scripts/main.lua"] +=
        fmt::format("nimbara.define_migration('car', {}, function() end) ", version);
  }
  return parse_world(files);
}

proto::WorldDefinition apply_world(const World& world, const proto::WorldDefinition& current,
                                   const std::vector<proto::WorldDefinition>& others = {}) {
  const auto plan = plan_change(world, current, others);
  return plan ? plan->change.definition() : current;
}

std::string draw_fields(std::mt19937& random) {
  constexpr std::array types{"'integer', default = 0", "'integer', default = 400",
                             "'number', default = 0.5", "'text'"};
  std::string fields;
  for (const char* name : {"fuel", "oil"}) {
    if (random() % 4 == 0) continue;
    const char* type = types.at(random() % types.size());
    fields += fmt::format("fields.{} = {{ type = {}, visibility = '{}' }}\n", name, type,
                          random() % 4 == 0 ? "public" : "server");
  }
  return fields;
}

TEST(LostTypeHistoryTest, RandomEditsExtendTheHistoryAndAnyAncestorRegainsIt) {
  for (std::uint32_t seed = 0; seed < 50; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    int version = 1;
    World world = make_world("");
    std::vector definitions{proto::WorldDefinition(), world.make_initial_definition()};
    for (int count = 0; count < 12; ++count) {
      if (random() % 3 == 0) ++version;
      World edited = make_world(draw_fields(random), version);
      try {
        definitions.push_back(apply_world(edited, definitions.back()));
      } catch (const std::runtime_error&) {
        continue;  // The edit is refused.
      }
      world = std::move(edited);
    }
    const proto::WorldDefinition& newest = definitions.back();
    for (const proto::WorldDefinition& ancestor : definitions) {
      ASSERT_EQ(find_missing_history(ancestor, newest), "");
      ASSERT_EQ(apply_world(world, newest, {ancestor}).version(), newest.version());
      ASSERT_EQ(find_missing_history(newest, apply_world(world, ancestor, {newest})), "");
    }
  }
}

TEST(LostTypeHistoryTest, DivergentHistoriesMergeUnlessAFieldDiffers) {
  const World world = make_world("fields.fuel = { type = 'integer', default = 0 }");
  const proto::WorldDefinition current = world.make_initial_definition();
  proto::WorldDefinition other = make_world("fields.oil.type = 'text'").make_initial_definition();
  ASSERT_THAT(find_missing_history(other, current), testing::HasSubstr("types.car.fields.oil"));
  EXPECT_EQ(find_missing_history(other, apply_world(world, current, {other})), "");

  other = make_world("fields.fuel = { type = 'integer', default = 400 }").make_initial_definition();
  EXPECT_THAT([&] { apply_world(world, current, {other}); },
              throws_error_containing("types.car.fields.fuel"));
}

}  // namespace
}  // namespace nimbara::world
