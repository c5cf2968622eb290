#include "protocol/codec/state_patch.h"

#include <algorithm>
#include <tuple>

#include "core/containers.h"

namespace nimbara {
namespace {

// The low 3 bits of a Protobuf tag.
constexpr std::uint64_t varint_wire_type = 0;
constexpr std::uint64_t bytes_wire_type = 2;

// Returns the first field of `bytes` with its tag, or all of `bytes` if that has another wire type
// or is malformed.
std::string_view get_first_field(std::string_view bytes) {
  VarintReader reader(bytes);
  const std::uint64_t wire_type = reader.read_varint() & 7U;
  if (wire_type != varint_wire_type && wire_type != bytes_wire_type) return bytes;
  const std::uint64_t value = reader.read_varint();
  if (wire_type == bytes_wire_type) std::ignore = reader.read_bytes(value);
  return bytes.substr(0, bytes.size() - reader.get_remaining_byte_count());
}

class EditWriter {
 public:
  EditWriter(std::string_view before, ByteBuffer& output) : before_(before), output_(output) {}

  // Replaces the bytes of `before` from `start` up to `end`. Successive calls ascend.
  void replace_bytes(std::size_t start, std::size_t end, std::string_view bytes) {
    for (; start < end && bytes.starts_with(before_[start]); ++start) bytes.remove_prefix(1);
    for (; start < end && bytes.ends_with(before_[end - 1]); --end) bytes.remove_suffix(1);
    if (start == end && bytes.empty()) return;
    output_.append_varint(start - previous_end_);
    output_.append_varint(end - start);
    output_.append_varint(bytes.size());
    output_.append_bytes(bytes);
    previous_end_ = end;
  }

 private:
  std::string_view before_;
  ByteBuffer& output_;
  std::size_t previous_end_ = 0;
};

}  // namespace

void append_state_patch(std::string_view before, std::string_view after, ByteBuffer& output) {
  EditWriter writer(before, output);
  if (before.empty()) return writer.replace_bytes(0, 0, after);
  HashSet<std::string_view> old_fields;
  for (std::string_view rest = before; !rest.empty();) {
    rest.remove_prefix(old_fields.insert(get_first_field(rest)).first->size());
  }
  // The ends of the latest field that both have.
  std::size_t before_end = 0;
  std::size_t after_end = 0;
  for (std::size_t offset = 0; offset < after.size();) {
    const std::string_view field = get_first_field(after.substr(offset));
    const auto match = old_fields.find(field);
    if (match != old_fields.end() && match->data() >= before.data() + before_end) {
      const auto match_offset = static_cast<std::size_t>(match->data() - before.data());
      writer.replace_bytes(before_end, match_offset, after.substr(after_end, offset - after_end));
      before_end = match_offset + field.size();
      after_end = offset + field.size();
    }
    offset += field.size();
  }
  writer.replace_bytes(before_end, before.size(), after.substr(after_end));
}

bool apply_state_patch(std::string_view before, std::string_view patch, std::string& after) {
  after.clear();
  VarintReader source(before);
  VarintReader edits(patch);
  while (edits.get_remaining_byte_count() > 0) {
    after += source.read_bytes(edits.read_varint());
    std::ignore = source.read_bytes(edits.read_varint());
    after += edits.read_bytes(edits.read_varint());
  }
  after += source.read_bytes(source.get_remaining_byte_count());
  return !source.has_failed() && !edits.has_failed();
}

}  // namespace nimbara
