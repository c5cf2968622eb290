// Serves the console's pages and its HTTP API, from construction until destruction.
//
// Every API request needs a bearer token. A browser adds no credential by itself, so a page of
// another site can't use the API, under whatever host name it reaches the server.
#pragma once

#include <memory>

#include "operations/history/service/service.h"

namespace nimbara::console {

struct ServerOptions {
  std::filesystem::path directory;     // See console/database.h.
  std::string listen_address;          // "HOST:PORT"
  net::ServerCertificate certificate;  // Empty for plain HTTP.
  std::vector<std::string> gateway_addresses;
  net::Credentials credentials;  // An administrator's.
  // Called for each token, since a rotation replaces the secret of `credentials`.
  std::function<std::string()> read_token_secret;
};

class Server {
 public:
  // Throws std::runtime_error if the address can't be bound or a file can't be read.
  Server(const ServerOptions& options, const history::HistoryService& history);
  ~Server();

  [[nodiscard]] std::string get_url() const;
  [[nodiscard]] bool is_primary() const;
  // Collects the outcomes of staff commands, and saves the webhooks' cursors. Rethrows an error
  // that has stopped the server.
  void poll();
  // As in HttpServer.
  void reload_certificate();
  [[nodiscard]] std::optional<std::chrono::sys_seconds> get_certificate_expiry_time() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nimbara::console
