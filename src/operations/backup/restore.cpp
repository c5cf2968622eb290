#include "operations/backup/restore.h"

#include <spdlog/spdlog.h>

#include <random>

#include "authority/repair/cut_repair.h"
#include "authority/state/account_lookup.h"
#include "authority/state/cut_verification.h"
#include "authority/state/log_lineage.h"
#include "log_store/bootstrap.h"
#include "log_store/replica_storage.h"
#include "objects/state_codec.h"
#include "operations/backup/chain_replay.h"
#include "operations/backup/district_replacement.h"
#include "operations/backup/game_state_repair.h"
#include "operations/backup/history_copy.h"
#include "operations/backup/record_times.h"
#include "operations/backup/replica_reader.h"
#include "operations/backup/restored_users.h"
#include "operations/backup/state_erasure.h"
#include "operations/console/history_state.h"
#include "operations/console/operation_log.h"
#include "operations/console/table_format.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/indexer.h"
#include "operations/history/service/webhook_starts.h"
#include "protocol/codec/accounts.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"

namespace nimbara::backup {
namespace {

// The service prunes to its own configuration when it starts.
constexpr std::int64_t max_byte_count = std::numeric_limits<std::int64_t>::max();
constexpr history::Retention unlimited_retention{Duration::max(), max_byte_count, max_byte_count,
                                                 max_byte_count};

class ReshardingError final : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The replay compares the record at a cursor only if the backup has that record.
void check_earlier_cursors(const std::map<ShardId, history::ShardCursor>& cursors,
                           const proto::BackupManifest& manifest, history::CityState& state) {
  for (const auto& [shard, cursor] : cursors) {
    if (std::cmp_greater_equal(to_number(shard), manifest.shards_size()) ||
        (to_number(cursor.log_index) <= manifest.shards(static_cast<int>(shard)).start_index() &&
         history::is_cursor_replaced(cursor, {},
                                     state.get_shard(shard).authority.get_metadata().lineage))) {
      throw std::runtime_error(fmt::format("it has entry {} of shard {}, which the log lacks",
                                           to_number(cursor.log_index), to_number(shard)));
    }
  }
}

// Returns a number that is 1/64 to 1/16 of the unused ones higher than `last_number`.
std::uint32_t skip_numbers(std::uint32_t last_number, std::uint32_t max_number) {
  const std::uint32_t unused_count = max_number - std::min(last_number, max_number);
  std::random_device device;
  return last_number +
         std::uniform_int_distribution<std::uint32_t>(unused_count / 64, unused_count / 16)(device);
}

// The original city has allocated ids after the cut, which no backup knows, and staff and
// integrations may still have them. The distance is random, so that two restores of one backup
// allocate different ids too.
void skip_original_ids(ShardMetadata& metadata) {
  metadata.last_counter = skip_numbers(metadata.last_counter, max_object_counter);
  metadata.last_session =
      SessionId{skip_numbers(to_number(metadata.last_session), max_session_number)};
}

void skip_original_ids(history::CityState::Shard& shard) {
  AuthoritySnapshot snapshot = shard.authority.take_snapshot();
  skip_original_ids(snapshot.metadata);
  shard.authority = Authority(snapshot.to_packed_proto(), GroupCheck::summary);
}

// Another restore of the same city may add shards with the same numbers, so they skip ids too.
std::vector<std::string> change_shard_count(std::size_t shard_count, history::CityState& state,
                                            history::Indexer& indexer) {
  const auto former_count = static_cast<std::uint32_t>(state.get_shards().size());
  history::CityState shards;
  try {
    shards = replace_districts(state, shard_count);
  } catch (const std::runtime_error& error) {
    throw ReshardingError(error.what());
  }
  indexer.replace_shards(std::move(shards));
  for (std::uint32_t shard = former_count; shard < shard_count; ++shard)
    skip_original_ids(state.get_shard(ShardId{shard}));
  return describe_districts(state);
}

// A ban is saved in the character, which an account that is newer than the cut lacks.
void register_accounts(const AccessRestrictions& restrictions, history::CityState& state,
                       history::Indexer& indexer) {
  const history::CityState::Shard& directory = state.get_shard({});
  for (const auto& [key, restriction] : restrictions) {
    const std::string account = key.substr(account_key_prefix.size());
    if (restriction.ban_expiry_us == 0 ||
        !read_account(directory.authority.get_state(), account).characters.empty()) {
      continue;
    }
    proto::Record record;
    record.set_world_time_us(directory.authority.get_metadata().world_time_us);
    record.mutable_claim_key()->set_key(key);
    indexer.consume_entry({}, {get_successor(directory.get_index())}, record);
  }
}

// A cut may have a login without the earlier record of its slot, which is in shard 0.
void add_missing_slots(history::CityState& state, history::Indexer& indexer) {
  const history::CityState::Shard& directory = state.get_shard({});
  const ShardMetadata& metadata = directory.authority.get_metadata();
  std::map<ObjectId, std::uint64_t> tickets;
  const auto visit_object = [&](const Object& object) {
    const std::uint64_t ticket = object.data->input().ticket();
    const std::uint64_t* saved_ticket = metadata.player_slots.find(object.id);
    if (is_online_player(object) && ticket > (saved_ticket == nullptr ? 0 : *saved_ticket))
      tickets[object.id] = ticket;
  };
  for (const history::CityState::Shard& shard : state.get_shards()) {
    for (const ObjectId id : shard.authority.get_live_objects().get_online_players())
      visit_object(shard.authority.get_store().get(id));
  }
  for (const proto::SealedGroup* group : state.list_groups_in_transit()) {
    for (const proto::Object& object : group->objects()) visit_object(from_proto(object));
  }
  if (tickets.empty()) return;
  proto::Record record;
  record.set_world_time_us(metadata.world_time_us);
  for (const auto& [character, ticket] : tickets) {
    proto::PlayerSlot& slot = *record.mutable_change_player_slots()->add_granted_slots();
    slot.set_character(to_number(character));
    slot.set_ticket(ticket);
  }
  indexer.consume_entry({}, {get_successor(directory.get_index())}, record);
}

// The coordinator takes over closed sessions as soon as a simulation node attaches.
std::string make_restored_state(const history::CityState::Shard& shard, const Authority& directory,
                                const ShardAddresses& addresses,
                                const AccessRestrictions& restrictions,
                                const std::set<ObjectId>& erased_characters,
                                const std::set<ObjectId>& key_owners, std::int64_t cut_time_us,
                                ConsoleTable console_table) {
  AuthoritySnapshot snapshot = shard.authority.take_snapshot();
  snapshot.pages.console = std::move(console_table);
  proto::ShardState state = std::exchange(snapshot, {}).to_packed_proto();
  apply_restrictions(restrictions, directory, cut_time_us, state);
  erase_personal_data(erased_characters, state, key_owners);
  erase_membership_versions(state);
  for (proto::Session& session : *state.mutable_sessions()) session.set_is_closed(true);
  for (proto::District& district : *state.mutable_definition()->mutable_districts()) {
    const std::vector<std::string>& replicas = addresses.at(district.shard());
    district.mutable_replica_addresses()->Assign(replicas.begin(), replicas.end());
  }
  state.clear_revoked_credentials();  // They belong to the former certificate authority.
  restart_terms(state);
  state.clear_cursors();
  proto::LogCursor& cursor = *state.add_cursors();
  cursor.set_reader(history::log_reader_name);
  cursor.set_index(state.index());
  std::string bytes;
  append_encoded_state(std::move(state), bytes);
  return bytes;
}

// Returns ChainReplay::get_times_us.
std::vector<std::int64_t> replay_history(const std::vector<BackupReader>& chain,
                                         const std::vector<LogIndex>& last_indexes,
                                         history::CityState& state, history::Indexer& indexer,
                                         ConsoleImporter* console) {
  const std::map<ShardId, history::ShardCursor> cursors = indexer.get_writer().read_cursors();
  OrderImporter order(chain, indexer.get_writer());
  indexer.redirect_entries(std::bind_front(&OrderImporter::write_entry, &order));
  const ChainReplay::Databases databases{indexer, order, console};
  ChainReplay replay(state, &databases, last_indexes);
  replay.replay_files(chain);
  check_earlier_cursors(cursors, chain.front().get_manifest(), state);
  indexer.redirect_entries({});
  order.skip_original_sequences();
  return replay.get_times_us();
}

RestoreResult replay_chain(const std::vector<BackupReader>& chain,
                           const std::vector<BackupChain>& chains,
                           const std::vector<LogIndex>& last_indexes, history::CityState& state,
                           history::Indexer& indexer, ConsoleImporter console) {
  const std::vector<std::int64_t> times_us =
      replay_history(chain, last_indexes, state, indexer, &console);
  const ConsoleTable& table = state.get_shard({}).authority.get_state().console;
  console::has_head(table) ? console.import_table(table) : console.import_nearest_copy(chains);
  console.roll_back_operations(state);
  console.skip_operation_ids();

  for (ShardId shard{}; to_number(shard) < state.get_shards().size();
       shard = get_successor(shard)) {
    skip_original_ids(state.get_shard(shard));
  }
  return {.time_us = std::ranges::min(times_us), .latest_time_us = std::ranges::max(times_us)};
}

// No copy of the console's database knows the revocations that follow it.
std::vector<console::Member> invalidate_member_tokens(const storage::Path& console_directory) {
  console::MemberTable members(console_directory);
  members.invalidate_tokens();
  return members.list_members();
}

// Returns the table for the new log, after the erasures. The console's database may be later than
// the cut, and name characters that the state lacks.
ConsoleTable export_console_table(const storage::Path& root, std::set<ObjectId> characters,
                                  const history::CityState& state) {
  const storage::Path console_directory = console::get_console_directory(root);
  if (!std::filesystem::exists(console::get_database_file(console_directory))) return {};
  const history::ErasureList erasures = history::read_erasure_list(history::get_erasure_file(root));
  const auto& keys = state.get_shards().front().authority.get_state().keys;
  for (const auto& [character, time_us] : erasures) {
    if (!keys.has_key(character.id)) characters.insert(character.id);
  }
  if (!characters.empty())
    console::OperationLog(console_directory).erase_personal_data(characters, erasures);
  history::Database database = console::open_database(console_directory);
  console::insert_erasure_rows(database, erasures);
  return console::export_table(database);
}

// Removes the erased characters' personal keys from the history, and returns their owners. Call it
// before those characters' data leaves `state`.
std::set<ObjectId> drop_personal_keys(const history::CityState& state,
                                      history::HistoryWriter& writer) {
  std::set<ObjectId> owners =
      list_personal_key_owners(writer.get_erasure_progress().erased_characters, state);
  for (const ObjectId id : owners) writer.release_key(id, /*may_be_character=*/false);
  return owners;
}

// The list beside a backup may also have the erasures of other cities.
history::ErasureList read_city_erasures(const RestoreOptions& options,
                                        const history::CityState& state) {
  return history::select_city_erasures(
      options.read_erasures(),
      history::get_city_start(state.get_shards().front().authority.get_metadata().leader_starts));
}

// Also sets the indexes, districts and history_gap_count of `result`.
void write_replicas(storage::FileSystem& file_system, const RestoreOptions& options,
                    const ClusterDirectory& directory, const Deployment& deployment,
                    const AccessRestrictions& restrictions, history::CityState& state,
                    history::Indexer& indexer, RestoreResult& result) {
  add_missing_slots(state, indexer);
  if (options.shard_count)
    result.districts = change_shard_count(*options.shard_count, state, indexer);
  const storage::Path history_directory = history::get_history_directory(directory.get_root());
  const ShardAddresses addresses = deployment.list_shard_addresses();
  const history::ErasureList erasures = read_city_erasures(options, state);
  history::extend_erasure_list(history::get_erasure_file(directory.get_root()), erasures);
  indexer.get_writer().apply_erasures(erasures);
  // Purged characters count too, because the copy of the console's database may be older.
  const std::set<ObjectId> erased_characters =
      indexer.get_writer().get_erasure_progress().erased_characters;
  const std::set<ObjectId> key_owners = drop_personal_keys(state, indexer.get_writer());
  const ConsoleTable console_table =
      export_console_table(directory.get_root(), erased_characters, state);
  std::random_device device;
  for (ShardId shard{}; to_number(shard) < addresses.size(); shard = get_successor(shard)) {
    if (options.check_interruption) options.check_interruption();
    const LogIndex index = result.indexes.emplace_back(state.get_shard(shard).get_index());
    const std::string bytes =
        make_restored_state(state.get_shard(shard), state.get_shard({}).authority, addresses,
                            restrictions, erased_characters, key_owners, result.latest_time_us,
                            shard == ShardId{} ? console_table : ConsoleTable());
    const std::uint64_t log_id = bootstrap_restored_shard(
        list_initial_replicas(file_system, directory, deployment, shard), index, bytes,
        [&] { return std::uniform_int_distribution<std::uint64_t>()(device); });
    indexer.switch_log(shard, log_id, bytes);
  }
  if (!erased_characters.empty() && !indexer.get_writer().purge_file(erased_characters))
    throw std::runtime_error("another process reads the history of the new cluster");
  result.erased_character_count = erased_characters.size();
  result.history_gap_count =
      history::HistoryReader(history::get_database_file(history_directory)).read_gaps().size();
}

// Replays from the chain `history_index` with its copy of the history, or without any.
RestoreResult write_cluster_data(storage::FileSystem& file_system,
                                 const std::vector<BackupChain>& chains, const RestorePoint& point,
                                 std::optional<std::size_t> history_index,
                                 const RestoreOptions& options, const ClusterDirectory& directory,
                                 const Deployment& deployment) {
  const std::optional<std::int64_t> time_us = options.time_us;
  const std::vector<BackupReader> chain =
      list_continued_files(chains, history_index.value_or(point.chain_index));
  const proto::BackupManifest& manifest = chain.front().get_manifest();
  const storage::Path history_directory = history::get_history_directory(directory.get_root());
  if (history_index) extract_history(file_system, chain.front(), history_directory);
  history::CityState state;
  history::Indexer indexer(file_system, history_directory, unlimited_retention, state);
  indexer.set_state_time(manifest.end_time_us());
  const storage::Path console_directory = console::get_console_directory(directory.get_root());
  RestoreResult result = replay_chain(chain, chains, point.last_indexes, state, indexer,
                                      ConsoleImporter(file_system, console_directory));
  if (std::filesystem::exists(console::get_database_file(console_directory))) {
    if (time_us) {
      result.later_member_changes =
          restrict_members(file_system, chains, manifest, console_directory);
    }
    result.members = invalidate_member_tokens(console_directory);
  }
  indexer.get_writer().apply_erasures(options.read_erasures());
  const history::ErasureList further_erasures = list_further_erasures(
      read_city_erasures(options, state),
      indexer.get_writer().get_erasure_progress().erased_characters, state, result.latest_time_us);
  history::extend_erasure_list(history::get_erasure_file(directory.get_root()), further_erasures);
  for (const auto& [character, erasure_time_us] : further_erasures)
    indexer.get_writer().erase_character(character.id);
  drop_personal_keys(state, indexer.get_writer());
  reconcile_users(indexer.get_writer().get_erasure_progress().erased_characters, state);
  if (time_us) {
    result.later_restrictions =
        find_later_restrictions(file_system, console_directory, chains, manifest, state,
                                result.latest_time_us, read_city_erasures(options, state));
  }
  const AccessRestrictions restrictions =
      options.lifts_later_restrictions ? AccessRestrictions() : result.later_restrictions;
  register_accounts(restrictions, state, indexer);
  write_replicas(file_system, options, directory, deployment, restrictions, state, indexer, result);
  return result;
}

// A damaged page or a lost record can make any step fail, so every error counts as the history's,
// unless another cause is known. A restore without the history then shows whether it was.
bool may_be_history_error(const std::exception& error) {
  if (const auto* database_error = dynamic_cast<const history::DatabaseError*>(&error))
    return !database_error->is_resource_error();
  return dynamic_cast<const Interruption*>(&error) == nullptr &&
         dynamic_cast<const DamagedFileError*>(&error) == nullptr &&
         dynamic_cast<const storage::IoError*>(&error) == nullptr &&
         dynamic_cast<const std::system_error*>(&error) == nullptr &&
         dynamic_cast<const ReshardingError*>(&error) == nullptr &&
         dynamic_cast<const std::bad_alloc*>(&error) == nullptr;
}

// Uses the best copy of the history with which the restore succeeds.
RestoreResult restore_point(storage::FileSystem& file_system,
                            const std::vector<BackupChain>& chains, const RestorePoint& point,
                            const RestoreOptions& options, const Deployment& deployment,
                            const std::function<void(const RestoreResult&)>& report_losses) {
  for (std::set<storage::Path> unusable_paths;;) {
    std::optional<std::size_t> history_index;
    try {
      RestoreResult result;
      create_cluster_directory(
          options.directory, deployment, [&](const ClusterDirectory& directory) {
            history_index = find_history_chain(chains, point.chain_index, unusable_paths);
            result = write_cluster_data(file_system, chains, point, history_index, options,
                                        directory, deployment);
            options.write_files(directory);
            report_losses(result);
          });
      return result;
    } catch (const std::exception& error) {
      if (!history_index || !may_be_history_error(error)) throw;
      const storage::Path& path = chains[*history_index].files.front().get_path();
      spdlog::warn("the restore fails with the history of {}: {}; trying without that copy",
                   path.string(), error.what());
      unusable_paths.insert(path);
    }
  }
}

// Returns why it has not copied the database, or "". Only that may have the keys of lost records.
std::string copy_console_database(const storage::Path& source,
                                  const storage::Path& console_directory,
                                  const ConsoleTable& table) {
  if (!std::filesystem::exists(source)) return source.string() + " does not exist";
  try {
    history::Database(source, history::Database::Access::read).check_pages();
  } catch (const history::DatabaseError& error) {
    if (error.is_resource_error()) throw;
    return error.what();
  }
  storage::PosixFileSystem().create_directory(console_directory);
  std::filesystem::permissions(console_directory, std::filesystem::perms::owner_all);
  history::Database(source, history::Database::Access::read)
      .copy_to(console::get_database_file(console_directory));
  history::Database database = console::open_database(console_directory);
  const console::TableVersion version = console::read_version(database);
  const auto head = console::decode_head(table.get_value(console::head_key));
  const bool is_current =
      !head || version == head->version ||
      (version.lineage == head->version.lineage && version.sequence > head->version.sequence);
  return is_current ? "" : source.string() + " is older than the log";
}

std::vector<console::Member> copy_console(storage::FileSystem& file_system,
                                          const storage::Path& source_root,
                                          const storage::Path& root,
                                          const history::CityState& state,
                                          const KeptEffects& kept_effects) {
  const storage::Path console_directory = console::get_console_directory(root);
  const ConsoleTable& table = state.get_shards().front().authority.get_state().console;
  ConsoleImporter console(file_system, console_directory);
  const std::string error =
      copy_console_database(console::get_database_file(console::get_console_directory(source_root)),
                            console_directory, table);
  if (!error.empty() && !console::has_head(table)) {
    spdlog::warn("{}, so the new city has no staff members or idempotency keys", error);
    return {};
  }
  if (!error.empty()) {
    spdlog::warn(
        "{}, so the new city lacks the staff changes and idempotency keys of any records that "
        "shard 0 has lost",
        error);
    console.import_table(table);
  }
  std::vector<console::Member> members = invalidate_member_tokens(console_directory);
  console.detach_kept_commands(state, kept_effects);
  console.roll_back_operations(state);
  console.skip_operation_ids();
  return members;
}

// The records of a fence follow the lost ones, so they don't count.
std::int64_t get_last_served_time_us(const ShardMetadata& metadata) {
  const LogIndex index = get_last_served_index(metadata);
  for (const proto::LogLineage::Recovery& recovery : metadata.lineage.recoveries()) {
    if (LogIndex{recovery.previous_record().index()} == index)
      return recovery.previous_record().wall_time_us();
  }
  return metadata.lineage.last_record().wall_time_us();
}

RestoreResult write_repaired_data(storage::FileSystem& file_system, RepairedCut cut,
                                  const RestoreOptions& options, const ClusterDirectory& directory,
                                  const Deployment& deployment) {
  history::CityState state;
  history::Indexer indexer(file_system, history::get_history_directory(directory.get_root()),
                           unlimited_retention, state);
  // A cursor before the lost sequences tells each webhook of the gap.
  if (const auto file = history::get_webhook_start_file(options.source);
      std::filesystem::exists(file)) {
    try {
      const history::WebhookStarts starts(file);
      for (const auto& [name, start] : starts.get_starts())
        std::ignore = indexer.get_writer().register_webhook(name);
      // No webhook has this name. Its row says that no name is lost, so every other one is new.
      std::ignore = indexer.get_writer().register_webhook("");
    } catch (const std::runtime_error& error) {
      spdlog::warn("no webhook is told of the gap: {}", error.what());
    }
  }
  // A city makes less than one entry per microsecond.
  indexer.get_writer().skip_lost_sequences(history::to_time_us(WallTime::clock::now()));
  RestoreResult result;
  for (ShardId shard{}; proto::ShardState & repaired : cut.states) {
    result.latest_time_us =
        std::max(result.latest_time_us, repaired.lineage().last_record().wall_time_us());
    history::StreamElement element{LogIndex{repaired.index()}, {}, true};
    append_encoded_state(std::move(repaired), element.bytes);
    indexer.consume_state(shard, element);
    shard = get_successor(shard);
  }
  reconcile_users({}, state);
  result.members =
      copy_console(file_system, options.source, directory.get_root(), state, cut.kept_effects);
  write_replicas(file_system, options, directory, deployment, {}, state, indexer, result);
  return result;
}

}  // namespace

RestoreResult restore_cluster(const RestoreOptions& options) {
  storage::PosixFileSystem file_system;
  RestoreResult result;
  const auto restore_chains = [&](const std::vector<BackupChain>& chains) {
    const RestorePoint point = select_restore_point(chains, options.time_us);
    const std::vector<BackupReader>& files = chains[point.chain_index].files;
    std::ignore = options.read_erasures();  // It may throw, which should precede the replay.
    options.receive_files(extract_city_files(chains, point, options.time_us));
    const Deployment deployment = options.make_deployment(point.last_indexes.size());
    // With clock skew, a consistent cut ends before the requested time. Only the replay shows
    // where.
    result = restore_point(
        file_system, chains, point, options, deployment, [&](const RestoreResult& replayed) {
          options.report_losses(
              {.cut_time_us =
                   std::min(replayed.time_us,
                            options.time_us ? *options.time_us : read_complete_time_us(files))});
        });
  };
  read_intact_chains(file_system, options.source, options.check_interruption, restore_chains);
  return result;
}

void restore_history(const storage::Path& source, const storage::Path& history_directory,
                     const history::ErasureList& erasures,
                     const InterruptionCheck& check_interruption) {
  storage::PosixFileSystem file_system;
  const storage::Path temporary_directory = storage::make_temporary_path(history_directory);
  read_intact_chains(file_system, source, check_interruption, [&](const auto& chains) {
    const RestorePoint point = select_restore_point(chains, std::nullopt);
    const std::optional<std::size_t> history_index = find_history_chain(chains, point.chain_index);
    // Without a copy of the history, the oldest full file gives the most entries.
    std::size_t first_index = history_index.value_or(point.chain_index);
    while (!history_index && first_index > 0 && is_adjacent_chain(chains, first_index))
      --first_index;
    const std::vector<BackupReader> files = list_continued_files(chains, first_index);
    std::filesystem::remove_all(temporary_directory);
    if (history_index) extract_history(file_system, files.front(), temporary_directory);
    history::CityState state;
    history::Indexer indexer(file_system, temporary_directory, unlimited_retention, state);
    indexer.set_state_time(files.front().get_manifest().end_time_us());
    indexer.get_writer().apply_erasures(erasures);
    replay_history(files, point.last_indexes, state, indexer, nullptr);
    for (std::uint32_t shard = 0; shard < state.get_shards().size(); ++shard)
      indexer.write_checkpoint(ShardId{shard});
  });
  std::filesystem::rename(temporary_directory, history_directory);
  file_system.sync_directory(std::filesystem::absolute(history_directory).parent_path());
}

RestoreResult restore_from_replicas(const RestoreOptions& options) {
  storage::PosixFileSystem file_system;
  const storage::Path data_root =
      ClusterDirectory(options.source).get_data_directory(0).parent_path();
  StoppedShards stopped = read_stopped_shards(file_system, data_root, options.check_interruption);
  std::vector<AuthoritySnapshot>& shards = stopped.states;
  std::vector<std::int64_t> end_times_us(shards.size());
  std::ranges::transform(shards, end_times_us.begin(), get_last_served_time_us,
                         &AuthoritySnapshot::metadata);
  // The repair allocates ids, and lost records may have issued the next ones.
  for (AuthoritySnapshot& shard : shards) skip_original_ids(shard.metadata);
  RepairedCut cut = repair_cut(shards, [&] {
    return read_transfer_logs(file_system, stopped, options.source, options.check_interruption);
  });
  repair_game_state(*shards.front().metadata.definition, cut);
  std::set<ObjectId> erased_characters;
  for (const auto& [character, time_us] : history::select_city_erasures(
           options.read_erasures(),
           history::get_city_start(shards.front().metadata.leader_starts))) {
    erased_characters.insert(character.id);
  }
  erase_recovered_items(erased_characters, cut);
  shards.clear();  // Frees a copy of the city.
  const Deployment deployment = options.make_deployment(cut.states.size());
  RestoreResult result;
  create_cluster_directory(options.directory, deployment, [&](const ClusterDirectory& directory) {
    options.report_losses({.end_times_us = end_times_us, .gaps = cut.gaps, .repairs = cut.losses});
    result = write_repaired_data(file_system, std::move(cut), options, directory, deployment);
  });
  result.time_us = std::ranges::min(end_times_us);
  return result;
}

}  // namespace nimbara::backup
