// The page of web/play, as a gateway serves it.
#pragma once

#include <vector>

#include "core/download_catalog.h"

namespace nimbara {

// The page loads client files and levels from any gateway, and glTF images from blobs. No inline
// script runs, so markup in a player's text can't run code even if a client script parses it.
inline constexpr std::string_view game_page_security_policy =
    "default-src 'self' https: http:; connect-src 'self' https: http: wss: ws: blob: data:; "
    "img-src 'self' https: http: blob: data:; style-src 'self' https: http: 'unsafe-inline'; "
    "object-src 'none'; frame-src 'none'; base-uri 'none'; frame-ancestors 'none'";

// The page's config.json.
struct GamePageOptions {
  std::vector<std::string> gateway_addresses;  // If empty, the page dials its own address.
  std::string login_url;                       // Where a player without a token is sent.
  bool is_local_development = false;           // The page's server is a PlaySite.
  std::vector<std::string> voice_addresses;    // If empty, the page has no voice.
};

[[nodiscard]] std::string format_game_page_options(const GamePageOptions& options);

// `gateway_address` is "ws[s]://HOST[:PORT][/PATH]".
[[nodiscard]] std::string get_game_page_url(const std::string& gateway_address);

// Returns play/, play/config.json, and the page's other files under names with their hashes.
[[nodiscard]] DownloadCatalog::Files make_game_page_files(const GamePageOptions& options);

}  // namespace nimbara
