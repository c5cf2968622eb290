// The sections of Frame.view, and the records and single rows in them. docs/reference/protocol.md
// has the format.
#pragma once

#include <optional>
#include <vector>

#include "protocol/codec/client_rows.h"

namespace nimbara {

inline constexpr std::uint32_t max_view_tile_count = 1U << 18U;
// Applies to all tiles together.
inline constexpr std::uint32_t max_view_element_count = 1U << 22U;

enum class SectionType : std::uint8_t {
  tile_update,
  near_rows,
  record,
  removal,
  viewpoint,
  own_group,
  own_rows,
  detachment,
};
inline constexpr std::uint32_t section_type_bit_count = 3;

// What a tile update does to one element, apart from its packed rows.
enum class ElementEdit : std::uint8_t { removal, record, row };
inline constexpr std::uint32_t element_edit_bit_count = 2;

// Returns the argument for ByteBuffer::end_sized_part, which ends the section.
[[nodiscard]] inline std::size_t begin_section(SectionType type, std::uint32_t tile_number,
                                               ByteBuffer& output) {
  output.append_varint(tile_number << section_type_bit_count | static_cast<std::uint32_t>(type));
  return output.begin_sized_part();
}

inline void append_removal_section(ObjectId id, ByteBuffer& output) {
  const std::size_t start = begin_section(SectionType::removal, 0, output);
  output.append_varint(to_number(id));
  output.end_sized_part(start);
}

inline void append_element_edit(ElementEdit edit, std::uint32_t element, ByteBuffer& output) {
  output.append_varint(element << element_edit_bit_count | static_cast<std::uint32_t>(edit));
}

// Lengths are in view units.
struct Viewpoint {
  // An object enters the view within entry_radius and leaves it beyond exit_radius.
  struct Tier {
    float entry_radius = 0;
    float exit_radius = 0;
    bool operator==(const Tier&) const = default;
  };

  Vector3 position;
  Tier mid;
  Tier far;
};

void append_viewpoint(const Viewpoint& viewpoint, ByteBuffer& output);
[[nodiscard]] Viewpoint read_viewpoint(VarintReader& reader);

// The high bits of the tick, the move sequence and the action sequence. No row changes them.
using CounterHighBits = std::array<std::uint32_t, 3>;

// A record is this header, and a row from a state whose fields are 0 and whose details are empty.
struct RecordHeader {
  ObjectId id{};
  std::uint32_t kind = 0;
  bool has_far_tier = false;
  CounterHighBits high_bits{};
  bool operator==(const RecordHeader&) const = default;
};

void append_record_header(const RecordHeader& header, ByteBuffer& output);
[[nodiscard]] RecordHeader read_record_header(VarintReader& reader);

struct DetailsChange {
  std::span<const std::uint64_t> links;
  std::string_view previous_public_state;
  std::string_view public_state;
};

void append_row(const RowFields& change, const std::optional<DetailsChange>& details,
                ByteBuffer& output);

struct Row {
  RowFields change{};
  bool has_details = false;
  std::string_view links;  // Varints.
  std::string_view state_patch;
};

// Returns false if the row is malformed.
[[nodiscard]] bool read_row(VarintReader& reader, Row& row);

}  // namespace nimbara
