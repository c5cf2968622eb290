#include "view_table.h"

#include <fmt/core.h>

#include "protocol/codec/varint.h"

namespace nimbara::sdk {
namespace {

constexpr ViewHandle handle_limit = max_view_block_count * block_element_count;
constexpr std::size_t min_record_byte_count = 16;  // An estimate, for reserving memory.
constexpr std::size_t prefetch_distance = 6;       // In records.
constexpr std::size_t row_prefetch_distance = 24;

// A row changes only the low 32 bits of a counter.
std::uint64_t advance_counter(std::uint64_t counter, std::uint32_t change) {
  return (counter & ~std::uint64_t{UINT32_MAX}) | static_cast<std::uint32_t>(counter + change);
}

// Writes each field to both states, because copying a state right after its fields stalls the CPU.
[[gnu::always_inline]] inline void apply_change(const RowFields& change, ObjectState& state,
                                                ObjectState& copy) {
  const auto displace = [&](std::int32_t coordinate, RowField field) {
    return static_cast<std::int32_t>(coordinate + (change[field] << view_unit_shift));
  };
  copy.id = state.id;
  copy.tick = state.tick = Tick{advance_counter(to_number(state.tick), change[tick_field])};
  copy.position.x = state.position.x = displace(state.position.x, x_field);
  copy.position.y = state.position.y = displace(state.position.y, y_field);
  copy.position.z = state.position.z = displace(state.position.z, z_field);
  copy.heading = state.heading += change[heading_field] << 8U;
  copy.last_move_sequence = state.last_move_sequence =
      advance_counter(state.last_move_sequence, change[move_sequence_field]);
  copy.last_action_sequence = state.last_action_sequence =
      advance_counter(state.last_action_sequence, change[action_sequence_field]);
}

}  // namespace

std::optional<std::string> ViewTable::apply_frame(const proto::Frame& frame, ViewChanges& changes) {
  if (!frame.has_welcome()) return apply_changes(frame, changes);
  std::vector<ViewObject> previous_objects = std::exchange(objects_, {});
  objects_.reserve(previous_objects.capacity());
  object_handles_.clear();
  character_ = ObjectId{frame.welcome().character()};
  used_elements_.clear();
  indexes_.clear();
  indexes_by_id_.clear();
  std::optional<std::string> error = apply_changes(frame, changes);
  for (const ViewObject& object : previous_objects) {
    if (!indexes_by_id_.contains(object.id)) changes.removals.push_back(object.id);
  }
  changes.discarded_objects = std::move(previous_objects);
  return error;
}

const ViewObject* ViewTable::find_object(ObjectId id) const {
  const auto entry = indexes_by_id_.find(id);
  return entry == indexes_by_id_.end() ? nullptr : &objects_[entry->second];
}

bool ViewTable::is_filtered(ViewHandle handle) const {
  const std::size_t block_number = handle / block_element_count;
  return filter_ && (block_number >= used_elements_.size() ||
                     (used_elements_[block_number] >> handle % block_element_count & 1U) == 0);
}

bool ViewTable::is_record_accepted() const {
  const ObjectId id = record_.state.id;
  return id != ObjectId{} && (id == character_ || filter_(id, record_.kind));
}

void ViewTable::set_index(ViewHandle handle, std::uint32_t index) {
  if (handle >= indexes_.size()) indexes_.resize(handle + 1, no_index);
  indexes_[handle] = index;
  if (!filter_) return;
  used_elements_.resize(indexes_.size() / block_element_count + 1);
  ElementMask& elements = used_elements_[handle / block_element_count];
  const ElementMask bit = ElementMask{1} << handle % block_element_count;
  elements = index == no_index ? elements & ~bit : elements | bit;
}

std::optional<std::string> ViewTable::apply_changes(const proto::Frame& frame,
                                                    ViewChanges& changes) {
  if (frame.vacated_handles_size() != frame.destination_handles_size()) {
    return fmt::format("the frame has {} vacated handles and {} destination handles",
                       frame.vacated_handles_size(), frame.destination_handles_size());
  }
  for (int index = 0; index < frame.vacated_handles_size(); ++index) {
    if (!vacate_handle(frame.vacated_handles(index), frame.destination_handles(index), changes)) {
      return fmt::format("vacated handle {} is unused, or destination handle {} is not available",
                         frame.vacated_handles(index), frame.destination_handles(index));
    }
  }
  // Shared by the clients of a thread, so that it stays in the cache.
  thread_local DecodedRows rows;
  const bool is_valid = filter_ ? decode_selected_rows(frame.rows(), used_elements_, rows)
                                : decode_rows(frame.rows(), rows);
  if (!is_valid) return "a group of rows is malformed";
  changes.updates.reserve(rows.handles.size() + frame.records().size() / min_record_byte_count);
  has_new_details_.assign(objects_.size(), false);
  if (!apply_records(frame.records(), changes)) {
    return "a record is malformed, or its handle does not match its id";
  }
  has_new_details_.resize(objects_.size());
  if (!apply_rows(rows, changes)) return "a row has an unused handle";
  return std::nullopt;
}

bool ViewTable::assign_handle(ViewHandle handle, std::uint32_t index) {
  if (handle >= handle_limit || find_index(handle) != no_index) return false;
  set_index(handle, index);
  object_handles_[index] = handle;
  return true;
}

bool ViewTable::vacate_handle(ViewHandle handle, std::int32_t destination, ViewChanges& changes) {
  if (is_filtered(handle)) return true;
  const std::uint32_t index = find_index(handle);
  if (index == no_index) return false;
  if (destination != no_destination_handle) {
    if (!assign_handle(static_cast<ViewHandle>(destination), index)) return false;
  } else {
    const ObjectId id = changes.removals.emplace_back(objects_[index].id);
    std::swap(objects_[index], objects_.back());
    object_handles_[index] = object_handles_.back();
    indexes_[object_handles_[index]] = index;
    indexes_by_id_[objects_[index].id] = index;
    indexes_by_id_.erase(id);
    changes.discarded_objects.push_back(std::move(objects_.back()));
    objects_.pop_back();
    object_handles_.pop_back();
  }
  set_index(handle, no_index);
  return true;
}

// With many clients in one process no view stays in the cache, so records and rows start
// their loads early. Unless this function is inlined, GCC drops the call.
[[gnu::always_inline]] inline void ViewTable::prefetch_object(std::uint32_t index) const {
  __builtin_prefetch(&objects_[index].id, 1);
  __builtin_prefetch(&objects_[index].last_action_sequence, 1);
}

bool ViewTable::apply_records(std::string_view records, ViewChanges& changes) {
  struct LocatedRecord {
    std::string_view bytes;
    ViewHandle handle = 0;
    std::uint32_t index = no_index;
  };
  std::vector<LocatedRecord> located_records;
  located_records.reserve(records.size() / min_record_byte_count);
  for (VarintReader reader(records); reader.get_remaining_byte_count() > 0;) {
    const std::uint64_t handle = reader.read_varint();
    const std::string_view bytes = reader.read_bytes(reader.read_varint());
    if (reader.has_failed() || handle >= handle_limit) return false;
    const std::uint32_t index = is_filtered(handle) ? no_index : find_index(handle);
    if (index != no_index) {
      prefetch_object(index);
      __builtin_prefetch(&objects_[index].details);
    }
    located_records.push_back({bytes, static_cast<ViewHandle>(handle), index});
  }
  const auto find_details = [&](std::size_t record_index) -> const ObjectDetails* {
    if (record_index >= located_records.size()) return nullptr;
    const std::uint32_t index = located_records[record_index].index;
    return index == no_index ? nullptr : objects_[index].details.get();
  };
  for (std::size_t record_index = 0; record_index < located_records.size(); ++record_index) {
    if (const ObjectDetails* details = find_details(record_index + 2 * prefetch_distance)) {
      __builtin_prefetch(&details->links);
      __builtin_prefetch(&details->serialized_public_state);
    }
    if (const ObjectDetails* details = find_details(record_index + prefetch_distance)) {
      __builtin_prefetch(details->links.data());
      __builtin_prefetch(details->serialized_public_state.data());
    }
    const LocatedRecord& record = located_records[record_index];
    if (!record_.parse_bytes(record.bytes) || !apply_record(record.handle, changes)) return false;
  }
  return true;
}

bool ViewTable::apply_record(ViewHandle handle, ViewChanges& changes) {
  if (is_filtered(handle) && !is_record_accepted()) return true;
  const ObjectId id = record_.state.id;
  if (id == ObjectId{}) return apply_details(handle);
  const bool is_entry = find_index(handle) == no_index;
  if (is_entry) {
    const auto index = static_cast<std::uint32_t>(objects_.size());
    if (!indexes_by_id_.emplace(id, index).second) return false;
    objects_.push_back({{.id = id}, proto::KIND_UNKNOWN, record_.intern_details()});
    object_handles_.emplace_back();
    if (!assign_handle(handle, index)) return false;
  }
  ViewObject& object = objects_[indexes_[handle]];
  if (object.id != id) return false;
  const Tick previous_tick = object.tick;
  static_cast<ObjectState&>(object) = record_.state;
  object.kind = record_.kind;
  const bool has_changed_details = !is_entry && !record_.has_details(*object.details);
  if (has_changed_details) object.details = record_.intern_details();
  changes.updates.push_back(
      {object, is_entry, is_entry || has_changed_details, indexes_[handle], previous_tick});
  return true;
}

bool ViewTable::apply_details(ViewHandle handle) {
  const std::uint32_t index = find_index(handle);
  if (index >= has_new_details_.size()) return false;
  if (record_.has_details(*objects_[index].details)) return true;
  objects_[index].details = record_.intern_details();
  has_new_details_[index] = true;
  return true;
}

// Replaces rows.handles with the indexes of their objects.
bool ViewTable::apply_rows(DecodedRows& rows, ViewChanges& changes) {
  const std::span<std::uint32_t> indexes = rows.handles;
  // Consecutive rows mostly have nearby handles.
  for (std::size_t row = 0; row < indexes.size(); row += 8) {
    if (indexes[row] < indexes_.size()) __builtin_prefetch(&indexes_[indexes[row]]);
  }
  for (std::uint32_t& handle : indexes) {
    handle = find_index(handle);
    if (handle == no_index) return false;
  }
  for (const std::uint32_t index : indexes.first(std::min(indexes.size(), row_prefetch_distance))) {
    prefetch_object(index);
  }
  for (std::size_t row = 0; row < indexes.size(); ++row) {
    if (row + row_prefetch_distance < indexes.size()) {
      prefetch_object(indexes[row + row_prefetch_distance]);
    }
    const std::uint32_t index = indexes[row];
    ObjectUpdate& update = changes.updates.emplace_back();
    update.has_new_details = has_new_details_[index];
    update.view_index = index;
    update.previous_tick = objects_[index].tick;
    apply_change(rows.changes[row], objects_[index], update);
  }
  return true;
}

}  // namespace nimbara::sdk
