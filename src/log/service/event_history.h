// Recent splits, merges, moves, takeovers, session starts and rejections, and running totals.
#pragma once

#include <deque>
#include <string>

#include "authority/authority.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

class EventHistory {
 public:
  explicit EventHistory(const Authority& authority) : authority_(authority) {
    handle_state_replaced();
  }

  void handle_applied(LogIndex index, const proto::Record& record, const ApplyResult& result,
                      bool is_logged);
  void handle_state_replaced() { previous_map_ = authority_.get_metadata().map; }
  // Sets the totals and the events above `after_index`.
  void describe_events(LogIndex after_index, proto::Status& status) const;

 private:
  const Authority& authority_;
  proto::PartitionMap previous_map_;
  std::deque<proto::Status::Event> events_;
  std::uint64_t state_change_count_ = 0;
  std::uint64_t handoff_count_ = 0;
  std::uint64_t failover_count_ = 0;
  std::uint64_t rejected_batch_count_ = 0;
};

}  // namespace nimbara::shard
