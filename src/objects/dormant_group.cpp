#include "objects/dormant_group.h"

#include <zstd.h>

#include <algorithm>

#include "core/check.h"
#include "objects/rejection.h"
#include "protocol/record.pb.h"

namespace nimbara {
namespace {

constexpr std::size_t max_encoded_byte_count = 64U << 20U;
constexpr int compression_level = 1;

std::string decompress_frame(std::string_view bytes) {
  // A context costs more to create than a group to decompress.
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  // The values for an error and for an unknown size exceed the limit too.
  const std::uint64_t byte_count = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (byte_count <= max_encoded_byte_count) {
    std::string encoding(byte_count, '\0');
    if (ZSTD_decompressDCtx(context.get(), encoding.data(), byte_count, bytes.data(),
                            bytes.size()) == byte_count) {
      return encoding;
    }
  }
  throw_rejection(proto::VERDICT_MALFORMED,
                  "a dormant group is not a Zstandard frame of at most {} bytes",
                  max_encoded_byte_count);
}

}  // namespace

std::optional<std::string> pack_group(std::vector<Object> objects) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::ranges::sort(objects, {}, &Object::id);
  proto::ShardState group;
  for (const Object& object : objects) *group.add_objects() = to_proto(object);
  if (group.ByteSizeLong() > max_encoded_byte_count) return std::nullopt;
  const std::string encoding = group.SerializeAsString();
  std::string buffer(ZSTD_compressBound(encoding.size()), '\0');
  const std::size_t byte_count =
      ZSTD_compressCCtx(context.get(), buffer.data(), buffer.size(), encoding.data(),
                        encoding.size(), compression_level);
  NIMBARA_CHECK(ZSTD_isError(byte_count) == 0, "compression failed: {}",
                ZSTD_getErrorName(byte_count));
  return buffer.substr(0, byte_count);  // A copy has no spare capacity.
}

std::vector<Object> unpack_group(std::string_view bytes) {
  // The objects' data stays in the arena, which saves most allocations.
  const auto arena = std::make_shared<google::protobuf::Arena>();
  auto& group = *google::protobuf::Arena::CreateMessage<proto::ShardState>(arena.get());
  if (!group.ParseFromString(decompress_frame(bytes)) || group.objects().empty()) {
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
