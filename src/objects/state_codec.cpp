#include "objects/state_codec.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <stdexcept>
#include <utility>
#include <vector>

namespace nimbara {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::io::CodedInputStream;

void append_part(const proto::ShardState& part, std::string& bytes, int max_part_byte_count) {
  const std::size_t byte_count = part.ByteSizeLong();
  if (std::cmp_greater(byte_count, max_part_byte_count) || !part.AppendToString(&bytes)) {
    throw std::runtime_error(
        fmt::format("an element of the shard state has {} bytes; max_part_byte_count is {}",
                    byte_count, max_part_byte_count));
  }
}

CodedInputStream make_input_stream(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
}

// Returns the longest prefix of `bytes` that consists of complete fields.
std::string_view find_complete_fields(std::string_view bytes) {
  CodedInputStream input = make_input_stream(bytes);
  std::size_t byte_count = 0;
  while (google::protobuf::internal::WireFormatLite::SkipField(&input, input.ReadTag())) {
    byte_count = input.CurrentPosition();
  }
  return bytes.substr(0, byte_count);
}

}  // namespace

void append_encoded_state(proto::ShardState state, std::string& bytes, int max_part_byte_count) {
  std::vector<const FieldDescriptor*> fields;
  const google::protobuf::Reflection& reflection = *proto::ShardState::GetReflection();
  if (std::cmp_greater(state.ByteSizeLong(), max_part_byte_count)) {
    reflection.ListFields(state, &fields);
  }
  for (const FieldDescriptor* field : fields) {
    const bool has_messages = field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE;
    if (!field->is_repeated() || field->is_packable()) continue;
    for (int index = 0; index < reflection.FieldSize(state, field); ++index) {
      proto::ShardState part;
      if (has_messages) {
        reflection.AddMessage(&part, field)
            ->CopyFrom(reflection.GetRepeatedMessage(state, field, index));
      } else {
        reflection.AddString(&part, field, reflection.GetRepeatedString(state, field, index));
      }
      append_part(part, bytes, max_part_byte_count);
    }
    reflection.ClearField(&state, field);
  }
  append_part(state, bytes, max_part_byte_count);
}

bool merge_encoded_state(std::string_view bytes, proto::ShardState& state,
                         int max_part_byte_count) {
  while (!bytes.empty()) {
    std::string_view part = bytes.substr(0, max_part_byte_count);
    if (part.size() < bytes.size()) part = find_complete_fields(part);
    CodedInputStream input = make_input_stream(part);
    if (part.empty() || !state.MergeFromCodedStream(&input) || !input.ConsumedEntireMessage()) {
      return false;
    }
    bytes.remove_prefix(part.size());
  }
  return true;
}

}  // namespace nimbara
