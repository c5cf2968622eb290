#include "tools/checker/evidence/report.h"

#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace nimbara::bench {
namespace {

using Json = nlohmann::ordered_json;

std::string_view get_status_name(PromiseStatus status) {
  constexpr std::array<std::string_view, 3> names{"held", "violated", "not_exercised"};
  return names[static_cast<std::size_t>(status)];
}

std::string_view get_verdict_name(RunVerdict verdict) {
  constexpr std::array<std::string_view, 4> names{"pass", "fail", "inconclusive", "pass_with_lag"};
  return names[static_cast<std::size_t>(verdict)];
}

bool is_integer(double value) { return std::abs(value) < 1e15 && value == std::round(value); }

// JSON has no infinity. The largest double keeps a missing result above every limit.
Json make_number(std::optional<double> value) {
  if (!value) return nullptr;
  if (is_integer(*value)) return static_cast<std::int64_t>(*value);
  return std::isinf(*value) ? std::copysign(std::numeric_limits<double>::max(), *value) : *value;
}

Json add_values(Json object, const MetricValues& values) {
  for (const auto& [name, value] : values) object[name] = make_number(value);
  return object;
}

Json describe_criterion(const CriterionResult& criterion) {
  Json object{{"level", criterion.level},
              {"metric", criterion.metric},
              {"value", make_number(criterion.value)},
              {"passed", criterion.has_passed}};
  if (criterion.min) object["min"] = make_number(criterion.min);
  if (criterion.max) object["max"] = make_number(criterion.max);
  if (!criterion.filters.empty()) object["filters"] = criterion.filters;
  return object;
}

std::string format_number(std::optional<double> value) {
  if (!value) return "no sample";
  if (is_integer(*value) || std::abs(*value) >= 1000) return fmt::format("{:.0f}", *value);
  return std::abs(*value) >= 10 ? fmt::format("{:.1f}", *value) : fmt::format("{:.5g}", *value);
}

std::string format_values(const MetricValues& values) {
  std::string text;
  for (const auto& [name, value] : values)
    text += fmt::format(" {}={}", name, format_number(value));
  return text;
}

std::string format_promises(const Report& report) {
  std::string text = "Promises\n";
  for (int number = 1; number <= promise_count; ++number) {
    const PromiseResult& promise = report.promises[number - 1];
    text += fmt::format("  P{:<3}{}", number, get_status_name(promise.status));
    if (promise.violation_count > 0) text += fmt::format(" ({} times)", promise.violation_count);
    if (!promise.unmet_coverage.empty()) {
      text += fmt::format(" (no violation; the run lacks: {})", promise.unmet_coverage);
    }
    text += '\n';
    for (const std::string& violation : promise.violations) {
      text += fmt::format("        {}\n", violation);
    }
  }
  return text;
}

std::string format_criterion(const CriterionResult& criterion) {
  std::string limits;
  if (criterion.min) limits += fmt::format(">= {} ", format_number(criterion.min));
  if (criterion.max) limits += fmt::format("<= {} ", format_number(criterion.max));
  return fmt::format("  {:<7}{:<9}{:<36}{:>10} {:<12}{}\n",
                     criterion.has_passed ? "passed" : "FAILED", criterion.level, criterion.metric,
                     format_number(criterion.value), limits, criterion.filters);
}

std::string format_figures(const Table& table) {
  constexpr std::size_t min_column_width = 8;
  std::size_t name_width = 0;
  for (const Table::Row& row : table.rows) name_width = std::max(name_width, row.name.size());
  const auto format_line = [&](const std::string& name, const auto& format_cell) {
    std::string line = fmt::format("  {:<{}}", name, name_width);
    for (std::size_t index = 0; index < table.columns.size(); ++index) {
      line += fmt::format(" {:>{}}", format_cell(index),
                          std::max(min_column_width, table.columns[index].size()));
    }
    return line + '\n';
  };
  std::string text = fmt::format("\n{}\n", table.title) +
                     format_line("", [&](std::size_t index) { return table.columns[index]; });
  for (const Table::Row& row : table.rows) {
    text += format_line(row.name, [&](std::size_t index) -> std::string {
      const std::optional<double> value = row.values.at(index);
      if (!value) return "-";
      return std::abs(*value) < 10 ? fmt::format("{:.2f}", *value) : format_number(value);
    });
  }
  return text;
}

}  // namespace

std::vector<std::string> list_violations(const Report& report) {
  std::vector<std::string> lines;
  for (int number = 1; number <= promise_count; ++number) {
    for (const std::string& violation : report.promises[number - 1].violations) {
      lines.push_back(fmt::format("P{}: {}", number, violation));
    }
  }
  return lines;
}

std::string format_json(const Report& report) {
  Json root{{"verdict", get_verdict_name(report.verdict)},
            {"errors", report.errors},
            {"promises", Json::object()},
            {"metrics", add_values(Json::object(), report.metrics)},
            {"criteria", Json::array()},
            {"faults", Json::array()},
            {"resources", Json::array()},
            {"action_classes", Json::object()},
            {"processes", Json::object()},
            {"violations", Json::object()},
            {"unmet_coverage", Json::object()}};
  for (int number = 1; number <= promise_count; ++number) {
    const PromiseResult& promise = report.promises[number - 1];
    const std::string id = fmt::format("P{}", number);
    root["promises"][id] = get_status_name(promise.status);
    if (promise.violation_count > 0) {
      root["violations"][id] = {{"count", promise.violation_count}, {"first", promise.violations}};
    }
    if (!promise.unmet_coverage.empty()) root["unmet_coverage"][id] = promise.unmet_coverage;
  }
  for (const CriterionResult& criterion : report.criteria) {
    root["criteria"].push_back(describe_criterion(criterion));
  }
  for (const FaultResult& fault : report.faults) {
    root["faults"].push_back(
        add_values({{"name", fault.name}, {"status", fault.status}}, fault.metrics));
  }
  for (const auto& [name, values] : report.action_classes) {
    root["action_classes"][name] = add_values(Json::object(), values);
  }
  for (const auto& [name, values] : report.processes) {
    root["processes"][name] = add_values(Json::object(), values);
  }
  for (const MetricValues& values : report.resources) {
    root["resources"].push_back(add_values(Json::object(), values));
  }
  root["longest_stalls"] = Json::array();
  for (const Stall& stall : report.longest_stalls) {
    root["longest_stalls"].push_back({{"start_s", stall.start_s},
                                      {"duration_ms", make_number(stall.duration_ms)},
                                      {"character", stall.character},
                                      {"subject", stall.subject},
                                      {"cause", stall.cause}});
  }
  root["tables"] = Json::object();
  for (const Table& table : report.tables) {
    for (const Table::Row& row : table.rows) {
      for (std::size_t index = 0; index < table.columns.size(); ++index)
        root["tables"][table.title][row.name][table.columns[index]] =
            make_number(row.values[index]);
    }
  }
  return root.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string format_table(const Report& report) {
  std::string text = format_promises(report) + "\nMetrics\n";
  for (const auto& [name, value] : report.metrics) {
    text += fmt::format("  {:<52}{:>10}\n", name, format_number(value));
  }
  if (!report.action_classes.empty()) text += "\nAction classes (steady)\n";
  for (const auto& [name, values] : report.action_classes) {
    text += fmt::format("  {:<14}{}\n", name, format_values(values));
  }
  if (!report.processes.empty()) text += "\nProcesses\n";
  for (const auto& [name, values] : report.processes) {
    text += fmt::format("  {:<14}{}\n", name, format_values(values));
  }
  for (const Table& table : report.tables) text += format_figures(table);
  if (!report.longest_stalls.empty()) text += "\nLongest stalls\n";
  for (const Stall& stall : report.longest_stalls) {
    text += fmt::format("  {} ms at {:.2f} s, {} of character {}: {}\n",
                        format_number(stall.duration_ms), stall.start_s, stall.subject,
                        stall.character, stall.cause);
  }
  if (!report.resources.empty()) text += "\nResources over time\n";
  for (const MetricValues& values : report.resources)
    text += fmt::format(" {}\n", format_values(values));
  if (!report.faults.empty()) text += "\nFaults\n";
  for (const FaultResult& fault : report.faults) {
    text += fmt::format("  {} ({}){}\n", fault.name, fault.status, format_values(fault.metrics));
  }
  if (!report.criteria.empty()) text += "\nCriteria\n";
  for (const CriterionResult& criterion : report.criteria) text += format_criterion(criterion);
  return text + fmt::format("\nVerdict: {}\n", get_verdict_name(report.verdict));
}

}  // namespace nimbara::bench
