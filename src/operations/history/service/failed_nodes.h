// The simulation nodes that have failed, and have neither returned nor been replaced.
//
// A process with a new name replaces the node that has left last, whether that has failed or was
// drained. So a planned restart clears no other node's failure.
#pragma once

#include <optional>

#include "operations/history/follower/city_state.h"
#include "operations/history/service/history_writer.h"

namespace nimbara::history {

struct DepartingNode {
  std::string name;
  // The wall time of its last record, if it is known to have been writing until its leader's end.
  std::optional<std::int64_t> last_record_time_us;
};

// Follows the sessions of one shard through consecutive records.
class SessionTracker {
 public:
  // Returns the node whose open session `record` takes over. Call it before `authority` applies the
  // record, which removes the session.
  [[nodiscard]] std::optional<DepartingNode> track_record(const proto::Record& record,
                                                          const Authority& authority);

 private:
  void erase_idle_sessions(const ShardMetadata& metadata);

  std::map<SessionId, std::int64_t> last_record_times_us_;
};

// `shard` has accepted `record`, and `departing_node` is the result of track_record for it.
void update_failed_nodes(ShardId shard, const proto::Record& record,
                         const std::optional<DepartingNode>& departing_node, const CityState& state,
                         HistoryWriter& writer);

// Compares the known nodes of `shard` with the state that follows a gap.
void update_failed_nodes_after_gap(ShardId shard, std::int64_t time_us, const CityState& state,
                                   HistoryWriter& writer);

}  // namespace nimbara::history
