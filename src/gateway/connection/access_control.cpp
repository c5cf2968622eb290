#include "gateway/connection/access_control.h"

#include <fmt/chrono.h>

#include "protocol/codec/user_rows.h"
#include "protocol/content.pb.h"

namespace nimbara::gateway {
namespace {

std::optional<Denial> find_access_denial(const proto::Access& access, bool is_kind_decided,
                                         const TokenClaims& claims, bool is_allowlist_required,
                                         Environment& environment) {
  const std::optional<UserDenial> denial = find_user_denial(
      access, is_kind_decided,
      {.is_service = claims.is_service,
       .needs_allowlisting = is_allowlist_required && !claims.is_privileged,
       .wall_time_us = to_microseconds(environment.get_wall_time().time_since_epoch())});
  if (!denial) return std::nullopt;
  switch (*denial) {
    case UserDenial::is_service:
      return Denial{CloseMessage::REASON_TOKEN_REJECTED,
                    "the account needs a token with claim 'service'"};
    case UserDenial::is_player:
      return Denial{CloseMessage::REASON_TOKEN_REJECTED,
                    "the token has claim 'service', but the account belongs to a player"};
    case UserDenial::is_not_allowlisted:
      return Denial{CloseMessage::REASON_NOT_ALLOWLISTED,
                    "the account is not on the world's allowlist"};
    case UserDenial::is_banned:
      break;
  }
  const std::time_t expiry_time = access.ban_expiry_wall_time_us() / 1'000'000;
  return Denial{
      CloseMessage::REASON_BANNED,
      fmt::format("banned until {:%F %T} UTC: {}", fmt::gmtime(expiry_time), access.ban_reason())};
}

}  // namespace

bool is_allowlist_required(const proto::WorldDefinition& definition) {
  proto::Content content;
  return content.ParseFromString(definition.content()) && content.is_allowlist_required();
}

std::optional<Denial> find_denial(const proto::UserRow& row, const TokenClaims& claims,
                                  bool is_allowlist_required, Environment& environment) {
  return find_access_denial(row.access(), row.is_kind_decided(), claims, is_allowlist_required,
                            environment);
}

std::optional<Denial> find_denial(const Object& character, const TokenClaims& claims,
                                  std::uint64_t login_epoch, bool is_allowlist_required,
                                  Environment& environment) {
  proto::ControllerState state;
  if (!state.ParseFromString(character.data->controller_state())) state.Clear();
  const proto::Access& access = state.access();
  std::optional<Denial> denial =
      find_access_denial(access, character.data->input().login_epoch() != 0, claims,
                         is_allowlist_required, environment);
  if (login_epoch == 0 || (denial && denial->reason != CloseMessage::REASON_NOT_ALLOWLISTED))
    return denial;
  if (access.kicked_login_epoch() == login_epoch)
    return Denial{CloseMessage::REASON_KICKED, access.kick_reason()};
  if (std::max(state.user().replaced_login_epoch(),
               character.data->input().replaced_login_epoch()) >= login_epoch)
    return Denial{CloseMessage::REASON_REPLACED, "a later login of the user has ended the session"};
  return denial;
}

// After any other reason, clients would repeat the login or blame the account.
void refuse_for_capacity(PlayerChannel& channel) {
  channel.close_connection(CloseMessage::REASON_KICKED, "the city is full; log in again later");
}

}  // namespace nimbara::gateway
