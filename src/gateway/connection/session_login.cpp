#include "gateway/connection/session_login.h"

#include "gateway/connection/access_control.h"
#include "gateway/connection/session_proof.h"
#include "protocol/codec/accounts.h"

namespace nimbara::gateway {
namespace {

proto::SessionProof make_login_proof(const GatewayContext& context, const TokenClaims& claims,
                                     std::uint64_t salt, const Object& character,
                                     std::uint64_t login_epoch) {
  const bool names_character =
      context.feeds.links.has_districts() ||
      character.data->unique_key().find(character_number_separator) != std::string::npos;
  return sign_session_proof(claims, names_character ? character.id : ObjectId{}, login_epoch, salt,
                            context.options.token_secret);
}

}  // namespace

SessionLogin::SessionLogin(GatewayContext& context, PlayerChannel& channel,
                           const CharacterLookup& lookup, TokenClaims claims,
                           std::optional<proto::SessionProof> proof, std::uint32_t login_id)
    : context_(context),
      channel_(channel),
      lookup_(lookup),
      claims_(std::move(claims)),
      proof_(std::move(proof)),
      salt_(login_id != 0 ? login_id : context.environment.draw_random_number()) {}

proto::SessionProof SessionLogin::make_proof(const Object& character,
                                             std::uint64_t login_epoch) const {
  return make_login_proof(context_, claims_, salt_, character, login_epoch);
}

PendingLogouts::NonceFunction SessionLogin::make_nonce_function() const {
  return [&context = context_, claims = claims_, salt = salt_](const Object& character) {
    const proto::InputState& input = character.data->input();
    const auto make_nonce = [&](std::uint64_t login_epoch) {
      return make_login_proof(context, claims, salt, character, login_epoch).login_nonce();
    };
    return make_nonce(input.login_epoch()) == input.login_nonce()
               ? input.login_nonce()
               : make_nonce(input.login_epoch() + 1);
  };
}

// The client may have abandoned this connection, and the other login may be its own. Its messages
// can be of any age, so only the acknowledgement of a message that follows that login disproves it.
bool SessionLogin::can_request_login(const Object& character) {
  const proto::InputState& input = character.data->input();
  if (input.login_nonce() == 0) return true;
  if (std::exchange(replaced_epoch_, input.login_epoch()) != input.login_epoch()) {
    replacement_byte_offset_ = channel_.get_sent_byte_count();
  }
  return channel_.get_acknowledged_byte_count() > replacement_byte_offset_;
}

std::uint64_t SessionLogin::get_next_nonce(const Object& character) const {
  return make_proof(character, character.data->input().login_epoch() + 1).login_nonce();
}

void SessionLogin::write_request(const Object& character, proto::Input::Login& login) {
  written_nonce_ = get_next_nonce(character);
  login.set_nonce(written_nonce_);
  login.set_claims(claims_.json);
  login.set_is_service(claims_.is_service);
}

bool SessionLogin::check_refusal(const proto::UserState& user) {
  if (!has_written_request() || user.refused_nonce() != written_nonce_) return true;
  channel_.close_connection(CloseMessage::REASON_REFUSED, user.refusal_reason());
  return false;
}

bool SessionLogin::try_complete_login(const Object& character) {
  const proto::InputState& input = character.data->input();
  proto::SessionProof proof = make_proof(character, input.login_epoch());
  if (input.login_nonce() != proof.login_nonce()) return false;
  proof_ = std::move(proof);
  return true;
}

bool SessionLogin::check_access(const Object& character) {
  const std::optional<Denial> denial =
      find_denial(character, claims_, proof_ ? proof_->login_epoch() : 0,
                  context_.definition.is_allowlist_required(), context_.environment);
  if (denial) channel_.close_connection(denial->reason, denial->detail);
  return !denial;
}

void SessionLogin::prefetch_character() const {
  if (verified_data_ != nullptr) context_.feeds.world.get_store().prefetch_element(verified_index_);
}

const Object* SessionLogin::find_controlled_character() {
  if (verified_data_ != nullptr &&
      verified_definition_change_count_ == context_.definition.get_change_count()) {
    const Object& object = context_.feeds.world.get_store().get_element(verified_index_);
    if (object.id == lookup_.get_id() && object.data == verified_data_) return &object;
  }
  const Object* character = proof_ ? lookup_.find_character() : nullptr;
  if (character == nullptr) return nullptr;
  const proto::InputState& input = character->data->input();
  // Public sections tell whether the session has ended, but not why.
  if (!context_.feeds.world.has_controller_sections(*character)) {
    return verified_data_ != nullptr && input.login_epoch() == proof_->login_epoch() ? character
                                                                                     : nullptr;
  }
  const bool has_login = input.login_epoch() == proof_->login_epoch() && input.login_nonce() != 0 &&
                         input.login_nonce() == proof_->login_nonce();
  if (!check_access(*character)) {
    is_denied_while_online_ = has_login;
    return nullptr;
  }
  if (has_login) {
    verified_index_ = context_.feeds.world.get_store().get_index(*character);
    verified_data_ = character->data;
    verified_definition_change_count_ = context_.definition.get_change_count();
    return character;
  }
  end_session(input);
  return nullptr;
}

void SessionLogin::end_session(const proto::InputState& input) {
  if (verified_data_ != nullptr && input.login_epoch() <= verified_data_->input().login_epoch()) {
    channel_.close_connection(CloseMessage::REASON_EXPIRED, "a forced recovery has lost the login");
  } else if (!proof_ || input.login_epoch() <= proof_->login_epoch()) {
    channel_.close_connection(CloseMessage::REASON_TOKEN_REJECTED,
                              "the session proof matches no login of the account");
  } else if (input.login_nonce() != 0) {
    channel_.close_connection(CloseMessage::REASON_REPLACED,
                              "a later login of the account controls the character");
  } else if (is_logging_out_) {
    channel_.close_connection(CloseMessage::REASON_LOGGED_OUT, "the logout is saved");
  } else {
    channel_.close_connection(CloseMessage::REASON_EXPIRED, "the character is logged out");
  }
}

}  // namespace nimbara::gateway
