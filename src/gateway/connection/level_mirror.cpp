#include "gateway/connection/level_mirror.h"

namespace nimbara::gateway {
namespace {

std::vector<std::string> list_connected_replicas(const ShardLinks& links) {
  std::vector<std::string> addresses;
  for (const auto& [shard, feed] : links.get_feeds())
    std::ranges::move(feed.link.list_connected_members(), std::back_inserter(addresses));
  return addresses;
}

}  // namespace

LevelMirror::LevelMirror(Environment& environment, const ShardLinks& links,
                         InstalledDefinition& definition, DownloadCatalog& catalog)
    : loader_(environment, Role::gateway, [&links] { return list_connected_replicas(links); }),
      client_files_(
          environment, [&links] { return list_connected_replicas(links); }, catalog),
      definition_(definition),
      catalog_(catalog) {}

void LevelMirror::install_definition(const proto::WorldDefinition& full_definition) {
  loader_.request_levels(full_definition);
  publish_levels();
  client_files_.request_files(full_definition.client_directory());
}

ChunkFetcher& LevelMirror::get_fetcher(ConnectionId connection) {
  ChunkFetcher& fetcher = client_files_.get_fetcher();
  return fetcher.owns_connection(connection) ? fetcher : loader_.get_fetcher();
}

Instant LevelMirror::poll() {
  const Instant deadline = loader_.poll();
  if (loader_.take_change()) publish_levels();
  return std::min(deadline, client_files_.poll());
}

void LevelMirror::publish_levels() {
  definition_.set_levels(
      std::make_shared<GatewayLevels>(loader_.get_levels(), loader_.get_model_hashes()));
  DownloadCatalog::Files files;
  for (const auto& [name, contents] : loader_.list_model_files())
    files["levels/" + name] = {.contents = contents, .content_type = "model/gltf-binary"};
  catalog_.replace_files(DownloadCatalog::Group::levels, std::move(files));
}

}  // namespace nimbara::gateway
