#include "operations/map/game_page.h"

#include <fmt/core.h>

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "assets/client_directory.h"
#include "operations/map/assets.h"

namespace nimbara {

std::string format_game_page_options(const GamePageOptions& options) {
  return nlohmann::json{{"gateways", options.gateway_addresses},
                        {"voiceServers", options.voice_addresses},
                        {"loginUrl", options.login_url},
                        {"isLocalDevelopment", options.is_local_development}}
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string get_game_page_url(const std::string& gateway_address) {
  const std::string url = "http" + gateway_address.substr(2, gateway_address.find('?') - 2);
  return url + (url.ends_with('/') ? "play/" : "/play/");
}

DownloadCatalog::Files make_game_page_files(const GamePageOptions& options) {
  static const std::string mutable_fields = fmt::format(
      "Cache-Control: no-cache\r\nReferrer-Policy: no-referrer\r\nContent-Security-Policy: {}",
      game_page_security_policy);
  DownloadCatalog::Files files;
  std::string html = serve_asset("play", "/").body;
  for (const std::string name : {"main.js", "style.css", "icon.svg", "voice_capture.js"}) {
    std::string contents = serve_asset("play", '/' + name).body;
    const std::string url = assets::format_hash(assets::compute_hash(contents)) + '/' + name;
    boost::replace_all(html, '"' + name + '"', '"' + url + '"');
    files["play/" + url] = assets::make_download_file(name, std::move(contents));
  }
  const auto add_mutable_file = [&](const char* path, std::string_view type, std::string contents) {
    files[path] = {.contents = std::make_shared<const std::string>(std::move(contents)),
                   .content_type = type,
                   .header_fields = mutable_fields};
  };
  add_mutable_file("play/", "text/html; charset=utf-8", std::move(html));
  add_mutable_file("play/config.json", "application/json", format_game_page_options(options));
  return files;
}

}  // namespace nimbara
