// libcurl, loaded at its first use. It brings 24 more libraries, which would otherwise add 4 MiB
// to every replica, node and gateway (journal/server-memory.md).
#pragma once

#include <curl/curl.h>

namespace nimbara {

struct CurlLibrary {
  decltype(&::curl_easy_cleanup) easy_cleanup;
  decltype(&::curl_easy_getinfo) easy_getinfo;
  decltype(&::curl_easy_init) easy_init;
  decltype(&::curl_easy_perform) easy_perform;
  decltype(&::curl_easy_setopt) easy_setopt;
  decltype(&::curl_easy_strerror) easy_strerror;
  decltype(&::curl_free) free;
  decltype(&::curl_slist_append) slist_append;
  decltype(&::curl_slist_free_all) slist_free_all;
  decltype(&::curl_url) url;
  decltype(&::curl_url_cleanup) url_cleanup;
  decltype(&::curl_url_get) url_get;
  decltype(&::curl_url_set) url_set;
};

// Any thread may call it. Throws std::runtime_error if the library can't be loaded.
[[nodiscard]] const CurlLibrary& load_curl();

}  // namespace nimbara
