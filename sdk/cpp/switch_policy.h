// Decides when a session moves to its standby: after silence, or when its gateway advises it.
// docs/reference/protocol.md has the rules.
#pragma once

#include <optional>

#include "gateway_chooser.h"
#include "gateway_connection.h"

namespace nimbara::sdk {

enum class SwitchCause : std::uint8_t {
  closed,    // The active connection ended.
  silence,   // The gateway or its link to the log timed out.
  slow,      // The gateway is slower than its peers, and is evacuated.
  advice,    // Another gateway suits the character, or has less load.
  recovery,  // The client returns to the gateway that it left for one of the three faults.
};

// Returns the enumerator's name, which is the `detail` of ConnectionEvent::Type::switched.
[[nodiscard]] const char* get_cause_name(SwitchCause cause);

// `shard` is the character's.
class SwitchPolicy {
 public:
  SwitchPolicy(Environment& environment, GatewayChooser& chooser, Duration silence_timeout)
      : environment_(environment), chooser_(chooser), silence_timeout_(silence_timeout) {}

  // From when the client may follow the advice.
  [[nodiscard]] Instant get_move_time() const { return move_time_; }

  void set_poll_interval(Duration interval) { poll_interval_ = interval; }
  void forget_standby();
  // Spreads the dials that one change of the advice causes.
  void delay_move();
  // A slow link delivers messages far apart, and another gateway would not do better.
  void record_gap(Duration gap, Instant now);
  // Doubles the next timeout, so that overloaded gateways do not exchange their clients.
  void record_timeout(const GatewayConnection& active, Instant now);
  // The size of a first frame is the estimate for that of the next connection.
  void record_welcome(const GatewayConnection& active);
  void record_heartbeat(const proto::FromGateway::Heartbeat& heartbeat,
                        const GatewayConnection& standby, GatewayConnection& active,
                        std::uint32_t shard);
  // Returns the cause of a planned swap that is due. Call it after each message of `active`.
  [[nodiscard]] std::optional<SwitchCause> take_swap(const GatewayConnection& active);
  // Pings the standby while the active gateway makes no progress. Returns a time that is not after
  // `now` only if the client must switch.
  [[nodiscard]] Instant probe_standby(const GatewayConnection& active, GatewayConnection& standby,
                                      std::uint32_t shard, Instant now);

 private:
  struct StandbyState {
    bool is_probe_pending = false;
    std::optional<SwitchCause> due_swap;
    std::optional<Instant> good_time;  // Since when the standby has been ahead.
    Duration switch_delay{};           // From good_time.
    Instant first_lead_time;           // Its first progress after the active gateway's latest.
  };

  [[nodiscard]] Instant get_suspicion_time(const GatewayConnection& active, Instant now) const;
  [[nodiscard]] std::optional<SwitchCause> decide_swap(
      const proto::FromGateway::Heartbeat& heartbeat, const GatewayConnection& active,
      const GatewayConnection& standby) const;

  Environment& environment_;
  GatewayChooser& chooser_;
  Duration silence_timeout_;
  Duration poll_interval_{};
  StandbyState standby_;
  std::size_t welcome_byte_count_ = 0;
  Instant move_time_;
  Instant departure_time_;  // The client leaves no slow gateway earlier.
  Duration longest_gap_{};  // Between recent messages of the active connection.
  Instant longest_gap_expiry_time_;
  Instant shared_fault_end_time_;  // Until then, long gaps may not be due to the active gateway.
};

}  // namespace nimbara::sdk
