#include "authority/apply/chunk_rules.h"

#include <optional>

#include "objects/rejection.h"

namespace nimbara {

void store_chunk(std::string_view bytes, const proto::WorldDefinition& definition,
                 assets::ChunkMap& chunks) {
  if (bytes.empty() || bytes.size() > assets::max_chunk_byte_count) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "a chunk has {} bytes; expected 1 to {}",
                    bytes.size(), assets::max_chunk_byte_count);
  }
  // The running definition and its successor always fit, so the excess is from abandoned uploads.
  if (chunks.size() > 2 * assets::max_definition_chunk_count)
    chunks = select_chunks(definition, chunks);
  assets::insert_chunk(bytes, chunks);
}

assets::ChunkMap select_chunks(const proto::WorldDefinition& definition,
                               const assets::ChunkMap& chunks) {
  const std::vector<assets::Hash> hashes = assets::list_chunks(definition);
  if (hashes.size() > assets::max_definition_chunk_count) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "the levels have {} chunks; the limit is {}",
                    hashes.size(), assets::max_definition_chunk_count);
  }
  assets::ChunkMap selection;
  selection.reserve(hashes.size());
  for (const assets::Hash& hash : hashes) {
    const auto entry = chunks.find(hash);
    if (entry == chunks.end()) {
      throw_rejection(proto::VERDICT_MISSING_CHUNK, "the shard lacks the level chunk {}",
                      assets::format_hash(hash));
    }
    selection.insert(selection.end(), *entry);
  }
  return selection;
}

}  // namespace nimbara
