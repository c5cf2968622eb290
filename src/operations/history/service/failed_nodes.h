// The simulation nodes that have failed, and have neither returned nor been replaced.
#pragma once

#include <optional>

#include "operations/history/follower/city_state.h"
#include "operations/history/service/history_writer.h"

namespace nimbara::history {

// Returns the name of the node whose failure `record` reports. Call it before `authority` applies
// the record, which removes the session.
[[nodiscard]] std::optional<std::string> find_failed_node(const proto::Record& record,
                                                          const Authority& authority);

// `state` has accepted `record`, and `failed_node` is the result of find_failed_node for it.
void update_failed_nodes(const proto::Record& record, const std::optional<std::string>& failed_node,
                         const CityState& state, HistoryWriter& writer);

}  // namespace nimbara::history
