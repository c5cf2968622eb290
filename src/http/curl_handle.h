// A libcurl handle with the settings that every HTTP client of the servers needs.
#pragma once

#include <memory>
#include <string>

#include "http/curl_library.h"
#include "net/system_authorities.h"

namespace nimbara {

template <typename Handle>
using CurlPointer = std::unique_ptr<Handle, void (*)(Handle*)>;

struct BoundedBuffer {
  std::size_t max_byte_count = 0;
  std::string bytes;
};

// A write or header callback, whose `output` is a BoundedBuffer.
inline std::size_t append_bounded(char* bytes, std::size_t /*size*/, std::size_t count,
                                  void* output) {
  auto& buffer = *static_cast<BoundedBuffer*>(output);
  if (buffer.bytes.size() + count > buffer.max_byte_count) return 0;
  buffer.bytes.append(bytes, count);
  return count;
}

// The handle trusts only `authority_file`, or the system's authorities if that is empty.
[[nodiscard]] inline CurlPointer<CURL> make_curl_handle(std::filesystem::path authority_file) {
  CurlPointer<CURL> handle(load_curl().easy_init(), load_curl().easy_cleanup);
  load_curl().easy_setopt(handle.get(), CURLOPT_PROTOCOLS_STR, "http,https");
  if (authority_file.empty()) authority_file = net::find_system_authority_file();
  if (!authority_file.empty()) {
    load_curl().easy_setopt(handle.get(), CURLOPT_CAINFO, authority_file.c_str());
    load_curl().easy_setopt(handle.get(), CURLOPT_CAPATH, nullptr);
  }
  return handle;
}

}  // namespace nimbara
