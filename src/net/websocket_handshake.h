// The opening handshake of RFC 6455, performed by Beast. Private to src/net.
#pragma once

#include <functional>
#include <string>

#include "net/asio_types.h"
#include "net/download_server.h"
#include "net/handshake_pool.h"
#include "net/tls_session.h"

namespace nimbara::net {

struct HandshakeResult {
  std::string error;  // Empty for a success.
  bool is_tls_error = false;
  std::string frame_bytes;  // Read together with the peer's HTTP header: the start of its frames.
  std::optional<DownloadRequest> download_request;  // Instead of an upgrade; it has no answer yet.
};

using HandshakeHandler = std::function<void(HandshakeResult result)>;
using StepSubmitter = std::function<void(HandshakeStep step)>;

// `dialled_address` is null for an accepted connection. With `tls`, its handshake comes first, and
// `submit_step` gets each of its computations. `handler` must keep `socket` and `tls` alive.
void start_websocket_handshake(Socket& socket, TlsSession* tls, const Address* dialled_address,
                               StepSubmitter submit_step, HandshakeHandler handler);

}  // namespace nimbara::net
