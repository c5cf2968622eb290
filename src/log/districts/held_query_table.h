// The attempts of TargetRequests that a leader can't decide yet.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/containers.h"
#include "core/ids.h"
#include "core/time.h"
#include "protocol/shard.pb.h"

namespace nimbara::shard {

struct HeldQuery {
  proto::TargetQuery query;
  ObjectId watched_object{};              // A change of it may let the next attempt get further.
  std::optional<ShardId> blocking_shard;  // The next shard of its route, which does not answer.
  Instant expiry_time;
};

// A held query has no effect but its reply, so a requester need not cancel it.
class HeldQueryTable {
 public:
  // Drops `held` if the table is full. Its requester then times out.
  void add_query(HeldQuery held);
  [[nodiscard]] bool is_empty() const { return queries_.empty(); }
  [[nodiscard]] Instant get_expiry_time() const {
    return expiry_times_.empty() ? Instant::max() : expiry_times_.begin()->first;
  }

  // These three remove the queries that they return.
  [[nodiscard]] std::vector<HeldQuery> take_expired_queries(Instant now);
  [[nodiscard]] std::vector<HeldQuery> take_blocked_queries(ShardId shard);
  using Filter = std::function<bool(const HeldQuery&)>;
  [[nodiscard]] std::vector<HeldQuery> take_watching_queries(ObjectId id, const Filter& filter);

 private:
  using Number = std::uint64_t;

  [[nodiscard]] HeldQuery take_query(Number number);

  HashMap<Number, HeldQuery> queries_;
  std::set<std::pair<Instant, Number>> expiry_times_;
  HashMap<ObjectId, std::set<Number>> watchers_;
  std::map<ShardId, std::set<Number>> blocked_numbers_;
  Number last_number_ = 0;
};

}  // namespace nimbara::shard
