// Wakes the dormant objects whose migration an index waits for, because only a node can run it.
#pragma once

#include "log/pipeline/dormant_waker.h"

namespace nimbara::shard {

class MigrationWaker {
 public:
  MigrationWaker(const Authority& authority, DormantWaker& waker, const RecordProposer& proposer)
      : authority_(authority), waker_(waker), proposer_(proposer) {}

  [[nodiscard]] Instant poll(Instant now);

 private:
  struct Retry {
    Instant time;
    Duration interval{};
  };
  struct WokenGroup {
    std::size_t byte_count = 0;
    Instant wake_time;
  };

  // Returns false if the pass has no further key.
  bool continue_pass(Instant now);
  void wake_if_due(ObjectId id, Instant now);
  // Returns whether the groups that this has woken leave no capacity for a further one.
  [[nodiscard]] bool is_window_full() const;
  // Removes the groups that are dormant again, or that stay awake for another reason.
  void release_groups(Instant now);

  const Authority& authority_;
  DormantWaker& waker_;
  const RecordProposer& proposer_;
  // The position of the pass over the outdated keys. Each index of a type has the same ones.
  std::map<std::string, std::string> next_keys_;  // By type name.
  HashMap<ObjectId, Retry> retries_;              // By recently woken object.
  HashMap<ObjectId, WokenGroup> woken_groups_;
  std::size_t woken_byte_count_ = 0;  // The sum of woken_groups_.
  Instant next_prune_time_;
  std::uint64_t definition_version_ = 0;
  Instant next_slice_time_;
};

}  // namespace nimbara::shard
