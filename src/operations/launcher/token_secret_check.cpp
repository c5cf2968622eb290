#include "operations/launcher/token_secret_check.h"

#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>
#include <condition_variable>
#include <mutex>

#include "assets/hash.h"

namespace nimbara {
namespace {

constexpr Duration announcement_interval = 1s;
constexpr Duration answer_timeout = 1s;
// A gateway that starts during a rotation may precede the console's next announcement.
constexpr int max_comparison_count = 15;
constexpr Duration comparison_interval = 200ms;

// Returns whether the leader has answered that the secret is outdated.
bool send_fingerprint(StatusClient& client, const std::string& secret) {
  const assets::Hash hash = assets::compute_hash("token secret fingerprint\n" + secret);
  proto::ToReplica request;
  request.set_token_secret_fingerprint(boost::endian::load_big_u64(hash.data()));
  const std::optional<proto::FromReplica> reply = client.send_request(
      std::move(request), answer_timeout, proto::FromReplica::kIsTokenSecretOutdated);
  return reply && reply->is_token_secret_outdated();
}

}  // namespace

TokenSecretAnnouncer::TokenSecretAnnouncer(net::Credentials credentials,
                                           std::function<std::string()> read_secret,
                                           std::function<std::vector<std::string>()> list_addresses)
    : thread_([credentials = std::move(credentials), read_secret = std::move(read_secret),
               list_addresses = std::move(list_addresses)](const std::stop_token& stop) {
        std::vector<std::string> addresses;
        std::optional<StatusClient> client;
        std::mutex mutex;
        std::unique_lock lock(mutex);
        while (!stop.stop_requested()) {
          try {
            if (auto latest = list_addresses(); std::exchange(addresses, latest) != latest)
              client.reset();
            if (!client) client.emplace(addresses, credentials);
            std::ignore = send_fingerprint(*client, read_secret());
          } catch (const std::exception& error) {
            spdlog::debug("the token secret is not announced: {}", error.what());
          }
          std::condition_variable_any().wait_for(lock, stop, announcement_interval,
                                                 [] { return false; });
        }
      }) {}

void require_current_token_secret(const std::vector<std::string>& replica_addresses,
                                  const net::Credentials& credentials,
                                  const std::map<std::string, std::string>& dial_overrides) {
  StatusClient client(replica_addresses, credentials, std::nullopt, dial_overrides);
  for (int count = 1; send_fingerprint(client, credentials.token_secret); ++count) {
    if (count == max_comparison_count) {
      throw std::runtime_error(
          "this gateway's token_secret differs from the console's, as after a rotation; give the "
          "gateway the current credentials/gateway, or a new join token from that directory");
    }
    std::this_thread::sleep_for(comparison_interval);
  }
}

}  // namespace nimbara
