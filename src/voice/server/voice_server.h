// The role `nimbara voice`. docs/internals/voice.md describes it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/health_report.h"
#include "core/process.h"

namespace nimbara {

struct VoiceServerOptions {
  std::vector<std::string> replica_addresses;  // Of shard 0.
  std::string address;                         // Where players can reach this server.
  std::string peer_address;                    // Where other voice servers can.
};

class VoiceServer final : public Process {
 public:
  // `environment` accepts players, and `peer_environment` accepts other voice servers. Both run on
  // one thread.
  VoiceServer(Environment& environment, Environment& peer_environment, VoiceServerOptions options);
  ~VoiceServer() override;

  // Returns the Process of `peer_environment`.
  [[nodiscard]] Process& get_peer_process();
  [[nodiscard]] HealthReport report_health() const;

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view message) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override { is_finished_ = true; }
  [[nodiscard]] bool is_finished() const override { return is_finished_; }

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
  bool is_finished_ = false;
};

}  // namespace nimbara
