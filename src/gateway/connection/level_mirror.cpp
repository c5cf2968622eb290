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
                         InstalledDefinition& definition, LevelCatalog& catalog)
    : loader_(environment, Role::gateway, [&links] { return list_connected_replicas(links); }),
      definition_(definition),
      catalog_(catalog) {}

void LevelMirror::install_definition(const proto::WorldDefinition& full_definition) {
  loader_.request_levels(full_definition);
  publish_levels();
}

Instant LevelMirror::poll() {
  const Instant deadline = loader_.poll();
  if (loader_.take_change()) publish_levels();
  return deadline;
}

void LevelMirror::publish_levels() {
  definition_.set_levels({loader_.get_levels(), loader_.get_model_hashes()});
  catalog_.replace_files(loader_.list_model_files());
}

}  // namespace nimbara::gateway
