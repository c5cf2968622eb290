// Resolves host names. Asio's resolver has one thread per event loop, so one slow name would delay
// every other, and the loop's destructor. Private to src/net.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "net/asio_types.h"

namespace nimbara::net {

using ResolveHandler = std::function<void(const ErrorCode&, const std::vector<asio::ip::address>&)>;

// Call it on the thread of `executor`, which later runs `handler` unless its context is destroyed
// first. Concurrent calls with one `host` share a lookup, which has a detached thread.
void resolve_host(const Executor& executor, const std::string& host, ResolveHandler handler);

}  // namespace nimbara::net
