#include "gateway/view/tile_encoding.h"

#include <boost/container/small_vector.hpp>

namespace nimbara::gateway {
namespace {

using ElementList = boost::container::small_vector<std::uint32_t, block_element_count>;

// Returns the elements below `count` whose change a packed row can't describe, in ascending order.
ElementList collect_edited_elements(FilteredSnapshot base, FilteredSnapshot target,
                                    std::size_t count) {
  ElementList elements;
  const bool has_same_members = base.snapshot.member_list == target.snapshot.member_list;
  const std::span<const ElementState> base_states = base.snapshot.states;
  for (std::size_t first = 0; first < count; first += block_element_count) {
    const std::size_t end = std::min(count, first + block_element_count);
    const ElementMask base_distant = base.distant_elements.get_block(first);
    const ElementMask target_distant = target.distant_elements.get_block(first);
    // Only used elements are distant, so equal members differ only in that.
    ElementMask edited = base_distant ^ target_distant;
    if (!has_same_members) {
      edited = 0;
      for (std::size_t element = first; element < end; ++element) {
        const auto hide_if = [&](ElementMask distant, std::uint32_t version) {
          return version & (static_cast<std::uint32_t>(distant >> (element - first) & 1U) - 1);
        };
        const std::uint32_t base_version =
            element < base_states.size() ? base_states[element].get_version() : 0;
        const bool is_edited =
            hide_if(base_distant, base_version) !=
            hide_if(target_distant, target.snapshot.states[element].get_version());
        edited |= ElementMask{is_edited} << (element - first);
      }
    }
    visit_elements(edited & ~ElementMask{0} >> (first + block_element_count - end),
                   [&](std::uint32_t offset) { elements.push_back(first + offset); });
  }
  return elements;
}

void append_edit(const TileKey& key, FilteredSnapshot base, FilteredSnapshot target,
                 std::uint32_t element, ByteBuffer& output) {
  const TileMember& member = target.snapshot.get_members()[element];
  const ElementState& state = target.snapshot.states[element];
  if (!target.has_element(element)) {
    append_element_edit(ElementEdit::removal, element, output);
  } else if (base.has_element(element) && base.snapshot.has_member(member, element)) {
    append_element_edit(ElementEdit::row, element, output);
    append_element_row(base.snapshot, element, member, state, output);
  } else {
    append_element_edit(ElementEdit::record, element, output);
    append_record(make_record_header(member, key), state, *member.details, output);
  }
}

// For the elements below `element_count`. Omits the blocks after the last one that has a row.
void append_row_blocks(FilteredSnapshot base, FilteredSnapshot target, std::size_t element_count,
                       const ElementList& edited_elements, ByteBuffer& output) {
  auto edited = edited_elements.begin();
  std::size_t used_size = output.get_size();
  std::array<RowFields, block_element_count> changes;  // NOLINT: each is written before it is read.
  for (std::size_t first = 0; first < element_count; first += block_element_count) {
    const std::size_t end = std::min(element_count, first + block_element_count);
    ElementMask candidates = ~ElementMask{0} >> (first + block_element_count - end);
    candidates &= ~target.distant_elements.get_block(first);
    // An element that has become unused while it was distant has no edit.
    candidates &= ~base.distant_elements.get_block(first);
    for (; edited != edited_elements.end() && *edited < end; ++edited) {
      candidates &= ~(ElementMask{1} << (*edited - first));
    }
    ElementMask elements = 0;
    std::size_t row_count = 0;
    visit_elements(candidates, [&](std::uint32_t offset) {
      const RowFields change = subtract_fields(target.snapshot.states[first + offset],
                                               base.snapshot.states[first + offset]);
      // Without a branch, which would be mispredicted in a crowd that partly stands still.
      const ElementMask has_row = is_zero(change) ? 0 : 1;
      changes[row_count] = change;
      elements |= has_row << offset;
      row_count += has_row;
    });
    append_row_block(elements, std::span(changes).first(row_count), output);
    if (row_count > 0) used_size = output.get_size();
  }
  output.truncate_bytes(used_size);
}

}  // namespace

SnapshotPointer make_empty_snapshot() { return new TileSnapshot(new MemberList, {}); }

RecordHeader make_record_header(const TileMember& member, const TileKey& key) {
  return {member.id, member.details->kind(), key.is_coarse, member.high_bits};
}

DetailsChange make_details_change(std::string_view previous_public_state,
                                  const proto::ObjectData& details) {
  const auto link_count = static_cast<std::size_t>(details.links_size());
  return {{details.links().data(), link_count}, previous_public_state, details.public_state()};
}

void append_record(const RecordHeader& header, const RowFields& state,
                   const proto::ObjectData& details, ByteBuffer& output) {
  append_record_header(header, output);
  append_row(state, make_details_change("", details), output);
}

void append_element_row(const TileSnapshot& base, std::uint32_t element, const TileMember& member,
                        const ElementState& state, ByteBuffer& output) {
  append_row(
      subtract_fields(state, base.states[element]),
      make_details_change(base.get_members()[element].details->public_state(), *member.details),
      output);
}

void append_tile_update(const TileKey& key, FilteredSnapshot base, FilteredSnapshot target,
                        ByteBuffer& output) {
  if (&base.snapshot == &target.snapshot && base.distant_elements == target.distant_elements)
    return;
  const std::size_t start = output.get_size();
  const std::size_t base_count = base.count_elements();
  const std::size_t target_count = target.count_elements();
  const ElementList edited_elements = collect_edited_elements(base, target, target_count);
  output.append_varint(target_count);
  output.append_varint(edited_elements.size());
  const std::size_t header_end = output.get_size();
  for (const std::uint32_t element : edited_elements) {
    append_edit(key, base, target, element, output);
  }
  append_row_blocks(base, target, std::min(base_count, target_count), edited_elements, output);
  if (output.get_size() == header_end && base_count == target_count) output.truncate_bytes(start);
}

}  // namespace nimbara::gateway
