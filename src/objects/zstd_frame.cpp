#include "objects/zstd_frame.h"

#include <zstd.h>

#include <memory>

#include "core/check.h"
#include "objects/rejection.h"

namespace nimbara {

std::string compress_frame(std::string_view content) {
  constexpr int compression_level = 1;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string buffer(ZSTD_compressBound(content.size()), '\0');
  const std::size_t byte_count =
      ZSTD_compressCCtx(context.get(), buffer.data(), buffer.size(), content.data(), content.size(),
                        compression_level);
  NIMBARA_CHECK(ZSTD_isError(byte_count) == 0, "compression failed: {}",
                ZSTD_getErrorName(byte_count));
  return buffer.substr(0, byte_count);  // A copy has no spare capacity.
}

std::string decompress_frame(std::string_view frame, std::size_t max_byte_count,
                             std::string_view subject) {
  // A context costs more to create than a frame to decompress.
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  // The values for an error and for an unknown size exceed the limit too.
  const std::uint64_t byte_count = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (byte_count <= max_byte_count) {
    std::string content(byte_count, '\0');
    if (ZSTD_decompressDCtx(context.get(), content.data(), byte_count, frame.data(),
                            frame.size()) == byte_count) {
      return content;
    }
  }
  throw_rejection(proto::VERDICT_MALFORMED, "{} is not a Zstandard frame of at most {} bytes",
                  subject, max_byte_count);
}

}  // namespace nimbara
