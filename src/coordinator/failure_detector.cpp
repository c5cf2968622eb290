#include "coordinator/failure_detector.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "coordinator/median.h"
#include "protocol/codec/heartbeat.h"

namespace nimbara::coordinator {
namespace {

constexpr std::uint32_t default_tick_hz = 20;
constexpr int heartbeat_gap_factor = 3;
// A session's longest gap is at least initial_gap until it has been measured.
constexpr Duration initial_gap = 135ms;
constexpr Duration measurement_duration = 5s;
// Three steps at the lowest clock rate.
constexpr int progress_timeout_step_count = 30;
// The nodes of one machine starve together. No successor can count as starved within this time.
constexpr Duration joint_starvation_duration = 900ms;
// After this time, the lateness of a replaced node has no sample from before its takeover.
constexpr Duration recovery_duration = 3s;
// A slow link shows about a second after the start of a grant.
constexpr Duration slow_grant_timeout = 2s;
// A node that needs less after slow_grant_timeout finishes within a failover's 5 s.
constexpr Duration min_remaining_grant_time = 2'500ms;
constexpr Duration slow_link_retention = 60s;
// A link shows its rate only during a grant. With more slow ones, the untested ones are suspect
// too.
constexpr std::size_t max_replaced_slow_link_count = 2;

}  // namespace

Duration get_step_duration(const ShardMetadata& metadata) {
  const std::uint32_t tick_hz = metadata.definition ? metadata.definition->tick_hz() : 0;
  return Duration{1s} / (tick_hz == 0 ? default_tick_hz : tick_hz);
}

FailureDetector::FailureDetector(const CoordinatorOptions& options, Instant now)
    : options_(options), last_advance_time_(now) {}

void FailureDetector::update_sessions(const ShardMetadata& metadata) {
  const bool is_first_update = !std::exchange(has_updated_sessions_, true);
  std::erase_if(sessions_, [&](const auto& entry) {
    const auto session = metadata.sessions.find(entry.first);
    return session == metadata.sessions.end() || session->second.is_closed();
  });
  for (const auto& [id, session] : metadata.sessions) {
    if (session.is_closed() || sessions_.contains(id)) continue;
    SessionHealth& health = sessions_[id];
    health.is_inherited = is_first_update;
    health.start_time = running_time_;
    health.last_heartbeat_time = running_time_;
    health.last_poll_time = running_time_;
    health.last_progress_time = running_time_;
    health.follows_starvation = starved_node_names_.erase(session.node_name()) != 0;
  }
}

void FailureDetector::handle_heartbeat(SessionId session, const proto::Heartbeat& heartbeat) {
  SessionHealth* health = find_health(session);
  if (health == nullptr) return;
  heartbeat_senders_.push_back(session);
  if (heartbeat.round_trip_us() != 0) {
    health->negated_round_trip.add_sample(running_time_,
                                          -std::chrono::microseconds{heartbeat.round_trip_us()});
  }
  if (!health->is_ready() && !heartbeat.is_loading() && !health->is_inherited)
    newly_ready_sessions_.push_back(session);
  health->heartbeat = heartbeat;
  health->activity.reset();
  health->last_poll_time = running_time_;
}

void FailureDetector::handle_activity(SessionId session, proto::BusyNotice::Activity activity,
                                      Duration cpu_wait) {
  SessionHealth* health = find_health(session);
  if (health == nullptr) return;
  heartbeat_senders_.push_back(session);
  health->activity = activity;
  health->starvation.record_cpu_wait(running_time_, cpu_wait);
  if (activity == proto::BusyNotice::ACTIVITY_RECEIVING) health->last_poll_time = running_time_;
}

// If every node is slow, a takeover would only send the objects again.
void FailureDetector::set_slow_receivers(const std::map<SessionId, Duration>& remaining_times,
                                         const ShardMetadata& metadata) {
  std::erase_if(slow_link_times_, [&](const auto& entry) {
    return running_time_ - entry.second > slow_link_retention;
  });
  for (auto& [id, health] : sessions_) {
    if (!remaining_times.contains(id)) {
      health.slow_grant_start_time.reset();
      continue;
    }
    health.slow_grant_start_time = health.slow_grant_start_time.value_or(running_time_);
    slow_link_times_[metadata.sessions.at(id).node_name()] = running_time_;
  }
  for (auto& [id, health] : sessions_) {
    if (health.failure ||
        running_time_ - health.slow_grant_start_time.value_or(running_time_) < slow_grant_timeout ||
        remaining_times.at(id) < min_remaining_grant_time ||
        slow_link_times_.size() > max_replaced_slow_link_count || !has_fast_receiver(metadata)) {
      continue;
    }
    spdlog::warn("session {} timed out: its grants wait for a slow link, and another node's don't",
                 to_number(id));
    health.failure = proto::Takeover::REASON_TIMEOUT;
  }
}

void FailureDetector::handle_disconnect(SessionId session) {
  SessionHealth* health = find_health(session);
  if (health != nullptr && !health->failure) health->failure = proto::Takeover::REASON_DISCONNECTED;
}

void FailureDetector::handle_record_proposed(SessionId session) {
  if (SessionHealth* health = find_health(session)) ++health->unapplied_record_count;
}

void FailureDetector::handle_record_applied(SessionId session) {
  SessionHealth* health = find_health(session);
  if (health == nullptr) return;
  if (health->unapplied_record_count > 0) --health->unapplied_record_count;
  health->last_progress_time = running_time_;
}

void FailureDetector::advance_time(Instant now) {
  // A longer interval is a pause of this process, during which it could not receive heartbeats.
  running_time_ += std::min(now - last_advance_time_, 2 * detection_interval);
  last_advance_time_ = now;
  for (const SessionId session : heartbeat_senders_) {
    SessionHealth* health = find_health(session);
    if (health == nullptr) continue;
    const bool is_first = health->last_heartbeat_time == health->start_time;
    if (!is_first) {
      const Duration gap = running_time_ - health->last_heartbeat_time;
      health->heartbeat_gap.add_sample(running_time_, gap);
      health->recent_stall.add_sample(running_time_, gap - node_heartbeat_interval);
    }
    health->last_heartbeat_time = running_time_;
  }
  heartbeat_senders_.clear();
}

Duration FailureDetector::check_timeouts(const ShardMetadata& metadata) {
  std::vector<Duration> gaps;
  gaps.reserve(sessions_.size());
  for (const auto& [id, health] : sessions_) gaps.push_back(health.get_longest_gap());
  const Duration median_gap = find_lower_median(gaps);
  HashSet<SessionId> area_owners;
  for (const auto& partition : metadata.map.partitions()) {
    area_owners.insert(SessionId{partition.session()});
  }
  const Duration progress_timeout = std::max(
      options_.progress_timeout, progress_timeout_step_count * get_step_duration(metadata));
  fail_replaced_sessions(metadata);
  if (!majority_attach_time_ && has_attached_majority()) majority_attach_time_ = running_time_;
  // All nodes may still be in the calls in which they have timed out.
  if (area_owners.empty()) progress_timeouts_.extend_series(running_time_);
  const bool is_uplink_congested = are_all_sessions_receiving();
  Duration interval = detection_interval;
  for (auto& [id, health] : sessions_) {
    const bool has_work = area_owners.contains(id) || (health.is_draining() && health.is_ready());
    // A node that waits for the log is not at fault.
    const bool is_receiving = health.activity == proto::BusyNotice::ACTIVITY_RECEIVING;
    const bool is_exempt = is_uplink_congested && is_receiving;
    if (!has_work || is_exempt || health.unapplied_record_count > 0)
      health.last_progress_time = running_time_;
    // A node that has lost its areas may still own objects, so only a joining one has no limit.
    const bool is_joining = !has_work && !health.is_ready();
    if (is_joining || is_exempt || !health.activity) health.receive_start_time = running_time_;
    if (health.failure) continue;
    const Duration heartbeat_age = running_time_ - health.last_heartbeat_time;
    const Duration progress_age = running_time_ - health.last_progress_time;
    Duration busy_duration = is_receiving ? running_time_ - health.receive_start_time : Duration{};
    if (health.activity == proto::BusyNotice::ACTIVITY_COMPUTING)
      busy_duration = running_time_ - health.last_poll_time;
    const Instant work_start_time = running_time_ - std::max(busy_duration, progress_age);
    const Duration heartbeat_timeout = get_heartbeat_timeout(
        health, median_gap, heartbeat_timeouts_.count_timeouts_before(health.last_heartbeat_time));
    const Duration busy_timeout =
        get_busy_timeout(is_only_failing_node(id, metadata)
                             ? 0
                             : progress_timeouts_.count_timeouts_before(work_start_time));
    const bool is_silent = heartbeat_age >= heartbeat_timeout;
    if (!is_silent && busy_duration <= busy_timeout &&
        progress_age <= std::max(progress_timeout, busy_timeout)) {
      interval = std::min(interval, heartbeat_timeout - heartbeat_age);
      if (busy_duration > options_.busy_timeout || progress_age > progress_timeout)
        progress_timeouts_.extend_series(running_time_);
      continue;
    }
    spdlog::warn("session {} timed out: last heartbeat {:.0f} ms ago, last record {:.0f} ms ago{}",
                 to_number(id), to_milliseconds(std::max(heartbeat_age, busy_duration)),
                 to_milliseconds(progress_age),
                 !is_silent && health.activity ? "; its node is busy" : "");
    health.failure = proto::Takeover::REASON_TIMEOUT;
    if (is_silent) {
      heartbeat_timeouts_.record_timeout(health.last_heartbeat_time, running_time_);
    } else {
      if (is_only_failing_node(id, metadata)) progress_timeouts_.end_series();
      progress_timeouts_.record_timeout(work_start_time, running_time_);
      timed_out_node_name_ = metadata.sessions.at(id).node_name();
    }
  }
  return interval;
}

void FailureDetector::check_starvation(const ShardMetadata& metadata,
                                       const std::function<bool(SessionId)>& has_work) {
  const auto is_waiting = [&](const auto& entry) {
    return entry.second.starvation.has_recent_wait(running_time_) && has_work(entry.first);
  };
  if (std::ranges::none_of(sessions_, is_waiting)) unstarved_time_ = running_time_;
  for (auto& [id, health] : sessions_) {
    if (health.failure || !health.starvation.is_starved(running_time_) || !has_work(id) ||
        !admit_starvation_takeover(metadata)) {
      continue;
    }
    spdlog::warn("session {} timed out: its node waits for a CPU, and another node does not",
                 to_number(id));
    health.failure = proto::Takeover::REASON_TIMEOUT;
    starved_node_names_.insert(metadata.sessions.at(id).node_name());
    hold_node_names_.insert(metadata.sessions.at(id).node_name());
  }
}

bool FailureDetector::has_attached_majority() const {
  int balance = 0;
  for (const auto& [id, health] : sessions_) {
    if (health.is_inherited) balance += health.heartbeat ? 1 : -1;
  }
  return balance > 0;
}

// This leader has seen no reset of a process that ended before its term, as in a restart of every
// process. The session of such a process has failed once a new one with its name is ready.
void FailureDetector::fail_replaced_sessions(const ShardMetadata& metadata) {
  for (const SessionId id : std::exchange(newly_ready_sessions_, {})) {
    const auto successor = metadata.sessions.find(id);
    if (successor == metadata.sessions.end()) continue;
    for (auto& [former_id, health] : sessions_) {
      if (!health.is_inherited || health.heartbeat || health.failure) continue;
      if (metadata.sessions.at(former_id).node_name() == successor->second.node_name())
        health.failure = proto::Takeover::REASON_DISCONNECTED;
    }
  }
}

SessionHealth* FailureDetector::find_health(SessionId session) {
  const auto entry = sessions_.find(session);
  return entry == sessions_.end() ? nullptr : &entry->second;
}

// The jitter of most other nodes predicts this one's, since they may share a machine or a network.
Duration FailureDetector::get_heartbeat_timeout(const SessionHealth& health, Duration median_gap,
                                                int previous_timeout_count) const {
  if (!health.heartbeat) {
    // All nodes learn of a new leader together, so one that lags behind most others has failed.
    if (majority_attach_time_ && health.is_inherited) {
      return std::min(options_.attach_timeout,
                      *majority_attach_time_ - health.start_time + options_.min_failure_timeout);
    }
    return options_.attach_timeout;
  }
  const bool is_measured = running_time_ - health.start_time >= measurement_duration;
  const Duration gap = std::max(
      {health.get_longest_gap(), median_gap, is_measured ? node_heartbeat_interval : initial_gap});
  const Duration jitter = gap - node_heartbeat_interval;
  const Duration timeout =
      std::max(options_.min_failure_timeout + jitter, heartbeat_gap_factor * gap);
  // One timeout is an ordinary failure. Each further one suggests that the work causes them.
  return std::min(timeout * (1 << std::max(previous_timeout_count - 1, 0)),
                  options_.max_failure_timeout);
}

// With the defaults 3, 4, 8 and 16 s, and so on: a successor that hangs too is replaced within 5 s.
Duration FailureDetector::get_busy_timeout(int previous_timeout_count) const {
  return std::max(options_.busy_timeout, options_.busy_timeout * (2 << previous_timeout_count) / 3);
}

// No other node has timed out since this one did, so the work was not the cause.
bool FailureDetector::is_only_failing_node(SessionId session, const ShardMetadata& metadata) const {
  const auto has_timed_out = [&](SessionId id) {
    return metadata.sessions.at(id).node_name() == timed_out_node_name_;
  };
  return sessions_.size() > 1 && has_timed_out(session) &&
         std::ranges::count_if(std::views::keys(sessions_), has_timed_out) == 1;
}

bool FailureDetector::has_fast_receiver(const ShardMetadata& metadata) const {
  return std::ranges::any_of(sessions_, [&](const auto& entry) {
    const SessionHealth& health = entry.second;
    return !health.failure && health.is_ready() && !health.is_draining() &&
           !has_slow_link(entry.first, metadata);
  });
}

// A heartbeat without round_trip_tail_us comes from a node that has too few samples of its
// lateness.
bool FailureDetector::has_unstarved_node() const {
  return std::ranges::any_of(std::views::values(sessions_), [&](const SessionHealth& health) {
    return !health.failure && health.is_ready() && !health.is_draining() &&
           !health.starvation.has_recent_wait(running_time_) &&
           health.heartbeat->round_trip_tail_us() != 0 &&
           1us * health.heartbeat->lateness_us() <= max_successor_lateness;
  });
}

// Nodes that stay late without their work show that the work was not the cause.
bool FailureDetector::are_replaced_nodes_late(const ShardMetadata& metadata) const {
  return std::ranges::all_of(hold_node_names_, [&](const std::string& name) {
    return std::ranges::any_of(sessions_, [&](const auto& entry) {
      const SessionHealth& health = entry.second;
      return metadata.sessions.at(entry.first).node_name() == name && health.follows_starvation &&
             health.heartbeat && !health.failure &&
             1us * health.heartbeat->lateness_us() > max_successor_lateness;
    });
  });
}

bool FailureDetector::admit_starvation_takeover(const ShardMetadata& metadata) {
  if (!has_unstarved_node()) return false;
  if (starvation_backoff_.is_holding(running_time_)) {
    if (running_time_ - starvation_time_ >= recovery_duration && are_replaced_nodes_late(metadata))
      starvation_time_ = running_time_;
    return running_time_ - starvation_time_ < joint_starvation_duration;
  }
  starvation_time_ = running_time_;
  hold_node_names_.clear();
  starvation_backoff_.start_hold(running_time_, starvation_backoff_.get_next_hold(unstarved_time_));
  return true;
}

// Then the leader's uplink or the amount of data is the cause, and no other node would be faster.
bool FailureDetector::are_all_sessions_receiving() const {
  const auto receiver_count = std::ranges::count_if(sessions_, [](const auto& entry) {
    return entry.second.activity == proto::BusyNotice::ACTIVITY_RECEIVING;
  });
  return receiver_count > 1 && receiver_count == std::ssize(sessions_);
}

}  // namespace nimbara::coordinator
