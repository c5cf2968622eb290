// The login of a session, and the checks that it still controls its character.
#pragma once

#include <optional>

#include "auth/token.h"
#include "gateway/connection/character_lookup.h"
#include "gateway/connection/gateway_context.h"
#include "gateway/connection/player_channel.h"
#include "protocol/game.pb.h"

namespace nimbara::gateway {

// It ends the session by closing the channel.
class SessionLogin {
 public:
  // `login_id` is that of the hello, or 0.
  SessionLogin(GatewayContext& context, PlayerChannel& channel, const CharacterLookup& lookup,
               TokenClaims claims, std::optional<proto::SessionProof> proof,
               std::uint32_t login_id);

  [[nodiscard]] const TokenClaims& get_claims() const { return claims_; }
  // Absent until the login is saved.
  [[nodiscard]] const std::optional<proto::SessionProof>& get_proof() const { return proof_; }
  [[nodiscard]] bool is_logging_out() const { return is_logging_out_; }

  // Returns whether a login request may name the current login_epoch of `character`.
  [[nodiscard]] bool can_request_login(const Object& character);
  // Returns the nonce of a request that names that login_epoch.
  [[nodiscard]] std::uint64_t get_next_nonce(const Object& character) const;
  // The function may outlive this object.
  [[nodiscard]] PendingLogouts::NonceFunction make_nonce_function() const;
  void write_request(const Object& character, proto::Input::Login& login);
  [[nodiscard]] bool has_written_request() const { return written_nonce_ != 0; }
  [[nodiscard]] bool is_approved(const proto::UserState& user) const {
    return has_written_request() && user.approved_nonce() == written_nonce_;
  }
  // Returns false, and ends the session, if a script has refused the request.
  [[nodiscard]] bool check_refusal(const proto::UserState& user);
  // Returns whether `character`, with its private state, shows that the login is saved.
  [[nodiscard]] bool try_complete_login(const Object& character);
  void start_logout() { is_logging_out_ = true; }
  // Returns false, and ends the session, after a kick, a ban or another denial.
  [[nodiscard]] bool check_access(const Object& character);
  // Returns the character if the mirror shows that this session controls it. Ends the session if
  // the mirror shows that it no longer does.
  [[nodiscard]] const Object* find_controlled_character();
  // Starts loading what find_controlled_character reads.
  void prefetch_character() const;
  // Whether the session has ended by a denial that, unlike a kick or a ban, saved no logout.
  [[nodiscard]] bool is_denied_while_online() const { return is_denied_while_online_; }

 private:
  [[nodiscard]] proto::SessionProof make_proof(const Object& character,
                                               std::uint64_t login_epoch) const;
  void end_session(const proto::InputState& input);

  GatewayContext& context_;
  PlayerChannel& channel_;
  const CharacterLookup& lookup_;
  TokenClaims claims_;
  std::optional<proto::SessionProof> proof_;
  std::uint64_t salt_;
  // The login that this one would replace, and the bytes sent before the mirror showed it.
  std::uint64_t replaced_epoch_ = 0;
  std::uint64_t replacement_byte_offset_ = 0;
  // Where the character was, and its immutable data, when it last matched proof_.
  ObjectIndex verified_index_ = 0;
  std::shared_ptr<const proto::ObjectData> verified_data_;
  std::uint64_t verified_definition_change_count_ = 0;
  std::uint64_t written_nonce_ = 0;  // The nonce of the latest request.
  bool is_logging_out_ = false;
  bool is_denied_while_online_ = false;
};

}  // namespace nimbara::gateway
