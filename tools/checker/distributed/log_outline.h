// The outline of a shard's saved log has every record, but no movement, initial object or contents
// of a checkpoint. With the other shards' outlines, a part replays every seal, import, loan,
// message and transaction of the city, and so joins them.
#pragma once

#include "tools/checker/evidence/dump_stream.h"

namespace nimbara::bench {

// `dumps` has one stream per replica. Throws like SavedLog, whose violations it leaves to the
// shard's own replay.
[[nodiscard]] std::string make_log_outline(std::vector<DumpStream> dumps);

[[nodiscard]] DumpStream open_log_outline(std::string outline);

}  // namespace nimbara::bench
