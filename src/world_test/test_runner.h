// Runs a world's Lua tests. docs/guides/script-tests.md is the manual.
#pragma once

#include <ostream>

#include "assets/asset.h"
#include "world/world.h"

namespace nimbara::world_test {

struct TestSuite {
  world::World world;
  assets::ChunkMap chunks;  // The chunks of the world's levels.
  world::SourceFiles test_files;
};

struct TestOptions {
  std::string filter;  // Only a test whose "FILE: NAME" contains it runs.
  std::uint64_t seed = 1;
};

// Writes each result to `output`, and returns the number of failures. Throws std::runtime_error if
// there is no test to run.
[[nodiscard]] int run_tests(TestSuite suite, const TestOptions& options, std::ostream& output);

}  // namespace nimbara::world_test
