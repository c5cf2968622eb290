#include "operations/console/api_client.h"

#include <fmt/core.h>

#include "http/curl_handle.h"
#include "net/files.h"
#include "net/openssl.h"
#include "operations/console/database.h"

namespace nimbara::console {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

std::size_t append_body(char* bytes, std::size_t size, std::size_t count, void* body) {
  static_cast<std::string*>(body)->append(bytes, size * count);
  return size * count;
}

CurlPointer<CURLU> make_url(const ApiAccess& access, const ApiCall& call) {
  CurlPointer<CURLU> url(load_curl().url(), load_curl().url_cleanup);
  const std::string text =
      fmt::format("{}{}api/{}", access.url, access.url.ends_with('/') ? "" : "/", call.endpoint);
  if (load_curl().url_set(url.get(), CURLUPART_URL, text.c_str(), 0) != CURLUE_OK) {
    throw std::runtime_error(fmt::format("\"{}\" is not an http:// or https:// URL", access.url));
  }
  if (call.is_post) return url;
  for (const auto& [name, value] : call.arguments.items()) {
    const std::string pair =
        name + "=" + (value.is_string() ? value.get<std::string>() : value.dump());
    load_curl().url_set(url.get(), CURLUPART_QUERY, pair.c_str(),
                        CURLU_APPENDQUERY | CURLU_URLENCODE);
  }
  return url;
}

CurlPointer<curl_slist> make_headers(const ApiAccess& access, const ApiCall& call) {
  if ((access.token + call.idempotency_key).find_first_of("\r\n") != std::string::npos) {
    throw std::runtime_error("the token or the idempotency key has a line break");
  }
  CurlPointer<curl_slist> headers(
      load_curl().slist_append(nullptr, "Content-Type: application/json"),
      load_curl().slist_free_all);
  load_curl().slist_append(headers.get(), "Expect:");
  load_curl().slist_append(headers.get(), ("Authorization: Bearer " + access.token).c_str());
  load_curl().slist_append(headers.get(), ("Idempotency-Key: " + call.idempotency_key).c_str());
  return headers;
}

}  // namespace

void save_local_access(const fs::path& directory, const ApiAccess& access) {
  const fs::path staged_file = directory / "local.json.new";
  // The console serves this certificate until its next reload, also after a renewal of the file.
  fs::path certificate;
  if (!access.pinned_certificate_file.empty()) {
    certificate = fs::absolute(directory / "local_certificate.pem");
    // The host name is not verified, so the issuers of the chain must not be trusted.
    const std::string leaf =
        net::extract_leaf_certificate(net::read_file(access.pinned_certificate_file));
    fs::remove(certificate);
    net::write_new_file(certificate, leaf, 0600);
  }
  const json contents{{"url", access.url}, {"token", access.token}, {"certificate", certificate}};
  fs::remove(staged_file);
  net::write_new_file(staged_file, contents.dump(), 0600);
  fs::rename(staged_file, get_local_access_file(directory));
}

std::optional<ApiAccess> load_local_access(const fs::path& directory) {
  if (!fs::exists(get_local_access_file(directory))) return std::nullopt;
  const json contents = json::parse(net::read_file(get_local_access_file(directory)));
  return ApiAccess{contents.at("url"), contents.at("token"), contents.at("certificate")};
}

ApiReply call_api(const ApiAccess& access, const ApiCall& call) {
  const auto url = make_url(access, call);
  const auto headers = make_headers(access, call);
  const std::string request_body = call.arguments.dump();
  std::string body;
  const CurlPointer<CURL> handle = make_curl_handle(access.pinned_certificate_file);
  CURL* curl = handle.get();
  load_curl().easy_setopt(curl, CURLOPT_CURLU, url.get());
  load_curl().easy_setopt(curl, CURLOPT_PROXY,
                          "");  // A proxy of the environment would see the token.
  load_curl().easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  load_curl().easy_setopt(curl, CURLOPT_TIMEOUT, call.timeout_s);
  load_curl().easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_body);
  load_curl().easy_setopt(curl, CURLOPT_WRITEDATA, &body);
  if (call.is_post) load_curl().easy_setopt(curl, CURLOPT_POSTFIELDS, request_body.c_str());
  if (!access.pinned_certificate_file.empty()) {
    load_curl().easy_setopt(curl, CURLOPT_SSL_VERIFYHOST, 0L);
  }
  if (const CURLcode result = load_curl().easy_perform(curl); result != CURLE_OK) {
    throw std::runtime_error(fmt::format("the console at {} did not answer: {}", access.url,
                                         load_curl().easy_strerror(result)));
  }
  ApiReply reply{.body = json::parse(body, nullptr, /*allow_exceptions=*/false)};
  load_curl().easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &reply.status_code);
  if (!reply.body.is_object()) {
    throw std::runtime_error(
        fmt::format("{} answered with status {} and no JSON", access.url, reply.status_code));
  }
  return reply;
}

}  // namespace nimbara::console
