#include "tools/checker/distributed/mailbox.h"

#include <zstd.h>

#include <memory>

#include "core/check.h"

namespace nimbara::bench {

std::string make_shard_name(std::size_t index) { return fmt::format("shard-{}", index); }

std::string make_share_name(std::size_t index) { return fmt::format("share-{}", index); }

std::string compress_bytes(std::string_view bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size());
  NIMBARA_CHECK(ZSTD_isError(size) == 0, "compression failed: {}", ZSTD_getErrorName(size));
  return frame.substr(0, size);
}

std::string decompress_bytes(std::string_view frame) {
  constexpr std::uint64_t max_byte_count = std::uint64_t{1} << 35U;
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  FieldReader::require(size <= max_byte_count);  // The error codes are the highest numbers.
  std::string bytes(size, '\0');
  FieldReader::require(
      ZSTD_decompressDCtx(context.get(), bytes.data(), size, frame.data(), frame.size()) == size);
  return bytes;
}

}  // namespace nimbara::bench
