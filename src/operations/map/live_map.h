// Serves the live map of a city, from construction until destruction.
#pragma once

#include "operations/launcher/city_status.h"
#include "operations/map/map_site.h"
#include "operations/map/play_site.h"

namespace nimbara {

class LiveMap {
 public:
  // Throws std::runtime_error if `listen_address` can't be bound. `demo` takes effect only if
  // that address and all its gateways are loopback addresses.
  LiveMap(const std::string& listen_address, const ShardAddresses& shard_addresses,
          const net::Credentials& administrator_credentials, std::optional<LocalDemo> demo = {});

  [[nodiscard]] std::string get_url() const { return "http://" + server_.get_address() + "/"; }
  [[nodiscard]] bool has_play_page() const { return play_site_.has_value(); }

 private:
  [[nodiscard]] HttpResponse route_request(const HttpRequest& request);

  CityStatusClient client_;
  MapSite site_;
  std::optional<PlaySite> play_site_;
  HttpServer server_;
};

}  // namespace nimbara
