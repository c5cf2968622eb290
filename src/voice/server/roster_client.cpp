#include "voice/server/roster_client.h"

#include <spdlog/spdlog.h>

namespace nimbara::voice {
namespace {

constexpr Duration idle_request_interval = 500ms;
constexpr Duration link_check_interval = 250ms;
constexpr ShardLinkTimeouts link_timeouts{.idle_timeout = 10s, .silence_timeout = 3s};

}  // namespace

RosterClient::RosterClient(Environment& environment,
                           const std::vector<std::string>& replica_addresses)
    : environment_(environment), links_(environment, link_timeouts) {
  Link& link = links_.get_links()
                   .try_emplace(ShardId{}, environment, ShardId{}, replica_addresses)
                   .first->second;
  link.is_permanent = true;
  link.link.set_expected_shard(ShardId{});
}

void RosterClient::handle_message(ConnectionId connection, std::string_view bytes) {
  Link* link = links_.find_link(connection);
  if (link == nullptr) return;
  const Instant now = environment_.get_time();
  const ShardLink::Receipt receipt = link->receive_message(connection, bytes, now);
  if (receipt.has_leader_changed) {
    link->is_waiting = false;
    link->known_version = 0;
  }
  if (!receipt.message || !receipt.message->has_roster_reply() || !link->is_waiting) return;
  proto::RosterReply reply;
  if (reply.ParseFromString(receipt.message->roster_reply()))
    return handle_reply(*link, reply, now);
  spdlog::warn("the leader of shard {} sent a malformed RosterReply", to_number(link->shard));
  link->link.reset_leader_connection();
}

void RosterClient::handle_reply(Link& link, const proto::RosterReply& reply, Instant now) {
  link.is_waiting = false;
  // A new leader lists only the servers that have reached it, so absence removes none.
  for (const proto::VoiceServerReport& report : reply.servers())
    servers_[report.peer_address()] = {report, now + roster_lifetime};
  const bool is_complete = roster_.apply_reply(link.shard, reply, link.request_time);
  link.known_version = is_complete ? reply.version() : 0;
  if (link.shard != ShardId{}) return;
  proto::WorldDefinition layout;
  *layout.mutable_districts() = reply.districts();
  if (layout.SerializeAsString() != links_.get_layout().SerializeAsString())
    links_.install_layout(layout);
}

Instant RosterClient::poll(const proto::VoiceServerReport& report, bool has_connections) {
  const Instant now = environment_.get_time();
  roster_.remove_expired_shards(now);
  std::erase_if(servers_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  for (const proto::District& district : links_.get_layout().districts())
    links_.open_link(ShardId{district.shard()});
  links_.check_links(now);
  // A spare server keeps the roster too, so that it admits a failed server's players at once.
  const bool needs_members =
      has_connections || std::ranges::any_of(servers_, [](const auto& entry) {
        return entry.second.report.player_count() > 0;
      });
  for (auto& [shard, link] : links_.get_links()) {
    if (link.is_waiting || !link.link.has_leader()) continue;
    if (!needs_members && now - link.request_time < idle_request_interval) continue;
    proto::RosterRequest request;
    *request.mutable_report() = report;
    request.set_needs_members(needs_members);
    request.set_known_version(roster_.has_shard(shard) ? link.known_version : 0);
    proto::ToReplica message;
    message.set_roster_request(request.SerializeAsString());
    link.link.send(message);
    link.is_waiting = true;
    link.request_time = now;
  }
  return std::min(links_.poll(), now + link_check_interval);
}

std::optional<ShardId> RosterClient::find_silent_shard() const {
  for (const auto& [shard, link] : links_.get_links()) {
    if (!roster_.has_shard(shard)) return shard;
  }
  return std::nullopt;
}

}  // namespace nimbara::voice
