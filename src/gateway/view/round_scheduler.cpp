#include "gateway/view/round_scheduler.h"

#include <algorithm>

#include "protocol/codec/partition_map.h"

namespace nimbara::gateway {
namespace {

// The longest wait for the other partitions, after the latest and after the first step of a slot.
// While steps keep arriving, an early round would only add a second one.
constexpr Duration step_timeout = 8ms;
constexpr Duration slot_timeout = 30ms;
// The wait for the last quarter of the partitions: about what a second round for them would cost.
constexpr Duration straggler_timeout = 4ms;
// Percentages of a slot: how long a follow-up round collects batches, and when it must have ended,
// so that the gateway is free to relay the last inputs for the next step.
constexpr int follow_up_delay_percent = 25;
constexpr int follow_up_end_percent = 70;
// Each early round encodes its tiles again, so it starts only after this long without a step.
constexpr Duration early_round_interval = 2ms;
constexpr int max_early_round_count = 3;
constexpr Duration lagging_round_interval = 150ms;
// A fraction of a slot. With longer rounds, a lag is taken for the gateway's own.
constexpr double max_round_share = 0.3;
// The share of a slot after which further late steps coalesce.
constexpr double max_late_round_share = 0.3;
// A partition that is further behind has failed, and no round waits for it.
constexpr std::uint64_t max_expected_lag_slot_count = 2;

bool is_slightly_behind(Slot slot, Slot reference) {
  return slot < reference && to_number(reference) - to_number(slot) <= max_expected_lag_slot_count;
}

void insert_slot(Slot slot, std::vector<Slot>& slots) {
  if (std::ranges::find(slots, slot) == slots.end()) slots.push_back(slot);
}

bool is_step(const proto::BatchHeader& header) {
  return header.partition() != 0 && header.type() != proto::BATCH_ACTIONS;
}

}  // namespace

bool RoundScheduler::is_round_due_before(ShardId shard, const proto::BatchHeader& header,
                                         Instant now) const {
  if (!overwrites_unsent_step(shard, header) || now < get_earliest_round_time()) return false;
  const Slot slot{header.slot()};
  // A round for two new slots would delay the first one's tile updates beyond their interval.
  if (slot > highest_slot_ && highest_slot_ > published_slot_) return true;
  // A successor catches up on several steps, whose rounds would delay the next slot's.
  if (late_round_duration_ > max_late_round_share * slot_duration_) return false;
  // After an outage each partition has several steps. Its sign is a new slot right after the
  // previous slot's round. One round per slot must then suffice, unless rounds are short.
  const bool is_after_outage =
      highest_slot_ > published_slot_ &&
      first_step_time_ < main_round_time_ + main_round_duration_ + step_timeout;
  if (!is_after_outage) return true;
  std::int64_t partition_count = 0;
  for (const auto& [id, other] : shards_) partition_count += std::ssize(other.partitions);
  return main_round_duration_ * partition_count <= slot_duration_ / 2;
}

std::optional<Round> RoundScheduler::start_partition_round(ShardId shard,
                                                           const proto::BatchHeader& header) {
  if (!overwrites_unsent_step(shard, header)) return std::nullopt;
  ShardProgress& progress = shards_.at(shard);
  const PartitionId id{header.partition()};
  PartitionProgress& partition = progress.partitions.at(id);
  const Slot slot = std::exchange(partition.unsent_slot, std::nullopt).value_or(Slot{});
  // A successor's older steps coalesce, which bounds the rounds of a takeover.
  if (to_number(slot) + max_due_slot_count < to_number(highest_slot_)) return std::nullopt;
  return Round{.type = Round::Type::partition,
               .slot = slot,
               .omitted_shards = list_omitted_shards(),
               .stepped_partition = {shard, id, get_region(*find_partition(progress.map, id))},
               .step_number = partition.step_number};
}

void RoundScheduler::record_update(ShardId shard, const proto::FeedUpdate& update, Instant now) {
  ShardProgress& progress = shards_[shard];
  if (update.is_reset()) ++gap_count_;
  if (update.has_map()) install_map(update.map(), progress);
  if (early_.count > 0 && update.batch().partition() != 0) {
    const auto partition = progress.partitions.find(PartitionId{update.batch().partition()});
    early_.has_other_batch |=
        partition == progress.partitions.end() || !partition->second.is_awaited;
  }
  // The round for an early step is that of the partition's step, which follows.
  if (is_step(update.batch()) && update.batch().type() != proto::BATCH_EARLY_STEP) {
    record_step(update.batch(), now, progress);
  }
  if (update.batch().has_overdue_action() && !progress.is_lagging && !is_saturated_)
    record_overdue_action(now);
}

Instant RoundScheduler::get_deadline() const {
  const Instant step_time =
      unsent_slots_.empty() ? round_time_ + 2 * slot_duration_ : step_deadline_;
  return std::max(std::min(step_time, follow_up_deadline_), get_earliest_round_time());
}

Round RoundScheduler::start_round(Instant now) {
  Round round{.slot = highest_slot_,
              .new_slot_count = to_number(highest_slot_) - to_number(published_slot_)};
  round.is_full = unsent_slots_.empty() && follow_up_deadline_ == Instant::max();
  round.first_step_time = unsent_slots_.empty() ? now : first_step_time_;
  for (const Slot slot : std::exchange(postponed_slots_, {})) insert_slot(slot, unsent_slots_);
  round.is_full |= std::max(round.new_slot_count, unsent_slots_.size()) > max_due_slot_count;
  if (!round.is_full) {
    for (std::uint64_t age = 0; age < round.new_slot_count; ++age) {
      round.due_slots.push_back(Slot{to_number(highest_slot_) - age});
    }
    std::ranges::copy_if(unsent_slots_, std::back_inserter(round.due_slots),
                         [&](Slot slot) { return slot <= published_slot_; });
  }
  round.has_only_awaited_steps =
      !std::exchange(early_, {}).has_other_batch && round.due_slots.size() == 1;
  select_shards(now, round);
  round_time_ = now;
  is_late_round_ = round.new_slot_count == 0 && !unsent_slots_.empty();
  if (round.new_slot_count > 0) late_round_duration_ = {};
  if (round.is_full || round.new_slot_count > 0) main_round_time_ = now;
  step_deadline_ = follow_up_deadline_ = Instant::max();
  quorum_time_.reset();
  published_slot_ = highest_slot_;
  unsent_slots_.clear();
  for (auto& [shard, progress] : shards_) {
    progress.has_unsent_step = false;
    progress.first_ignored_slot.reset();
    for (auto& [id, partition] : progress.partitions) {
      partition.unsent_slot.reset();
      partition.is_awaited = false;
    }
  }
  return round;
}

void RoundScheduler::finish_round(Instant now) {
  if (round_time_ == main_round_time_) main_round_duration_ = now - round_time_;
  if (round_time_ == main_round_time_ && round_time_ == unfiltered_round_time_) {
    unfiltered_main_round_end_time_ = now;
    unfiltered_main_round_duration_ = main_round_duration_;
  }
  if (is_late_round_) late_round_duration_ += now - round_time_;
}

Instant RoundScheduler::get_early_deadline() const {
  if (!early_.has_work || early_.count == max_early_round_count || is_saturated_ ||
      highest_slot_ != get_successor(published_slot_) || is_coalescing()) {
    return Instant::max();
  }
  return std::max(latest_step_time_, early_.start_time) + early_round_interval;
}

Round RoundScheduler::start_early_round(Instant now) {
  early_ = {early_.count + 1, now, /*has_work=*/false, early_.has_other_batch};
  Round round{.type = Round::Type::early,
              .slot = highest_slot_,
              .due_slots = {highest_slot_},
              .omitted_shards = list_omitted_shards()};
  for (const auto& [shard, progress] : shards_) {
    for (const proto::PartitionMap::Partition& partition : progress.map.partitions()) {
      if (progress.partitions.at(PartitionId{partition.id()}).is_awaited)
        round.awaited_partitions.push_back(
            {shard, PartitionId{partition.id()}, get_region(partition)});
    }
  }
  return round;
}

RoundProgress RoundScheduler::get_progress() const {
  RoundProgress result{highest_slot_, step_count_, gap_count_, has_unsent_steps()};
  for (const auto& [shard, progress] : shards_) {
    if (std::ranges::all_of(progress.partitions, [](const auto& entry) {
          return entry.second.clock_rate_permille == full_rate_permille;
        })) {
      continue;
    }
    RoundProgress::ShardClocks& clocks = result.dilated_shards[shard] = {progress.map};
    for (const auto& [id, partition] : progress.partitions)
      clocks.rates_permille[id] = partition.clock_rate_permille;
  }
  return result;
}

bool RoundScheduler::overwrites_unsent_step(ShardId shard, const proto::BatchHeader& header) const {
  const auto progress = shards_.find(shard);
  if (!is_step(header) || progress == shards_.end()) return false;
  const auto partition = progress->second.partitions.find(PartitionId{header.partition()});
  const Slot slot{header.slot()};
  return partition != progress->second.partitions.end() &&
         partition->second.unsent_slot.value_or(slot) < slot;
}

void RoundScheduler::select_shards(Instant now, Round& round) {
  const bool omits_lagging_shards = has_long_rounds() && now < get_lagging_round_time();
  for (auto& [shard, progress] : shards_) {
    const bool was_omitted =
        std::exchange(progress.is_omitted, omits_lagging_shards && progress.is_lagging);
    if (progress.is_omitted) {
      round.omitted_shards.push_back(shard);
    } else if (was_omitted) {
      round.resumed_shards.push_back(shard);
    }
  }
  if (round.omitted_shards.empty()) unfiltered_round_time_ = now;
}

// For the rounds between two complete ones, which resume no shard.
std::vector<ShardId> RoundScheduler::list_omitted_shards() const {
  std::vector<ShardId> shards;
  for (const auto& [shard, progress] : shards_) {
    if (progress.is_omitted || (progress.is_lagging && has_long_rounds())) shards.push_back(shard);
  }
  return shards;
}

void RoundScheduler::install_map(const proto::PartitionMap& map, ShardProgress& progress) const {
  progress.map = map;
  std::erase_if(progress.partitions,
                [&](const auto& entry) { return find_partition(map, entry.first) == nullptr; });
  for (const proto::PartitionMap::Partition& partition : map.partitions()) {
    progress.partitions.try_emplace(PartitionId{partition.id()}, PartitionProgress{highest_slot_});
  }
}

void RoundScheduler::record_step(const proto::BatchHeader& header, Instant now,
                                 ShardProgress& progress) {
  const Slot slot{header.slot()};
  const bool is_postponed = is_saturated_ && slot <= published_slot_;
  if (is_postponed) insert_slot(slot, postponed_slots_);
  const bool starts_round = !is_postponed && (!progress.is_lagging || is_coalescing());
  const auto partition = progress.partitions.find(PartitionId{header.partition()});
  if (partition != progress.partitions.end()) {
    if (header.type() == proto::BATCH_STEP) {
      partition->second = {
          .last_slot = slot,
          .clock_rate_permille = header.clock_rate_permille(),
          .late_steps = (partition->second.late_steps << 1).set(0, is_step_late(slot, now))};
    }
    if (starts_round) {
      partition->second.unsent_slot = slot;
      partition->second.step_number = ++step_count_;
    }
  }
  if (!starts_round && !is_postponed) {
    if (!progress.first_ignored_slot) progress.first_ignored_slot = slot;
    if (to_number(slot) >= to_number(*progress.first_ignored_slot) + max_expected_lag_slot_count)
      ++gap_count_;
  }
  if (!starts_round) return;
  progress.highest_slot = std::max(progress.highest_slot, slot);
  highest_slot_ = std::max(highest_slot_, slot);
  if (unsent_slots_.empty()) first_step_time_ = now;
  latest_step_time_ = now;
  insert_slot(slot, unsent_slots_);
  if (header.type() == proto::BATCH_CATCH_UP && slot <= published_slot_) {
    follow_up_deadline_ = get_follow_up_time();
  } else {
    progress.has_unsent_step = true;
    update_step_deadline(now);
  }
}

void RoundScheduler::record_overdue_action(Instant now) {
  const Instant end_time = std::max(now, get_follow_up_time()) + main_round_duration_;
  if (end_time <= main_round_time_ + slot_duration_ * follow_up_end_percent / 100) {
    follow_up_deadline_ = get_follow_up_time();
  }
}

// A step that arrives during a round is read after it.
bool RoundScheduler::is_step_late(Slot slot, Instant now) const {
  return slot < published_slot_ ||
         (slot == published_slot_ &&
          now > main_round_time_ + main_round_duration_ + straggler_timeout);
}

// A new slot's round waits for the partitions that are rarely late. A late step waits for the rest
// of its shard, so that a slow shard gets one round for all its partitions.
void RoundScheduler::update_step_deadline(Instant now) {
  const bool has_new_slot = highest_slot_ > published_slot_;
  int stepped_count = 0;
  int awaited_count = 0;
  for (auto& [shard, progress] : shards_) {
    if (!progress.has_unsent_step && (progress.is_lagging || !has_new_slot)) continue;
    const Slot slot = progress.has_unsent_step ? progress.highest_slot : highest_slot_;
    for (auto& [id, partition] : progress.partitions) {
      partition.is_awaited = partition.clock_rate_permille >= full_rate_permille &&
                             is_slightly_behind(partition.last_slot, slot) &&
                             (!has_new_slot || partition.late_steps.count() <= 1);
      stepped_count += partition.last_slot >= slot ? 1 : 0;
      awaited_count += partition.is_awaited ? 1 : 0;
    }
  }
  early_.has_work = awaited_count > 0;
  if (!quorum_time_ && stepped_count >= 3 * awaited_count) quorum_time_ = now;
  const Instant wait_end_time =
      quorum_time_ ? *quorum_time_ + straggler_timeout : now + step_timeout;
  step_deadline_ =
      awaited_count == 0 ? now : std::min(wait_end_time, first_step_time_ + slot_timeout);
}

Instant RoundScheduler::get_follow_up_time() const {
  return round_time_ + slot_duration_ * follow_up_delay_percent / 100;
}

bool RoundScheduler::is_coalescing() const {
  return !shards_.empty() &&
         std::ranges::all_of(shards_, [](const auto& entry) { return entry.second.is_lagging; });
}

bool RoundScheduler::has_long_rounds() const {
  return unfiltered_main_round_duration_ > max_round_share * slot_duration_;
}

// A round may take longer than lagging_round_interval. Without a pause after it, each slot of the
// backlog would then get a round again.
Instant RoundScheduler::get_lagging_round_time() const {
  const Duration pause = std::min(unfiltered_main_round_duration_, lagging_round_interval);
  return std::max(unfiltered_round_time_ + lagging_round_interval,
                  unfiltered_main_round_end_time_ + pause);
}

Instant RoundScheduler::get_earliest_round_time() const {
  return is_coalescing() ? get_lagging_round_time() : Instant::min();
}

}  // namespace nimbara::gateway
