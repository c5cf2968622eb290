// The files of the pages under web/, which the build embeds.
#pragma once

#include "http/http_server.h"

namespace nimbara {

// `page` is a directory of web/. The path "/" is its index.html. The status is 404 for no such
// file.
[[nodiscard]] HttpResponse serve_asset(std::string_view page, std::string_view path);

}  // namespace nimbara
