// Turns the merged logs into a history directory.
#pragma once

#include "operations/history/database/movement_recorder.h"
#include "operations/history/follower/city_follower.h"
#include "operations/history/service/entry_extractor.h"
#include "operations/history/service/failed_nodes.h"
#include "operations/history/service/history_writer.h"
#include "storage/file_system.h"

namespace nimbara::history {

// Returns whether the log of `lineage`, which has reached the cursor, lacks the cursor's record.
// `known` is the lineage of a state that the reader had at or before the cursor.
[[nodiscard]] bool is_cursor_replaced(const ShardCursor& cursor, const proto::LogLineage& known,
                                      const proto::LogLineage& lineage);

struct SavedCheckpoint {
  std::uint64_t log_id = 0;
  LogIndex index{};
  std::string state;
};

[[nodiscard]] std::filesystem::path get_checkpoint_file(const std::filesystem::path& directory,
                                                        ShardId shard);
// Throws storage::DamageError for a damaged file.
[[nodiscard]] SavedCheckpoint read_checkpoint(storage::FileSystem& file_system,
                                              const std::filesystem::path& file);

struct WrittenCheckpoint {
  ShardId shard{};
  LogIndex index{};
  std::uint64_t byte_count = 0;
};

// The database has a cursor for each shard, and a checkpoint file has that shard's state at an
// index no higher. After a restart the entries between the two are applied without being written
// again, so a crash at any point leaves neither a gap nor a repeat.
class Indexer final : public LogConsumer {
 public:
  // Locks `directory`, and creates what is missing. `state` must be empty.
  Indexer(storage::FileSystem& file_system, std::filesystem::path directory,
          const Retention& retention, CityState& state);

  // Fills the state from the checkpoint files, and sets the log ids from the database.
  void load_checkpoints();
  // For a state that the caller has filled or replaced. The entries before it are skipped.
  void adopt_state();
  void consume_state(ShardId shard, const StreamElement& element) override;
  void consume_entry(ShardId shard, const StreamElement& element,
                     const proto::Record& record) override;

  [[nodiscard]] HistoryWriter& get_writer() { return writer_; }
  // `write_entry` gets each new entry instead of the writer.
  void redirect_entries(std::function<void(const Entry&)> write_entry) {
    write_entry_ = std::move(write_entry);
  }
  // For states from a backup: their gaps end at `time_us` instead of the present.
  void set_state_time(std::int64_t time_us) { state_time_us_ = time_us; }
  // For a history that issues cursors. Its database may replace a lost one, so the sequences jump
  // wherever the logs do not determine them: at a gap, and at each start with several shards.
  void enable_sequence_jumps() { jump_state_ = JumpState::before_first_entry; }
  // Completes the totals of an earlier release's database, once the state has reached every cursor.
  void add_opening_totals();
  void commit();
  // Returns whether the entries since the shard's checkpoint exceed `interval_byte_count` and that
  // checkpoint's size, or have a change of the leader or the members. A replica that has installed
  // a snapshot lacks the entries before it, so only a leader's own term is sure to be readable
  // again.
  [[nodiscard]] bool is_checkpoint_due(ShardId shard, std::uint64_t interval_byte_count);
  // Commits, and returns the task that saves the shard's present state. Any thread may run it, but
  // not beside another one of that shard. Pass its result to finish_checkpoint.
  [[nodiscard]] std::function<WrittenCheckpoint()> start_checkpoint(ShardId shard);
  // The log need not keep the entries up to that checkpoint any longer.
  void finish_checkpoint(const WrittenCheckpoint& checkpoint);
  void write_checkpoint(ShardId shard) { finish_checkpoint(start_checkpoint(shard)()); }
  [[nodiscard]] LogIndex get_checkpoint_index(ShardId shard);
  // Returns the index of the first record or state that shows a running history; 0 until one has.
  [[nodiscard]] LogIndex get_first_reader_index(ShardId shard) {
    return shards_[shard].first_reader_index;
  }
  // Ends the open window of each shard, so that a scene has its samples after the next commit.
  void write_open_movement();
  // In a restore that changes the shard count: replaces the city by `shards`, which have the same
  // objects. Call switch_log for each afterwards.
  void replace_shards(CityState shards);
  // After a restore: continues with the log `log_id`, which starts from `state` at the same index.
  void switch_log(ShardId shard, std::uint64_t log_id, std::string_view state);

 private:
  enum class JumpState : std::uint8_t { disabled, before_first_entry, after_first_entry };

  struct Shard {
    MovementRecorder movement;
    SessionTracker sessions;
    LogIndex checkpoint_index{};
    LogIndex first_reader_index{};
    std::uint64_t checkpoint_byte_count = 0;
    std::uint64_t applied_byte_count = 0;  // Since the latest start_checkpoint, as is the next.
    bool has_raft_entry = false;
  };

  void handle_new_state(ShardId shard);
  void install_state(ShardId shard, LogIndex index, std::string_view bytes);
  void check_last_record(ShardId shard, const proto::Record& record);
  void check_skipped_records(ShardId shard);
  [[nodiscard]] std::int64_t get_latest_time_us() const;  // The latest time of all cursors.
  [[nodiscard]] std::int64_t read_min_gap_end_us();
  void require_gap_at_cursor(ShardId shard);
  void write_entries(ShardId shard, const proto::Record& record, const ApplyResult& result);
  void add_entry(const Entry& entry);
  void write_keys(const proto::Record& record, const Authority& authority);
  void write_gap(const Gap& gap);
  // Writes the open window, which has the samples up to `index`.
  void write_movement(ShardId shard, LogIndex index);

  storage::FileSystem& file_system_;
  std::filesystem::path directory_;
  Retention retention_;
  CityState& state_;
  std::unique_ptr<storage::DirectoryLock> lock_;
  HistoryWriter writer_;
  std::function<void(const Entry&)> write_entry_;
  std::map<ShardId, ShardCursor> cursors_;
  std::map<ShardId, Shard> shards_;
  EntryExtractor extractor_;
  std::optional<std::int64_t> state_time_us_;
  JumpState jump_state_ = JumpState::disabled;
};

}  // namespace nimbara::history
