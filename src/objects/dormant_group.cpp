#include "objects/dormant_group.h"

#include <algorithm>

#include "objects/rejection.h"
#include "objects/zstd_frame.h"
#include "protocol/record.pb.h"

namespace nimbara {
namespace {

constexpr std::size_t max_encoded_byte_count = 64U << 20U;

}  // namespace

std::optional<std::string> pack_group(std::vector<Object> objects) {
  std::ranges::sort(objects, {}, &Object::id);
  proto::ShardState group;
  for (const Object& object : objects) *group.add_objects() = to_proto(object);
  if (group.ByteSizeLong() > max_encoded_byte_count) return std::nullopt;
  return compress_frame(group.SerializeAsString());
}

std::vector<Object> unpack_group(std::string_view bytes) {
  // The objects' data stays in the arena, which saves most allocations.
  const auto arena = std::make_shared<google::protobuf::Arena>();
  auto& group = *google::protobuf::Arena::CreateMessage<proto::ShardState>(arena.get());
  if (!group.ParseFromString(decompress_frame(bytes, max_encoded_byte_count, "a dormant group")) ||
      group.objects().empty()) {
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

}  // namespace nimbara
