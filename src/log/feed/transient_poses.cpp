#include "log/feed/transient_poses.h"

#include <algorithm>

#include "core/containers.h"
#include "protocol/codec/conversions.h"

namespace nimbara::shard {

std::vector<ObjectId> TransientPoses::find_receivers(const proto::Event& event,
                                                     int transaction_index) {
  if (!event.has_area()) return {};
  if (!intervals_) intervals_ = collect_intervals();
  const Vector3 center = from_proto(event.area().center());
  std::vector<ObjectId> ids;
  for (const Interval& interval : *intervals_) {
    if (interval.first_transaction_index > transaction_index) break;
    if (interval.last_transaction_index >= transaction_index &&
        interval.pose.instance == InstanceId{event.area().instance()} &&
        get_distance(interval.pose.position, center) <= event.area().radius()) {
      ids.push_back(interval.id);
    }
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

std::vector<TransientPoses::Interval> TransientPoses::collect_intervals() const {
  const int end_index = batch_.transactions_size();
  std::vector<Interval> intervals;
  HashMap<ObjectId, std::size_t> latest_indexes;  // Into `intervals`.
  HashSet<ObjectId> deleted_ids;
  const auto add_pose = [&](ObjectId id, const Pose& pose, int transaction_index) {
    const Object* object = store_.find(id);
    if (object != nullptr && !object->data->has_input()) return;
    if (const auto entry = latest_indexes.find(id); entry != latest_indexes.end()) {
      Interval& latest = intervals[entry->second];
      if (latest.pose.instance == pose.instance && latest.pose.position == pose.position) return;
      latest.last_transaction_index = transaction_index;
    }
    latest_indexes[id] = intervals.size();
    intervals.push_back({id, pose, transaction_index, end_index});
  };
  for (int index = 0; index < end_index; ++index) {
    for (const proto::Operation& operation : batch_.transactions(index).operations()) {
      const proto::Operation::Update& update = operation.update();
      if (update.has_pose()) add_pose(ObjectId{update.object()}, from_proto(update.pose()), index);
      if (operation.has_delete_object())
        deleted_ids.insert(ObjectId{operation.delete_object().object()});
    }
  }
  std::erase_if(intervals, [&](const Interval& interval) {
    if (deleted_ids.contains(interval.id)) return true;
    // A lent character may have entered this shard, and still has its former pose there.
    const Object* object = store_.find(interval.id);
    const bool is_borrowed = (object == nullptr || object->is_lent()) &&
                             !batch_.transactions(interval.first_transaction_index).loans().empty();
    return interval.last_transaction_index == end_index && !is_borrowed;
  });
  return intervals;
}

}  // namespace nimbara::shard
