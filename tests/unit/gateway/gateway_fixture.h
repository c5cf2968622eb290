// Gateways and clients on a simulated network, around a FakeLog.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "auth/token.h"
#include "client.h"
#include "gateway/server/gateway.h"
#include "simulator/simulated_cluster.h"
#include "tests/unit/gateway/support/fake_log.h"

namespace nimbara {

// A client, and a record of what it reports. Fails the test if a tick does not rise.
struct Player final : ClientObserver {
  void handle_frame(const ViewFrame& frame) override;
  void handle_result(const proto::ActionResult& result) override {
    result_sequences.push_back(result.sequence());
  }
  void handle_connection_event(const ConnectionEvent& event) override { events.push_back(event); }

  [[nodiscard]] Client& get_client() const { return *host->get_process<Client>(); }
  // Runs `command` on the client's thread at the next event.
  void post_command(const std::function<void(Client&)>& command) const;
  [[nodiscard]] std::size_t count_events(ConnectionEvent::Type type) const;
  // SessionEndReason::none while the session lasts.
  [[nodiscard]] SessionEndReason get_end_reason() const;

  SimulatedHost* host = nullptr;
  std::vector<ConnectionEvent> events;
  std::vector<std::uint64_t> result_sequences;
  std::map<ObjectId, std::vector<ObjectUpdate>> updates;
  std::map<ObjectId, int> removal_counts;
  LogIndex last_index{};
  bool is_view_incomplete = false;  // As of the latest frame.
  std::function<void()> on_frame;   // Runs after each frame.
  Instant last_frame_time;
  Duration longest_frame_gap{};
};

class GatewayFixture : public testing::Test {
 protected:
  static constexpr const char* secret = "test secret";

  explicit GatewayFixture(std::uint64_t seed = 1);

  SimulatedHost& add_gateway(const GatewayLimits& limits = {});
  // With `is_advertised` it advertises the address that clients dial.
  SimulatedHost& start_gateway(GatewayOptions options, bool is_advertised);
  [[nodiscard]] std::string make_token(const std::string& account, Duration lifetime = 1h,
                                       bool is_privileged = false);
  // Without addresses, `options` gets those of all gateways.
  Player& start_player(ClientOptions options);
  // Registers the account, and waits for the login and, with several gateways, for the standby.
  Player& log_in(const std::string& account, const Pose& pose = make_pose(0, 0));
  void wait_for_login(const Player& player);
  [[nodiscard]] SimulatedHost& get_active_gateway(const Player& player) const;
  [[nodiscard]] FakeLog& get_log() const { return *log_host_.get_process<FakeLog>(); }

  std::deque<Player> players_;
  SimulatedCluster cluster_;
  SimulatedHost& log_host_;
  std::map<std::string, SimulatedHost*> gateways_;  // By the address that clients dial.
};

}  // namespace nimbara
