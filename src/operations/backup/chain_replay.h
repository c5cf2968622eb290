// Computes the cut of a chain's files.
#pragma once

#include "operations/backup/console_copy.h"
#include "operations/backup/history_order.h"
#include "operations/history/service/indexer.h"

namespace nimbara::backup {

// Merges the shards again, in the order of the original history, and otherwise in the stored one. A
// shard stops at its last index, or before a record that depends on one
// outside the cut, so the cut stays consistent.
class ChainReplay {
 public:
  struct Databases {
    history::Indexer& indexer;
    OrderImporter& order;
    ConsoleImporter* console;  // May be null.
  };

  // Without `databases`, it only computes the state. Without `last_indexes`, it goes to the end.
  ChainReplay(history::CityState& state, const Databases* databases,
              std::vector<LogIndex> last_indexes)
      : state_(state), databases_(databases), last_indexes_(std::move(last_indexes)) {}

  // Reads only the files that the cut needs. After a storage::DamageError the state is at an
  // earlier cut, if has_full_file.
  void replay_files(std::span<const BackupReader> files);

  [[nodiscard]] bool has_full_file() const { return has_full_file_; }
  // Returns the time of each shard's last record in the cut.
  [[nodiscard]] const std::vector<std::int64_t>& get_times_us() const { return times_us_; }

 private:
  struct PendingRecord {
    std::uint64_t stored_position = 0;
    std::string bytes;
    proto::Record record;
  };
  struct Shard {
    std::deque<PendingRecord> records;
    LogIndex read_index{};
  };

  void replay_file(const BackupReader& file);
  [[nodiscard]] ShardId check_shard(std::uint32_t shard) const;
  void add_state_part(const proto::BackupManifest& manifest,
                      const proto::BackupBlock::StatePart& part);
  void add_record(ShardId shard, const std::string& bytes);
  [[nodiscard]] std::optional<ShardId> select_next_shard() const;
  void apply_pending_records();

  history::CityState& state_;
  const Databases* databases_;
  std::vector<LogIndex> last_indexes_;
  std::vector<Shard> shards_;
  std::string state_bytes_;
  bool has_full_file_ = false;
  std::vector<std::int64_t> times_us_;
  std::uint64_t read_record_count_ = 0;
  std::uint64_t applied_record_count_ = 0;
};

}  // namespace nimbara::backup
