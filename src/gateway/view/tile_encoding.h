// Encodes the difference between two snapshots of a tile. The results have only public state.
#pragma once

#include "gateway/mirror/tile.h"

namespace nimbara::gateway {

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
void append_tile_update(const TileKey& key, const TileSnapshot& base, const TileSnapshot& target,
                        ByteBuffer& output);

}  // namespace nimbara::gateway
