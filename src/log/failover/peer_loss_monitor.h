// Starts ShardProber's rounds while the leader lacks gateways, nodes or other shards, and finds the
// follower that should lead instead.
#pragma once

#include "log/failover/peer_absence_detector.h"
#include "log/failover/shard_prober.h"
#include "log/peers/shard_links.h"
#include "log/pipeline/record_log.h"

namespace nimbara::shard {

class PeerLossMonitor {
 public:
  PeerLossMonitor(Environment& environment, const Authority& authority, const RecordLog& log,
                  ShardProber& prober)
      : environment_(environment), authority_(authority), log_(log), prober_(prober) {}

  void start_leadership();
  // `role` is Role::gateway or Role::simulation.
  void record_contact(Role role);
  // Call it in each poll of a leader.
  void poll(ShardLinks& links, Instant now);
  [[nodiscard]] LeaderSelector& get_selector() { return selector_; }

 private:
  void evaluate_probe(ShardLinks& links);
  void probe_missing_peers(const ShardLinks& links, Instant now);

  Environment& environment_;
  const Authority& authority_;
  const RecordLog& log_;
  ShardProber& prober_;
  PeerAbsenceDetector absence_detector_;
  LeaderSelector selector_{environment_};
  // Since the last poll. The time that the leader spends on other events is no absence.
  bool has_gateway_contact_ = false;
  bool has_node_contact_ = false;
  Instant next_reachability_check_time_;
};

}  // namespace nimbara::shard
