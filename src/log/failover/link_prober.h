// Measures the round trips between the voters of a shard.
#pragma once

#include <map>

#include "core/lateness_monitor.h"
#include "log/failover/cpu_wait_meter.h"
#include "protocol/replica.pb.h"

namespace nimbara {

// Probes have their own connections and the same rate on every link, and a round trip excludes the
// work of both ends. So the leader's links can be compared with the followers' idle ones.
class LinkProber {
 public:
  using SendProbe = std::function<void(const std::string& address, const proto::LinkProbe& probe)>;

  LinkProber(Environment& environment, SendProbe send_probe);

  // `addresses` are those of the other voters.
  void set_peers(const std::vector<std::string>& addresses);
  void handle_probe(const std::string& address, const proto::LinkProbe& probe, Instant now);
  // Call it first in each Process::poll. Each probe is `report` with the prober's fields added.
  [[nodiscard]] Instant poll(const proto::LinkProbe& report, Instant now);

  // Returns the tail of the round trip to the nearest majority, or nullopt if too few peers answer.
  [[nodiscard]] std::optional<Duration> get_quorum_delay(Instant now) const;
  [[nodiscard]] Duration get_lateness() const { return monitor_.get_lateness(); }
  [[nodiscard]] double get_cpu_wait_share() const { return cpu_waits_.get_wait_share(); }

 private:
  struct Link {
    DelayWindow round_trips;
    Duration last_round_trip{};
    Instant receipt_time;  // Of the latest probe, as is the next.
    Instant send_time;
    // The peer's send time minus the local receipt time, of the probe to echo next.
    std::optional<std::int64_t> echo_offset_us;
  };

  [[nodiscard]] Duration get_send_work(Instant now) const;

  SendProbe send_probe_;
  LatenessMonitor monitor_;
  CpuWaitMeter cpu_waits_;
  std::map<std::string, Link> links_;
  Instant probe_time_;
  Instant stall_expiry_time_;    // The expiry of the last stall that this replica has seen.
  Instant request_expiry_time_;  // The expiry of the last LinkProbe.needs_high_rate.
  bool has_just_sent_ = false;
  // The work of the polls that sent probes, which are written after that work.
  DelayWindow send_work_;
};

}  // namespace nimbara
