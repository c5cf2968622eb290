// libcurl 7.88 signs a request as it is, so the path and the query must be in the canonical form of
// Signature Version 4, and the caller must add the payload's hash.
#include "operations/bucket/bucket_client.h"

#include <fmt/core.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>

#include "auth/cipher.h"
#include "http/url.h"
#include "net/openssl.h"
#include "operations/bucket/s3_response.h"

namespace nimbara::bucket {
namespace {

constexpr std::string_view object_magic = "NIMBENC1";
constexpr long connect_timeout_s = 10;
// A transfer of any length succeeds unless it stays below this rate for the timeout.
constexpr long min_bytes_per_second = 1'000;
constexpr long stall_timeout_s = 30;
constexpr std::size_t max_listing_page_count = 10'000;  // Of up to 1,000 objects each.

std::string encode_path(const std::string& path) {
  return boost::replace_all_copy(encode_url_component(path), "%2F", "/");
}

int check_cancellation(void* flag, curl_off_t /*download_total*/, curl_off_t /*downloaded*/,
                       curl_off_t /*upload_total*/, curl_off_t /*uploaded*/) {
  return flag != nullptr && *static_cast<const std::atomic<bool>*>(flag) ? 1 : 0;
}

}  // namespace

BucketClient::BucketClient(BucketSettings settings, const std::atomic<bool>* is_cancelled)
    : settings_(std::move(settings)),
      address_(parse_bucket_url(settings_.url)),
      is_cancelled_(is_cancelled),
      handle_(make_curl_handle({})) {
  validate_settings(settings_);
  if (settings_.endpoint.ends_with('/')) settings_.endpoint.pop_back();
  const CurlLibrary& curl = load_curl();
  CURL* handle = handle_.get();
  curl.easy_setopt(handle, CURLOPT_AWS_SIGV4,
                   fmt::format("aws:amz:{}:s3", settings_.region).c_str());
  curl.easy_setopt(handle, CURLOPT_USERNAME, settings_.access_key_id.c_str());
  curl.easy_setopt(handle, CURLOPT_PASSWORD, settings_.secret_access_key.c_str());
  // A proxy of the environment would see the signed requests of a plain connection.
  if (!settings_.endpoint.starts_with("https")) curl.easy_setopt(handle, CURLOPT_PROXY, "");
  curl.easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl.easy_setopt(handle, CURLOPT_USERAGENT, "nimbara");
  curl.easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, connect_timeout_s);
  curl.easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, min_bytes_per_second);
  curl.easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, stall_timeout_s);
  curl.easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl.easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_cancellation);
  curl.easy_setopt(handle, CURLOPT_XFERINFODATA, is_cancelled_);
  curl.easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_bounded);
}

std::string BucketClient::get_url(const std::string& name) const {
  return fmt::format("s3://{}/{}{}", address_.bucket, address_.prefix, name);
}

std::vector<std::string> BucketClient::list_objects(const std::string& name_prefix) {
  std::vector<std::string> names;
  std::string token;
  for (std::size_t page_count = 0; page_count < max_listing_page_count; ++page_count) {
    FormFields query{{"list-type", "2"}, {"prefix", address_.prefix + name_prefix}};
    if (!token.empty()) query.emplace(query.begin(), "continuation-token", token);
    const std::optional<ListingPage> page =
        parse_listing(send_request({"GET", "", encode_form(query)}).value_or(""));
    if (!page) break;
    for (const std::string& key : page->keys) {
      if (key.starts_with(address_.prefix)) names.push_back(key.substr(address_.prefix.size()));
    }
    token = page->continuation_token;
    if (token.empty()) return names;
  }
  throw RequestError(fmt::format("{} did not answer with a listing of {} in up to {} pages",
                                 settings_.endpoint, get_url(name_prefix), max_listing_page_count),
                     /*is_transient=*/false);
}

void BucketClient::put_object(const std::string& name, std::string_view plaintext) {
  const std::string magic(object_magic);
  send_request({"PUT", name, "",
                magic + encrypt_message(settings_.encryption_key, magic + name, plaintext)});
}

std::optional<std::string> BucketClient::fetch_object(const std::string& name) {
  std::optional<std::string> bytes = send_request({"GET", name});
  if (!bytes) return std::nullopt;
  if (bytes->starts_with(object_magic)) {
    bytes->erase(0, object_magic.size());
    if (auto plaintext = decrypt_message(settings_.encryption_key, std::string(object_magic) + name,
                                         std::move(*bytes))) {
      return plaintext;
    }
  }
  throw DamagedObjectError(get_url(name) +
                           " fails its authentication: it is damaged, truncated or another object");
}

void BucketClient::delete_object(const std::string& name) { send_request({"DELETE", name}); }

std::optional<std::string> BucketClient::send_request(const Request& request) {
  const CurlLibrary& curl = load_curl();
  CURL* handle = handle_.get();
  const std::string url =
      fmt::format("{}/{}{}", settings_.endpoint, address_.bucket,
                  request.name.empty() ? '?' + request.query
                                       : '/' + encode_path(address_.prefix + request.name));
  const std::string hash_header =
      "x-amz-content-sha256: " + boost::algorithm::hex_lower(compute_sha256(request.body));
  const CurlPointer<curl_slist> headers(curl.slist_append(nullptr, hash_header.c_str()),
                                        curl.slist_free_all);
  curl.easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                   static_cast<curl_off_t>(request.body.size()));
  curl.easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
  if (request.method == "PUT") {
    curl.slist_append(headers.get(), "Content-Type: application/octet-stream");
  } else {
    curl.easy_setopt(handle, CURLOPT_HTTPGET, 1L);
  }
  BoundedBuffer response{max_object_byte_count};
  std::array<char, CURL_ERROR_SIZE> detail{};
  curl.easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl.easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl.easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl.easy_setopt(handle, CURLOPT_WRITEDATA, &response);
  curl.easy_setopt(handle, CURLOPT_ERRORBUFFER, detail.data());
  ++request_count_;
  const CURLcode result = curl.easy_perform(handle);
  curl.easy_setopt(handle, CURLOPT_ERRORBUFFER, nullptr);

  const std::string subject =
      fmt::format("{} of {} at {}", request.method, get_url(request.name), settings_.endpoint);
  if (result == CURLE_WRITE_ERROR) {
    throw RequestError(
        fmt::format("{} has a response above {} bytes", subject, max_object_byte_count),
        /*is_transient=*/false);
  }
  if (result != CURLE_OK) {
    throw RequestError(fmt::format("{} failed: {}", subject,
                                   detail[0] != 0 ? detail.data() : curl.easy_strerror(result)),
                       /*is_transient=*/result != CURLE_PEER_FAILED_VERIFICATION);
  }
  long status_code = 0;
  curl.easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status_code);
  if (status_code / 100 == 2) return std::move(response.bytes);
  const std::string cause = describe_error_body(response.bytes);
  if (status_code == 404 && request.method != "PUT" && cause.starts_with("NoSuchKey:"))
    return std::nullopt;
  throw RequestError(fmt::format("{} got status {}{}", subject, status_code,
                                 cause.empty() ? "" : " (" + cause + ")"),
                     /*is_transient=*/status_code >= 500 || status_code == 429);
}

void check_bucket_access(const BucketSettings& settings) {
  BucketClient client(settings);
  const std::string name = "access-check-" + net::draw_random_hex(8);
  client.put_object(name, name);
  const bool is_readable =
      client.list_objects(name) == std::vector{name} && client.fetch_object(name) == name;
  client.delete_object(name);
  if (!is_readable) {
    throw std::runtime_error(fmt::format("{} has accepted {}, but does not return it",
                                         settings.endpoint, client.get_url(name)));
  }
}

}  // namespace nimbara::bucket
