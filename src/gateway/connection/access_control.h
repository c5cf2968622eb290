// Decides from a user's row, or a character's copy of it, whether a token may control it.
#pragma once

#include <optional>

#include "auth/token.h"
#include "gateway/connection/player_channel.h"
#include "objects/object.h"
#include "protocol/user.pb.h"

namespace nimbara::gateway {

// Why the session can't start or continue.
struct Denial {
  proto::FromGateway::Close::Reason reason{};
  std::string detail;
};

[[nodiscard]] bool is_allowlist_required(const proto::WorldDefinition& definition);

[[nodiscard]] std::optional<Denial> find_denial(const proto::UserRow& row,
                                                const TokenClaims& claims,
                                                bool is_allowlist_required,
                                                Environment& environment);
// `login_epoch` is that of the session, or 0 before its login.
[[nodiscard]] std::optional<Denial> find_denial(const Object& character, const TokenClaims& claims,
                                                std::uint64_t login_epoch,
                                                bool is_allowlist_required,
                                                Environment& environment);

// Ends a login whose character the log has no capacity to register, wake or queue.
void refuse_for_capacity(PlayerChannel& channel);

}  // namespace nimbara::gateway
