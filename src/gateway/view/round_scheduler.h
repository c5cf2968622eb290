// Decides when the gateway sends frames.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <vector>

#include "core/geometry.h"
#include "core/time.h"
#include "gateway/view/round.h"
#include "gateway/view/round_progress.h"
#include "protocol/peer.pb.h"

namespace nimbara::gateway {

class RoundScheduler {
 public:
  void set_slot_duration(Duration duration) { slot_duration_ = duration; }

  // Returns whether a batch with `header` would overwrite an unsent step, and a complete round
  // must or can precede it.
  [[nodiscard]] bool is_round_due_before(ShardId shard, const proto::BatchHeader& header,
                                         Instant now) const;
  // Call it if no complete round is due before the batch. Returns a round for the viewers of the
  // unsent step that it would overwrite, if there is one.
  [[nodiscard]] std::optional<Round> start_partition_round(ShardId shard,
                                                           const proto::BatchHeader& header);
  void record_update(ShardId shard, const proto::FeedUpdate& update, Instant now);
  [[nodiscard]] Instant get_deadline() const;
  [[nodiscard]] Round start_round(Instant now);
  // `now` is when the workers are expected to have sent that round.
  void finish_round(Instant now);

  // While a slot's round waits for some partitions, early rounds serve the sessions far from them.
  [[nodiscard]] Instant get_early_deadline() const;
  [[nodiscard]] Round start_early_round(Instant now);
  // The steps of a feed that the gateway lags behind start no round. If rounds take the time that
  // it needs, most rounds omit that shard's sessions: their steps coalesce and it catches up.
  void set_lagging(ShardId shard, bool is_lagging) { shards_[shard].is_lagging = is_lagging; }
  // Returns whether every feed lags. All rounds are then rare.
  [[nodiscard]] bool is_coalescing() const;
  // A gateway without spare CPU time sends one round per slot. Late steps and overdue actions then
  // wait for the next slot's round.
  void set_saturated(bool is_saturated) { is_saturated_ = is_saturated; }
  void remove_shard(ShardId shard) { shards_.erase(shard); }

  // Returns whether the next round waits only for more steps of its slot.
  [[nodiscard]] bool has_unsent_steps() const { return !unsent_slots_.empty(); }
  [[nodiscard]] Slot get_slot() const { return highest_slot_; }
  [[nodiscard]] RoundProgress get_progress() const;

 private:
  struct PartitionProgress {
    Slot last_slot{};
    std::uint32_t clock_rate_permille = full_rate_permille;
    std::optional<Slot> unsent_slot;  // The slot of the latest step or catch-up step.
    std::uint64_t step_number = 0;    // step_count_ after that step.
    std::bitset<8> late_steps;        // Which of its latest steps were not worth a wait.
    bool is_awaited = false;
  };
  struct ShardProgress {
    proto::PartitionMap map;
    std::map<PartitionId, PartitionProgress> partitions;
    Slot highest_slot{};
    // The slot of its first step since the latest round, if that has started none.
    std::optional<Slot> first_ignored_slot;
    bool has_unsent_step = false;
    bool is_lagging = false;
    bool is_omitted = false;  // By the latest complete round.
  };
  // The early rounds since the latest complete one.
  struct EarlyRounds {
    int count = 0;
    Instant start_time;            // The start of the latest one.
    bool has_work = false;         // A step has arrived since then, and others are awaited.
    bool has_other_batch = false;  // A batch that was not awaited has followed the first.
  };

  [[nodiscard]] bool overwrites_unsent_step(ShardId shard, const proto::BatchHeader& header) const;
  // Sets the omitted and the resumed shards of a complete round.
  void select_shards(Instant now, Round& round);
  [[nodiscard]] std::vector<ShardId> list_omitted_shards() const;
  void install_map(const proto::PartitionMap& map, ShardProgress& progress) const;
  void record_step(const proto::BatchHeader& header, Instant now, ShardProgress& progress);
  void record_overdue_action(Instant now);
  [[nodiscard]] bool is_step_late(Slot slot, Instant now) const;
  void update_step_deadline(Instant now);
  [[nodiscard]] Instant get_follow_up_time() const;
  [[nodiscard]] bool has_long_rounds() const;
  [[nodiscard]] Instant get_lagging_round_time() const;
  [[nodiscard]] Instant get_earliest_round_time() const;

  Duration slot_duration_ = 50ms;
  std::map<ShardId, ShardProgress> shards_;
  Slot highest_slot_{};
  Slot published_slot_{};
  std::vector<Slot> unsent_slots_;  // Distinct.
  // The slots of the late steps that started no round; distinct.
  std::vector<Slot> postponed_slots_;
  // Meaningful while unsent_slots_ has an element.
  Instant first_step_time_;
  Instant latest_step_time_;
  Instant step_deadline_ = Instant::max();
  std::optional<Instant> quorum_time_;           // Since then, most awaited steps have arrived.
  Instant follow_up_deadline_ = Instant::max();  // For catch-up steps and overdue actions.
  Instant round_time_;                           // The time of the latest round.
  // The time of the latest round that was full or had a new slot.
  Instant main_round_time_;
  Duration main_round_duration_{};
  // The latest complete round that omitted no shard, and the latest such main round.
  Instant unfiltered_round_time_;
  Instant unfiltered_main_round_end_time_;
  Duration unfiltered_main_round_duration_{};
  // The sum over the rounds for late steps since the latest new slot.
  Duration late_round_duration_{};
  bool is_late_round_ = false;  // Describes the latest round.
  EarlyRounds early_;
  std::uint64_t step_count_ = 0;
  std::uint64_t gap_count_ = 0;
  bool is_saturated_ = false;
};

}  // namespace nimbara::gateway
