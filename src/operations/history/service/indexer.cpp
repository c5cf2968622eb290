#include "operations/history/service/indexer.h"

#include <spdlog/spdlog.h>

#include "log_store/checkpointer.h"
#include "log_store/replica_storage.h"
#include "objects/dormant_group.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/configuration.h"
#include "protocol/codec/rules.h"
#include "storage/encoding.h"
#include "storage/files.h"

namespace nimbara::history {
namespace {

constexpr std::string_view checkpoint_magic = "NIMBHIST";

std::unique_ptr<storage::DirectoryLock> create_and_lock(storage::FileSystem& file_system,
                                                        const std::filesystem::path& directory) {
  file_system.create_directory(directory);
  // The history has private chat and every balance.
  std::filesystem::permissions(directory, std::filesystem::perms::others_all,
                               std::filesystem::perm_options::remove);
  return file_system.lock_directory(directory);
}

// `world` is a CreateWorld or a ShardState.
template <typename World>
void add_world_keys(const World& world, std::int64_t time_us, HistoryWriter& writer) {
  const auto add_key = [&](ObjectId id, const proto::ObjectData& data) {
    if (!data.unique_key().empty() || data.kind() == proto::KIND_PLAYER_CHARACTER)
      writer.add_key(id, data.unique_key(), time_us);
  };
  for (const proto::Object& object : world.objects()) add_key(ObjectId{object.id()}, object.data());
  for (const std::string& group : world.dormant_groups()) {
    // Only the contents tell whether a root without a key is a character.
    const auto summary = has_summary(group) ? read_summary(group) : std::vector<SummaryEntry>();
    if (summary.empty() || std::ranges::any_of(summary, [](const SummaryEntry& entry) {
          return entry.is_root && entry.unique_key.empty();
        })) {
      for (const Object& object : unpack_group(group)) add_key(object.id, *object.data);
      continue;
    }
    for (const SummaryEntry& entry : summary) {
      if (!entry.unique_key.empty())
        writer.add_key(entry.id, std::string(entry.unique_key), time_us);
    }
  }
  if constexpr (std::is_same_v<World, proto::ShardState>) {
    for (const proto::ClaimKey& claim : world.remote_keys())
      writer.add_key(ObjectId{claim.object()}, claim.key(), time_us);
  }
}

}  // namespace

std::filesystem::path get_checkpoint_file(const std::filesystem::path& directory, ShardId shard) {
  return directory / fmt::format("shard-{}.checkpoint", to_number(shard));
}

SavedCheckpoint read_checkpoint(storage::FileSystem& file_system,
                                const std::filesystem::path& file) {
  std::string bytes = storage::read_file(file_system, file);
  std::string_view body = storage::decode_envelope(checkpoint_magic, bytes, file.native());
  const auto log_id = storage::take_integer<std::uint64_t>(body);
  const auto index = storage::take_integer<LogIndex>(body);
  bytes.erase(0, body.data() - bytes.data()).resize(body.size());
  return {log_id, index, std::move(bytes)};
}

bool is_cursor_replaced(const ShardCursor& cursor, const proto::LogLineage& known,
                        const proto::LogLineage& lineage) {
  const std::uint64_t index = to_number(cursor.log_index);
  // For a record that no other one follows up to the cursor.
  const auto is_other_record = [&](const proto::LogLineage::Position& record) {
    return record.index() <= index && record.wall_time_us() != cursor.time_us;
  };
  const auto replaces_cursor = [&](const proto::LogLineage::Recovery& recovery) {
    if (recovery.first_record().index() > index) return is_other_record(recovery.previous_record());
    const std::int64_t time_us = recovery.first_record().wall_time_us();
    const bool is_known = std::ranges::any_of(known.recoveries(), [&](const auto& other) {
      return other.first_record().wall_time_us() == time_us;
    });
    return !is_known && (time_us > cursor.time_us ||
                         recovery.first_record().index() <= known.last_record().index());
  };
  return (lineage.has_last_record() && is_other_record(lineage.last_record())) ||
         std::ranges::any_of(lineage.recoveries(), replaces_cursor);
}

Indexer::Indexer(storage::FileSystem& file_system, std::filesystem::path directory,
                 const Retention& retention, CityState& state)
    : file_system_(file_system),
      directory_(std::move(directory)),
      retention_(retention),
      state_(state),
      lock_(create_and_lock(file_system, directory_)),
      writer_(get_database_file(directory_)),
      cursors_(writer_.read_cursors()) {}

void Indexer::load_checkpoints() {
  for (const auto& [shard, cursor] : cursors_) {
    state_.get_shard(shard).log_id = cursor.log_id;
    const std::filesystem::path file = get_checkpoint_file(directory_, shard);
    if (!std::filesystem::exists(file)) continue;
    try {
      const auto [log_id, index, body] = read_checkpoint(file_system_, file);
      if (log_id != cursor.log_id || index > cursor.log_index) {
        throw storage::DamageError(file.string() + " is newer than the database or of another log");
      }
      install_state(shard, index, body);
      shards_[shard].checkpoint_index = index;
      shards_[shard].checkpoint_byte_count = body.size();
    } catch (const storage::DamageError& error) {
      spdlog::error("{}; reading the log from its start", error.what());
    }
  }
}

void Indexer::adopt_state() {
  for (ShardId shard{}; to_number(shard) < state_.get_shards().size(); shard = get_successor(shard))
    handle_new_state(shard);
}

void Indexer::consume_state(ShardId shard, const StreamElement& element) {
  ShardCursor& cursor = cursors_[shard];
  const LogIndex previous_index = state_.get_shard(shard).get_index();
  const Authority& authority = state_.get_shard(shard).authority;
  const proto::LogLineage previous_lineage = authority.get_metadata().lineage;
  write_movement(shard, previous_index);
  install_state(shard, element.index, element.bytes);
  if (previous_index != LogIndex{} && element.index >= cursor.log_index) {
    check_skipped_records(shard);
    if (is_cursor_replaced(cursor, previous_lineage, authority.get_metadata().lineage))
      throw_lost_entry(cursor.log_index);
  }
  shards_[shard].sessions = {};
  shards_[shard].applied_byte_count = std::numeric_limits<std::int64_t>::max();
  cursor.movement_index = std::max(cursor.movement_index, element.index);
  // A new city has the cursor at its first entry.
  if (const auto reader = authority.get_metadata().cursors.find(log_reader_name);
      reader != authority.get_metadata().cursors.end() && reader->second > LogIndex{1} &&
      shards_[shard].first_reader_index == LogIndex{}) {
    shards_[shard].first_reader_index = element.index;
  }
  if (element.index <= cursor.log_index) return;

  // A state has no wall time. It is no newer than its receipt, and may follow every record that was
  // read before it, also one whose leader's clock is ahead of the local one.
  const std::int64_t end_us =
      std::max(state_time_us_.value_or(to_time_us(WallTime::clock::now())), read_min_gap_end_us());
  write_gap({shard, get_successor(cursor.log_index), element.index, cursor.time_us, end_us});
  add_world_keys(parse_shard_state(element.bytes, element.index), cursor.time_us, writer_);
  update_failed_nodes_after_gap(shard, end_us, state_, writer_);
  cursor.log_id = state_.get_shard(shard).log_id;
  cursor.log_index = element.index;
  const proto::LogLineage& lineage = authority.get_metadata().lineage;
  if (lineage.has_last_record()) cursor.time_us = lineage.last_record().wall_time_us();
}

void Indexer::consume_entry(ShardId shard, const StreamElement& element,
                            const proto::Record& record) {
  ShardCursor& cursor = cursors_[shard];
  CityState::Shard& state = state_.get_shard(shard);
  MovementRecorder& movement = shards_[shard].movement;
  if (element.index == cursor.log_index) check_last_record(shard, record);
  const bool is_new = element.index > cursor.log_index;
  state.authority.set_operation_observer(
      is_new ? extractor_.make_observer(record.session_record().batch()) : OperationObserver());
  const LogIndex previous_index = state.get_index();
  // Only a gap lets a shard pass a record that it depends on. That gap then follows this record,
  // and all that was read before it, whatever their clocks say.
  const std::vector<ShardId> dependent_shards = state_.list_shards_ahead_of(shard);
  const auto departing_node = shards_[shard].sessions.track_record(record, state.authority);
  const ApplyResult result = state.authority.apply(element.index, record);
  state.authority.set_operation_observer({});
  if (shard == ShardId{} && record.is_leader_start())
    writer_.set_city_start(get_city_start(state.authority.get_metadata().leader_starts));
  shards_[shard].applied_byte_count += element.bytes.size();
  shards_[shard].has_raft_entry |= record.type_case() == proto::Record::TYPE_NOT_SET;
  // A new log has such a record before its first leader.
  const auto& leader_starts = state.authority.get_metadata().leader_starts;
  if (record.has_move_cursor() && leader_starts.upper_bound(LogIndex{}) != leader_starts.end() &&
      record.move_cursor().reader() == log_reader_name &&
      shards_[shard].first_reader_index == LogIndex{}) {
    shards_[shard].first_reader_index = element.index;
  }
  movement.handle_applied(state.authority.get_store(), result);
  if (is_new) {
    cursor.log_id = state.log_id;
    cursor.log_index = element.index;
    if (record.wall_time_us() != 0) cursor.time_us = record.wall_time_us();
    // A former history may have given the next sequences to lost records.
    if (record.has_fence_lost_records() && jump_state_ != JumpState::disabled &&
        Rules{state.authority.get_metadata().rules_version}.saves_recovery_terms &&
        state_.get_shards().size() == 1) {
      writer_.add_sequence_jump(JumpCause::forced_recovery, record.wall_time_us());
    }
    if (result.verdict == proto::VERDICT_ACCEPTED) {
      write_entries(shard, record, result);
      update_failed_nodes(shard, record, departing_node, state_, writer_);
    }
    extractor_.drop_entries();
    for (const ShardId other : dependent_shards)
      writer_.extend_last_gap(other, read_min_gap_end_us());
  }
  if (element.index > cursor.movement_index && record.wall_time_us() != 0) {
    if (movement.is_window_complete(record.wall_time_us())) write_movement(shard, previous_index);
    movement.sample_poses(state.authority.get_store(), record.wall_time_us());
  }
}

std::int64_t Indexer::get_latest_time_us() const {
  std::int64_t time_us = 0;
  for (const auto& [shard, cursor] : cursors_) time_us = std::max(time_us, cursor.time_us);
  return time_us;
}

// A cursor's clock may have stepped back since an entry.
std::int64_t Indexer::read_min_gap_end_us() {
  return std::max(get_latest_time_us(), writer_.read_latest_entry_time_us()) + 1;
}

// No record has index 0, so the entry's id is its own.
void Indexer::add_opening_totals() {
  const auto is_reached = [&](const auto& cursor) {
    return state_.get_shard(cursor.first).get_index() == cursor.second.log_index;
  };
  if (!writer_.has_unchecked_totals() || cursors_.empty() ||
      !std::ranges::all_of(cursors_, is_reached))
    return;
  std::optional<Entry> entry = writer_.take_opening_totals(state_);
  if (!entry) return;
  entry->log_id = state_.get_shard({}).log_id;
  entry->time_us = get_latest_time_us();
  add_entry(*entry);
}

void Indexer::commit() {
  writer_.prune_movement(retention_, limit_to_present(get_latest_time_us()));
  writer_.prune_events(retention_);
  writer_.commit(cursors_);
}

bool Indexer::is_checkpoint_due(ShardId shard, std::uint64_t interval_byte_count) {
  const Shard& progress = shards_[shard];
  return progress.has_raft_entry ||
         progress.applied_byte_count >
             std::max(interval_byte_count, progress.checkpoint_byte_count);
}

std::function<WrittenCheckpoint()> Indexer::start_checkpoint(ShardId shard) {
  const CityState::Shard& state = state_.get_shard(shard);
  write_movement(shard, state.get_index());
  commit();
  shards_[shard].applied_byte_count = 0;
  shards_[shard].has_raft_entry = false;
  return [&file_system = file_system_, file = get_checkpoint_file(directory_, shard), shard,
          log_id = state.log_id, index = state.get_index(),
          snapshot = std::make_shared<AuthoritySnapshot>(state.authority.take_snapshot())] {
    std::string prefix;
    storage::append_integer(prefix, log_id);
    storage::append_integer(prefix, index);
    const std::string bytes = serialize_state(std::move(*snapshot));
    const storage::EnvelopeFraming framing =
        storage::frame_envelope(checkpoint_magic, prefix, bytes);
    storage::write_file_atomically(
        file_system, file, std::array<std::string_view, 3>{framing.header, bytes, framing.trailer});
    return WrittenCheckpoint{shard, index, prefix.size() + bytes.size()};
  };
}

void Indexer::finish_checkpoint(const WrittenCheckpoint& checkpoint) {
  shards_[checkpoint.shard].checkpoint_index = checkpoint.index;
  shards_[checkpoint.shard].checkpoint_byte_count = checkpoint.byte_count;
}

LogIndex Indexer::get_checkpoint_index(ShardId shard) { return shards_[shard].checkpoint_index; }

void Indexer::replace_shards(CityState shards) {
  for (const auto& [shard, cursor] : cursors_) write_movement(shard, cursor.log_index);
  const std::int64_t time_us = get_latest_time_us();
  state_ = std::move(shards);
  shards_.clear();
  ShardId shard{};
  for (const CityState::Shard& state : state_.get_shards()) {
    cursors_.try_emplace(shard, ShardCursor{0, state.get_index(), time_us, state.get_index()});
    shard = get_successor(shard);
  }
  cursors_.erase(cursors_.lower_bound(shard), cursors_.end());
}

void Indexer::switch_log(ShardId shard, std::uint64_t log_id, std::string_view state) {
  const LogIndex index = state_.get_shard(shard).get_index();
  if (cursors_[shard].log_index != index) {
    throw std::runtime_error(
        fmt::format("the history of shard {} is at index {}, but its log ends at {}",
                    to_number(shard), to_number(cursors_[shard].log_index), to_number(index)));
  }
  install_state(shard, index, state);
  cursors_[shard].log_id = state_.get_shard(shard).log_id = log_id;
  write_checkpoint(shard);
}

void Indexer::install_state(ShardId shard, LogIndex index, std::string_view bytes) {
  state_.get_shard(shard).install_state(index, bytes);
  handle_new_state(shard);
}

void Indexer::handle_new_state(ShardId shard) {
  const CityState::Shard& state = state_.get_shard(shard);
  shards_[shard].movement.handle_state(state.authority.get_store());
  // The first record creates the world, before any leader.
  if (shard == ShardId{} && state.get_index() > LogIndex{1})
    writer_.set_city_start(get_city_start(state.authority.get_metadata().leader_starts));
}

void Indexer::check_last_record(ShardId shard, const proto::Record& record) {
  if (record.wall_time_us() != 0 && record.wall_time_us() != cursors_[shard].time_us) {
    require_gap_at_cursor(shard);
  }
}

// The leadership of the cursor's record can't have started after that record's time.
void Indexer::check_skipped_records(ShardId shard) {
  const ShardCursor& cursor = cursors_[shard];
  const auto& starts = state_.get_shard(shard).authority.get_metadata().leader_starts;
  const auto next = starts.upper_bound(cursor.log_index);
  if (next != starts.upper_bound(LogIndex{}) && std::prev(next)->second > cursor.time_us) {
    require_gap_at_cursor(shard);
  }
}

// The cursor has the time of its record, unless a gap ends there.
void Indexer::require_gap_at_cursor(ShardId shard) {
  const ShardCursor& cursor = cursors_[shard];
  for (const Gap& gap : HistoryReader(get_database_file(directory_)).read_gaps()) {
    if (gap.shard == shard && gap.last_index == cursor.log_index) return;
  }
  throw_lost_entry(cursor.log_index);
}

void Indexer::write_entries(ShardId shard, const proto::Record& record, const ApplyResult& result) {
  const CityState::Shard& state = state_.get_shard(shard);
  write_keys(record, state.authority);
  const auto write_entry = [&](Entry entry) {
    entry.shard = shard;
    // The records after a forced recovery reuse the indexes of lost ones, and need other ids.
    const auto& recoveries = state.authority.get_metadata().lineage.recoveries();
    entry.log_id = state.log_id ^ (recoveries.empty() ? 0 : recoveries.rbegin()->term());
    entry.log_index = state.get_index();
    entry.time_us = record.wall_time_us();
    write_entry_ ? write_entry_(entry) : add_entry(entry);
  };
  const ObjectStore& store = state.authority.get_store();
  visit_log_creations(record, result, store, write_entry);
  const proto::Batch& batch = record.session_record().batch();
  for (Entry& entry : extractor_.take_entries(
           batch, store, batch.transactions().empty() ? nullptr : &writer_.open_causes())) {
    write_entry(std::move(entry));
  }
}

void Indexer::add_entry(const Entry& entry) {
  if (jump_state_ == JumpState::before_first_entry) {
    jump_state_ = JumpState::after_first_entry;
    if (state_.get_shard(entry.shard).authority.get_metadata().definition->districts_size() > 1) {
      writer_.add_sequence_jump(JumpCause::shard_order);
    }
  }
  writer_.add_entry(entry);
}

void Indexer::write_keys(const proto::Record& record, const Authority& authority) {
  add_world_keys(record.create_world(), record.wall_time_us(), writer_);
  // The log allocates the ids of new placements and characters, so the record does not have them.
  const auto add_key = [&](const std::string& key) {
    if (!key.empty()) writer_.add_key(authority.find_key_owner(key), key, record.wall_time_us());
  };
  for (const proto::Object& object : record.change_definition().new_objects()) {
    add_key(object.data().unique_key());
  }
  for (const proto::CreateRows::Row& row : record.create_rows().rows()) {
    for (const proto::Object& object : row.objects()) add_key(object.data().unique_key());
  }
  add_key(record.claim_key().key());
  for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
    for (const proto::Operation& operation : transaction.operations()) {
      if (operation.has_release_key()) {
        const ObjectId id{operation.release_key().object()};
        const Object* owner = authority.get_store().find(id);
        writer_.release_key(
            id, owner == nullptr || owner->data->kind() == proto::KIND_PLAYER_CHARACTER);
      }
      const proto::Operation::FinishKeyClaim& claim = operation.finish_key_claim();
      if (claim.granted_key().empty()) continue;
      writer_.add_key(ObjectId{claim.object()}, claim.granted_key(), record.wall_time_us());
    }
  }
}

void Indexer::write_gap(const Gap& gap) {
  if (state_time_us_ && gap.first_index == LogIndex{1}) {
    spdlog::info("the restored history of shard {} starts after entry {}", to_number(gap.shard),
                 to_number(gap.last_index));
  } else {
    spdlog::error(
        "the history has a gap: entries {} to {} of shard {} were trimmed before they were read",
        to_number(gap.first_index), to_number(gap.last_index), to_number(gap.shard));
  }
  writer_.add_gap(gap);
  if (jump_state_ != JumpState::disabled) writer_.add_sequence_jump(JumpCause::gap);
}

void Indexer::write_open_movement() {
  for (const auto& [shard, progress] : shards_)
    write_movement(shard, state_.get_shard(shard).get_index());
}

void Indexer::write_movement(ShardId shard, LogIndex index) {
  const MovementRecorder::Window window = shards_[shard].movement.take_window();
  for (const auto& [cell, tracks] : window.cells) {
    writer_.add_movement(cell, window.start_us, tracks.SerializeAsString());
  }
  cursors_[shard].movement_index = std::max(cursors_[shard].movement_index, index);
}

}  // namespace nimbara::history
