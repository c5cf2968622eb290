#include "backup/restore.h"

#include <spdlog/spdlog.h>

#include <random>
#include <ranges>

#include "authority/state_codec.h"
#include "backup/backup_set.h"
#include "backup/console_copy.h"
#include "console/database.h"
#include "history/indexer.h"
#include "history/time_text.h"
#include "log/replica/bootstrap.h"
#include "log/replica/replica_storage.h"
#include "storage/posix_file_system.h"

namespace nimbara::backup {
namespace {

// The service prunes to its own configuration when it starts.
constexpr std::int64_t max_byte_count = std::numeric_limits<std::int64_t>::max();
constexpr history::Retention unlimited_retention{Duration::max(), max_byte_count, max_byte_count,
                                                 max_byte_count};
constexpr std::uint64_t entries_per_commit = 20'000;

// Checks the whole file too. Without a history in it, the indexer starts one with a gap.
void extract_history(storage::FileSystem& file_system, const BackupReader& full_file,
                     const storage::Path& history_directory) {
  file_system.create_directory(history_directory);
  const auto database = file_system.open_file(history::get_database_file(history_directory),
                                              storage::OpenMode::create);
  std::uint64_t offset = 0;
  full_file.read_blocks([&](const proto::BackupBlock& block) {
    database->write_at(offset, block.history());
    offset += block.history().size();
  });
  database->sync();
}

// Applies the entries in their stored order, which is causal. A shard stops before its first record
// that is later than the time or that depends on a stopped shard, so the cut stays consistent.
class ChainReplay {
 public:
  // Without `indexer` and `console`, it only computes the state.
  ChainReplay(history::CityState& state, history::Indexer* indexer, ConsoleImporter* console,
              std::optional<std::int64_t> time_us)
      : state_(state), indexer_(indexer), console_(console), max_time_us_(time_us) {}

  void replay_file(const BackupReader& file) {
    const proto::BackupManifest& manifest = file.get_manifest();
    file.read_blocks([&](const proto::BackupBlock& block) {
      if (block.has_state()) add_state_part(manifest, block.state());
      if (console_ != nullptr) console_->add_block(block);
      const proto::BackupBlock::Entries& entries = block.entries();
      for (int index = 0; index < std::min(entries.shards_size(), entries.records_size());
           ++index) {
        apply_entry(check_shard(manifest, entries.shards(index)), entries.records(index));
      }
    });
    if (console_ != nullptr) console_->merge_copy();
    for (ShardId shard{}; std::cmp_less(to_number(shard), manifest.shards_size());
         shard = get_successor(shard)) {
      const LogIndex end_index{manifest.shards(static_cast<int>(shard)).end_index()};
      if (!stopped_shards_.contains(shard) && state_.get_shard(shard).get_index() != end_index) {
        throw storage::DamageError(fmt::format("{} lacks entries of shard {}",
                                               file.get_path().string(), to_number(shard)));
      }
    }
  }

  [[nodiscard]] bool has_stopped(std::size_t shard_count) const {
    return stopped_shards_.size() == shard_count;
  }
  [[nodiscard]] std::int64_t get_latest_time_us() const { return latest_time_us_; }

 private:
  static ShardId check_shard(const proto::BackupManifest& manifest, std::uint32_t shard) {
    if (std::cmp_less(shard, manifest.shards_size())) return ShardId{shard};
    throw storage::DamageError(
        fmt::format("the backup has a block of the unknown shard {}", shard));
  }

  void add_state_part(const proto::BackupManifest& manifest,
                      const proto::BackupBlock::StatePart& part) {
    const ShardId shard = check_shard(manifest, part.shard());
    state_bytes_ += part.data();
    if (!part.is_last()) return;
    const auto& position = manifest.shards(static_cast<int>(shard));
    state_.get_shard(shard).log_id = position.log_id();
    const history::StreamElement element{LogIndex{position.start_index()},
                                         std::exchange(state_bytes_, {}), true};
    indexer_ != nullptr ? indexer_->consume_state(shard, element)
                        : state_.get_shard(shard).install_state(element.index, element.bytes);
  }

  void apply_entry(ShardId shard, const std::string& bytes) {
    if (stopped_shards_.contains(shard)) return;
    const proto::Record record = parse_record(bytes);
    if (max_time_us_ && (record.wall_time_us() > *max_time_us_ ||
                         !state_.has_dependencies_applied(shard, record))) {
      stopped_shards_.insert(shard);
      return;
    }
    latest_time_us_ = std::max(latest_time_us_, record.wall_time_us());
    const LogIndex index = get_successor(state_.get_shard(shard).get_index());
    if (indexer_ == nullptr) {
      state_.get_shard(shard).authority.apply(index, record);
      return;
    }
    indexer_->consume_entry(shard, {index, bytes}, record);
    if (++entry_count_ % entries_per_commit == 0) indexer_->commit();
  }

  history::CityState& state_;
  history::Indexer* indexer_;
  ConsoleImporter* console_;
  std::optional<std::int64_t> max_time_us_;
  std::string state_bytes_;
  std::set<ShardId> stopped_shards_;
  std::int64_t latest_time_us_ = 0;
  std::uint64_t entry_count_ = 0;
};

// Returns the accounts' access at the latest time that is readable.
AccessTable read_latest_access(const std::vector<BackupChain>& chains) {
  for (const BackupChain& chain : chains | std::views::reverse) {
    history::CityState state;
    ChainReplay replay(state, nullptr, nullptr, std::nullopt);
    std::string error = chain.error;
    bool has_states = false;
    try {
      for (const BackupReader& file : chain.files) {
        replay.replay_file(file);
        has_states = true;
      }
    } catch (const storage::DamageError& damage) {
      if (!has_states && &chain == &chains.front()) throw;
      error = damage.what();
    }
    if (!error.empty())
      spdlog::warn("{}; the bans from there on are unknown, so repeat them", error);
    if (has_states) return read_access_table(state);
  }
  return {};
}

// A ban is saved in the character, which an account that is newer than the cut lacks.
void register_accounts(const AccessRestrictions& restrictions, history::CityState& state,
                       history::Indexer& indexer) {
  const history::CityState::Shard& directory = state.get_shard({});
  for (const auto& [key, restriction] : restrictions) {
    if (directory.authority.find_key_owner(key) != ObjectId{}) continue;
    proto::Record record;
    record.set_world_time_us(directory.authority.get_metadata().world_time_us);
    record.mutable_claim_key()->set_key(key);
    indexer.consume_entry({}, {get_successor(directory.get_index())}, record);
  }
}

// The coordinator takes over closed sessions as soon as a simulation node attaches.
std::string make_restored_state(const history::CityState::Shard& shard,
                                const ShardAddresses& addresses,
                                const AccessRestrictions& restrictions) {
  proto::ShardState state = shard.authority.take_snapshot().to_packed_proto();
  apply_restrictions(restrictions, state);
  for (proto::Session& session : *state.mutable_sessions()) session.set_is_closed(true);
  for (proto::District& district : *state.mutable_definition()->mutable_districts()) {
    const std::vector<std::string>& replicas = addresses.at(district.shard());
    district.mutable_replica_addresses()->Assign(replicas.begin(), replicas.end());
  }
  state.clear_revoked_credentials();  // Of the former certificate authority.
  state.clear_cursors();
  proto::LogCursor& cursor = *state.add_cursors();
  cursor.set_reader(history::log_reader_name);
  cursor.set_index(state.index());
  std::string bytes;
  append_encoded_state(std::move(state), bytes);
  return bytes;
}

RestoreResult write_cluster_data(storage::FileSystem& file_system,
                                 const std::vector<BackupReader>& chain,
                                 const std::vector<BackupChain>& chains,
                                 const RestoreOptions& options, const ClusterDirectory& directory,
                                 const Deployment& deployment) {
  const std::optional<std::int64_t> time_us = options.time_us;
  const AccessTable latest_access = time_us ? read_latest_access(chains) : AccessTable();
  const storage::Path history_directory = history::get_history_directory(directory.get_root());
  extract_history(file_system, chain.front(), history_directory);
  history::CityState state;
  history::Indexer indexer(file_system, history_directory, unlimited_retention, state);
  ConsoleImporter console(file_system, console::get_console_directory(directory.get_root()));
  ChainReplay replay(state, &indexer, &console, time_us);
  for (const BackupReader& file : chain) {
    if (!replay.has_stopped(chain.front().get_manifest().shards_size())) replay.replay_file(file);
  }
  console.roll_back_operations(state);
  if (time_us) console.remove_revoked_members(chains.back().files.back());

  RestoreResult result{.time_us = replay.get_latest_time_us()};
  const std::int64_t now_us = history::to_time_us(WallTime::clock::now());
  if (time_us) {
    result.later_restrictions = find_restrictions(read_access_table(state), latest_access, now_us);
  }
  const AccessRestrictions restrictions =
      options.lifts_later_restrictions ? AccessRestrictions() : result.later_restrictions;
  register_accounts(restrictions, state, indexer);
  // A reader's cursor may be past the cut. The old city made less than one entry per microsecond.
  indexer.get_writer().skip_sequences(now_us);
  const ShardAddresses addresses = deployment.list_shard_addresses();
  std::random_device device;
  for (ShardId shard{}; to_number(shard) < addresses.size(); shard = get_successor(shard)) {
    const LogIndex index = result.indexes.emplace_back(state.get_shard(shard).get_index());
    const std::string bytes = make_restored_state(state.get_shard(shard), addresses, restrictions);
    const std::uint64_t log_id = bootstrap_restored_shard(
        list_initial_replicas(file_system, directory, deployment, shard), index, bytes,
        [&] { return std::uniform_int_distribution<std::uint64_t>()(device); });
    indexer.switch_log(shard, log_id, bytes);
  }
  result.history_gap_count =
      history::HistoryReader(history::get_database_file(history_directory)).read_gaps().size();
  return result;
}

}  // namespace

RestoreResult restore_cluster(const RestoreOptions& options) {
  storage::PosixFileSystem file_system;
  const std::vector<BackupChain> chains = list_chains(file_system, options.source);
  const auto chain = select_files(chains, options.time_us);
  const Deployment deployment = options.make_deployment(chain.front().get_manifest().shards_size());
  RestoreResult result;
  create_cluster_directory(options.directory, deployment, [&](const ClusterDirectory& directory) {
    result = write_cluster_data(file_system, chain, chains, options, directory, deployment);
  });
  return result;
}

}  // namespace nimbara::backup
