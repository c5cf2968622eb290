#include "log_client/shard_link_pool.h"

#include <spdlog/spdlog.h>

namespace nimbara {

ShardLink::Receipt ShardLink::receive_message(ConnectionId connection, std::string_view bytes,
                                              Instant now) {
  Receipt receipt{.message = link.handle_message(connection, bytes)};
  receipt.has_leader_changed = link.take_leader_change();
  if (receipt.has_leader_changed || receipt.message) message_time = now;
  return receipt;
}

void ShardLink::update_addresses(const std::vector<std::string>& addresses) {
  if (!is_permanent) return link.configure_addresses(addresses);
  // A link with a leader learns of new members from it.
  if (link.has_leader()) return;
  for (const std::string& address : addresses) link.add_address(address);
}

void ShardLink::check_silence(Instant now, Duration timeout) {
  // A process that polls rarely has sent few requests, and may have read none of their answers.
  const Duration interval = now - std::exchange(check_time, now);
  if (interval > timeout / 4) message_time = std::min(now, message_time + interval - timeout / 4);
  if (link.take_partial_receipt()) message_time = now;
  if (!link.has_leader() || now - message_time < timeout) return;
  spdlog::warn("the leader of shard {} was silent for {} s; reconnecting", to_number(shard),
               to_seconds(timeout));
  link.reset_leader_connection();
}

std::vector<std::string> get_replica_addresses(const proto::WorldDefinition& definition,
                                               ShardId shard) {
  const auto& addresses = definition.districts(static_cast<int>(shard)).replica_addresses();
  return {addresses.begin(), addresses.end()};
}

}  // namespace nimbara
