#include <fmt/core.h>
#include <gmock/gmock.h>

#include "game/transaction/custom_fields.h"
#include "world/change_planner.h"

namespace nimbara::world {
namespace {

using testing::HasSubstr;

class TypeHistoryTest : public testing::Test {
 protected:
  // Returns the error, or "" after the change is applied.
  std::string apply_files(const std::string& tables,
                          std::initializer_list<int> migration_versions = {}) {
    SourceFiles files{
        {"world.toml",
         "bounds_m = [0, 0, 100, 100]\nspawn_points = [{ position_m = [1, 1] }]\n" + tables}};
    for (const int version : migration_versions)
      files["scripts/main.lua"] +=
          fmt::format("nimbara.define_migration('car', {}, function() end) ", version);
    const World world = parse_world(files);
    try {
      change_ = plan_change(world, change_.definition()).value().change;
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    EXPECT_FALSE(plan_change(world, change_.definition())) << "the files are still not applied";
    return "";
  }

  static std::string make_car(int version, const std::string& fuel_type = "integer") {
    return fmt::format("[types.car]\nkind = 'vehicle'\nversion = {}\n", version) +
           (fuel_type.empty() ? "" : fmt::format("fields.fuel.type = '{}'\n", fuel_type));
  }

  proto::ChangeDefinition change_;
};

TEST_F(TypeHistoryTest, EachVersionNeedsItsMigrationForGood) {
  ASSERT_EQ(apply_files(make_car(1)), "");
  EXPECT_THAT(apply_files(make_car(2)), HasSubstr("no script has define_migration(\"car\", 2)"));
  EXPECT_THAT(apply_files(make_car(3), {3}),
              HasSubstr("no script has define_migration(\"car\", 2)"));
  ASSERT_EQ(apply_files(make_car(3), {2, 3}), "");
  EXPECT_THAT(apply_files(make_car(3), {3}), HasSubstr("define_migration(\"car\", 2) was removed"));
  EXPECT_THAT(apply_files(make_car(2), {2}),
              HasSubstr("types.car.version is 2, but objects are saved with version 3"));
  ASSERT_EQ(apply_files(""), "");
  EXPECT_THAT(apply_files(make_car(1)), HasSubstr("can't decrease"));
  EXPECT_EQ(apply_files(make_car(3), {2, 3}), "");
}

TEST_F(TypeHistoryTest, FieldChangesItsTypeOnlyWithAMigration) {
  ASSERT_EQ(apply_files(make_car(1)), "");
  EXPECT_EQ(apply_files(make_car(1, "number")), "");
  EXPECT_THAT(apply_files(make_car(1)), HasSubstr("types.car.fields.fuel has another type"));
  ASSERT_EQ(apply_files(make_car(1, "")), "");
  EXPECT_THAT(apply_files(make_car(1, "text")), HasSubstr("has another type"));
  EXPECT_EQ(apply_files(make_car(2, "text"), {2}), "");
  ASSERT_EQ(apply_files(make_car(3, ""), {2, 3}), "");
  EXPECT_THAT(apply_files(make_car(3, "text"), {2, 3}), HasSubstr("was dropped by a migration"));
}

TEST_F(TypeHistoryTest, NewCharactersAndPlacementsGetTheValuesOfTheFiles) {
  const auto make_types = [](int fuel) {
    return make_car(1) + fmt::format(
                             "fields.fuel.default = {0}\n[types.character]\nfields.fuel = {{ type "
                             "= 'integer', default = {0} }}\n",
                             fuel);
  };
  ASSERT_EQ(apply_files(make_types(10)), "");
  ASSERT_EQ(apply_files(make_types(20) + R"([placements]
    a = { type = "car", position_m = [5, 5] }
    b = { type = "car", position_m = [6, 6], fields.fuel = 10 }
    c = { type = "car", position_m = [7, 7], fields.fuel = 30 })"),
            "");
  const game::Content content(change_.definition());
  const auto get_fuel = [&](const char* type_name, const proto::ObjectData& data) {
    return game::get_field(data, content.find_type(type_name)->fields(0)).integer();
  };
  EXPECT_EQ(get_fuel("character", {}), 10);
  EXPECT_EQ(get_fuel("character", change_.definition().new_character()), 20);
  EXPECT_EQ(get_fuel("car", change_.new_objects(0).data()), 20);
  EXPECT_EQ(get_fuel("car", change_.new_objects(1).data()), 10);
  EXPECT_EQ(get_fuel("car", change_.new_objects(2).data()), 30);
}

}  // namespace
}  // namespace nimbara::world
