// The HTML that the login service shows itself.
#pragma once

#include "http/http_server.h"

namespace nimbara::login {

struct PageLink {
  std::string label;
  std::string url;
};

// All arguments are plain text.
[[nodiscard]] HttpResponse make_page(unsigned status_code, std::string_view title,
                                     std::string_view message, const std::vector<PageLink>& links);

}  // namespace nimbara::login
