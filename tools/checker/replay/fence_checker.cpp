#include "tools/checker/replay/fence_checker.h"

#include <algorithm>

namespace nimbara::bench {

using enum Promise;

void FenceChecker::check_fences(const proto::Batch& batch, SessionId session) {
  state_.fenced_objects.clear();
  for (const proto::Fence& fence : batch.fences()) {
    const ObjectNumber number = state_.find_present_object(fence.object());
    if (number == no_object) {
      const ObjectNumber known = state_.timeline.find_object(ObjectId{fence.object()});
      if (known != no_object && state_.objects[known].details->is_present) {
        check_grant(known, session, Epoch{fence.epoch()});  // It has left this shard.
      }
      state_.report({complete_log}, "a fence names unknown object {}", fence.object());
      continue;
    }
    check_grant(number, session, Epoch{fence.epoch()});
    check_tick(number);
    state_.fenced_objects.insert(number);
  }
}

void FenceChecker::check_grant(ObjectNumber number, SessionId session, Epoch epoch) {
  const ReplayedObject& object = state_.objects[number];
  if (object.session == session && object.epoch == epoch) [[likely]] {
    return;
  }
  const std::vector<SavedGrant>& grants = state_.timeline.objects[number].grants;
  const bool was_owner = std::ranges::find(grants, session, &SavedGrant::session) != grants.end();
  const Promise second_promise =
      object.epoch == epoch ? epoch_order : (was_owner ? atomic_handoff : complete_log);
  state_.report({write_fencing, second_promise},
                "session {} wrote object {} at epoch {}, but its grant is session {} at epoch {}",
                session, state_.get_id(number), epoch, object.session, object.epoch);
}

void FenceChecker::check_tick(ObjectNumber number) {
  const Tick tick = state_.timeline.batches.back().tick;
  if (tick <= state_.objects[number].tick) [[unlikely]] {
    state_.report({tick_order}, "object {} is written at tick {} after tick {}",
                  state_.get_id(number), tick, state_.objects[number].tick);
  }
}

}  // namespace nimbara::bench
