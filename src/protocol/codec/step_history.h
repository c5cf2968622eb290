// The slices whose keys a later slice may omit. A node's StepEncoder keeps equal keys,
// because the log accepts the session's records in order or closes it.
//
// A *step* is a batch with slices. A batch's *previous step* is the latest one with its session,
// partition and type, unless that is more than max_step_age records of the session ago.
#pragma once

#include <map>
#include <tuple>

#include "protocol/codec/slice_list.h"

namespace nimbara {

inline constexpr std::uint64_t max_step_age = 1'024;

class StepHistory {
 public:
  // Returns the slices of the record's previous step, or null.
  [[nodiscard]] const SliceList* find_previous_slices(const proto::SessionRecord& record) const;
  // `slices` are the record's. Also drops the session's steps that are too old.
  void add_step(const proto::SessionRecord& record, std::shared_ptr<const SliceList> slices);
  void erase_session(SessionId session);

  void save_steps(proto::ShardState& state) const;
  // Returns false if a step is malformed.
  [[nodiscard]] bool load_steps(const proto::ShardState& state);

 private:
  using Key = std::tuple<SessionId, PartitionId, proto::BatchType>;
  struct Step {
    std::uint64_t sequence = 0;
    std::shared_ptr<const SliceList> slices;
  };

  [[nodiscard]] static Key get_key(const proto::SessionRecord& record);

  std::map<Key, Step> steps_;
};

}  // namespace nimbara
