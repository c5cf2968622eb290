// The console's requests to the shards' leaders.
#pragma once

#include <mutex>

#include "operations/console/city_reader.h"
#include "operations/launcher/city_status.h"
#include "operations/map/map_site.h"

namespace nimbara::console {

// Thread-safe. Answers are shared among requests for a short time.
class LogAdministrator {
 public:
  LogAdministrator(net::Credentials credentials, const CityReader& city);

  [[nodiscard]] CityStatus fetch_statuses();
  [[nodiscard]] HttpResponse fetch_map_snapshot();
  [[nodiscard]] HttpResponse fetch_relief(InstanceId instance);
  // Returns the reply of the leader that has the node, or else an empty one; no value if a leader
  // that may have it did not answer, or if the node did not confirm.
  [[nodiscard]] std::optional<proto::DrainNode> drain_node(const std::string& node_name);
  // Returns no value if shard 0 has not answered by `deadline`. The request may still apply then.
  [[nodiscard]] std::optional<proto::AccountReply> mark_erasure(const std::string& account,
                                                                bool ends_ban, Instant deadline);

 private:
  // Dials again when the world definition has other addresses.
  struct Connection {
    std::mutex mutex;
    ShardAddresses addresses;
    std::optional<CityStatusClient> client;
  };

  [[nodiscard]] CityStatus send_status_request(Connection& connection, bool includes_objects) const;

  net::Credentials credentials_;
  const CityReader* city_;
  Connection status_connection_;  // Its mutex also guards the next two.
  CityStatus statuses_;
  Instant status_expiry_time_;
  Connection map_connection_;  // Its mutex also guards map_site_.
  MapSite map_site_;
};

}  // namespace nimbara::console
