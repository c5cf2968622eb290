#include "protocol/codec/view_sections.h"

#include "protocol/codec/state_patch.h"

namespace nimbara {
namespace {

// In a row's mask. The bits between the fields and this one are reserved for further fields.
constexpr std::uint32_t details_flag = 1U << 13U;
constexpr std::uint32_t all_fields = (1U << row_field_count) - 1;
static_assert(all_fields < details_flag);

// The low bits of a record's second varint.
constexpr std::uint32_t far_tier_flag = 1;
constexpr std::uint32_t high_bits_flag = 2;
constexpr std::uint32_t record_flag_count = 2;

}  // namespace

void append_viewpoint(const Viewpoint& viewpoint, ByteBuffer& output) {
  const auto [x, y, z] = viewpoint.position;
  for (const std::int32_t coordinate : {x, y, z}) output.append_signed_varint(coordinate);
  for (const Viewpoint::Tier& tier : {viewpoint.mid, viewpoint.far}) {
    output.append_varint(static_cast<std::uint64_t>(tier.entry_radius));
    output.append_varint(static_cast<std::uint64_t>(tier.exit_radius));
  }
}

Viewpoint read_viewpoint(VarintReader& reader) {
  const auto read_radius = [&] { return static_cast<float>(reader.read_varint()); };
  return {{reader.read_signed_varint(), reader.read_signed_varint(), reader.read_signed_varint()},
          {read_radius(), read_radius()},
          {read_radius(), read_radius()}};
}

void append_record_header(const RecordHeader& header, ByteBuffer& output) {
  const bool has_high_bits = header.high_bits != CounterHighBits{};
  output.append_varint(to_number(header.id));
  output.append_varint(std::uint64_t{header.kind} << record_flag_count |
                       (has_high_bits ? high_bits_flag : 0) |
                       (header.has_far_tier ? far_tier_flag : 0));
  if (!has_high_bits) return;
  for (const std::uint32_t bits : header.high_bits) output.append_varint(bits);
}

RecordHeader read_record_header(VarintReader& reader) {
  const ObjectId id{reader.read_varint()};
  const std::uint64_t flags = reader.read_varint();
  RecordHeader header{id, static_cast<std::uint32_t>(flags >> record_flag_count),
                      (flags & far_tier_flag) != 0};
  if ((flags & high_bits_flag) == 0) return header;
  for (std::uint32_t& bits : header.high_bits) bits = reader.read_varint();
  return header;
}

void append_row(const RowFields& change, const std::optional<DetailsChange>& details,
                ByteBuffer& output) {
  std::uint32_t fields = 0;
  for (std::size_t field = 0; field < row_field_count; ++field) {
    fields |= std::uint32_t{change[field] != 0} << field;
  }
  char* end = write_varint(fields | (details ? details_flag : 0),
                           output.reserve_bytes((row_field_count + 1) * max_varint_byte_count));
  visit_elements(fields, [&](std::uint32_t field) {
    end = write_signed_varint(static_cast<std::int32_t>(change[field]), end);
  });
  output.commit_bytes(end);
  if (!details) return;
  const std::size_t links_start = output.begin_sized_part();
  for (const std::uint64_t link : details->links) output.append_varint(link);
  output.end_sized_part(links_start);
  const std::size_t patch_start = output.begin_sized_part();
  append_state_patch(details->previous_public_state, details->public_state, output);
  output.end_sized_part(patch_start);
}

bool read_row(VarintReader& reader, Row& row) {
  const std::uint64_t mask = reader.read_varint();
  row.change = {};
  visit_elements(mask & all_fields,
                 [&](std::uint32_t field) { row.change[field] = reader.read_signed_varint(); });
  row.has_details = (mask & details_flag) != 0;
  row.links = row.has_details ? reader.read_bytes(reader.read_varint()) : "";
  row.state_patch = row.has_details ? reader.read_bytes(reader.read_varint()) : "";
  return !reader.has_failed() && (mask & ~std::uint64_t{all_fields | details_flag}) == 0;
}

}  // namespace nimbara
