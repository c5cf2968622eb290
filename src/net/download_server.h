// Answers the HTTP requests for /levels/HASH.glb that arrive at a gateway's WebSocket address.
#pragma once

#include <string_view>

#include "core/level_catalog.h"
#include "core/time.h"

namespace nimbara::net {

class TlsSession;

struct DownloadLimits {
  std::size_t max_download_count = 256;  // Further requests get the status 503.
  double megabits_per_second = 400;      // All downloads share it equally.
  // A request waits this long for a file that is being loaded, and then gets the status 503.
  Duration load_timeout = 60s;
  // A download ends if its client accepts less than 32 KiB in this time.
  Duration write_timeout = 10s;
};

struct DownloadRequest {
  std::string file_name;
  bool is_head_request = false;
};

// Returns no value unless `method` is GET or HEAD, and `target` is in a directory "levels". A proxy
// may put further directories before that one.
[[nodiscard]] std::optional<DownloadRequest> parse_download_request(std::string_view method,
                                                                    std::string_view target);

// Encrypts and writes on a thread of its own, so a download takes no time from an event loop.
class DownloadServer {
 public:
  DownloadServer(std::shared_ptr<const LevelCatalog> catalog, const DownloadLimits& limits);
  ~DownloadServer();

  // Takes over the connected socket `descriptor`, and closes it after the response. `tls` is null
  // for plaintext. Any thread may call it.
  void start_response(int descriptor, std::unique_ptr<TlsSession> tls, DownloadRequest request);

 private:
  struct State;
  class Response;
  std::unique_ptr<State> state_;
};

}  // namespace nimbara::net
