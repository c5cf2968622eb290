// Measures what this gateway adds to its clients' latency; see docs/internals/gateways.md.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "core/containers.h"
#include "core/lateness_monitor.h"
#include "gateway/balancing/cpu_share_meter.h"
#include "gateway/balancing/retransmission_monitor.h"
#include "gateway/balancing/round_trip_meter.h"
#include "gateway/proxy/link_proxy.h"

namespace nimbara::gateway {

// The extremes of the delay over the last half second.
struct DelayRange {
  Duration minimum{};
  Duration maximum{};
};

// The delay is the sum of the round trip to a shard's leader, the wait for a CPU, and what most
// clients' links have in excess of their own minimum.
class DelayMonitor {
 public:
  DelayMonitor(Environment& environment, const LinkProxy& links)
      : environment_(environment),
        links_(links),
        lateness_(environment),
        retransmissions_(dynamic_cast<SegmentCounter*>(&environment)) {}

  // Call it in each poll of a worker. Returns its next deadline.
  [[nodiscard]] Instant poll();
  // The load of the main thread limits the gateway like that of the worker.
  void set_main_cpu_share(double share) { main_cpu_share_ = share; }
  // All connections of `account` together count as much as one.
  void record_client_sample(const std::string& account, const RoundTripSample& sample, Instant now);
  void record_active_connection(const std::string& account, ConnectionId connection, Instant now) {
    retransmissions_.offer_connection(account, connection, now);
  }

  [[nodiscard]] DelayRange get_delays(ShardId shard) const;
  // Of this worker or the main thread, whichever is busier.
  [[nodiscard]] double get_cpu_share() const {
    return std::max(cpu_meter_.get_share(), main_cpu_share_);
  }
  [[nodiscard]] Duration get_lateness() const { return lateness_.get_lateness(); }
  // Judges a few seconds, so the pings of standby connections suffice.
  [[nodiscard]] bool is_lossy() const;
  // Returns whether the thread uses nearly all of a CPU now.
  [[nodiscard]] bool is_saturated() const;
  // Returns whether the gateway was recently saturated, or waits for a CPU.
  [[nodiscard]] bool is_overloaded() const;
  // Returns whether the thread's own work explains its delay.
  [[nodiscard]] bool is_slowed_by_load() const { return is_slowed_by_load_; }

 private:
  struct ShardDelays {
    void record_round_trip(Duration round_trip, Instant now);

    Instant confirmed_time;
    std::array<Duration, 4> latest_round_trips{};
    DelayWindow round_trips;
    Duration stall{};  // The latest long round trip, which counts in full toward the maximum.
    Instant stall_expiry_time;
    std::deque<Duration> totals;  // One per interval, oldest first.
    DelayRange range;
  };
  // The samples of the current interval.
  struct ClientSamples {
    std::vector<Duration> excesses;
    std::size_t trial_count = 0;  // With follows_timely_samples.
    std::size_t loss_count = 0;   // Counts the clients with losses among them.
  };
  struct AccountQuota {
    Instant next_sample_time;
    Instant next_loss_time;
  };

  void finish_interval(Instant now);
  [[nodiscard]] Duration take_client_delay();

  Environment& environment_;
  const LinkProxy& links_;
  LatenessMonitor lateness_;
  RetransmissionMonitor retransmissions_;
  std::map<ShardId, ShardDelays> shards_;
  ClientSamples client_samples_;
  HashMap<std::string, AccountQuota> account_quotas_;
  DelayWindow client_delays_;
  double recent_trial_count_ = 0;  // Both decay exponentially.
  double recent_loss_count_ = 0;
  Instant interval_start_time_;
  CpuShareMeter cpu_meter_;
  double main_cpu_share_ = 0;
  Instant busy_end_time_;
  Instant saturation_end_time_;
  bool is_slowed_by_load_ = false;
};

// Sets the delay fields of a Frame or a Heartbeat.
template <typename Message>
void write_delays(const DelayRange& range, Duration round_trip, Message& message) {
  message.set_min_delay_ms(static_cast<std::uint32_t>((range.minimum + round_trip) / 1ms));
  message.set_max_delay_ms(static_cast<std::uint32_t>((range.maximum + round_trip) / 1ms));
}

}  // namespace nimbara::gateway
