// A reader that replays a dump needs these rules, which the records imply. Every object that a
// batch moves or names in an operation gets the batch's tick, and so do its root holder and the
// target of a consumed or refused message. Session 1 is the genesis session, and each accepted
// `open_session` gets the next number. The roots of `create_world` start at epoch 1. A `claim_key`
// without an object creates a dormant character at epoch 1, whose id is the next one after those of
// the initial world, of placements and of earlier claims. The roots of `new_objects` start at epoch
// 1 too. An import grants a root at the epoch of its seal; ids of other shards exceed 2^53.
//
// A checkpoint is read from its file, not computed by the replay. Its dormant objects are listed in
// `objects`, except groups that are still as CreateWorld.dormant_groups supplied them. In JSON,
// each record also has `is_rejected`.
#include "log_store/dump.h"

#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <set>

#include "authority/apply/authority.h"
#include "log_store/dump_json.h"
#include "log_store/replica_storage.h"
#include "storage/files.h"

namespace nimbara {
namespace {

using EntryVisitor = std::function<void(const proto::DumpEntry&)>;

class DumpReplay {
 public:
  DumpReplay(storage::FileSystem& file_system, std::vector<storage::Path> directories,
             storage::Path archive_directory, bool expands_slices, const EntryVisitor& visit_entry,
             const RecordObserver& observe_record)
      : file_system_(file_system),
        directories_(std::move(directories)),
        archive_directory_(std::move(archive_directory)),
        expands_slices_(expands_slices),
        visit_entry_(visit_entry),
        observe_record_(observe_record),
        checkpoint_indexes_(storage::merge_numbered_files(file_system, directories_,
                                                          storage::checkpoint_extension)) {
    checkpoint_indexes_.erase(0);  // It holds only the initial membership.
  }

  Authority replay_log(std::uint64_t replica_id, Authority initial_state,
                       GapObserver observe_gap) && {
    observe_gap_ = std::move(observe_gap);
    authority_ = std::move(initial_state);
    storage::SegmentReader reader(file_system_, directories_, replica_id);
    storage::LogContents contents = reader.scan_log();
    if (!checkpoint_indexes_.empty()) {
      // As recovery does, drop a log that an installed snapshot has superseded.
      const storage::LogPosition position = read_checkpoint(*checkpoint_indexes_.rbegin()).position;
      if (contents.is_superseded_by(position)) contents.reset_to(position);
    }
    for (const storage::EntryLocation& location : contents.entries) {
      const LogIndex index = location.position.index;
      visit_checkpoints_before(index);
      // Entries between a gap and the next checkpoint have no state to be replayed on.
      if (index == get_successor(authority_.get_metadata().index)) {
        visit_frame(reader.read_entry(location));
      }
    }
    visit_checkpoints_before(LogIndex{std::numeric_limits<std::uint64_t>::max()});
    if (authority_.get_metadata().index < contents.last_index) {
      throw storage::DamageError(fmt::format("no checkpoint leads to the entries after index {}",
                                             to_number(contents.base_index)));
    }
    return std::move(authority_);
  }

 private:
  void visit_frame(const storage::Frame& frame) {
    proto::DumpEntry entry;
    entry.set_index(to_number(frame.index));
    entry.set_term(to_number(frame.term));
    if (raft::EntryType{frame.entry_type} == raft::EntryType::command) {
      last_record_position_ = {frame.index, frame.term};
      last_record_bytes_ = frame.payload;
      *entry.mutable_record() = parse_record(frame.payload);
      const auto& packed_groups = entry.record().create_world().dormant_groups();
      initial_packed_groups_.insert(packed_groups.begin(), packed_groups.end());
      const ApplyResult result = authority_.apply(frame.index, entry.record());
      add_apply_result(authority_, result, entry);
      if (observe_record_ && result.verdict == proto::VERDICT_ACCEPTED)
        observe_record_(authority_.get_metadata(), entry.record(), result);
      if (expands_slices_ && result.slices) {
        result.slices->write_expanded_slices(
            *entry.mutable_record()->mutable_session_record()->mutable_batch());
      }
    } else {
      authority_.skip_entry(frame.index);
    }
    visit_entry_(entry);
  }

  // Visits the entries up to `state` that any part of the archive has: a branch of this replica, or
  // another replica.
  void fill_gap(const proto::ShardState& state) {
    if (archive_directory_.empty() || last_record_bytes_.empty()) return;
    LogIndex last_index{state.index()};
    // After a forced recovery, another replica may have records that the log has lost.
    for (const proto::LogLineage::Recovery& recovery : state.lineage().recoveries()) {
      if (LogIndex{recovery.first_record().index()} > last_record_position_.index)
        last_index = std::min(last_index, LogIndex{recovery.previous_record().index()});
    }
    for (const std::string& name : file_system_.list_directory(archive_directory_)) {
      std::uint64_t replica_id = 0;
      if (std::from_chars(name.data(), name.data() + name.size(), replica_id, 16).ec != std::errc{})
        continue;
      try {
        continue_log({file_system_, {archive_directory_ / name}, replica_id}, last_index);
      } catch (const storage::DamageError& error) {
        spdlog::warn("{}", error.what());
      }
    }
  }

  // Visits nothing unless `reader` has the last visited record, which identifies the log.
  void continue_log(storage::SegmentReader reader, LogIndex last_index) {
    auto locations = reader.scan_committed_entries(last_record_position_.index);
    if (!locations || locations->empty() || locations->front().position != last_record_position_ ||
        reader.read_entry(locations->front()).payload != last_record_bytes_) {
      return;
    }
    while (locations && !locations->empty()) {
      for (const storage::EntryLocation& location : *locations) {
        if (location.position.index > last_index) return;
        if (location.position.index == get_successor(authority_.get_metadata().index))
          visit_frame(reader.read_entry(location));
      }
      locations = reader.scan_committed_entries(get_successor(locations->back().position.index));
    }
  }

  // The result is valid until the next call.
  [[nodiscard]] storage::CheckpointView read_checkpoint(std::uint64_t index) {
    const storage::Path path = storage::find_numbered_file(file_system_, directories_, index,
                                                           storage::checkpoint_extension);
    checkpoint_bytes_ = storage::read_file(file_system_, path);
    return storage::decode_checkpoint(checkpoint_bytes_, path.native());
  }

  void visit_checkpoints_before(LogIndex index) {
    while (!checkpoint_indexes_.empty() && *checkpoint_indexes_.begin() < to_number(index)) {
      visit_checkpoint(read_checkpoint(*checkpoint_indexes_.begin()));
      checkpoint_indexes_.erase(checkpoint_indexes_.begin());
    }
  }

  // The replayed state stays in use unless there is a gap, so that it is independent of the file.
  void visit_checkpoint(const storage::CheckpointView& checkpoint) {
    proto::DumpEntry entry;
    entry.set_index(to_number(checkpoint.position.index));
    entry.set_term(to_number(checkpoint.position.term));
    *entry.mutable_checkpoint() = parse_shard_state(checkpoint.state, checkpoint.position.index);
    if (authority_.get_metadata().index < checkpoint.position.index) {
      fill_gap(entry.checkpoint());
      if (authority_.get_metadata().index < checkpoint.position.index) {
        last_record_bytes_.clear();
        if (observe_gap_) observe_gap_(authority_.get_metadata().index, checkpoint.position.index);
      }
      authority_ = Authority(entry.checkpoint());
    }
    try {
      unpack_dormant_groups(*entry.mutable_checkpoint(), initial_packed_groups_);
    } catch (const Rejection& rejection) {
      throw storage::DamageError(
          fmt::format("the checkpoint at index {}: {}", entry.index(), rejection.detail));
    }
    if (const std::size_t byte_count = entry.ByteSizeLong(); !std::in_range<int>(byte_count)) {
      throw std::runtime_error(
          fmt::format("the checkpoint at index {} has {} bytes; a dump entry is limited to 2 GiB",
                      entry.index(), byte_count));
    }
    visit_entry_(entry);
  }

  storage::FileSystem& file_system_;
  std::vector<storage::Path> directories_;
  storage::Path archive_directory_;
  bool expands_slices_;
  const EntryVisitor& visit_entry_;
  const RecordObserver& observe_record_;
  GapObserver observe_gap_;
  std::set<std::uint64_t> checkpoint_indexes_;  // Not visited yet.
  std::string checkpoint_bytes_;
  Authority authority_;
  storage::LogPosition last_record_position_;
  std::string last_record_bytes_;  // Empty if a gap follows that record.
  // A group that is still as CreateWorld supplied it stays packed in the checkpoints too.
  HashSet<std::string> initial_packed_groups_;
};

Authority replay_directory(storage::FileSystem& file_system, const DumpSource& source,
                           bool expands_slices, const EntryVisitor& visit_entry,
                           const RecordObserver& observe_record = {}, Authority initial_state = {},
                           const GapObserver& observe_gap = {}) {
  const storage::DataDirectory directory(file_system,
                                         {source.data_directory, source.archive_directory});
  if (!directory.has_replica_files()) {
    throw std::runtime_error(fmt::format("{} holds no replica", source.data_directory.string()));
  }
  const std::uint64_t replica_id = directory.read_identity().replica_id;
  return DumpReplay(file_system, directory.get_history_directories(replica_id),
                    source.archive_directory, expands_slices, visit_entry, observe_record)
      .replay_log(replica_id, std::move(initial_state), observe_gap);
}

void require_written(bool is_written) {
  if (!is_written) throw std::runtime_error("writing the dump to its output failed");
}

}  // namespace

void add_apply_result(const Authority& authority, const ApplyResult& result,
                      proto::DumpEntry& entry) {
  entry.set_verdict(result.verdict);
  entry.set_rejection_detail(result.rejection_detail);
  entry.mutable_departures()->Add(result.departures.begin(), result.departures.end());
  for (const ObjectId id : result.granted_roots) {
    const Object& object = authority.get_store().get(id);
    proto::DumpEntry::Grant& grant = *entry.add_grants();
    grant.set_object(to_number(id));
    grant.set_session(to_number(object.session));
    grant.set_partition(to_number(object.partition));
    grant.set_epoch(to_number(object.epoch));
  }
}

void read_dump(storage::FileSystem& file_system, const DumpSource& source,
               const EntryVisitor& visit_entry) {
  replay_directory(file_system, source, /*expands_slices=*/false, visit_entry);
}

ReplayedLog replay_stored_log(storage::FileSystem& file_system, const DumpSource& source,
                              const RecordObserver& observe_record, Authority initial_state,
                              const GapObserver& observe_gap) {
  ReplayedLog log;
  log.authority = replay_directory(
      file_system, source, /*expands_slices=*/false,
      [&](const proto::DumpEntry& entry) { log.last_term = Term{entry.term()}; }, observe_record,
      std::move(initial_state), observe_gap);
  return log;
}

void write_dump(storage::FileSystem& file_system, const DumpSource& source, DumpFormat format,
                std::ostream& output) {
  if (format == DumpFormat::binary) {
    constexpr int buffer_byte_count = 1 << 20;
    google::protobuf::io::OstreamOutputStream stream(&output, buffer_byte_count);
    read_dump(file_system, source, [&](const proto::DumpEntry& entry) {
      require_written(google::protobuf::util::SerializeDelimitedToZeroCopyStream(entry, &stream));
    });
  } else {
    replay_directory(
        file_system, source, /*expands_slices=*/true, [&](const proto::DumpEntry& entry) {
          require_written(static_cast<bool>(output << format_dump_entry(entry) << '\n'));
        });
  }
  require_written(static_cast<bool>(output.flush()));
}

}  // namespace nimbara
