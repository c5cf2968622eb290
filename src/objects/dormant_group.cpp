#include "objects/dormant_group.h"

#include <algorithm>

#include "objects/rejection.h"
#include "objects/zstd_frame.h"
#include "protocol/codec/varint.h"
#include "protocol/record.pb.h"

namespace nimbara {
namespace {

constexpr std::size_t max_encoded_byte_count = 64U << 20U;
// The header of a skippable frame has this magic number, and the frame's size in 4 bytes.
constexpr std::string_view summary_magic = "\x50\x2A\x4D\x18";
constexpr std::size_t summary_header_byte_count = 8;

struct GroupFrames {
  std::string_view summary;  // Without its header. Empty if there is none.
  std::string_view objects;
};

GroupFrames split_frames(std::string_view bytes) {
  if (!has_summary(bytes)) return {{}, bytes};
  std::uint32_t byte_count = 0;
  std::memcpy(&byte_count, &bytes[summary_magic.size()], sizeof byte_count);
  bytes.remove_prefix(summary_header_byte_count);
  if (byte_count == 0 || byte_count > bytes.size()) {
    throw_rejection(proto::VERDICT_MALFORMED, "a dormant group of {} bytes has a summary of {}",
                    bytes.size(), byte_count);
  }
  return {bytes.substr(0, byte_count), bytes.substr(byte_count)};
}

std::string encode_summary(std::span<const Object> objects) {
  std::string summary;
  for (ObjectId previous_id{}; const Object& object : objects) {
    const std::string& key = object.data->unique_key();
    append_varint(to_number(object.id) - to_number(std::exchange(previous_id, object.id)), summary);
    append_varint(2 * key.size() + (object.is_root() ? 1 : 0), summary);
    summary += key;
  }
  return summary;
}

std::string decompress_objects(const GroupFrames& frames) {
  return decompress_frame(frames.objects, max_encoded_byte_count, "a dormant group");
}

std::vector<Object> parse_objects(const std::string& encoded_objects) {
  // The objects' data stays in the arena, which saves most allocations.
  const auto arena = std::make_shared<google::protobuf::Arena>();
  auto& group = *google::protobuf::Arena::CreateMessage<proto::ShardState>(arena.get());
  if (!group.ParseFromString(encoded_objects) || group.objects().empty()) {
    throw_rejection(proto::VERDICT_MALFORMED, "a dormant group is not a list of objects");
  }
  std::vector<Object> objects;
  objects.reserve(group.objects_size());
  for (const proto::Object& message : group.objects()) {
    const ObjectId previous_id = objects.empty() ? ObjectId{} : objects.back().id;
    if (ObjectId{message.id()} <= previous_id || message.session() != 0 || message.layers() != 0) {
      throw_rejection(proto::VERDICT_MALFORMED,
                      "object {} of a dormant group is out of order, owned or visible",
                      message.id());
    }
    objects.push_back(from_proto(message, {arena, &message.data()}));
  }
  return objects;
}

}  // namespace

std::optional<std::string> pack_group(std::vector<Object> objects) {
  std::ranges::sort(objects, {}, &Object::id);
  proto::ShardState group;
  for (const Object& object : objects) *group.add_objects() = to_proto(object);
  if (group.ByteSizeLong() > max_encoded_byte_count) return std::nullopt;
  return add_summary(compress_frame(group.SerializeAsString()), objects);
}

std::vector<Object> unpack_group(std::string_view bytes) {
  const GroupFrames frames = split_frames(bytes);
  std::vector<Object> objects = parse_objects(decompress_objects(frames));
  if (!frames.summary.empty() && frames.summary != encode_summary(objects)) {
    throw_rejection(proto::VERDICT_MALFORMED,
                    "the dormant group of object {} contradicts its summary",
                    to_number(objects.front().id));
  }
  return objects;
}

std::vector<Object> unpack_roots(std::string_view bytes) {
  const std::string encoded_objects = decompress_objects(split_frames(bytes));
  // Each object is one field: a tag, a size and the bytes.
  VarintReader reader(encoded_objects);
  std::string encoded_roots;
  for (const SummaryEntry& entry : read_summary(bytes)) {
    const std::size_t start = encoded_objects.size() - reader.get_remaining_byte_count();
    std::ignore = reader.read_varint();
    std::ignore = reader.read_bytes(reader.read_varint());
    const std::size_t end = encoded_objects.size() - reader.get_remaining_byte_count();
    if (entry.is_root) encoded_roots.append(encoded_objects, start, end - start);
  }
  return parse_objects(encoded_roots);
}

bool has_summary(std::string_view bytes) {
  return bytes.size() >= summary_header_byte_count && bytes.starts_with(summary_magic);
}

std::string add_summary(std::string_view bytes, std::span<const Object> objects) {
  const std::string summary = encode_summary(objects);
  const std::string_view frame = split_frames(bytes).objects;
  const auto size = std::bit_cast<std::array<char, 4>>(static_cast<std::uint32_t>(summary.size()));
  std::string group;
  group.reserve(summary_header_byte_count + summary.size() + frame.size());
  group.append(summary_magic).append(size.data(), size.size()).append(summary).append(frame);
  return group;
}

std::vector<SummaryEntry> read_summary(std::string_view bytes) {
  VarintReader reader(split_frames(bytes).summary);
  std::vector<SummaryEntry> entries;
  entries.reserve(reader.get_remaining_byte_count() / 2);
  ObjectId id{};
  do {
    const ObjectId previous_id = std::exchange(id, ObjectId{to_number(id) + reader.read_varint()});
    const std::uint64_t flags = reader.read_varint();
    entries.push_back({id, flags % 2 == 1, reader.read_bytes(flags / 2)});
    if (reader.has_failed() || id <= previous_id) {
      throw_rejection(proto::VERDICT_MALFORMED, "a dormant group has no valid summary");
    }
  } while (reader.get_remaining_byte_count() > 0);
  return entries;
}

}  // namespace nimbara
