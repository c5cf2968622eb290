// The subcommand "test".
#include <iostream>

#include "cli/options.h"
#include "cli/world_updater.h"
#include "world/saved_file.h"
#include "world_test/test_runner.h"

namespace nimbara::cli {
namespace {

struct TestArguments {
  std::filesystem::path directory;
  world_test::TestOptions options;
};

void run_test(const TestArguments& arguments) {
  world_test::TestSuite suite{world::load_world(arguments.directory)};
  world::LevelBuilder levels = make_level_builder(arguments.directory);
  world::retry_until_saved([&] {
    suite.chunks = levels.add_assets(suite.world);
    suite.test_files = world::read_test_files(arguments.directory);
  });
  if (world_test::run_tests(std::move(suite), arguments.options, std::cout) > 0)
    throw CLI::RuntimeError(EXIT_FAILURE);
}

}  // namespace

void add_test_command(CLI::App& app) {
  auto [parser, arguments] = add_command<TestArguments>(
      app, "test", "Run the Lua tests of a world, each in a new city in memory", run_test);
  add_directory_argument(parser, arguments.directory);
  parser.add_option("--filter", arguments.options.filter,
                    "Run only the tests with this text in their file's path or their name");
  add_number_option(parser, "--seed", arguments.options.seed, 0, UINT32_MAX,
                    "Of the city's random numbers and network delays");
}

}  // namespace nimbara::cli
