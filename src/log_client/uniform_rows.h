// The rows of a feed that keep their velocity. Their steps only advance the clock of their slice,
// so a subscriber's work follows the changed rows and not the moving objects.
//
// While an object is such a *member*, its stored position and tick are those of the step at which
// it joined. release_member brings them up to date.
#pragma once

#include <span>
#include <vector>

#include "objects/object_store.h"
#include "protocol/codec/feed_slices.h"

namespace nimbara {

// Describes the latest step of a slice.
struct SliceClock {
  Tick tick{};
  std::uint32_t step_count = 0;  // It wraps.
  std::uint32_t stamp = 0;       // See UniformRows::Policy::get_step_stamp.
};

class UniformRows {
 public:
  using ClockIndex = std::uint32_t;
  static constexpr ClockIndex no_clock = UINT32_MAX;
  struct Membership {
    ClockIndex clock = no_clock;
    std::uint32_t step_count = 0;  // That of the clock at the object's stored position.
  };

  class Policy {
   public:
    virtual ~Policy() = default;
    // Returns how many further steps at its present velocity need no visit of the object. The
    // result is below 2^31, and the position must not overflow in these steps.
    [[nodiscard]] virtual std::uint32_t count_uniform_steps(ObjectIndex index) const = 0;
    // Returns any value, which the clocks of the present update keep.
    [[nodiscard]] virtual std::uint32_t get_step_stamp() const = 0;
    // The object is no member any more. Its clock has yet to take the next step.
    virtual void handle_release(ObjectIndex index) = 0;
  };

  UniformRows(ObjectStore& store, Policy& policy) : store_(store), policy_(policy) {}

  // Takes the step of the members of `slice`, and releases those that can't stay. If other rows
  // remain, appends the index hint of each row, or absent_object_index for a member, and returns
  // the slice's clock. Otherwise returns no_clock. Those members get their index as a hint.
  [[nodiscard]] ClockIndex advance_slice(ShardId source, const FeedSlice& slice, Tick tick,
                                         std::vector<ObjectIndex>& indexes);
  // Call it when the caller has stepped those other rows. `indexes` has the object of each, and
  // absent_object_index for every row that it has skipped.
  void admit_rows(ClockIndex clock, const FeedSlice& slice, std::span<const ObjectIndex> indexes);

  // Does nothing unless the object is a member.
  void release_member(ObjectIndex index) {
    if (get_membership(index).clock != no_clock) release_indexed_member(index);
  }
  // The next slices of `source` may come from another FeedSliceReader.
  void release_source(ShardId source);

  [[nodiscard]] Membership get_membership(ObjectIndex index) const {
    return index < is_member_.size() && is_member_[index] ? memberships_[index] : Membership{};
  }
  [[nodiscard]] std::span<const SliceClock> get_clocks() const { return clocks_; }

 private:
  struct Row {
    ObjectId id{};
    ObjectIndex member = absent_object_index;
    std::uint32_t last_step_count = 0;  // The member must be released before a later step.
  };
  struct Block {
    std::vector<Row> rows;       // Those of the slice at `revision`.
    std::uint64_t revision = 0;  // As in FeedSlice.
    std::uint32_t member_count = 0;
    std::uint32_t safe_step_count = 0;  // Further steps that need no visit of the rows.
  };

  [[nodiscard]] ClockIndex open_clock(ShardId source, std::uint32_t list_index);
  // Keeps the members that `slice` still has.
  void replace_rows(ClockIndex clock, const FeedSlice& slice);
  void release_changed_rows(ClockIndex clock, std::string_view columns);
  void release_indexed_member(ObjectIndex index);
  void release_row(ClockIndex clock, Row& row);

  ObjectStore& store_;
  Policy& policy_;
  std::vector<std::vector<ClockIndex>> clock_indexes_;  // By shard and FeedSlice::list_index.
  // Both by ClockIndex.
  std::vector<SliceClock> clocks_;
  std::vector<Block> blocks_;
  // Both by ObjectIndex. The flags stay in the cache, for the rows that take every step singly.
  std::vector<bool> is_member_;
  std::vector<Membership> memberships_;
  std::vector<Row> new_rows_;  // The buffer of replace_rows.
};

}  // namespace nimbara
