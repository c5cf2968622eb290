// The list of erased characters, in a cluster directory and beside its backups. Each line is
// "TIME ID CHECKSUM [CITY [HASH]]".
#pragma once

#include <filesystem>
#include <map>

#include "core/ids.h"

namespace nimbara::history {

struct ErasedCharacter {
  ObjectId id{};
  // A restored city may give the same id to another user, who must stay.
  std::uint32_t account_checksum = 0;
  std::int64_t city_start_us = 0;  // The exact CityStart of its city; 0 if that was unknown.
  // Unlike the checksum, it identifies the account without the id. It is saved only with the city.
  std::uint64_t account_hash = 0;

  auto operator<=>(const ErasedCharacter&) const = default;
};
using ErasureList = std::map<ErasedCharacter, std::int64_t>;  // With the times of the erasures.

// The wall time at which shard 0 got its first leader. It identifies a city across restores.
struct CityStart {
  std::int64_t time_us = 0;  // 0 if it is unknown.
  bool is_exact = false;     // Otherwise it is an upper bound.

  bool operator==(const CityStart&) const = default;
};

// `leader_starts` is that of shard 0.
[[nodiscard]] CityStart get_city_start(const std::map<LogIndex, std::int64_t>& leader_starts);
// Drops the erasures that can't belong to the city.
[[nodiscard]] ErasureList select_city_erasures(ErasureList list, CityStart city);
[[nodiscard]] std::uint32_t compute_account_checksum(std::string_view account);
[[nodiscard]] std::uint64_t compute_account_hash(std::string_view account);
[[nodiscard]] inline ErasedCharacter make_erased_character(ObjectId id, std::string_view account,
                                                           std::int64_t city_start_us = 0) {
  return {id, compute_account_checksum(account), city_start_us, compute_account_hash(account)};
}

[[nodiscard]] inline std::filesystem::path get_erasure_file(
    const std::filesystem::path& directory) {
  return directory / "erasures.txt";
}
// Both treat an absent file as empty, and throw std::runtime_error for a malformed line.
[[nodiscard]] ErasureList read_erasure_list(const std::filesystem::path& file);
// Creates the file even if `additions` is empty, and makes it private. Concurrent calls lose
// nothing.
void extend_erasure_list(const std::filesystem::path& file, const ErasureList& additions);

}  // namespace nimbara::history
