// A libcurl handle with the settings that every HTTP client of the servers needs.
#pragma once

#include <curl/curl.h>

#include <memory>

#include "net/system_authorities.h"

namespace nimbara {

template <typename Handle>
using CurlPointer = std::unique_ptr<Handle, void (*)(Handle*)>;

// The handle trusts only `authority_file`, or the system's authorities if that is empty.
[[nodiscard]] inline CurlPointer<CURL> make_curl_handle(std::filesystem::path authority_file) {
  CurlPointer<CURL> handle(curl_easy_init(), curl_easy_cleanup);
  curl_easy_setopt(handle.get(), CURLOPT_PROTOCOLS_STR, "http,https");
  if (authority_file.empty()) authority_file = net::find_system_authority_file();
  if (!authority_file.empty()) {
    curl_easy_setopt(handle.get(), CURLOPT_CAINFO, authority_file.c_str());
    curl_easy_setopt(handle.get(), CURLOPT_CAPATH, nullptr);
  }
  return handle;
}

}  // namespace nimbara
