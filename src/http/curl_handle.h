// A libcurl handle with the settings that every HTTP client of the servers needs.
#pragma once

#include <memory>

#include "http/curl_library.h"
#include "net/system_authorities.h"

namespace nimbara {

template <typename Handle>
using CurlPointer = std::unique_ptr<Handle, void (*)(Handle*)>;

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
