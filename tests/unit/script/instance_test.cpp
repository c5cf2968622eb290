// No object can be put into an instance that the world does not define.
#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

using InstanceTest = RuntimeFixture;

TEST_F(InstanceTest, UndefinedInstanceIsRefused) {
  for (const auto& [instance, expected] :
       {std::pair{8, proto::RESULT_OUT_OF_RANGE}, {7, proto::RESULT_OK}}) {
    const std::string prefix =
        fmt::format("local pose = {{x = 1, y = 1, instance = {}}} ", instance);
    for (const char* call :
         {"nimbara.teleport(bob, pose)", "nimbara.create_object('prop', {position = pose})"})
      EXPECT_EQ(run_lua(prefix + call).result.code(), expected) << call;
    for (const char* action :
         {"teleport {{ instance: {} }}",
          "create_object {{ kind: KIND_PROP pose {{ instance: {} }} }}",
          "create_object {{ kind: KIND_PROP pose {{}} public_state {{ destination {{ instance: {} "
          "}} }} }}",
          "staff {{ staff_name: 'a' reason: 'b' teleport {{ instance: {} }} }}"})
      EXPECT_EQ(run_as(alice, game::carol, fmt::format(fmt::runtime(action), instance)), expected)
          << action;
  }
}

// Saved data may have such objects.
TEST_F(InstanceTest, ObjectInAnUndefinedInstanceMovesWithinIt) {
  store_.get(alice).pose.instance = InstanceId{8};
  EXPECT_EQ(describe_run("nimbara.teleport(alice, {x = 1, y = 1, instance = 8})"), "RESULT_OK");
}

}  // namespace
}  // namespace nimbara::script
