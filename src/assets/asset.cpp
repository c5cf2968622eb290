#include "assets/asset.h"

#include <fmt/core.h>

#include <algorithm>

namespace nimbara::assets {

Hash insert_chunk(std::string_view bytes, ChunkMap& chunks) {
  const Hash hash = compute_hash(bytes);
  if (!chunks.contains(hash)) chunks[hash] = std::make_shared<const std::string>(bytes);
  return hash;
}

proto::Asset split_asset(std::string_view bytes, ChunkMap& chunks) {
  proto::Asset asset;
  asset.set_hash(encode_hash(compute_hash(bytes)));
  asset.set_byte_count(bytes.size());
  for (std::size_t offset = 0; offset < bytes.size(); offset += max_chunk_byte_count) {
    asset.add_chunk_hashes(
        encode_hash(insert_chunk(bytes.substr(offset, max_chunk_byte_count), chunks)));
  }
  return asset;
}

std::string assemble_asset(const proto::Asset& asset, const ChunkMap& chunks) {
  const Hash expected_hash = decode_hash(asset.hash());
  std::string bytes;
  bytes.reserve(std::min(asset.byte_count(), asset.chunk_hashes_size() * max_chunk_byte_count));
  for (const std::string& field : asset.chunk_hashes()) {
    const auto entry = chunks.find(decode_hash(field));
    if (entry == chunks.end()) {
      throw std::runtime_error(fmt::format("asset {} lacks its chunk {}",
                                           format_hash(expected_hash),
                                           format_hash(decode_hash(field))));
    }
    bytes += *entry->second;
  }
  if (const Hash hash = compute_hash(bytes);
      hash != expected_hash || bytes.size() != asset.byte_count()) {
    throw std::runtime_error(
        fmt::format("an asset has {} bytes and the hash {}; expected {} and {}", bytes.size(),
                    format_hash(hash), asset.byte_count(), format_hash(expected_hash)));
  }
  return bytes;
}

std::vector<Hash> list_chunks(const proto::WorldDefinition& definition) {
  std::vector<Hash> hashes;
  for (const proto::Level& level : definition.levels()) {
    for (const proto::Asset* asset : {&level.model(), &level.collision(), &level.navmesh()})
      std::ranges::transform(asset->chunk_hashes(), std::back_inserter(hashes), decode_hash);
  }
  for (const proto::ClientDirectory::File& file : definition.client_directory().files())
    std::ranges::transform(file.asset().chunk_hashes(), std::back_inserter(hashes), decode_hash);
  for (const proto::Asset& change : definition.pending_changes())
    std::ranges::transform(change.chunk_hashes(), std::back_inserter(hashes), decode_hash);
  std::ranges::sort(hashes);
  hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
  return hashes;
}

std::vector<Hash> list_missing_chunks(const proto::WorldDefinition& definition,
                                      const ChunkMap& chunks) {
  std::vector<Hash> hashes = list_chunks(definition);
  std::erase_if(hashes, [&](const Hash& hash) { return chunks.contains(hash); });
  return hashes;
}

}  // namespace nimbara::assets
