// The gateway role: terminates players' connections. docs/reference/protocol.md describes its
// protocol.
#pragma once

#include <memory>

#include "core/health_report.h"
#include "core/process.h"
#include "gateway/connection/gateway_options.h"

namespace nimbara {

// Its Environment listens for WebSocket connections, which arrive with Role::player.
class Gateway final : public Process {
 public:
  Gateway(Environment& environment, GatewayOptions options);
  ~Gateway() override;

  // Returns the number of logged-in players whose active connection ends here. With several
  // workers, it is that of their latest reports.
  [[nodiscard]] std::size_t get_session_count() const;
  [[nodiscard]] HealthReport report_health();

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view message) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  // Tells every client to switch to another gateway, and closes its connection.
  void request_shutdown() override;
  [[nodiscard]] bool is_finished() const override;

 private:
  struct Server;
  std::unique_ptr<Server> server_;
};

}  // namespace nimbara
