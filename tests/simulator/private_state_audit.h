// Limits the time from the save of a balance or an inventory until its client has it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "authority/apply/authority.h"
#include "tools/history/history.h"

namespace nimbara {

class PrivateStateAudit {
 public:
  // `max_round_trip` is that between a gateway and a replica or a player.
  explicit PrivateStateAudit(Duration max_round_trip) : max_round_trip_(max_round_trip) {}

  // Call it when the first replica has applied a record.
  void record_entry(ShardId shard, const Authority& authority, Instant now);
  // No fault lasts beyond `time`. An earlier change counts as saved then.
  void set_start_time(Instant time) { start_time_ = time; }
  // Returns the time by which every change so far must have arrived.
  [[nodiscard]] Instant get_last_deadline() const;
  // Returns the first late change, or an empty string.
  [[nodiscard]] std::string check_client(const bench::ClientHistory& client) const;

 private:
  struct Version {
    Instant time;
    std::int64_t balance = 0;
    std::vector<ObjectId> items;
  };

  [[nodiscard]] Duration get_max_latency(bool has_new_session) const;

  Duration max_round_trip_;
  Instant start_time_;
  Instant last_change_time_;
  std::map<ObjectId, std::vector<Version>> versions_;  // By character.
  std::map<ObjectId, ShardId> shards_;
  std::multimap<ObjectId, Instant> arrival_times_;  // In another shard, oldest first.
};

}  // namespace nimbara
