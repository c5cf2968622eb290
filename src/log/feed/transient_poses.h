// The poses that characters have during a batch, but that no feed or trail shows: those that the
// batch replaces again, and those of borrowed characters.
#pragma once

#include <optional>
#include <vector>

#include "objects/object_store.h"
#include "protocol/record.pb.h"

namespace nimbara::shard {

class TransientPoses {
 public:
  // `store` has the state after `batch`.
  TransientPoses(const proto::Batch& batch, const ObjectStore& store)
      : batch_(batch), store_(store) {}

  // Returns the characters that have such a pose in the area of `event` during its transaction.
  [[nodiscard]] std::vector<ObjectId> find_receivers(const proto::Event& event,
                                                     int transaction_index);

 private:
  // A transaction doesn't order its operations against its events, so both ends are inclusive.
  struct Interval {
    ObjectId id{};
    Pose pose;
    int first_transaction_index = 0;
    int last_transaction_index = 0;
  };

  [[nodiscard]] std::vector<Interval> collect_intervals() const;

  const proto::Batch& batch_;
  const ObjectStore& store_;
  std::optional<std::vector<Interval>> intervals_;  // Absent until the first area event.
};

}  // namespace nimbara::shard
