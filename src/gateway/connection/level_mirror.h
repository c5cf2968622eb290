// A gateway's copy of the levels, which it serves to clients and uses for lines of sight, and of
// the client files.
#pragma once

#include "gateway/connection/installed_definition.h"
#include "gateway/upstream/shard_links.h"
#include "level_client/client_file_loader.h"
#include "level_client/level_loader.h"

namespace nimbara::gateway {

class LevelMirror {
 public:
  LevelMirror(Environment& environment, const ShardLinks& links, InstalledDefinition& definition,
              DownloadCatalog& catalog);

  // Call it after each change of the InstalledDefinition, before a client learns of that.
  void install_definition(const proto::WorldDefinition& full_definition);
  // Returns the fetcher that owns `connection`, or else one that does not.
  [[nodiscard]] ChunkFetcher& get_fetcher(ConnectionId connection);
  [[nodiscard]] Instant poll();

 private:
  void publish_levels();

  LevelLoader loader_;
  ClientFileLoader client_files_;
  InstalledDefinition& definition_;
  DownloadCatalog& catalog_;
};

}  // namespace nimbara::gateway
