// What a connection asks of shard 0: its character, and for a login a slot or an entry in the
// queue. It outlasts the connection's sessions, and refers to no thread's state.
#pragma once

#include <optional>

#include "auth/token.h"
#include "gateway/connection/gateway_context.h"
#include "gateway/connection/player_channel.h"
#include "protocol/user.pb.h"

namespace nimbara::gateway {

class LoginAdmission {
 public:
  LoginAdmission() = default;
  LoginAdmission(const GatewayContext& context, const TokenClaims& claims,
                 const proto::ToGateway::Hello& hello);

  // Returns ObjectId{} until shard 0 has answered.
  [[nodiscard]] ObjectId get_character() const { return character_; }
  // As in AccountRequest.Admission.character.
  [[nodiscard]] ObjectId get_request_character() const {
    return character_ != ObjectId{} ? character_ : requested_character_;
  }
  [[nodiscard]] bool is_queued() const { return state_ == State::queued; }
  [[nodiscard]] std::optional<std::uint64_t> get_ticket() const { return ticket_; }
  // Returns the copy of the user's row that the character must save before its login, or null.
  [[nodiscard]] const proto::UserCopy* find_newer_copy(const Object& character) const;
  [[nodiscard]] const proto::ObserveShard& get_observation() const { return observation_; }
  // Writes why the login waits, if it does.
  void write_status(const GatewayContext& context, proto::FromGateway::Heartbeat& heartbeat) const;
  // A login that has waited beyond the expiry of a key's token needs one with current claims.
  [[nodiscard]] bool needs_new_token(Instant now) const { return now >= token_deadline_; }
  [[nodiscard]] bool has_unchecked_proof() const { return unchecked_proof_.has_value(); }
  // Returns whether the login must pass a trial, so that it may end another character's session.
  [[nodiscard]] bool needs_approval() const {
    return state_ == State::requesting && conflict_.character() != 0 && !approval_time_;
  }

  void send_request_if_due(GatewayContext& context, const PlayerChannel& channel, Instant now);
  // Gives up the entry in the queue, or the slot.
  void send_cancellation(GatewayContext& context, const PlayerChannel& channel) const;
  // Asks again if a forced recovery before `term` of shard 0 may have lost the slot or the row.
  void check_directory_term(Term term);
  void expire_request() { request_time_ = Instant::min(); }
  // Both close the channel if the login has no character. `reply` lists at least one.
  void handle_reply(const proto::AccountReply& reply, PlayerChannel& channel, Instant now);
  void skip_deleted_character(PlayerChannel& channel);
  // For a reply with must_repeat.
  void repeat_registration(const proto::AccountReply& reply);
  // Drops the hello's queue proof unless it is the character's and unused. `user` is null for an
  // account without a character.
  void check_queue_proof(const GatewayContext& context, const proto::UserState* user);
  void record_approval(const PlayerChannel& channel, Instant now);
  // Call it once the token may control `character`. Returns whether the login may be sent.
  [[nodiscard]] bool check_ticket(const Object& character, const proto::PlayerLimits& limits);

 private:
  enum class State : std::uint8_t {
    lookup,  // A resumption or a service, which needs only the character.
    requesting,
    queued,
    admitted,
  };

  void choose_character(const proto::UserRow& row, PlayerChannel& channel);
  void switch_character(ObjectId character);
  [[nodiscard]] std::string get_proof_subject() const;
  [[nodiscard]] bool has_authentic_proof(const GatewayContext& context) const;

  State state_ = State::lookup;
  std::string account_;
  std::int32_t priority_ = 0;
  Instant token_deadline_ = Instant::max();
  bool is_privileged_ = false;
  bool may_use_reserved_slot_ = false;
  bool is_resumption_ = false;
  std::uint64_t known_index_ = 0;
  ObjectId requested_character_{};    // By the client.
  std::vector<ObjectId> characters_;  // Those that the login may get.
  std::vector<ObjectId> skipped_characters_;
  ObjectId character_{};
  proto::UserCopy user_copy_;
  Instant request_time_ = Instant::min();
  std::optional<std::uint64_t> ticket_;
  proto::ObserveShard observation_;  // As in the reply that has admitted the login.
  std::optional<std::uint64_t> spent_ticket_;
  proto::AccountReply::Queued queue_entry_;
  std::optional<proto::QueueProof> unchecked_proof_;  // Shard 0 does not get its arrival.
  Instant proof_check_deadline_;  // Until then, an unchecked proof delays the admission.
  // The slot of the login that this one would end, and the bytes sent before it was known and this
  // login was approved.
  proto::PlayerSlot conflict_;
  std::uint64_t conflict_byte_offset_ = 0;
  std::optional<Instant> approval_time_;
};

}  // namespace nimbara::gateway
