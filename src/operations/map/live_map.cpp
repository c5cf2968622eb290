#include "operations/map/live_map.h"

namespace nimbara {
namespace {

constexpr Duration status_timeout = 1s;

std::optional<PlaySite> make_play_site(const std::string& listen_address,
                                       std::optional<LocalDemo> demo, MapSite& map_site) {
  if (!demo || !is_demo_local(*demo, listen_address)) return std::nullopt;
  return PlaySite(std::move(*demo), map_site);
}

}  // namespace

LiveMap::LiveMap(const std::string& listen_address, const ShardAddresses& shard_addresses,
                 const net::Credentials& administrator_credentials, std::optional<LocalDemo> demo)
    : client_(shard_addresses, administrator_credentials),
      site_(
          [this] {
            proto::StatusRequest request;
            request.set_includes_objects(true);
            return merge_statuses(client_.fetch_statuses(request, status_timeout));
          },
          [this](const proto::ToReplica& request) {
            return client_.get_client(ShardId{}).send_request(request, status_timeout);
          }),
      play_site_(make_play_site(listen_address, std::move(demo), site_)),
      server_(listen_address,
              [this](const HttpRequest& request) { return route_request(request); }) {}

HttpResponse LiveMap::route_request(const HttpRequest& request) {
  const Instant now = Instant::clock::now();
  if (play_site_ && request.path.starts_with("/play"))
    return play_site_->handle_request(request, now);
  if (request.is_post) return {.status_code = 405, .body = "expected GET\n"};
  return site_.handle_request(request.path, now);
}

}  // namespace nimbara
