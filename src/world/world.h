// A world as its files define it. docs/reference/world-files.md describes their format.
#pragma once

#include <set>
#include <vector>

#include "protocol/content.pb.h"
#include "protocol/object.pb.h"
#include "script/bindings/validation.h"
#include "world/source_files.h"

namespace nimbara::world {

// An object that the world creates once.
struct Placement {
  std::uint32_t digest = 0;            // The digest of its table in the files.
  std::vector<proto::Object> objects;  // The root and then its contents, with ids from 1.
  std::string former_key;              // If that key has been created, this one creates nothing.
};

// Returns the encoded size of its objects.
[[nodiscard]] std::size_t get_byte_count(const Placement& placement);

// The level of an instance, as the files name it.
struct LevelReference {
  std::string file;  // Relative to the world directory, and normalized.
  bool has_navmesh = true;
};

struct World {
  proto::WorldDefinition definition;  // Without shard, districts, version, content and levels.
  proto::Content content;             // Without placement keys.
  std::map<std::uint32_t, LevelReference> levels;  // By instance; see LevelBuilder.
  std::map<std::string, Placement> placements;
  std::set<std::string> retired_placement_keys;  // Declared as renamed or removed.
  script::HandlerCounts create_handler_counts;

  // The definition of a new cluster, in which no placement has been created.
  [[nodiscard]] proto::WorldDefinition make_initial_definition() const;
};

// Both throw InvalidWorld, which lists every error.
[[nodiscard]] World parse_world(const SourceFiles& files);
[[nodiscard]] World load_world(const std::filesystem::path& directory);

}  // namespace nimbara::world
