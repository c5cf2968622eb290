// Immutable byte strings of any size, such as levels, and their division into chunks.
#pragma once

#include <boost/container/flat_map.hpp>
#include <memory>
#include <vector>

#include "assets/hash.h"
#include "core/time.h"
#include "protocol/object.pb.h"

namespace nimbara::assets {

inline constexpr std::size_t max_chunk_byte_count = std::size_t{256} << 10U;
inline constexpr std::size_t max_definition_chunk_count = 4'096;
// Every transfer starts at most one chunk in this time, which limits it to 16 MiB/s.
inline constexpr Duration chunk_interval = 15'625us;

// By the hash of the value. A copy shares the bytes, and costs one allocation.
using ChunkMap = boost::container::flat_map<Hash, std::shared_ptr<const std::string>>;

// Returns the hash of `bytes`.
Hash insert_chunk(std::string_view bytes, ChunkMap& chunks);

// Adds the chunks of `bytes` to `chunks`. Each but the last has max_chunk_byte_count bytes.
[[nodiscard]] proto::Asset split_asset(std::string_view bytes, ChunkMap& chunks);

// Throws std::runtime_error if a chunk is absent, or if the result has another size or hash.
[[nodiscard]] std::string assemble_asset(const proto::Asset& asset, const ChunkMap& chunks);

// Both return distinct hashes in ascending order, of the chunks that `definition` names.
[[nodiscard]] std::vector<Hash> list_chunks(const proto::WorldDefinition& definition);
[[nodiscard]] std::vector<Hash> list_missing_chunks(const proto::WorldDefinition& definition,
                                                    const ChunkMap& chunks);

}  // namespace nimbara::assets
