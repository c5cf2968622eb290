// Encodes the difference between two snapshots of a tile. The results have only public state.
#pragma once

#include "gateway/view/range_filter.h"

namespace nimbara::gateway {

// A snapshot as one client has it.
struct FilteredSnapshot {
  [[nodiscard]] bool has_element(std::size_t element) const {
    return element < snapshot.states.size() && snapshot.states[element].get_version() != 0 &&
           !distant_elements.contains(element);
  }
  // Returns the size of the client's tile, apart from unused elements at its end.
  [[nodiscard]] std::size_t count_elements() const {
    std::size_t count = snapshot.states.size();
    while (count > 0 && !has_element(count - 1)) --count;
    return count;
  }

  const TileSnapshot& snapshot;
  const ElementSet& distant_elements;  // They are unused for the client.
};

// The base of a tile that a client does not have.
[[nodiscard]] SnapshotPointer make_empty_snapshot();

[[nodiscard]] RecordHeader make_record_header(const TileMember& member, const TileKey& key);
[[nodiscard]] DetailsChange make_details_change(std::string_view previous_public_state,
                                                const proto::ObjectData& details);
void append_record(const RecordHeader& header, const RowFields& state,
                   const proto::ObjectData& details, ByteBuffer& output);
// Appends the single row from `base` to `state`, with the new details of `member`.
void append_element_row(const TileSnapshot& base, std::uint32_t element, const TileMember& member,
                        const ElementState& state, ByteBuffer& output);
// Appends the contents of a tile update, or nothing if the snapshots are equal.
void append_tile_update(const TileKey& key, FilteredSnapshot base, FilteredSnapshot target,
                        ByteBuffer& output);

}  // namespace nimbara::gateway
