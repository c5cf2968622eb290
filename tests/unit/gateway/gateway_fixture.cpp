#include "tests/unit/gateway/gateway_fixture.h"

#include <fmt/core.h>

namespace nimbara {

void Player::handle_frame(const ViewFrame& frame) {
  EXPECT_GE(frame.index, std::exchange(last_index, frame.index));
  const Instant now = host->get_time();
  if (last_frame_time != Instant{}) {
    longest_frame_gap = std::max(longest_frame_gap, now - last_frame_time);
  }
  last_frame_time = now;
  for (const ObjectId id : frame.removals) ++removal_counts[id];
  for (const ObjectUpdate& update : frame.updates) {
    std::vector<ObjectUpdate>& history = updates[update.id];
    if (!history.empty()) {
      EXPECT_GE(update.tick,
                update.is_entry ? history.back().tick : get_successor(history.back().tick));
    }
    history.push_back(update);
  }
  is_view_incomplete = frame.is_view_incomplete;
  if (on_frame) on_frame();
}

void Player::post_command(const std::function<void(Client&)>& command) const {
  host->post([this, command] { command(get_client()); });
}

std::size_t Player::count_events(ConnectionEvent::Type type) const {
  return std::ranges::count(events, type, &ConnectionEvent::type);
}

SessionEndReason Player::get_end_reason() const {
  return events.empty() ? SessionEndReason::none : events.back().end_reason;
}

GatewayFixture::GatewayFixture(std::uint64_t seed)
    : cluster_(seed), log_host_(cluster_.add_host("log:1", Role::replica)) {
  log_host_.start([](Environment& environment) { return std::make_unique<FakeLog>(environment); });
  cluster_.run_for(1ms);
}

SimulatedHost& GatewayFixture::add_gateway(const GatewayLimits& limits) {
  return start_gateway({.replica_addresses = {"log:1"}, .limits = limits}, /*is_advertised=*/false);
}

SimulatedHost& GatewayFixture::start_gateway(GatewayOptions options, bool is_advertised) {
  const std::string address = fmt::format("gateway:{}", gateways_.size() + 1);
  SimulatedHost& host = cluster_.add_host(address, Role::gateway);
  options.token_secret = secret;
  if (is_advertised) options.advertised_address = "ws://" + address;
  host.start([options](Environment& environment) {
    return std::make_unique<Gateway>(environment, options);
  });
  gateways_["ws://" + address] = &host;
  return host;
}

std::string GatewayFixture::make_token(const std::string& account, Duration lifetime,
                                       bool is_privileged) {
  return sign_token({account, log_host_.get_wall_time() + lifetime, is_privileged}, secret);
}

Player& GatewayFixture::start_player(ClientOptions options) {
  if (options.gateway_addresses.empty()) {
    for (const auto& [address, host] : gateways_) options.gateway_addresses.push_back(address);
  }
  Player& player = players_.emplace_back();
  player.host = &cluster_.add_host(fmt::format("player:{}", players_.size()), Role::player);
  player.host->start([options, &player](Environment& environment) {
    return std::make_unique<Client>(environment, options, player);
  });
  return player;
}

Player& GatewayFixture::log_in(const std::string& account, const Pose& pose) {
  get_log().add_account(account, pose);
  Player& player = start_player({.token = make_token(account)});
  wait_for_login(player);
  return player;
}

void GatewayFixture::wait_for_login(const Player& player) {
  const auto type = gateways_.size() > 1 ? ConnectionEvent::Type::standby_ready
                                         : ConnectionEvent::Type::logged_in;
  ASSERT_TRUE(cluster_.run_until([&] { return player.count_events(type) > 0; }, 5s));
}

SimulatedHost& GatewayFixture::get_active_gateway(const Player& player) const {
  return *gateways_.at(player.get_client().get_active_address());
}

}  // namespace nimbara
