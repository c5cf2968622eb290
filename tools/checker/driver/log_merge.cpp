#include "tools/checker/driver/log_merge.h"

#include <algorithm>
#include <utility>

#include "tools/checker/evidence/saved_log.h"
#include "tools/checker/evidence/step_expander.h"
#include "tools/checker/replay/replay.h"

namespace nimbara::bench {
namespace {

constexpr std::size_t entries_per_chunk = 64;
constexpr std::ptrdiff_t min_pending_chunk_count = 6;  // Applies to all shards together.

// Converts the timestamps of records to the harness's monotonic clock.
class RecordClock {
 public:
  explicit RecordClock(const HarnessRecord& harness) : harness_(harness) {}

  Instant convert_time(const proto::Record& record) {
    const std::int64_t wall_time_us = remove_injected_step(record);
    const std::vector<ClockSample>& samples = harness_.clock_samples;
    if (samples.empty()) return Instant{std::chrono::microseconds(wall_time_us)};
    const auto next =
        std::ranges::upper_bound(samples, wall_time_us, {}, &ClockSample::wall_time_us);
    const ClockSample& sample = next == samples.begin() ? *next : *std::prev(next);
    return sample.time + std::chrono::microseconds(wall_time_us - sample.wall_time_us);
  }

 private:
  // The leader's wall clock may carry the offset of a step_wall_clock fault. The right correction
  // is the one that best keeps the distance to the world clock, which has no steps.
  std::int64_t remove_injected_step(const proto::Record& record) {
    const std::int64_t distance_us = record.wall_time_us() - record.world_time_us();
    const std::int64_t error_us =
        record.has_create_world() ? 0 : distance_us - previous_distance_us_;
    std::int64_t step_us = 0;
    std::int64_t total_us = 0;
    for (const InjectedFault& fault : harness_.faults) {
      total_us += to_microseconds(fault.wall_clock_offset);
      for (const std::int64_t candidate_us : {to_microseconds(fault.wall_clock_offset), total_us}) {
        if (std::abs(error_us - candidate_us) < std::abs(error_us - step_us))
          step_us = candidate_us;
      }
    }
    previous_distance_us_ = distance_us - step_us;
    return record.wall_time_us() - step_us;
  }

  const HarnessRecord& harness_;
  std::int64_t previous_distance_us_ = 0;
};

struct TimedEntry {
  proto::DumpEntry entry;
  Instant time;  // The time of the latest record, and never decreasing.
  DecodedRecord decoded_record;
};

using Chunk = std::vector<TimedEntry>;

// One shard's saved log, `pending_chunk_count` chunks ahead. The chunks are read one after another,
// and decoded in parallel.
class ShardReader {
 public:
  ShardReader(const HarnessRecord& harness, SavedLog log,
              std::span<const InitialObject> initial_objects, std::launch read_policy,
              std::size_t pending_chunk_count)
      : log_(std::move(log)),
        clock_(harness),
        initial_objects_(initial_objects),
        read_policy_(read_policy) {
    while (pending_chunks_.size() < pending_chunk_count) start_chunk();
  }

  // Returns nullptr at the end.
  const TimedEntry* get_head() {
    if (head_index_ == chunk_.size()) take_next_chunk();
    return chunk_.empty() ? nullptr : &chunk_[head_index_];
  }

  void advance() { ++head_index_; }

 private:
  void start_chunk() {
    std::promise<void> read_end;
    std::future<void> previous_read_end = std::exchange(last_read_end_, read_end.get_future());
    pending_chunks_.push_back(std::async(read_policy_, &ShardReader::prepare_chunk, this,
                                         std::move(previous_read_end), std::move(read_end),
                                         std::exchange(chunk_, {})));
  }

  void take_next_chunk() {
    if (pending_chunks_.empty()) return;
    start_chunk();
    chunk_ = pending_chunks_.front().get();
    pending_chunks_.pop_front();
    head_index_ = 0;
    if (chunk_.empty()) pending_chunks_.clear();
  }

  // Also frees `used_chunk`, so that the replay's thread need not. An exception breaks `read_end`,
  // which ends the later chunks' threads.
  Chunk prepare_chunk(std::future<void> previous_read_end, std::promise<void> read_end,
                      Chunk used_chunk) {
    used_chunk.clear();
    if (previous_read_end.valid()) previous_read_end.get();
    Chunk chunk = read_chunk();
    read_end.set_value();
    for (TimedEntry& timed : chunk) {
      decode_record(timed.entry.record(), initial_objects_, timed.decoded_record);
    }
    return chunk;
  }

  Chunk read_chunk() {
    Chunk entries;
    while (!is_at_end_ && entries.size() < entries_per_chunk) {
      std::optional<proto::DumpEntry> entry = log_.read_entry();
      is_at_end_ = !entry;
      if (is_at_end_) break;
      if (entry->has_record()) time_ = std::max(time_, clock_.convert_time(entry->record()));
      DecodedRecord decoded{
          entry->record().ByteSizeLong(),
          entry->has_checkpoint() && !expander_.matches_checkpoint(entry->checkpoint())};
      expander_.expand_entry(*entry);
      entries.push_back({std::move(*entry), time_, std::move(decoded)});
    }
    return entries;
  }

  SavedLog log_;
  RecordClock clock_;
  StepExpander expander_;
  std::span<const InitialObject> initial_objects_;
  std::launch read_policy_;
  Instant time_;
  bool is_at_end_ = false;
  Chunk chunk_;
  std::size_t head_index_ = 0;
  std::future<void> last_read_end_;
  std::deque<std::future<Chunk>> pending_chunks_;  // Last, so that their threads end first.
};

// Returns the shard whose next entry is the earliest that has its causes. If every shard waits for
// another, no consistent order exists: the earliest entry is chosen, and the replay reports it.
std::optional<ShardId> choose_shard(std::deque<ShardReader>& readers, const Replay& replay) {
  std::optional<ShardId> best_shard;
  std::tuple<bool, bool, Instant> best_rank;
  for (std::uint32_t number = 0; number < readers.size(); ++number) {
    const TimedEntry* head = readers[number].get_head();
    if (head == nullptr) continue;
    const ShardId shard{number};
    // Every CreateWorld belongs to batch 0.
    const std::tuple rank{!head->entry.record().has_create_world(),
                          !replay.has_applied_causes(shard, head->entry), head->time};
    if (!best_shard || rank < best_rank) std::tie(best_shard, best_rank) = std::tie(shard, rank);
  }
  return best_shard;
}

}  // namespace

Timeline replay_logs(const HarnessRecord& harness, std::vector<DumpStream> dumps,
                     bool uses_scripted_trades, Findings& findings, std::launch read_policy,
                     const ProgressCallback& report_progress) {
  const std::ptrdiff_t shard_count =
      std::max(harness.initial_world.definition().districts_size(), 1);
  const std::ptrdiff_t replica_count = std::ssize(dumps) / shard_count;
  if (replica_count == 0 || std::ssize(dumps) % shard_count != 0) {
    throw std::runtime_error(
        fmt::format("there are {} dumps; expected equally many for each of {} shards", dumps.size(),
                    shard_count));
  }
  std::vector<std::vector<DumpStream>> shard_dumps;
  for (auto first = std::make_move_iterator(dumps.begin()); first.base() != dumps.end();
       first += replica_count) {
    shard_dumps.emplace_back(first, first + replica_count);
  }
  return replay_shards(harness, std::move(shard_dumps), std::nullopt, uses_scripted_trades,
                       findings, read_policy, report_progress);
}

Timeline replay_shards(const HarnessRecord& harness,
                       std::vector<std::vector<DumpStream>> shard_dumps,
                       std::optional<ShardId> audited_shard, bool uses_scripted_trades,
                       Findings& findings, std::launch read_policy,
                       const ProgressCallback& report_progress) {
  if (harness.initial_world.definition().tick_hz() == 0) {
    throw std::runtime_error("the history's initial world has tick_hz 0");
  }
  for (const ShardId shard : harness.unread_shards) {
    if (audited_shard.value_or(shard) != shard) continue;
    findings.add_violation({Promise::complete_log}, "shard {} did not answer the final read",
                           to_number(shard));
  }
  // Only a run on several machines has leader_samples.
  const bool has_common_clock = !harness.clock_samples.empty() && harness.leader_samples.empty();
  Replay replay(harness.initial_world, harness.final_reads, audited_shard, uses_scripted_trades,
                has_common_clock, findings);
  std::deque<ShardReader> readers;
  for (std::vector<DumpStream>& dumps : shard_dumps) {
    const bool has_all_movement = audited_shard == static_cast<ShardId>(readers.size());
    readers.emplace_back(
        harness, SavedLog(std::move(dumps), findings), replay.get_initial_objects(), read_policy,
        1 + min_pending_chunk_count / (has_all_movement ? 1 : std::ssize(shard_dumps)));
  }
  std::size_t entry_count = 0;
  while (const std::optional<ShardId> shard = choose_shard(readers, replay)) {
    ShardReader& reader = readers[to_number(*shard)];
    const auto& [entry, time, decoded_record] = *reader.get_head();
    replay.apply_entry(*shard, entry, decoded_record, time);
    if (report_progress && entry_count++ % entries_per_chunk == 0) {
      const double fraction = to_seconds(time - harness.load_start_time) /
                              to_seconds(harness.drain_end_time - harness.load_start_time);
      report_progress("replay", std::clamp(fraction, 0.0, 1.0));
    }
    reader.advance();
  }
  return std::move(replay).take_timeline();
}

}  // namespace nimbara::bench
