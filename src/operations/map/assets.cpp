#include "operations/map/assets.h"

#include <array>

namespace nimbara {
namespace {

struct Asset {
  std::string_view page;
  std::string_view path;
  const char* contents = nullptr;
};

constexpr auto assets = std::to_array<Asset>({
#include "map/assets.inc"
});

std::string get_content_type(std::string_view path) {
  if (path.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (path.ends_with(".css")) return "text/css; charset=utf-8";
  if (path.ends_with(".svg")) return "image/svg+xml";
  return "text/html; charset=utf-8";
}

}  // namespace

HttpResponse serve_asset(std::string_view page, std::string_view path) {
  for (const Asset& asset : assets) {
    if (asset.page == page && asset.path == (path == "/" ? "/index.html" : path)) {
      return {200, get_content_type(asset.path), asset.contents};
    }
  }
  return {.status_code = 404, .body = "no such resource\n"};
}

}  // namespace nimbara
