// Joins the servers' timing files (monitoring/timing_recorder.h) with the clients' history.
#pragma once

#include "tools/checker/evidence/report.h"
#include "tools/history/history.h"

namespace nimbara::bench {

// Fills report.processes, by each file's stem, and adds the pooled transit times to report.metrics.
// A line "clock LOCAL_US REFERENCE_US ERROR_US" maps the times after it to the wall clock of
// `history`; without one they must be on that clock. No criterion can name these figures, since the
// checker trusts no server. Throws std::runtime_error for an unreadable or malformed file.
void add_process_timings(const History& history, const std::vector<std::filesystem::path>& files,
                         Report& report);

}  // namespace nimbara::bench
