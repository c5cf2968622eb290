// The connection limit of an HTTP server, shared fairly between client addresses.
#pragma once

#include <memory>
#include <string>
#include <vector>

namespace nimbara {

class HttpConnection {
 public:
  virtual ~HttpConnection() = default;

  // Whether a complete request waits for its response, or the write of that has just begun.
  [[nodiscard]] virtual bool is_serving() const = 0;
  virtual void close_connection() = 0;
};

// One address, such as a proxy's, may have every connection while no other needs one.
class ConnectionTable {
 public:
  explicit ConnectionTable(std::size_t max_count) : max_count_(max_count) {}

  // If the table is full, closes the oldest connection that is not serving of the address with the
  // most connections. Returns false if no address with more than `address` would have has one.
  [[nodiscard]] bool try_add_connection(const std::string& address,
                                        const std::shared_ptr<HttpConnection>& connection);

 private:
  struct Entry {
    std::string address;
    std::weak_ptr<HttpConnection> connection;
  };

  [[nodiscard]] bool try_evict_connection(const std::string& new_address);

  std::size_t max_count_;
  std::vector<Entry> entries_;  // Oldest first.
};

}  // namespace nimbara
