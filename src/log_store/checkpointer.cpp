#include "log_store/checkpointer.h"

#include <algorithm>

#include "log_store/replica_storage.h"
#include "objects/state_codec.h"
#include "protocol/codec/rules.h"

namespace nimbara {
namespace {

// Each checkpoint rewrites the packed dormant groups and the levels. One more interval for this
// many of their bytes keeps that below the log's own disk bandwidth, at the default interval.
constexpr std::uint64_t static_byte_count_per_interval = 64U << 20U;
// The log is kept from the older of two checkpoints, so this bounds how long it has erased data.
constexpr std::uint64_t max_static_interval_count = 2;
// A spare segment grows in small steps, at a multiple of the log's rate.
constexpr std::uint64_t spare_interval_byte_count = 64U << 10U;
constexpr std::uint64_t spare_rate_factor = 2;
// A record takes few bytes of the log, but long to replay. So the creation of this many starts a
// checkpoint within the interval.
constexpr std::size_t max_added_record_count = 250'000;
// A step of thousands of objects may take a few bytes, so entries count too. This many take about
// 2 s to replay at the festival's load.
constexpr std::uint64_t max_entry_count_per_interval = 32'768;
constexpr std::uint64_t min_restart_checkpoint_cost = 2U << 20U;
// A slice takes about 0.3 ms, so the copy adds a tenth to the utilization of the apply thread.
constexpr Duration min_slice_interval = 3ms;
constexpr int part_object_count = 32;

std::uint64_t count_static_bytes(const Authority& authority) {
  // A restart replays a whole interval, so records and indexes, which may have 1 GiB, count less.
  constexpr std::uint64_t page_divisor = 4;
  const DormantTable& dormant = authority.get_store().get_dormant_table();
  const std::uint64_t record_byte_count = dormant.get_records().get_pages().get_byte_count();
  std::uint64_t byte_count =
      dormant.get_byte_count() - record_byte_count +
      (record_byte_count + authority.get_state().indexes.get_byte_count()) / page_divisor;
  for (const auto& [hash, chunk] : authority.get_metadata().asset_chunks)
    byte_count += chunk->size();
  return byte_count;
}

}  // namespace

std::uint64_t count_static_intervals(std::uint64_t static_byte_count) {
  return std::min(static_byte_count / static_byte_count_per_interval, max_static_interval_count);
}

// Protobuf merges concatenated messages. One message with all objects would take several times the
// memory of its encoding.
std::string serialize_state(AuthoritySnapshot state) {
  // Under rules version 1, to_packed_proto sorts the dormant objects in between the others.
  std::vector<Object> objects;
  if (Rules{state.metadata.rules_version}.packs_dormant_groups) objects.swap(state.objects);
  std::erase_if(objects, [](const Object& object) { return object.id == ObjectId{}; });
  std::ranges::sort(objects, {}, &Object::id);
  const PagedState pages = std::exchange(state.pages, {});
  std::string bytes;
  append_encoded_state(state.to_packed_proto(), bytes);
  proto::ShardState part;
  for (const Object& object : objects) {
    *part.add_objects() = to_proto(object);
    if (part.objects_size() == part_object_count) {
      append_encoded_state(std::exchange(part, {}), bytes);
    }
  }
  append_encoded_state(std::move(part), bytes);
  bytes.reserve(bytes.size() + pages.records.get_pages().get_byte_count() +
                pages.indexes.get_byte_count());
  pages.visit_parts(
      [&](proto::ShardState page_part) { append_encoded_state(std::move(page_part), bytes); });
  return bytes;
}

Checkpointer::Checkpointer(Environment& environment, raft::Node& node, const Authority& authority,
                           storage::DataDirectory directory, std::uint64_t replica_id,
                           Schedule schedule, std::function<bool()> has_stopped_shard)
    : environment_(environment),
      node_(node),
      authority_(authority),
      directory_(std::move(directory)),
      replica_id_(replica_id),
      schedule_(schedule),
      has_stopped_shard_(std::move(has_stopped_shard)),
      next_checkpoint_cost_(schedule.first_byte_count) {}

void Checkpointer::count_applied_entry(const raft::Entry& entry) {
  const std::uint64_t byte_count = storage::frame_header_byte_count + entry.payload->size();
  applied_byte_count_ += byte_count;
  replay_cost_ += byte_count + schedule_.interval_byte_count / max_entry_count_per_interval;
}

void Checkpointer::prepare_restart() {
  if (is_checkpoint_in_progress_ ||
      replay_cost_ - checkpointed_cost_ <
          min_restart_checkpoint_cost + count_static_bytes(authority_)) {
    return;
  }
  is_checkpoint_in_progress_ = true;
  checkpointed_cost_ = replay_cost_;
  unwritten_checkpoint_ = capture_state();
}

void Checkpointer::advance_checkpoint() {
  if (!is_spare_in_progress_ &&
      applied_byte_count_ - spare_start_byte_count_ >=
          std::min(schedule_.segment_byte_count / 2, spare_interval_byte_count)) {
    start_spare_write();
  }
  if (!is_checkpoint_in_progress_ && replay_cost_ >= next_checkpoint_cost_) {
    // Whole intervals keep this replica's phase, and so its distance from the others' checkpoints.
    const std::uint64_t interval_count =
        (replay_cost_ - next_checkpoint_cost_) / schedule_.interval_byte_count + 1;
    next_checkpoint_cost_ +=
        (interval_count + count_static_intervals(count_static_bytes(authority_))) *
        schedule_.interval_byte_count;
    start_copy();
  }
  const std::size_t record_count =
      authority_.get_store().get_dormant_table().get_records().get_pages().get_entry_count();
  base_record_count_ = std::min(base_record_count_, record_count);
  if (!is_checkpoint_in_progress_ && record_count - base_record_count_ >= max_added_record_count) {
    start_copy();
  }
  if (buffer_) base_record_count_ = record_count;
  if (buffer_ && environment_.get_time() >= next_slice_time_) copy_slice();
  if (unwritten_checkpoint_ &&
      node_.get_status().synced_index >= unwritten_checkpoint_->metadata.index) {
    start_checkpoint_write();
  }
}

void Checkpointer::start_snapshot() {
  const auto captured = capture_state();
  const auto bytes = std::make_shared<std::string>();
  environment_.run_in_background(
      WorkQueue::snapshots, [captured, bytes] { *bytes = captured->serialize_state(); },
      [this, captured, bytes] {
        node_.provide_snapshot({captured->metadata, bytes});
      });
}

void Checkpointer::start_trim() {
  std::optional<LogIndex> reader_index;
  for (const auto& [reader, index] : authority_.get_metadata().cursors) {
    reader_index = std::min(index, reader_index.value_or(index));
  }
  environment_.run_in_background(
      WorkQueue::checkpoints,
      [directory = directory_, replica_id = replica_id_, reader_index,
       keeps_oldest_checkpoint = has_stopped_shard_()] {
        directory.trim(replica_id, reader_index, keeps_oldest_checkpoint);
      },
      [] {});
}

std::shared_ptr<Checkpointer::CapturedState> Checkpointer::capture_state() const {
  return std::make_shared<CapturedState>(CapturedState{
      node_.get_snapshot_metadata(authority_.get_metadata().index), authority_.take_snapshot()});
}

void Checkpointer::start_copy() {
  is_checkpoint_in_progress_ = true;
  const std::size_t element_count = authority_.get_store().get_element_count();
  if (element_count <= SnapshotBuffer::slice_element_count) {
    buffer_.emplace();
    return;
  }
  const auto buffer = std::make_shared<SnapshotBuffer>();
  environment_.run_in_background(
      WorkQueue::snapshots, [buffer, element_count] { buffer->map_pages(element_count); },
      [this, buffer] { buffer_ = std::move(*buffer); });
}

void Checkpointer::copy_slice() {
  const ObjectStore& store = authority_.get_store();
  if (!buffer_->copy_slice(store)) {
    next_slice_time_ = environment_.get_time() + min_slice_interval;
    return;
  }
  unwritten_checkpoint_ = std::make_shared<CapturedState>(
      CapturedState{node_.get_snapshot_metadata(authority_.get_metadata().index),
                    authority_.take_snapshot(buffer_->finish_copy(store)), std::move(*buffer_)});
  buffer_.reset();
  checkpointed_cost_ = replay_cost_;
}

std::string Checkpointer::CapturedState::serialize_state() {
  std::exchange(buffer, {}).write_motion(state.objects);
  return nimbara::serialize_state(std::move(state));
}

void Checkpointer::start_checkpoint_write() {
  environment_.run_in_background(
      WorkQueue::checkpoints,
      [captured = std::exchange(unwritten_checkpoint_, nullptr), directory = directory_] {
        store_checkpoint(directory, captured->metadata, captured->serialize_state());
      },
      [this] { is_checkpoint_in_progress_ = false; });
  start_trim();
}

void Checkpointer::start_spare_write() {
  const std::uint64_t byte_count =
      spare_rate_factor *
      (applied_byte_count_ - std::exchange(spare_start_byte_count_, applied_byte_count_));
  is_spare_in_progress_ = true;
  environment_.run_in_background(
      WorkQueue::checkpoints,
      [directory = directory_, byte_count] { directory.extend_spare_segment(byte_count); },
      [this] { is_spare_in_progress_ = false; });
}

}  // namespace nimbara
