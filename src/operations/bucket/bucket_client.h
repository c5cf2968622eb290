// Encrypted objects below the prefix of an S3-compatible bucket. An object is the 8 bytes
// "NIMBENC1", and then the result of encrypt_message, whose associated data are those bytes and the
// object's name. So an object can't take the place of another, but a whole prefix can be moved.
#pragma once

#include <atomic>
#include <vector>

#include "http/curl_handle.h"
#include "operations/bucket/bucket_settings.h"

namespace nimbara::bucket {

inline constexpr std::size_t max_object_byte_count = std::size_t{64} << 20U;

// A request has failed, or the server has refused it.
class RequestError final : public std::runtime_error {
 public:
  RequestError(const std::string& message, bool is_transient)
      : std::runtime_error(message), is_transient_(is_transient) {}

  [[nodiscard]] bool is_transient() const { return is_transient_; }

 private:
  bool is_transient_;
};

class DamagedObjectError final : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Keeps one connection, for one thread at a time. Names are relative to the prefix. The methods
// block, make one attempt, and throw RequestError.
class BucketClient {
 public:
  // Once `*is_cancelled` is set, each request fails within a second. Throws as validate_settings.
  explicit BucketClient(BucketSettings settings, const std::atomic<bool>* is_cancelled = nullptr);

  [[nodiscard]] std::string get_url(const std::string& name) const;
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }

  [[nodiscard]] std::vector<std::string> list_objects(const std::string& name_prefix = {});
  void put_object(const std::string& name, std::string_view plaintext);
  // Returns no value if it does not exist. Also throws DamagedObjectError.
  [[nodiscard]] std::optional<std::string> fetch_object(const std::string& name);
  void delete_object(const std::string& name);

 private:
  struct Request {
    std::string method;
    std::string name;   // Empty for a request to the bucket itself.
    std::string query;  // Sorted by name, and encoded.
    std::string body;
  };

  // Returns the body, or no value if the object of a GET or a DELETE does not exist.
  std::optional<std::string> send_request(const Request& request);

  BucketSettings settings_;
  BucketAddress address_;
  const std::atomic<bool>* is_cancelled_;
  CurlPointer<CURL> handle_;
  std::uint64_t request_count_ = 0;
};

// Writes, lists, reads and deletes an object. Throws the first error.
void check_bucket_access(const BucketSettings& settings);

}  // namespace nimbara::bucket
