// Runs the distributed check on threads, and compares it with the check in one process.
#pragma once

#include <gmock/gmock.h>

#include <condition_variable>
#include <future>

#include "tools/checker/distributed/distributed_check.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

using DumpFactory = std::function<std::vector<DumpStream>()>;  // As the dumps of check_run.

class MemoryExchange : public Exchange {
 public:
  void send_message(const std::string& name, std::string_view bytes) override {
    const std::scoped_lock lock(mutex_);
    EXPECT_TRUE(messages_.emplace(name, bytes).second) << name;
    condition_.notify_all();
  }

  std::string receive_message(const std::string& name) override {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [&] { return error_ || messages_.contains(name); });
    if (error_) std::rethrow_exception(error_);
    return messages_.at(name);
  }

  // Ends the waits of the other parts with the first exception.
  std::future<void> start_part(std::function<void()> run_part) {
    return std::async(std::launch::async, [this, run_part = std::move(run_part)] {
      try {
        run_part();
      } catch (const std::exception&) {
        const std::scoped_lock lock(mutex_);
        if (!error_) error_ = std::current_exception();
        condition_.notify_all();
        throw;
      }
    });
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::map<std::string, std::string> messages_;
  std::exception_ptr error_;
};

// The clients take turns between `share_count` shares.
inline Report check_in_parts(const Scenario& scenario, const History& history,
                             const DumpFactory& make_dumps, MemoryExchange& exchange,
                             const std::vector<ObjectId>& characters = {}) {
  constexpr std::size_t share_count = 3;
  const std::size_t shard_count =
      std::max(history.harness.initial_world.definition().districts_size(), 1);
  Report report;
  std::vector<std::future<void>> parts;
  parts.reserve(share_count + shard_count);
  for (std::size_t share = 0; share < share_count; ++share) {
    parts.push_back(exchange.start_part([&, share] {
      History part{history.harness, {}, history.client_clock_error};
      for (std::size_t index = share; index < history.clients.size(); index += share_count)
        part.clients.push_back(history.clients[index]);
      check_share(std::move(part), {share, share_count, exchange});
    }));
  }
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    parts.push_back(exchange.start_part([&, shard] {
      const auto open_dumps = [&] {
        const std::vector<DumpStream> dumps = make_dumps();
        const std::span own_dumps = std::span(dumps).subspan(shard * dumps.size() / shard_count,
                                                             dumps.size() / shard_count);
        return std::vector(own_dumps.begin(), own_dumps.end());
      };
      auto outcome = check_shard(scenario, history.harness, open_dumps, characters,
                                 {shard, share_count, exchange});
      if (outcome) report = std::move(outcome->report);
    }));
  }
  for (std::future<void>& part : parts) part.get();
  return report;
}

// Sums of floating-point numbers depend on their order.
inline void expect_equal_values(const MetricValues& values, const MetricValues& expected_values) {
  EXPECT_EQ(values.size(), expected_values.size());
  for (const auto& [name, expected] : expected_values) {
    const double value = values.contains(name) ? values.at(name) : NAN;
    EXPECT_TRUE(value == expected || std::abs(value - expected) <= 1e-9 * std::abs(expected))
        << name << " is " << value << " in parts, and " << expected << " in one process";
  }
}

// Returns the report of check_run, and expects the same of the distributed check.
inline Report check_both_ways(const Scenario& scenario, const History& history,
                              const DumpFactory& make_dumps) {
  Report expected = check_run(scenario, history, make_dumps());
  MemoryExchange exchange;
  const Report report = check_in_parts(scenario, history, make_dumps, exchange);
  EXPECT_EQ(report.verdict, expected.verdict);
  for (int index = 0; index < promise_count; ++index) {
    const PromiseResult& result = report.promises[index];
    const PromiseResult& expected_result = expected.promises[index];
    EXPECT_EQ(result.violation_count, expected_result.violation_count)
        << "P" << index + 1 << " has " << testing::PrintToString(result.violations)
        << " in parts, and " << testing::PrintToString(expected_result.violations);
    EXPECT_EQ(result.unmet_coverage, expected_result.unmet_coverage) << "P" << index + 1;
  }
  expect_equal_values(report.metrics, expected.metrics);
  EXPECT_EQ(report.action_classes, expected.action_classes);
  for (std::size_t index = 0; index < expected.faults.size(); ++index)
    expect_equal_values(report.faults.at(index).metrics, expected.faults[index].metrics);
  for (std::size_t index = 0; index < expected.criteria.size(); ++index)
    EXPECT_EQ(report.criteria.at(index).has_passed, expected.criteria[index].has_passed) << index;
  return expected;
}

}  // namespace nimbara::bench
