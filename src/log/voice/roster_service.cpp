#include "log/voice/roster_service.h"

#include <fmt/core.h>

#include "protocol/codec/addresses.h"

namespace nimbara::shard {
namespace {

// All voice servers share each scan, so their number hardly adds to the leader's work.
constexpr Duration scan_interval = 100ms;
constexpr Duration scan_budget_per_poll = 200us;
constexpr Duration report_lifetime = 3s;
constexpr std::size_t max_voice_server_count = 64;

}  // namespace

void RosterService::handle_request(ConnectionId connection, const std::string& bytes) {
  proto::RosterRequest request;
  if (!request.ParseFromString(bytes) ||
      std::max(request.report().address().size(), request.report().peer_address().size()) >
          max_gateway_address_byte_count) {
    return peers_.refuse(
        connection, fmt::format("a RosterRequest is malformed, or has an address of over {} bytes",
                                max_gateway_address_byte_count));
  }
  if (!servers_.contains(connection) && servers_.size() >= max_voice_server_count) {
    return peers_.refuse(
        connection,
        fmt::format("the city has reached its limit of {} voice servers", max_voice_server_count));
  }
  Server& server = servers_[connection];
  server = {.report = request.report(), .request_time = environment_.get_time()};
  server.report.set_credential_name(peers_.find_peer(connection)->identity.credential_name);
  if (!request.needs_members()) return send_reply(connection, {});
  server.known_version = request.known_version();
}

Instant RosterService::poll(Instant now) {
  if (!scanner_.is_scanning()) {
    if (std::ranges::none_of(
            servers_, [](const auto& entry) { return entry.second.known_version.has_value(); })) {
      return Instant::max();
    }
    if (now < next_scan_time_) return next_scan_time_;
    next_scan_time_ = now + scan_interval;
    scanner_.start_scan();
  }
  const Instant end_time = environment_.get_time() + scan_budget_per_poll;
  scanner_.advance_scan(now);
  while (scanner_.is_scanning() && environment_.get_time() < end_time) scanner_.advance_scan(now);
  if (scanner_.is_scanning()) return now;
  for (auto& [connection, server] : servers_) {
    if (!server.known_version) continue;
    proto::RosterReply reply;
    scanner_.write_reply(*server.known_version, reply);
    server.known_version.reset();
    send_reply(connection, std::move(reply));
  }
  return Instant::max();
}

void RosterService::describe_servers(proto::Status& status) const {
  for (const proto::VoiceServerReport* report : list_reports()) {
    proto::Status::VoiceServer& server = *status.add_voice_servers();
    server.set_address(report->address());
    server.set_player_count(report->player_count());
    server.set_speaker_count(report->speaker_count());
  }
}

std::vector<const proto::VoiceServerReport*> RosterService::list_reports() const {
  std::vector<const proto::VoiceServerReport*> reports;
  for (const auto& [connection, server] : servers_) {
    if (environment_.get_time() - server.request_time < report_lifetime)
      reports.push_back(&server.report);
  }
  return reports;
}

void RosterService::send_reply(ConnectionId connection, proto::RosterReply reply) {
  for (const proto::VoiceServerReport* report : list_reports()) *reply.add_servers() = *report;
  *reply.mutable_districts() = authority_.get_metadata().definition->districts();
  proto::FromReplica message;
  message.set_roster_reply(reply.SerializeAsString());
  peers_.send(connection, message);
}

}  // namespace nimbara::shard
