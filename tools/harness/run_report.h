// Checks a run with progress messages, and outputs its report.
#pragma once

#include <filesystem>

#include "tools/checker/driver/checker.h"

namespace nimbara::bench {

// Throws std::system_error unless `path` is empty or writable. Keeps its contents.
void check_output_file(const std::filesystem::path& path);

// Writes a report with the verdict fail and only `error`, unless `report_file` is empty.
void write_error_report(const std::string& error, const std::filesystem::path& report_file);

[[nodiscard]] Report check_run_with_progress(const Scenario& scenario, const History& history,
                                             std::vector<DumpStream> dumps);

// Prints the table, and writes the JSON unless `report_file` is empty. Returns the exit code.
[[nodiscard]] int output_report(const Report& report, const std::filesystem::path& report_file);

}  // namespace nimbara::bench
