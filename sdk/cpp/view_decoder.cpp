#include "view_decoder.h"

#include <fmt/core.h>

#include "core/thread_scratch.h"
#include "protocol/codec/conversions.h"

namespace nimbara::sdk {
namespace {

constexpr std::size_t min_row_byte_count = 3;  // An estimate, for reserving memory.

}  // namespace

std::optional<std::string> ViewDecoder::apply_frame(const proto::Frame& frame,
                                                    ViewChanges& changes) {
  std::vector<ViewObject> previous_objects;
  packed_row_count_ = 0;
  if (frame.has_welcome()) {
    previous_objects = table_.clear_table();
    own_group_.clear();
  }
  if (!decodes_only_own_group_) changes.updates.reserve(frame.view().size() / min_row_byte_count);
  for (VarintReader reader(frame.view()); reader.get_remaining_byte_count() > 0;) {
    const std::uint64_t header = reader.read_varint();
    const auto type = static_cast<SectionType>(header % (1U << section_type_bit_count));
    const std::uint64_t tile_number = header >> section_type_bit_count;
    // The own group's section comes first.
    if (decodes_only_own_group_ && type != SectionType::own_group && type != SectionType::own_rows)
      break;
    VarintReader section(reader.read_bytes(reader.read_varint()));
    if (reader.has_failed() || tile_number >= max_view_tile_count ||
        !apply_section(type, tile_number, section, changes) || section.has_failed() ||
        section.get_remaining_byte_count() > 0) {
      return fmt::format("a view section of type {} with tile number {} is malformed",
                         static_cast<int>(type), tile_number);
    }
  }
  if (!decodes_only_own_group_) update_retained_objects(frame, previous_objects, changes);
  if (!table_.finish_frame(changes)) return "a frame both updates and removes an object";
  if (!apply_postures(frame, changes)) return "the postures of a frame are malformed";
  if (!frame.has_welcome()) return std::nullopt;
  for (const ViewObject& object : previous_objects) {
    if (find_object(object.id) == nullptr) changes.removals.push_back(object.id);
  }
  changes.discarded_objects = std::move(previous_objects);
  return std::nullopt;
}

void ViewDecoder::update_retained_objects(const proto::Frame& frame,
                                          std::span<const ViewObject> previous_objects,
                                          ViewChanges& changes) {
  const std::uint32_t previous_instance = instance_;
  if (frame.has_own_pose()) instance_ = frame.own_pose().instance();
  if (frame.withheld_areas().empty() && table_.get_retained_ids().empty()) return;
  // A group's members are never shown from different times.
  HashSet<ObjectId> linked_ids;
  for (const ObjectUpdate& update : changes.updates) {
    const std::vector<ObjectId>& links = table_.get_objects()[update.view_index].details->links;
    linked_ids.insert(links.begin(), links.end());
  }
  const auto is_current = [&](ObjectId id) {
    return table_.find_object(id) != nullptr && !table_.get_retained_ids().contains(id);
  };
  const auto is_withheld = [&](const ViewObject& object) {
    return instance_ == previous_instance && !linked_ids.contains(object.id) &&
           std::ranges::none_of(object.details->links, is_current) &&
           std::ranges::any_of(frame.withheld_areas(), [&](const proto::Rectangle& area) {
             return from_proto(area).contains(object.position);
           });
  };
  for (const ObjectId id : table_.get_retained_ids()) {
    if (!is_withheld(*table_.find_object(id))) table_.remove_object(id);
  }
  for (const ViewObject& object : previous_objects) {
    if (is_withheld(object)) table_.retain_object(object, changes);
  }
}

Posture ViewDecoder::get_posture(ObjectId id) const {
  const auto entry = postures_.find(id);
  return entry == postures_.end() ? Posture{} : entry->second;
}

bool ViewDecoder::apply_postures(const proto::Frame& frame, const ViewChanges& changes) {
  if (frame.has_welcome()) postures_.clear();
  for (const ObjectId id : changes.removals) postures_.erase(id);
  VarintReader reader(frame.postures());
  while (reader.get_remaining_byte_count() > 0) {
    const ObjectId id{reader.read_varint()};
    const Posture posture = read_posture(reader);
    if (find_object(id) != nullptr) postures_[id] = posture;
  }
  return !reader.has_failed();
}

bool ViewDecoder::apply_section(SectionType type, std::uint32_t tile_number, VarintReader& reader,
                                ViewChanges& changes) {
  switch (type) {
    case SectionType::tile_update:
      return apply_tile_update(tile_number, reader, changes);
    case SectionType::near_rows:
      return apply_near_rows(tile_number, reader, changes);
    case SectionType::record: {
      const ViewRecord record = read_record(reader);
      if (record.details) table_.show_record(record, changes);
      return record.details != nullptr;
    }
    case SectionType::removal:
      table_.remove_object(ObjectId{reader.read_varint()});
      return true;
    case SectionType::viewpoint:
      table_.set_viewpoint(read_viewpoint(reader));
      return true;
    case SectionType::own_group:
      return apply_own_group(reader, changes);
    case SectionType::own_rows:
      return apply_own_rows(reader, changes);
    case SectionType::detachment:
      return apply_detachment(tile_number, reader);
  }
  return false;
}

bool ViewDecoder::apply_detachment(std::uint32_t tile_number, VarintReader& reader) {
  while (reader.get_remaining_byte_count() > 0) {
    const std::uint32_t element =
        std::min<std::uint64_t>(reader.read_varint(), max_view_element_count);
    if (reader.has_failed() || !table_.are_used(tile_number, {&element, 1})) return false;
    table_.detach_element({tile_number, element});
  }
  return true;
}

bool ViewDecoder::apply_own_group(VarintReader& reader, ViewChanges& changes) {
  const std::vector<ViewRecord> previous_group = std::exchange(own_group_, {});
  std::vector<ObjectId> ids;
  while (reader.get_remaining_byte_count() > 0) {
    ViewRecord member = read_record(reader);
    if (!member.details) return false;
    ids.push_back(own_group_.emplace_back(std::move(member)).id);
  }
  table_.set_own_ids(std::move(ids));
  for (const ViewRecord& member : own_group_) table_.show_record(member, changes);
  if (decodes_only_own_group_) {
    for (const ViewRecord& member : previous_group) table_.remove_object(member.id);
  }
  return true;
}

bool ViewDecoder::apply_own_rows(VarintReader& reader, ViewChanges& changes) {
  while (reader.get_remaining_byte_count() > 0) {
    const std::uint64_t index = reader.read_varint();
    Row row;
    if (index >= own_group_.size() || !read_row(reader, row)) return false;
    ViewRecord& member = own_group_[index];
    static_cast<ObjectState&>(member) = apply_change(member, row.change);
    if (row.has_details) {
      DetailsPointer details = apply_details(member.details->serialized_public_state, row, nullptr);
      if (!details) return false;
      member.details = std::move(details);
    }
    table_.show_record(member, changes);
  }
  return true;
}

bool ViewDecoder::apply_tile_update(std::uint32_t tile_number, VarintReader& reader,
                                    ViewChanges& changes) {
  const std::uint64_t element_count = reader.read_varint();
  if (!table_.resize_tile(tile_number, element_count)) return false;
  for (std::uint64_t edit_count = reader.read_varint(); edit_count > 0; --edit_count) {
    const std::uint64_t header = reader.read_varint();
    const std::uint64_t element = header >> element_edit_bit_count;
    if (reader.has_failed() || element >= element_count ||
        !apply_edit(static_cast<ElementEdit>(header % (1U << element_edit_bit_count)),
                    {tile_number, static_cast<std::uint32_t>(element)}, reader, changes)) {
      return false;
    }
  }
  return apply_packed_rows(tile_number, element_count, reader, changes);
}

bool ViewDecoder::apply_edit(ElementEdit edit, ElementAddress address, VarintReader& reader,
                             ViewChanges& changes) {
  if (edit != ElementEdit::record && !table_.are_used(address.tile_number, {&address.element, 1}))
    return false;
  switch (edit) {
    case ElementEdit::removal:
      table_.clear_element(address);
      return true;
    case ElementEdit::record: {
      ViewRecord record = read_record(reader);
      if (!record.details) return false;
      table_.set_element(address, std::move(record), changes);
      return true;
    }
    case ElementEdit::row: {
      Row row;
      return read_row(reader, row) &&
             table_.apply_row(address, row, /*is_near_row=*/false, changes);
    }
  }
  return false;
}

bool ViewDecoder::apply_packed_rows(std::uint32_t tile_number, std::uint32_t element_count,
                                    VarintReader& reader, ViewChanges& changes) {
  // Shared by the clients of a thread, so that they stay in the cache.
  auto& elements = get_thread_scratch<std::vector<std::uint32_t>, ViewDecoder>();
  auto& rows = get_thread_scratch<std::vector<RowFields>, ViewDecoder>();
  elements.clear();
  rows.clear();
  for (std::uint32_t first = 0; reader.get_remaining_byte_count() > 0;
       first += block_element_count) {
    const std::optional<ElementMask> mask = read_row_block(reader, rows);
    if (!mask || first >= element_count) return false;
    visit_elements(*mask, [&](std::uint32_t offset) {
      const std::uint32_t element = first + offset;
      elements.push_back(element);
    });
  }
  // A packed row may take one bit, so the limit of a message's size does not bound the memory.
  packed_row_count_ += rows.size();
  if (packed_row_count_ > max_view_element_count || !table_.are_used(tile_number, elements))
    return false;
  table_.apply_packed_rows(tile_number, elements, rows, changes);
  return true;
}

bool ViewDecoder::apply_near_rows(std::uint32_t tile_number, VarintReader& reader,
                                  ViewChanges& changes) {
  // Shared by the clients of a thread, so that they stay in the cache.
  auto& elements = get_thread_scratch<std::vector<std::uint32_t>, ViewDecoder>();
  auto& rows = get_thread_scratch<std::vector<Row>, ViewDecoder>();
  elements.clear();
  rows.clear();
  while (reader.get_remaining_byte_count() > 0) {
    elements.push_back(std::min<std::uint64_t>(reader.read_varint(), max_view_element_count));
    if (!read_row(reader, rows.emplace_back()) || rows.size() > max_view_element_count)
      return false;
  }
  return table_.are_used(tile_number, elements) &&
         table_.apply_near_rows(tile_number, elements, rows, changes);
}

}  // namespace nimbara::sdk
