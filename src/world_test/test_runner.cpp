#include "world_test/test_runner.h"

#include <fmt/core.h>

#include <boost/algorithm/string/replace.hpp>

#include "world_test/test_driver.h"

namespace nimbara::world_test {
namespace {

constexpr const char* bridge_source =
#include "world_test/bridge.inc"
    ;

// Calls `body` with a new driver. Returns the indented report of its failure, or "".
std::string capture_failure(const TestSuite& suite, const std::function<void(TestDriver&)>& body) {
  ScriptLog log;
  std::string report;
  const auto append_entry = [&](const std::string& text) {
    report += fmt::format("      {}\n", boost::replace_all_copy(text, "\n", "\n        "));
  };
  try {
    TestDriver driver(suite, log);
    body(driver);
  } catch (const std::runtime_error& error) {
    append_entry(error.what());
  }
  // Each retry of a failed handler repeats its error.
  for (std::set<std::string> reported_errors; const std::string& error : log.errors) {
    if (reported_errors.insert(error).second) append_entry("handler error: " + error);
  }
  if (report.empty()) return report;
  for (const std::string& line : log.printed_lines) append_entry("printed: " + line);
  return report;
}

}  // namespace

int run_tests(TestSuite suite, const TestOptions& options, std::ostream& output) {
  proto::Script& bridge = *suite.world.content.add_scripts();
  bridge.set_name("nimbara_test_bridge.lua");
  bridge.set_source(bridge_source);

  const Instant start_time = Instant::clock::now();
  int pass_count = 0;
  int failure_count = 0;
  const auto print_result = [&](const std::string& title, const std::string& report) {
    ++(report.empty() ? pass_count : failure_count);
    output << (report.empty() ? "ok    " : "FAIL  ") << title << '\n' << report << std::flush;
  };
  for (const auto& file : suite.test_files) {
    const std::string& path = file.first;
    std::vector<std::string> names;
    const std::string load_report =
        capture_failure(suite, [&](TestDriver& driver) { names = driver.list_tests(path); });
    if (!load_report.empty()) print_result(path, load_report);
    for (std::size_t index = 0; index < names.size(); ++index) {
      const std::string title = fmt::format("{}: {}", path, names[index]);
      if (title.find(options.filter) == std::string::npos) continue;
      const auto run_test = [&](TestDriver& driver) { driver.run_test(path, index, options.seed); };
      print_result(title, capture_failure(suite, run_test));
    }
  }
  if (pass_count + failure_count == 0) {
    throw std::runtime_error(
        options.filter.empty()
            ? "no file in tests/ or features/NAME/tests/ calls test.define"
            : fmt::format("no test has '{}' in its file's path or its name", options.filter));
  }
  output << fmt::format("{} passed and {} failed in {:.2f} s.\n", pass_count, failure_count,
                        to_seconds(Instant::clock::now() - start_time));
  return failure_count;
}

}  // namespace nimbara::world_test
