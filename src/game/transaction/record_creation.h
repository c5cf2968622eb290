// Shortens the transactions that create records, which are most of the log of a city with many.
#pragma once

#include "protocol/record.pb.h"

namespace nimbara::game {

// Merges into each Create of a record the Updates of its state sections that directly follow it. A
// script assigns the fields one by one, and each Update repeats the whole section.
void merge_record_creations(proto::Transaction& transaction);

}  // namespace nimbara::game
