#include "operations/backup/chain_replay.h"

#include <fmt/core.h>

#include "log_store/replica_storage.h"
#include "operations/backup/group_validation.h"

namespace nimbara::backup {
namespace {

constexpr std::uint64_t entries_per_commit = 20'000;

}  // namespace

void ChainReplay::replay_files(std::span<const BackupReader> files) {
  shards_.resize(files.front().get_manifest().shards_size());
  times_us_.resize(shards_.size());
  for (const BackupReader& file : files) {
    replay_file(file);
    has_full_file_ = true;
    if (std::ranges::equal(shards_, last_indexes_, std::greater_equal(), &Shard::read_index)) break;
  }
  while (databases_ != nullptr && databases_->order.end_awaited_shard()) apply_pending_records();
}

void ChainReplay::replay_file(const BackupReader& file) {
  const proto::BackupManifest& manifest = file.get_manifest();
  ConsoleImporter* console = databases_ == nullptr ? nullptr : databases_->console;
  file.read_blocks([&](const proto::BackupBlock& block) {
    if (block.has_state()) add_state_part(manifest, block.state());
    if (console != nullptr) console->add_block(block);
    const proto::BackupBlock::Entries& entries = block.entries();
    for (int index = 0; index < std::min(entries.shards_size(), entries.records_size()); ++index) {
      add_record(check_shard(entries.shards(index)), entries.records(index));
    }
  });
  if (console != nullptr) console->finish_file(file);
  for (int shard = 0; shard < manifest.shards_size(); ++shard) {
    if (shards_.at(shard).read_index != LogIndex{manifest.shards(shard).end_index()}) {
      throw storage::DamageError(
          fmt::format("{} lacks entries of shard {}", file.get_path().string(), shard));
    }
  }
}

ShardId ChainReplay::check_shard(std::uint32_t shard) const {
  if (shard < shards_.size()) return ShardId{shard};
  throw storage::DamageError(fmt::format("the backup has a block of the unknown shard {}", shard));
}

void ChainReplay::add_state_part(const proto::BackupManifest& manifest,
                                 const proto::BackupBlock::StatePart& part) {
  const ShardId shard = check_shard(part.shard());
  state_bytes_ += part.data();
  if (!part.is_last()) return;
  const auto& position = manifest.shards(static_cast<int>(shard));
  state_.get_shard(shard).log_id = position.log_id();
  const history::StreamElement element{LogIndex{position.start_index()},
                                       std::exchange(state_bytes_, {}), true};
  validate_dormant_groups(parse_shard_state(element.bytes, element.index));
  shards_[part.shard()].read_index = element.index;
  databases_ != nullptr ? databases_->indexer.consume_state(shard, element)
                        : state_.get_shard(shard).install_state(element.index, element.bytes);
}

void ChainReplay::add_record(ShardId shard, const std::string& bytes) {
  Shard& progress = shards_[to_number(shard)];
  progress.read_index = get_successor(progress.read_index);
  if (!last_indexes_.empty() && progress.read_index > last_indexes_[to_number(shard)]) return;
  progress.records.push_back({++read_record_count_, bytes, parse_record(bytes)});
  apply_pending_records();
}

std::optional<ShardId> ChainReplay::select_next_shard() const {
  std::optional<ShardId> next_shard;
  std::uint64_t lowest_position = std::numeric_limits<std::uint64_t>::max();
  for (ShardId shard{}; to_number(shard) < shards_.size(); shard = get_successor(shard)) {
    const std::deque<PendingRecord>& records = shards_[to_number(shard)].records;
    if (records.empty() || records.front().stored_position > lowest_position) continue;
    const LogIndex index = get_successor(state_.get_shard(shard).get_index());
    if ((databases_ == nullptr || databases_->order.is_next_record(shard, index)) &&
        state_.has_dependencies_applied(shard, records.front().record)) {
      next_shard = shard;
      lowest_position = records.front().stored_position;
    }
  }
  return next_shard;
}

void ChainReplay::apply_pending_records() {
  while (const std::optional<ShardId> shard = select_next_shard()) {
    std::deque<PendingRecord>& records = shards_[to_number(*shard)].records;
    const proto::Record& record = records.front().record;
    if (record.wall_time_us() != 0) times_us_[to_number(*shard)] = record.wall_time_us();
    const LogIndex index = get_successor(state_.get_shard(*shard).get_index());
    if (databases_ == nullptr) {
      state_.get_shard(*shard).authority.apply(index, record);
    } else {
      databases_->indexer.consume_entry(*shard, {index, std::move(records.front().bytes)}, record);
      if (++applied_record_count_ % entries_per_commit == 0) databases_->indexer.commit();
    }
    records.pop_front();
  }
}

}  // namespace nimbara::backup
