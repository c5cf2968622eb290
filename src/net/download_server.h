// Answers the HTTP requests for levels and for the game page that arrive at a gateway's WebSocket
// address.
#pragma once

#include <string_view>

#include "core/download_catalog.h"
#include "core/time.h"

namespace nimbara::net {

class TlsSession;

struct DownloadLimits {
  // Further requests get the status 503. Browsers don't repeat a request for a page or a script, so
  // those have a limit of their own, at which a new request replaces the oldest idle connection.
  std::size_t max_download_count = 256;  // Of levels.
  std::size_t max_page_connection_count = 4'096;
  double megabits_per_second = 400;  // All downloads share it equally.
  // A request waits this long for a file that is being loaded, and then gets the status 503.
  Duration load_timeout = 60s;
  // A download ends if its client accepts less than 32 KiB in this time.
  Duration write_timeout = 10s;
  Duration idle_timeout = 3s;  // Until the end of the next request on a persistent connection.
};

struct DownloadRequest {
  std::string path;   // Decoded.
  std::string query;  // Empty, or starting with "?".
  bool is_head_request = false;
  bool is_level_request = false;
  bool accepts_gzip = false;
  // The page's many small files share a connection, and so a TLS handshake.
  bool keeps_connection = false;
};

// Encrypts and writes on a thread of its own, so a download takes no time from an event loop.
class DownloadServer {
 public:
  DownloadServer(std::shared_ptr<const DownloadCatalog> catalog, const DownloadLimits& limits);
  ~DownloadServer();

  // Takes over the connected socket `descriptor`, and closes it after the last response. `tls` is
  // null for plaintext. Any thread may call it.
  void start_response(int descriptor, std::unique_ptr<TlsSession> tls, DownloadRequest request);

 private:
  struct State;
  class Response;
  std::unique_ptr<State> state_;
};

}  // namespace nimbara::net
