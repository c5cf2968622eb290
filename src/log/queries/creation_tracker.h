// The objects whose on_create a query waits for. It wakes the dormant ones, because only a node can
// run that handler.
#pragma once

#include <deque>
#include <map>

#include "log/pipeline/dormant_waker.h"
#include "log/queries/creation_replay.h"

namespace nimbara::shard {

// Only the scripts know which types have an on_create. So it starts with a type's first such query,
// by a scan of the index, and again after each edit.
class CreationTracker {
 public:
  CreationTracker(const Authority& authority, DormantWaker& waker, const RecordProposer& proposer)
      : authority_(authority), waker_(waker), proposer_(proposer) {}

  void handle_applied(const proto::Record& record, const ApplyResult& result, Instant now);
  // Returns the number of the type's latest uninitialized object, or no value during the scan.
  [[nodiscard]] std::optional<std::uint64_t> find_last_number(const proto::IndexSchema& schema,
                                                              const CreationNames& names);
  // Returns whether every object of the type up to `number` has run its on_create, or has left.
  [[nodiscard]] bool has_initialized(const proto::IndexQuery& query, std::uint64_t number) const;
  // Returns how many objects of the type are uninitialized. Call it after find_last_number.
  [[nodiscard]] std::size_t count_objects(const proto::IndexQuery& query) const {
    return types_.at(make_key(query.schema(), query.creation_names())).ids.size();
  }
  // Returns the type's uninitialized objects, except those that are known to be created here.
  [[nodiscard]] std::vector<ObjectId> collect_imports(const proto::IndexQuery& query) const;
  // It has the uninitialized objects that were imported in the last seconds, up to a limit.
  [[nodiscard]] const CreationReplay& get_arrivals() const { return arrivals_; }
  // Call it while a query waits.
  [[nodiscard]] Instant poll(Instant now);

 private:
  // The type's name, and then its handlers' names. They differ between nodes during an edit.
  using TypeKey = std::vector<std::string>;
  struct TrackedType {
    proto::IndexSchema schema;
    CreationNames names;
    std::optional<std::string> next_key;    // The position of the scan.
    std::map<std::uint64_t, ObjectId> ids;  // By number, in the order of their discovery.
    HashMap<ObjectId, std::uint64_t> numbers;
    std::uint64_t last_woken_number = 0;
  };

  [[nodiscard]] static TypeKey make_key(const proto::IndexSchema& schema,
                                        const CreationNames& names);
  void examine_object(TrackedType& type, ObjectId id);
  void record_arrival(ObjectId id, const CreationNames& names, Instant now);
  void continue_scan(TrackedType& type);
  void wake_objects(TrackedType& type);

  const Authority& authority_;
  DormantWaker& waker_;
  const RecordProposer& proposer_;
  std::map<TypeKey, TrackedType> types_;
  std::uint64_t last_number_ = 0;
  Instant next_wake_time_;
  CreationReplay arrivals_;
  std::deque<std::pair<Instant, ObjectId>> arrival_times_;
};

}  // namespace nimbara::shard
