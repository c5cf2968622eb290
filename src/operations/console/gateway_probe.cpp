#include "operations/console/gateway_probe.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "auth/token.h"
#include "net/event_loop.h"
#include "protocol/codec/client_rows.h"

namespace nimbara::console {
namespace {

constexpr Duration probe_timeout = 2s;

class GatewayProbe final : public Process {
 public:
  GatewayProbe(Environment& environment, std::vector<GatewayStatus>& statuses,
               const std::string& token_secret, std::optional<ShardId> shard)
      : environment_(environment),
        deadline_(environment.get_time() + probe_timeout),
        shard_(shard) {
    // A gateway limits an account's connections, and many probes of a shard may overlap.
    const char* account = shard ? "console:shard-probe" : "console:probe";
    proto::ToGateway::Hello& hello = *hello_.mutable_hello();
    hello.set_protocol_version(client_protocol_version);
    hello.set_token(
        sign_token({account, environment.get_wall_time() + own_token_lifetime}, token_secret));
    hello.mutable_session();
    for (GatewayStatus& status : statuses) undialled_statuses_.push_back(&status);
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& /*peer*/) override {
    environment_.send(connection, hello_.SerializeAsString());
  }

  void handle_message(ConnectionId connection, std::string_view bytes) override {
    proto::FromGateway message;
    const bool has_heartbeat =
        message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
        message.has_heartbeat();
    if (has_heartbeat && shard_ && pinged_connections_.insert(connection).second) {
      proto::ToGateway ping;
      ping.mutable_ping()->set_shard(to_number(*shard_));
      environment_.send(connection, ping.SerializeAsString());
      return;
    }
    GatewayStatus& status = *pending_statuses_.extract(connection).mapped();
    environment_.close(connection);
    if (has_heartbeat) {
      status.heartbeat = message.heartbeat();
    } else if (message.close().detail() == expired_token_reason) {
      status.error = fmt::format(
          "refuses the console's tokens, because its clock is over {} min ahead of the console's",
          own_token_lifetime / 1min);
    } else {
      status.error = "refuses connections: " + message.close().detail();
    }
  }

  void handle_disconnect(ConnectionId connection) override {
    pending_statuses_.extract(connection).mapped()->error = "unreachable";
  }

  Instant poll() override {
    for (GatewayStatus* status : std::exchange(undialled_statuses_, {})) {
      pending_statuses_[environment_.dial(status->address)] = status;
    }
    if (environment_.get_time() >= deadline_) request_shutdown();
    return deadline_;
  }

  void request_shutdown() override {
    for (const auto& [connection, status] : pending_statuses_) status->error = "not answering";
    pending_statuses_.clear();
  }
  [[nodiscard]] bool is_finished() const override {
    return undialled_statuses_.empty() && pending_statuses_.empty();
  }

 private:
  Environment& environment_;
  Instant deadline_;
  std::optional<ShardId> shard_;  // If set, the result is the heartbeat that answers its ping.
  std::set<ConnectionId> pinged_connections_;
  proto::ToGateway hello_;
  std::vector<GatewayStatus*> undialled_statuses_;
  std::map<ConnectionId, GatewayStatus*> pending_statuses_;
};

std::vector<GatewayStatus> run_probe(const std::vector<std::string>& addresses,
                                     const std::string& token_secret,
                                     std::optional<ShardId> shard) {
  std::vector<GatewayStatus> statuses;
  statuses.reserve(addresses.size());
  for (const std::string& address : addresses) statuses.push_back({address});
  net::EventLoop loop;
  net::Host& host = loop.add_host();
  GatewayProbe probe(host, statuses, token_secret, shard);
  host.start(probe);
  loop.run();
  return statuses;
}

}  // namespace

std::vector<GatewayStatus> probe_gateways(const std::vector<std::string>& addresses,
                                          const std::string& token_secret) {
  return run_probe(addresses, token_secret, std::nullopt);
}

bool probe_shard(const std::vector<std::string>& addresses, const std::string& token_secret,
                 ShardId shard) {
  return std::ranges::any_of(run_probe(addresses, token_secret, shard),
                             [](const GatewayStatus& status) {
                               return status.heartbeat && status.heartbeat->is_log_stable();
                             });
}

}  // namespace nimbara::console
