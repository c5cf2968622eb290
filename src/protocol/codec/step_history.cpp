#include "protocol/codec/step_history.h"

#include <climits>

namespace nimbara {

StepHistory::Key StepHistory::get_key(const proto::SessionRecord& record) {
  const proto::BatchHeader& header = record.batch().header();
  return {SessionId{record.session()}, PartitionId{header.partition()}, header.type()};
}

const SliceList* StepHistory::find_previous_slices(const proto::SessionRecord& record) const {
  const auto entry = steps_.find(get_key(record));
  if (entry == steps_.end() || record.sequence() - entry->second.sequence > max_step_age)
    return nullptr;
  return entry->second.slices.get();
}

void StepHistory::add_step(const proto::SessionRecord& record,
                           std::shared_ptr<const SliceList> slices) {
  steps_[get_key(record)] = {record.sequence(), std::move(slices)};
  const SessionId session{record.session()};
  auto entry = steps_.lower_bound({session, {}, static_cast<proto::BatchType>(INT_MIN)});
  while (entry != steps_.end() && std::get<SessionId>(entry->first) == session) {
    const bool is_too_old = record.sequence() - entry->second.sequence > max_step_age;
    entry = is_too_old ? steps_.erase(entry) : std::next(entry);
  }
}

void StepHistory::erase_session(SessionId session) {
  std::erase_if(steps_,
                [&](const auto& entry) { return std::get<SessionId>(entry.first) == session; });
}

void StepHistory::save_steps(proto::ShardState& state) const {
  for (const auto& [key, step] : steps_) {
    const auto [session, partition, type] = key;
    proto::SessionRecord& record = *state.add_latest_steps();
    record.set_session(to_number(session));
    record.set_sequence(step.sequence);
    proto::Batch& batch = *record.mutable_batch();
    batch.mutable_header()->set_partition(to_number(partition));
    batch.mutable_header()->set_type(type);
    step.slices->write_expanded_slices(batch);
    for (proto::MovementSlice& slice : *batch.mutable_slices()) slice.clear_postures();
  }
}

bool StepHistory::load_steps(const proto::ShardState& state) {
  for (const proto::SessionRecord& record : state.latest_steps()) {
    std::shared_ptr<const SliceList> slices = SliceList::read_batch(record.batch(), nullptr);
    if (slices == nullptr) return false;
    steps_[get_key(record)] = {record.sequence(), std::move(slices)};
  }
  return true;
}

}  // namespace nimbara
