#include <gmock/gmock.h>

#include "net/files.h"
#include "tests/system/process/command_runner.h"
#include "tests/unit/level/gltf_builder.h"

namespace nimbara::level {
namespace {

using testing::HasSubstr;

class LevelCommandTest : public testing::Test, protected GltfBuilder {
 protected:
  TemporaryDirectory directory;
  std::string file = directory.get_path() / "city.glb";
  CommandRunner runner;
};

TEST_F(LevelCommandTest, PrintsTheSummaryAndWritesThePackedLevel) {
  add_node({{"mesh", 0}, {"name", "Cloud-nocol"}, {"translation", {0, 50, 0}}});
  write_file(file, make_glb());
  const std::string output_file = directory.get_path() / "packed.glb";
  const CommandResult result = runner.run_nimbara({"level", file, "--output", output_file});
  ASSERT_EQ(result.exit_code, 0) << result.output;
  EXPECT_THAT(result.output,
              HasSubstr(assets::format_hash(Level(net::read_file(output_file)).get_hash())));
  EXPECT_THAT(result.output, HasSubstr("[0.000, 0.000, 0.000] to [1.000, 2.000, 50.000]\n"
                                       "Visual triangles     2\nCollision triangles  1\n"));
}

TEST_F(LevelCommandTest, PrintsAPathOrTheCauseOfItsAbsence) {
  json["nodes"][0].update({{"scale", {20, 20, 20}}, {"translation", {-10, 0, 0}}});
  write_file(file, make_glb());
  const auto run_query = [&](const std::string& destination) {
    return runner.run_nimbara({"level", "--from", "-8,2,0", "--to", destination, file});
  };
  EXPECT_THAT(run_query("-5,9.5,0").output, HasSubstr("Path corner (m)      [-5.000, 9.500, 0."));
  const CommandResult failure = run_query("50,2,0");
  EXPECT_EQ(failure.exit_code, 1);
  EXPECT_THAT(failure.output, HasSubstr("the destination is not within 1 m"));
  for (const char* destination : {"1,2", "1,2,3,4", "1,2,nan", "1,2,1e9", "1,2,z"}) {
    EXPECT_EQ(run_query(destination).exit_code, 2) << destination;
  }
}

TEST_F(LevelCommandTest, FailsWithTheFileNameAndTheCause) {
  write_file(file, make_glb().substr(0, 30));
  const CommandResult result = runner.run_nimbara({"level", file});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("city.glb: the GLB header declares"));
}

TEST_F(LevelCommandTest, DoesNotOverwriteAFile) {
  write_file(file, make_glb());
  EXPECT_EQ(runner.run_nimbara({"level", file, "--output", file}).exit_code, 1);
  EXPECT_EQ(net::read_file(file), make_glb());
}

}  // namespace
}  // namespace nimbara::level
