// The list of erased characters, in a cluster directory and beside its backups. Each line is
// "TIME ID CHECKSUM".
#pragma once

#include <filesystem>
#include <map>

#include "core/ids.h"

namespace nimbara::history {

struct ErasedCharacter {
  ObjectId id{};
  // Another city has other characters under the same ids, which must stay.
  std::uint32_t account_checksum = 0;

  auto operator<=>(const ErasedCharacter&) const = default;
};
using ErasureList = std::map<ErasedCharacter, std::int64_t>;  // With the times of the erasures.

[[nodiscard]] std::uint32_t compute_account_checksum(std::string_view account);
[[nodiscard]] bool is_listed(const ErasureList& list, ObjectId character,
                             std::string_view unique_key);

[[nodiscard]] inline std::filesystem::path get_erasure_file(
    const std::filesystem::path& directory) {
  return directory / "erasures.txt";
}
// Both treat an absent file as empty, and throw std::runtime_error for a malformed line.
[[nodiscard]] ErasureList read_erasure_list(const std::filesystem::path& file);
// Creates the file even if `additions` is empty. Concurrent calls lose nothing.
void extend_erasure_list(const std::filesystem::path& file, const ErasureList& additions);

}  // namespace nimbara::history
