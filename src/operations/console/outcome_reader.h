// Finishes staff commands with their `staff_outcome` events from the history.
#pragma once

#include "operations/console/operation_log.h"
#include "operations/history/service/service.h"

namespace nimbara::console {

class OutcomeReader {
 public:
  OutcomeReader(const history::HistoryService& service, OperationLog& log)
      : service_(&service), log_(&log) {}

  // A command that has ended during a gap of the history gets unknown_result.
  void finish_commands();

 private:
  // Reads the service character's new entries, if a staff command is pending.
  void read_outcomes();
  // Sets ended_operations_ and end_indexes_ from the present state.
  void find_ended_commands();
  [[nodiscard]] bool has_recorded_end_indexes() const;

  const history::HistoryService* service_;
  OperationLog* log_;
  std::uint64_t read_sequence_ = 0;
  // Pending operations whose commands had ended at end_indexes_, which is by shard.
  std::vector<std::int64_t> ended_operations_;
  std::vector<LogIndex> end_indexes_;
  Instant next_search_time_;
};

}  // namespace nimbara::console
