// Decides when a session moves to its standby: after silence, away from a slow gateway, on advice,
// or to even out the load. docs/reference/protocol.md has the rules.
#pragma once

#include <optional>

#include "gateway_chooser.h"
#include "gateway_connection.h"

namespace nimbara::sdk {

enum class SwitchCause : std::uint8_t {
  closed,         // The active connection ended.
  silence,        // The gateway or its link to the log timed out.
  slow,           // The standby has a lower delay.
  advice,         // The character's area has another gateway.
  recovery,       // The client returns to the gateway that it left for one of the three faults.
  session_count,  // Without advice, the standby has fewer sessions.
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
  // Spreads the moves that one change of the advice causes.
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
  // A switch away from a slow gateway, unless its delay falls to `threshold` by `time`.
  struct Departure {
    Instant time;
    Duration threshold{};
  };
  struct StandbyState {
    bool is_probe_pending = false;
    bool is_swap_due = false;
    std::optional<Instant> good_time;  // Since when the standby has been ahead.
    Duration switch_delay{};           // From good_time.
    std::optional<Departure> departure;
    Instant first_lead_time;  // Its first progress after the active gateway's latest.
  };

  [[nodiscard]] Instant get_suspicion_time(const GatewayConnection& active, Instant now) const;
  void plan_departure(const GatewayConnection& active, const GatewayConnection& standby);
  [[nodiscard]] bool decide_rebalancing(const GatewayConnection& active,
                                        const GatewayConnection& standby);

  Environment& environment_;
  GatewayChooser& chooser_;
  Instant standby_search_end_time_;  // Until then, a slow standby of a slow gateway is replaced.
  Duration silence_timeout_;
  Duration poll_interval_{};
  StandbyState standby_;
  std::size_t welcome_byte_count_ = 0;
  Instant move_time_;
  Instant rebalancing_time_;  // The time of the next decision.
  Instant departure_time_;    // No departure is planned earlier.
  Duration departure_interval_{};
  Duration longest_gap_{};  // Between recent messages of the active connection.
  Instant longest_gap_expiry_time_;
  Instant shared_fault_end_time_;  // Until then, long gaps may not be due to the active gateway.
};

}  // namespace nimbara::sdk
