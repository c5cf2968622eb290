// The resources of the page that plays in the local demo. The responses are JSON.
//
//   GET  /play/...                    the files of web/play
//   GET  /play/config.json            GamePageOptions
//   POST /play/guest?name=NAME        {gateways, token} of the account "guest:NAME"
//   GET  /play/owner?character=ID     {owner, partitions: [{node, area}]}; area is in meters
//   POST /play/kill?character=ID      kills the character's simulation node: {node}
#pragma once

#include "operations/map/map_site.h"

namespace nimbara {

// The powers that only a launcher on the player's own machine may give to a page.
struct LocalDemo {
  std::vector<std::string> gateway_addresses;
  std::function<std::string(const std::string& account)> issue_token;
  // Returns false if the launcher did not start that node.
  std::function<bool(const std::string& node_name)> kill_node;
  std::vector<std::string> voice_addresses;
};

// Returns whether only this machine can reach the page at `listen_address`, and use its tokens.
[[nodiscard]] bool is_demo_local(const LocalDemo& demo, const std::string& listen_address);

class PlaySite {
 public:
  PlaySite(LocalDemo demo, MapSite& map_site) : demo_(std::move(demo)), map_site_(&map_site) {}

  [[nodiscard]] HttpResponse handle_request(const HttpRequest& request, Instant now);

 private:
  [[nodiscard]] HttpResponse admit_guest(const std::string& name) const;
  [[nodiscard]] HttpResponse kill_node(const std::string& node_name) const;

  LocalDemo demo_;
  MapSite* map_site_;
};

}  // namespace nimbara
