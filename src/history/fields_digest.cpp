#include "history/fields_digest.h"

#include <openssl/sha.h>

#include <array>
#include <numeric>

#include "protocol/game.pb.h"

namespace nimbara::history {
namespace {

// The low bytes of a digest. The others have the type's version.
constexpr unsigned hash_byte_count = 6;

}  // namespace

std::uint64_t digest_fields(const proto::ObjectData& data) {
  proto::ServerState server_state;
  if (data.kind() != proto::KIND_ITEM || !server_state.ParseFromString(data.server_state())) {
    return 0;
  }
  server_state.clear_script();  // A split does not copy it.
  proto::ObjectData sections;
  sections.set_public_state(data.public_state());
  sections.set_controller_state(data.controller_state());
  sections.set_server_state(server_state.SerializeAsString());
  const std::string bytes = sections.SerializeAsString();
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), hash.data());
  return std::accumulate(
      hash.begin(), hash.begin() + hash_byte_count,
      std::uint64_t{data.state_version()} + server_state.type_revision(),
      [](std::uint64_t digest, unsigned char byte) { return digest << 8U | byte; });
}

bool have_different_fields(std::uint64_t first_digest, std::uint64_t second_digest) {
  return first_digest != 0 && second_digest != 0 && first_digest != second_digest &&
         (first_digest ^ second_digest) >> (8U * hash_byte_count) == 0;
}

}  // namespace nimbara::history
