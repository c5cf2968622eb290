// Keeps the invariant that a shard has every chunk that its definition names.
#pragma once

#include "assets/asset.h"

namespace nimbara {

// Applies a StoreChunk. Throws Rejection before it changes `chunks`.
void store_chunk(std::string_view bytes, const proto::WorldDefinition& definition,
                 assets::ChunkMap& chunks);

// Returns those of `chunks` that `definition` names. Throws Rejection if one is missing.
[[nodiscard]] assets::ChunkMap select_chunks(const proto::WorldDefinition& definition,
                                             const assets::ChunkMap& chunks);

}  // namespace nimbara
