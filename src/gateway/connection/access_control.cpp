#include "gateway/connection/access_control.h"

#include <fmt/chrono.h>

#include "game/actions/users.h"
#include "protocol/content.pb.h"

namespace nimbara::gateway {

bool is_allowlist_required(const proto::WorldDefinition& definition) {
  proto::Content content;
  return content.ParseFromString(definition.content()) && content.is_allowlist_required();
}

std::optional<Denial> find_denial(const Object& character, const TokenClaims& claims,
                                  std::uint64_t login_epoch, bool is_allowlist_required,
                                  Environment& environment) {
  using Close = proto::FromGateway::Close;
  proto::ControllerState state;
  if (!state.ParseFromString(character.data->controller_state())) state.Clear();
  const proto::Access& access = state.access();
  if (access.is_service() && !claims.is_service) {
    return Denial{Close::REASON_TOKEN_REJECTED, "the account needs a token with claim 'service'"};
  }
  if (claims.is_service && !access.is_service() && character.data->input().login_epoch() != 0) {
    return Denial{Close::REASON_TOKEN_REJECTED,
                  "the token has claim 'service', but the account belongs to a player"};
  }
  if (access.ban_expiry_wall_time_us() != 0 &&
      access.ban_expiry_wall_time_us() >
          to_microseconds(environment.get_wall_time().time_since_epoch())) {
    const std::time_t expiry_time = access.ban_expiry_wall_time_us() / 1'000'000;
    return Denial{Close::REASON_BANNED, fmt::format("banned until {:%F %T} UTC: {}",
                                                    fmt::gmtime(expiry_time), access.ban_reason())};
  }
  if (login_epoch != 0 && access.kicked_login_epoch() == login_epoch) {
    return Denial{Close::REASON_KICKED, access.kick_reason()};
  }
  if (login_epoch != 0 && state.user().replaced_login_epoch() == login_epoch)
    return Denial{Close::REASON_REPLACED, "the user has logged in with another character"};
  if (is_allowlist_required && !access.is_allowlisted() && !claims.is_privileged &&
      !game::lacks_access_copy(state.user())) {
    return Denial{Close::REASON_NOT_ALLOWLISTED, "the account is not on the world's allowlist"};
  }
  return std::nullopt;
}

// After any other reason, clients would repeat the login or blame the account.
void refuse_for_capacity(PlayerChannel& channel) {
  channel.close_connection(CloseMessage::REASON_KICKED, "the city is full; log in again later");
}

}  // namespace nimbara::gateway
