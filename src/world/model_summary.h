// The names in a glTF model that a type's appearance can refer to, and the files that it needs.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace nimbara::world {

struct ModelSummary {
  std::vector<std::string> animation_names;
  std::vector<std::string> node_names;
  std::vector<std::string> part_paths;  // Of its buffers and images, relative to its directory.
};

// `bytes` is a .glb or a .gltf file. Throws std::runtime_error if its container or its JSON is
// damaged, or if it needs a decoder that the game page lacks. The page reports deeper faults.
[[nodiscard]] ModelSummary summarize_model(std::string_view bytes);

}  // namespace nimbara::world
