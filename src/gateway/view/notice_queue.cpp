#include "gateway/view/notice_queue.h"

#include <algorithm>
#include <utility>

#include "protocol/codec/conversions.h"

namespace nimbara::gateway {
namespace {

constexpr Duration min_round_interval = 2ms;
// Each session is compared with each party. Those beyond this count wait for the next step.
constexpr std::size_t max_party_count = 128;

}  // namespace

void NoticeQueue::record_update(const proto::FeedUpdate& update) {
  if (update.batch().type() != proto::BATCH_ACTIONS) return;
  for (const proto::Object& object : update.upserts()) {
    if (round_.party_ids.size() == max_party_count) return;
    round_.party_ids.push_back(ObjectId{object.holder() != 0 ? object.holder() : object.id()});
    if (object.layers() != 0) round_.observed_poses.push_back(from_proto(object.pose()));
  }
}

Round NoticeQueue::start_round(Slot slot, bool includes_observers, Instant now) {
  next_round_time_ = now + min_round_interval;
  Round round = std::exchange(round_, {});
  round.type = Round::Type::notice;
  round.slot = slot;
  std::ranges::sort(round.party_ids);
  if (!includes_observers) round.observed_poses.clear();
  return round;
}

}  // namespace nimbara::gateway
