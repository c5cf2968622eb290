// Measures whether a shard answers this gateway. Feed updates alone prove only one direction of the
// link, so it sends probes and times their answers. A probe is a request number, usually in a
// message with inputs, which the feed echoes after everything that the leader has applied.
#pragma once

#include <algorithm>
#include <functional>

#include "log_client/feed_subscription.h"

namespace nimbara::gateway {

class LogMonitor {
 public:
  // It calls `send_receipt` at intervals while updates arrive and a probe has no answer. Otherwise
  // the leader would take the missing probes for a broken link, and transfer its leadership.
  LogMonitor(FeedSubscription& subscription, std::function<void(Duration)> send_receipt,
             Instant now)
      : subscription_(subscription),
        send_receipt_(std::move(send_receipt)),
        answer_time_(now),
        confirmed_time_(now) {}

  // Call it in each poll, and at least every 50 ms. `own_work` is as much as this thread's work may
  // have delayed an answer.
  void check_probe(Instant now, Duration own_work = {});
  void record_update(Instant now);
  // Sends a probe as soon as possible, unless the confirmed time is `time` or later by then.
  void request_confirmation(Instant time) { requested_time_ = std::max(requested_time_, time); }
  // Requests an answer from the subscription. With `has_message` that costs no further message.
  void start_probe_if_due(Instant now, bool has_message);
  // The feed has reported everything that its leader had applied at this time.
  [[nodiscard]] Instant get_confirmed_time() const { return confirmed_time_; }
  // Returns that of the latest answered probe, without this thread's own work.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  // The log counts as unstable until some time after the new leader's first answer. The first
  // leader of a link is no change.
  void record_leader_change(Instant now);
  // Returns whether a new leader is still sending the gateways their snapshots. The wait is then no
  // fault of this gateway, and a client that left would only request more snapshots.
  [[nodiscard]] bool is_resuming(Instant now) const { return now < resumption_end_time_; }
  // Treats the first leader as a change too, for a gateway that has just started.
  void delay_stability() { is_leader_new_ = true; }
  // Returns whether probes wait behind a backlog of feed updates. A stall of the log does not
  // count.
  [[nodiscard]] bool is_lagging(Instant now) const;
  // Returns whether this thread has recently been slow to read the feed. If it lags without that,
  // the cause is a long or slow link.
  [[nodiscard]] bool has_recent_backlog(Instant now) const;
  // The time without an answer, up to the last poll that found no feed update. An answer that may
  // wait behind the gateway's own backlog is no sign of a failed link, so overload causes no
  // switch. Nor does the wait for a new leader's snapshot, while is_resuming.
  [[nodiscard]] std::uint32_t get_silence_ms() const;
  // Returns whether the silence is longer than in a healthy shard.
  [[nodiscard]] bool is_silent() const;
  // Returns whether it is silent, or has sent no update for several steps.
  [[nodiscard]] bool is_interrupted() const;
  // Returns whether the shard is silent although its updates still arrive.
  [[nodiscard]] bool is_only_receiving() const;
  // Returns whether the silence is longer than a leader change takes.
  [[nodiscard]] bool is_stalled() const;
  // Returns whether the answers have been uninterrupted for some time.
  [[nodiscard]] bool is_stable(Instant now) const;

 private:
  [[nodiscard]] Duration get_silence() const;

  FeedSubscription& subscription_;
  std::function<void(Duration)> send_receipt_;
  bool has_answer_ = false;
  bool is_leader_new_ = false;  // It has not answered yet.
  bool is_probe_pending_ = false;
  std::uint64_t probe_request_ = 0;
  Instant update_time_;
  bool has_new_update_ = false;  // Since the previous check_probe.
  Instant wait_start_time_;  // The later of the probe's send time and the end of a gap in the feed.
  Duration last_wait_{};
  Duration round_trip_{};
  Instant answer_time_;
  Instant probe_time_;
  Instant receipt_time_;
  Instant confirmed_time_;
  Instant requested_time_;
  Instant drained_time_;  // The time of the latest poll without a new update.
  Instant backlog_time_;  // The time of the latest update that long followed such a poll.
  Instant resumption_end_time_;
  Instant stable_time_;  // From this time on the answers count as uninterrupted.
};

}  // namespace nimbara::gateway
