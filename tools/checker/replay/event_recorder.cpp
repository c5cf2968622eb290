#include "tools/checker/replay/event_recorder.h"

#include <algorithm>
#include <utility>

#include "tools/history/history.h"

namespace nimbara::bench {

void EventRecorder::record_events(const proto::Batch& batch) {
  std::uint32_t event_count = 0;
  std::map<ObjectId, std::vector<proto::Pose>> poses;  // During the current transaction.
  const auto is_deleted = [&](ObjectId id) {
    return std::ranges::any_of(batch.transactions(), [&](const proto::Transaction& transaction) {
      return std::ranges::any_of(transaction.operations(), [&](const proto::Operation& operation) {
        return ObjectId{operation.delete_object().object()} == id;
      });
    });
  };
  for (const proto::Transaction& transaction : batch.transactions()) {
    for (const proto::Operation& operation : transaction.operations()) {
      const proto::Operation::Update& update = operation.update();
      if (update.has_pose()) poses[ObjectId{update.object()}].push_back(update.pose());
    }
    for (const proto::MembershipChange& change : transaction.membership_changes()) {
      SavedMembershipChange& saved = state_.timeline.membership_changes[{
          ObjectId{change.character()}, change.channel()}][change.version().number()];
      saved = {state_.shard->id, state_.batch_number, event_count + change.event_count(),
               change.is_member()};
      constexpr std::uint64_t log_index_mask = (std::uint64_t{1} << 44U) - 1;
      for (const std::uint64_t index : change.version().barrier_indexes())
        saved.barrier_indexes.push_back(index & log_index_mask);
    }
    const ObjectId actor{transaction.actor()};
    for (proto::Event event : transaction.events()) {
      const std::uint32_t position = event_count++;
      if (event.audience_case() == proto::Event::AUDIENCE_NOT_SET) continue;
      proto::Value payload;
      if (!payload.ParseFromString(std::exchange(*event.mutable_payload(), {}))) payload.Clear();
      const std::uint32_t hash =
          hash_event_content(actor, event.name(), payload.SerializeAsString(), event.channel());
      state_.timeline.events.push_back({state_.shard->id, state_.batch_number, position, hash,
                                        actor, transaction.action_sequence(), std::move(event)});
      SavedEvent& saved = state_.timeline.events.back();
      if (!saved.event.has_area()) continue;
      const proto::Event::Area& area = saved.event.area();
      const auto is_inside = [&](const proto::Pose& pose) {
        return pose.instance() == area.instance() &&
               get_distance(read_vector(pose.position()), read_vector(area.center())) <=
                   area.radius();
      };
      for (const auto& [id, root_poses] : poses) {
        if (std::ranges::none_of(root_poses, is_inside)) continue;
        saved.placed_ids.push_back(id);
        saved.has_borrowed_receiver |=
            state_.find_present_object(to_number(id)) == no_object && !is_deleted(id);
      }
    }
    for (const proto::Operation& operation : transaction.operations()) {
      if (!operation.update().has_pose()) continue;
      std::vector<proto::Pose>& root_poses = poses[ObjectId{operation.update().object()}];
      root_poses.erase(root_poses.begin(), root_poses.end() - 1);
    }
  }
}

}  // namespace nimbara::bench
