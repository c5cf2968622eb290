// The settings of a gateway.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "auth/signature_keys.h"
#include "core/download_catalog.h"
#include "core/limits.h"
#include "core/time.h"

namespace nimbara {

inline constexpr std::size_t max_gateway_worker_count = 256;

struct GatewayLimits {
  std::size_t max_connection_count = 10'000;  // Active, standby and unauthenticated together.
  Duration hello_timeout = 5s;
  double moves_per_second = 60;
  double actions_per_second = 10;
  double privileged_rate_factor = 1'000;  // Multiplies both rates for a privileged token.
  // Above this many unsent bytes a connection gets no frames, and its updates coalesce.
  std::size_t max_queued_byte_count = 65'536;
  // A new view that adds feed topics beyond this is refused. The rest of the log's limit is for the
  // views that move, and for the holder topics of every connection.
  std::size_t max_topic_count = nimbara::max_topic_count / 4 * 3;
  // For each character that a user may have online. A client needs two. The others are for
  // connections that it has lost without a close.
  std::size_t max_account_connection_count = 8;
};

struct GatewayOptions {
  std::vector<std::string> replica_addresses;
  std::string token_secret;
  GatewayLimits limits;
  // Where clients can reach this gateway. With it, the log assigns districts to the gateway and
  // clients are told to use it.
  std::string advertised_address;
  std::string name = "gateway";  // In reports of slow machines, without an advertised_address.
  // The gateway keeps it up to date for a net::DownloadServer.
  std::shared_ptr<DownloadCatalog> download_catalog = std::make_shared<DownloadCatalog>();
  // The workers that serve clients. A single one shares the main thread, and otherwise the
  // Environment is a StageHost.
  std::size_t worker_count = 1;
  // Each worker repeats some work in every round, so one more gets connections only above this
  // mean.
  std::size_t min_worker_connection_count = 128;
  // The replicas of further shards, for a start while the first one has no leader.
  std::vector<std::vector<std::string>> other_shards;
  // If present, returns the secret that replaces token_secret. Any thread calls it, and must not
  // block.
  std::function<std::string()> get_token_secret;
  // If present, returns the keys that may sign tokens without privileges. It is called likewise.
  std::function<PublicKeys()> get_token_keys;
  // If present, returns the stolen share of its CPUs' time since the previous call.
  std::function<double()> measure_stolen_share;
};

}  // namespace nimbara
