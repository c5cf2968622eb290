// A gateway's copy of the levels, which it serves to clients and uses for lines of sight.
#pragma once

#include "gateway/connection/installed_definition.h"
#include "gateway/upstream/shard_links.h"
#include "level_client/level_loader.h"

namespace nimbara::gateway {

class LevelMirror {
 public:
  LevelMirror(Environment& environment, const ShardLinks& links, InstalledDefinition& definition,
              LevelCatalog& catalog);

  // Call it after each change of the InstalledDefinition, before a client learns of that.
  void install_definition(const proto::WorldDefinition& full_definition);
  [[nodiscard]] ChunkFetcher& get_fetcher() { return loader_.get_fetcher(); }
  [[nodiscard]] Instant poll();

 private:
  void publish_levels();

  LevelLoader loader_;
  InstalledDefinition& definition_;
  LevelCatalog& catalog_;
};

}  // namespace nimbara::gateway
