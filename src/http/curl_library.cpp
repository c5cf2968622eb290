#include "http/curl_library.h"

#include <dlfcn.h>

#include <stdexcept>
#include <string>

namespace nimbara {
namespace {

void* check_loader_result(void* result) {
  if (result != nullptr) return result;
  throw std::runtime_error(std::string("cannot load libcurl: ") + ::dlerror());
}

CurlLibrary open_library() {
  void* handle = check_loader_result(::dlopen("libcurl.so.4", RTLD_NOW));
  const auto load_function = [handle]<typename Function>(Function*& function, const char* name) {
    function = reinterpret_cast<Function*>(check_loader_result(::dlsym(handle, name)));
  };
  CurlLibrary library{};
  load_function(library.easy_cleanup, "curl_easy_cleanup");
  load_function(library.easy_getinfo, "curl_easy_getinfo");
  load_function(library.easy_init, "curl_easy_init");
  load_function(library.easy_perform, "curl_easy_perform");
  load_function(library.easy_setopt, "curl_easy_setopt");
  load_function(library.easy_strerror, "curl_easy_strerror");
  load_function(library.free, "curl_free");
  load_function(library.slist_append, "curl_slist_append");
  load_function(library.slist_free_all, "curl_slist_free_all");
  load_function(library.url, "curl_url");
  load_function(library.url_cleanup, "curl_url_cleanup");
  load_function(library.url_get, "curl_url_get");
  load_function(library.url_set, "curl_url_set");
  decltype(&::curl_global_init) global_init = nullptr;
  load_function(global_init, "curl_global_init");
  if (const CURLcode result = global_init(CURL_GLOBAL_DEFAULT); result != CURLE_OK) {
    throw std::runtime_error(library.easy_strerror(result));
  }
  return library;
}

}  // namespace

const CurlLibrary& load_curl() {
  static const CurlLibrary library = open_library();
  return library;
}

}  // namespace nimbara
