#include "net/server_context.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

namespace nimbara::net {
namespace {

std::time_t to_unix_time(const ASN1_TIME* time) {
  std::tm fields{};
  check_openssl(ASN1_TIME_to_tm(time, &fields) == 1, "read the certificate's validity period");
  return ::timegm(&fields);
}

std::optional<std::string> find_validity_error(const SSL_CTX& context,
                                               const ServerCertificate& files) {
  const X509* certificate = SSL_CTX_get0_certificate(&context);
  const std::time_t start_time = to_unix_time(X509_get0_notBefore(certificate));
  const std::time_t end_time = to_unix_time(X509_get0_notAfter(certificate));
  const std::time_t now = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
  if (start_time <= now && now <= end_time) return std::nullopt;
  const bool has_expired = now > end_time;
  return fmt::format("the certificate {} {} {:%F %T} UTC", files.chain_file.string(),
                     has_expired ? "expired at" : "is not valid before",
                     fmt::gmtime(has_expired ? end_time : start_time));
}

}  // namespace

ServerContext::ServerContext(ServerCertificate files)
    : files_(std::move(files)), context_(make_server_context(files_)) {
  if (const auto error = find_validity_error(*context_, files_)) {
    spdlog::error("{}, so clients refuse to connect; replace it and send SIGHUP", *error);
  }
}

bool ServerContext::reload_certificate() {
  try {
    OpenSslPointer<SSL_CTX> context = make_server_context(files_);
    if (const auto error = find_validity_error(*context, files_)) throw std::runtime_error(*error);
    const std::lock_guard lock(mutex_);
    context_ = std::move(context);
  } catch (const std::runtime_error& error) {
    spdlog::error("kept the former certificate: {}", error.what());
    return false;
  }
  spdlog::info("reloaded the certificate {}", files_.chain_file.string());
  return true;
}

OpenSslPointer<SSL_CTX> ServerContext::acquire_context() const {
  const std::lock_guard lock(mutex_);
  return share_context(*context_);
}

std::chrono::sys_seconds ServerContext::get_expiry_time() const {
  const std::lock_guard lock(mutex_);
  const ASN1_TIME* time = X509_get0_notAfter(SSL_CTX_get0_certificate(context_.get()));
  return std::chrono::sys_seconds(std::chrono::seconds(to_unix_time(time)));
}

}  // namespace nimbara::net
