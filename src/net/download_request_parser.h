// Recognizes the HTTP requests that a DownloadServer answers. Private to src/net.
#pragma once

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/message.hpp>

#include "net/download_server.h"

namespace nimbara::net {

// Returns no value unless `request` is a GET or a HEAD without an upgrade, of "/" or of a path with
// the directory "levels" or "play". A proxy may put further directories before that one.
[[nodiscard]] std::optional<DownloadRequest> parse_download_request(
    const boost::beast::http::request<boost::beast::http::empty_body>& request);

}  // namespace nimbara::net
