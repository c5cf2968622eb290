// A shard's position in the order of its events.
#pragma once

#include "authority/state/authority_state.h"
#include "protocol/codec/event_index.h"

namespace nimbara {

// Returns the event index of the latest applied record.
[[nodiscard]] inline LogIndex get_event_index(const ShardMetadata& metadata) {
  return to_event_index(metadata.index, metadata.lineage.recoveries().size());
}

}  // namespace nimbara
