// A small HTTP server for GET and POST requests, on threads of its own.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/time.h"
#include "net/credentials.h"

namespace nimbara {

// A parameter, header or cookie that is repeated has its first value.
struct HttpRequest {
  using Values = std::map<std::string, std::string, std::less<>>;
  bool is_post = false;  // Otherwise GET.
  std::string path;      // Without the query, and not decoded.
  Values query;          // Decoded.
  Values headers;        // By name in lower case.
  Values cookies;
  std::string body;
};

// Returns "" if `name` is absent.
[[nodiscard]] std::string get_value(const HttpRequest::Values& values, std::string_view name);

// Decodes a query or a form's body. A malformed percent escape is kept as it is.
[[nodiscard]] HttpRequest::Values parse_form(std::string_view text);

struct HttpResponse {
  unsigned status_code = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  // They replace the server's own Cache-Control and Content-Security-Policy.
  std::vector<std::pair<std::string, std::string>> headers;
};

struct HttpServerOptions {
  // For a site that is public, or that authenticates every request by itself.
  bool accepts_any_host = false;
  // For a site whose POST requests rely on neither a cookie nor the client's address.
  bool accepts_any_origin = false;
  std::size_t worker_count = 1;        // The number of handler calls that may overlap.
  net::ServerCertificate certificate;  // With it, the server speaks HTTPS.
  // A POST whose handler has not returned by then gets status 500, and may still take effect.
  Duration post_timeout = std::chrono::seconds(20);
};

// Refuses requests of other sites: a Host that is a foreign name, and a POST whose Origin is not
// this server.
class HttpServer {
 public:
  // An exception becomes status 500.
  using Handler = std::function<HttpResponse(const HttpRequest& request)>;

  // `address` is "HOST:PORT". Throws std::runtime_error if it can't be bound, or the certificate
  // can't be loaded.
  HttpServer(const std::string& address, Handler handler, const HttpServerOptions& options = {});
  ~HttpServer();

  [[nodiscard]] std::string get_address() const;  // With the bound port.
  // Reads the certificate's files again, and returns whether new connections use them.
  bool reload_certificate();
  // Returns no value for plain HTTP.
  [[nodiscard]] std::optional<std::chrono::sys_seconds> get_certificate_expiry_time() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace nimbara
