// The shard leader's failure handling and partition planning. Its decisions are log records, and
// each leader starts with a new Coordinator.
#pragma once

#include <optional>

#include "authority/apply/authority.h"
#include "coordinator/failure_detector.h"
#include "coordinator/isolated_node_detector.h"
#include "coordinator/load_sampler.h"
#include "coordinator/planner.h"
#include "coordinator/slow_node_detector.h"

namespace nimbara::coordinator {

class Coordinator {
 public:
  Coordinator(const Authority& authority, const CoordinatorOptions& options, Instant now);

  void handle_heartbeat(SessionId session, const proto::Heartbeat& heartbeat);
  // Call it for each heartbeat. `lacks_shard`: one of its silent_shards answers this leader.
  void record_shard_access(SessionId session, bool lacks_shard, Instant now);
  void handle_activity(SessionId session, proto::BusyNotice::Activity activity,
                       Duration cpu_wait = {}) {
    detector_.handle_activity(session, activity, cpu_wait);
  }
  void set_slow_receivers(const std::map<SessionId, Duration>& remaining_times) {
    detector_.set_slow_receivers(remaining_times, authority_.get_metadata());
  }
  void handle_disconnect(SessionId session);
  void handle_record_proposed(SessionId session) { detector_.handle_record_proposed(session); }
  // Call it for every applied record.
  void handle_applied(const proto::Record& record, const ApplyResult& result, Instant now);

  // Returns a change_map or takeover record to propose; no other follows until it is applied.
  [[nodiscard]] std::optional<proto::Record> poll(Instant now);
  [[nodiscard]] Instant get_next_poll_time() const { return next_poll_time_; }

  // Returns nullptr unless the session is open.
  [[nodiscard]] const SessionHealth* find_health(SessionId session) const;
  [[nodiscard]] const proto::PartitionLoad* find_load(
      const proto::PartitionMap::Partition& partition) const;
  [[nodiscard]] const std::set<SessionId>& get_isolated_sessions() const {
    return isolated_nodes_.get_sessions();
  }
  void describe_slow_machines(proto::Status& status) const;

 private:
  struct Roster {
    std::vector<SessionId> receivers;  // Live; draining only if all live nodes are.
    HashSet<SessionId> departing;      // Closed, failed, draining or isolated.
    std::set<SessionId> isolated;      // Receivers that leave only the borders. Never all.
    bool has_unconfirmed = false;      // A session has not sent this leader a heartbeat yet.
  };
  struct PartitionAge {
    Region region;
    Instant change_time;
  };

  [[nodiscard]] std::optional<proto::Record> decide_record(Instant now);
  [[nodiscard]] Roster make_roster() const;
  void exclude_isolated_nodes(Roster& roster) const;
  [[nodiscard]] std::optional<proto::Takeover> find_ended_session(const Roster& roster) const;
  [[nodiscard]] std::optional<proto::Record> vacate_areas(const Roster& roster,
                                                          std::optional<proto::Takeover> takeover,
                                                          Instant now);
  [[nodiscard]] std::optional<proto::Record> plan_changes(const Roster& roster, Instant now);
  [[nodiscard]] std::optional<proto::Record> plan_border_changes(const Roster& roster,
                                                                 Layout& layout) const;
  [[nodiscard]] bool is_join_in_progress(Instant now) const;

  [[nodiscard]] Layout make_layout(const Roster& roster, Instant now,
                                   bool avoids_slow_links = false);
  void add_receivers(const Roster& roster, bool avoids_slow_links, Layout& layout);
  void set_step_cost(const proto::PartitionLoad& load, Leaf& leaf) const;
  void restart_sampling();
  void handle_map_change(Instant now);

  const Authority& authority_;
  CoordinatorOptions options_;
  FailureDetector detector_;
  SlowNodeDetector slow_nodes_;
  IsolatedNodeDetector isolated_nodes_;
  Planner planner_;
  LoadSampler load_sampler_;
  HashMap<PartitionId, PartitionAge> partition_ages_;
  bool is_sample_consumed_ = false;
  bool is_record_pending_ = false;
  Instant next_poll_time_;
  Instant next_sample_time_;
  Instant retry_time_;
  std::optional<Instant> last_join_time_;
  Instant first_join_time_;  // The start of the joins that followed each other within join_delay.
};

}  // namespace nimbara::coordinator
