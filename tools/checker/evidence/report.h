// The outcome of checking one run.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace nimbara::bench {

inline constexpr int promise_count = 26;

enum class PromiseStatus : std::uint8_t { held, violated, not_exercised };
enum class RunVerdict : std::uint8_t { pass, fail, inconclusive, pass_with_lag };

struct PromiseResult {
  PromiseStatus status = PromiseStatus::not_exercised;
  std::uint64_t violation_count = 0;
  std::vector<std::string> violations;  // The first few.
  std::string unmet_coverage;           // For not_exercised.
};

struct CriterionResult {
  std::string level;  // "validity", "required", "target", "advisory" or "lag".
  std::string metric;
  std::string filters;          // For example "scope=steady zone=plaza".
  std::optional<double> value;  // Absent without a sample, which does not pass. May be infinite.
  std::optional<double> min;
  std::optional<double> max;
  bool has_passed = false;
};

using MetricValues = std::map<std::string, double>;

struct FaultResult {
  std::string name;
  std::string status;  // "injected", "not_exercised" or "skipped".
  MetricValues metrics;
};

// A wait of one player, in the sense of stall_max_ms.
struct Stall {
  double start_s = 0;  // Since the start of the load.
  double duration_ms = 0;
  std::uint64_t character = 0;
  std::string subject;  // An action class, "move" or "own_update".
  // An injected fault or a gateway switch of the player, if the clients' evidence shows one.
  // The servers' timing files add the slowest stage.
  std::string cause;
};

// Figures that no criterion can name.
struct Table {
  struct Row {
    std::string name;
    std::vector<std::optional<double>> values;  // One per column.
  };
  std::string title;
  std::vector<std::string> columns;
  std::vector<Row> rows;
};

struct Report {
  RunVerdict verdict = RunVerdict::inconclusive;
  std::vector<std::string> errors;  // Crashes of servers, and what ended the run early.
  std::array<PromiseResult, promise_count> promises;  // Element 0 is P1.
  MetricValues metrics;
  std::map<std::string, MetricValues> action_classes;
  std::map<std::string, MetricValues> processes;  // From the servers' timing files.
  std::vector<CriterionResult> criteria;
  std::vector<FaultResult> faults;
  std::vector<MetricValues> resources;  // Peak sizes and mean CPU use in consecutive periods.
  std::vector<Stall> longest_stalls;    // Longest first; no two overlap.
  std::vector<Table> tables;            // Where the time goes, from the servers' timing files.
};

// Returns one line per detailed violation, each starting with its promise: "P4: ...".
[[nodiscard]] std::vector<std::string> list_violations(const Report& report);
[[nodiscard]] std::string format_json(const Report& report);
[[nodiscard]] std::string format_table(const Report& report);

}  // namespace nimbara::bench
