// The TLS context of a wss:// or https:// server, whose certificate can be renewed while it runs.
// It exposes OpenSSL, as net/openssl.h does.
#pragma once

#include <mutex>

#include "net/openssl.h"

namespace nimbara::net {

// Thread-safe.
class ServerContext {
 public:
  // Throws std::runtime_error if a file can't be loaded. A certificate outside its validity period
  // is only logged, so that a reload can replace it.
  explicit ServerContext(ServerCertificate files);

  // Reads the files again, logs the outcome, and returns whether their certificate is now in use.
  // One outside its validity period is refused.
  bool reload_certificate();

  // Returns a new reference, which stays valid after a reload.
  [[nodiscard]] OpenSslPointer<SSL_CTX> acquire_context() const;
  // Returns the expiry of the certificate in use, which may differ from the file's.
  [[nodiscard]] std::chrono::sys_seconds get_expiry_time() const;

 private:
  ServerCertificate files_;
  mutable std::mutex mutex_;
  OpenSslPointer<SSL_CTX> context_;
};

}  // namespace nimbara::net
