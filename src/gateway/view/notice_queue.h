// The actions that were saved since the latest round, which notices show before the next step.
#pragma once

#include "gateway/view/round.h"
#include "protocol/peer.pb.h"

namespace nimbara::gateway {

class NoticeQueue {
 public:
  void record_update(const proto::FeedUpdate& update);
  // A complete round shows everything.
  void clear_notices() { round_ = {}; }

  [[nodiscard]] Instant get_deadline() const {
    return round_.party_ids.empty() ? Instant::max() : next_round_time_;
  }
  [[nodiscard]] Round start_round(Slot slot, bool includes_observers, Instant now);

 private:
  Round round_;
  Instant next_round_time_;
};

}  // namespace nimbara::gateway
