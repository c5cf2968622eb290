#include "operations/history/service/failed_nodes.h"

namespace nimbara::history {
namespace {

std::size_t count_open_sessions(const CityState& state, const std::string& node_name) {
  std::size_t count = 0;
  for (const CityState::Shard& shard : state.get_shards()) {
    for (const auto& [id, session] : shard.authority.get_metadata().sessions) {
      if (!session.is_closed() && session.node_name() == node_name) ++count;
    }
  }
  return count;
}

}  // namespace

std::optional<std::string> find_failed_node(const proto::Record& record,
                                            const Authority& authority) {
  const proto::Takeover& takeover = record.takeover();
  if (takeover.reason() != proto::Takeover::REASON_DISCONNECTED &&
      takeover.reason() != proto::Takeover::REASON_TIMEOUT) {
    return std::nullopt;
  }
  const auto& sessions = authority.get_metadata().sessions;
  const auto session = sessions.find(SessionId{takeover.session()});
  if (session == sessions.end() || session->second.is_closed()) return std::nullopt;
  return session->second.node_name();
}

// A restarted node may open its session before or after the takeover of its former one.
void update_failed_nodes(const proto::Record& record, const std::optional<std::string>& failed_node,
                         const CityState& state, HistoryWriter& writer) {
  if (failed_node && count_open_sessions(state, *failed_node) == 0) {
    writer.add_failed_node({*failed_node, record.wall_time_us()});
  }
  if (!record.has_open_session()) return;
  const proto::OpenSession& open = record.open_session();
  const bool has_returned = writer.remove_failed_node(open.node_name()) ||
                            count_open_sessions(state, open.node_name()) > 1;
  if (!has_returned && open.is_first_session()) writer.remove_latest_failed_node();
}

}  // namespace nimbara::history
