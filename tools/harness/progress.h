// Progress messages, which go to standard error so that standard output has only the report.
#pragma once

#include <string_view>

#include "tools/bots/workload.h"

namespace nimbara::bench {

void print_progress(std::string_view stage, std::string_view message);
// The stage is the scenario time.
void print_progress(const Workload& workload, std::string_view message);

}  // namespace nimbara::bench
