// A session on its active connection: login or resumption, inputs and frames.
#pragma once

#include <optional>
#include <string>

#include "gateway/connection/frame_publisher.h"
#include "gateway/connection/input_forwarder.h"
#include "gateway/connection/login_admission.h"
#include "gateway/connection/session_login.h"

namespace nimbara::gateway {

// What a client's Hello asks for.
enum class AdviceMode : std::uint8_t { none, advice, redirect };

// Every method that ends the session does so by closing the channel.
class PlayerSession {
 public:
  // Resumes the session of `proof` at the state of `activation` or later, or logs in if there is no
  // proof.
  PlayerSession(GatewayContext& context, PlayerChannel& channel, LoginAdmission& admission,
                TokenClaims claims, std::optional<proto::SessionProof> proof,
                std::uint32_t login_id, const proto::ToGateway::Activate& activation,
                AdviceMode advice_mode);

  [[nodiscard]] const std::string& get_account() const { return login_.get_claims().account; }
  [[nodiscard]] const std::optional<proto::SessionProof>& get_proof() const {
    return login_.get_proof();
  }

  [[nodiscard]] ObjectId get_character() const { return lookup_.get_id(); }
  // Returns the shard that gets the session's requests.
  [[nodiscard]] ShardId get_shard() const { return lookup_.get_shard(); }
  [[nodiscard]] std::size_t count_near_objects() const { return frames_.count_near_objects(); }

  // The log has no capacity to register or wake the character.
  void refuse_login();
  // Returns whether the login lacks only a slot. It then needs no session until it has one.
  [[nodiscard]] bool is_waiting_for_slot();
  // Handles a move, an action, an inspection or a logout.
  void handle_request(const proto::ToGateway& request, Instant now);
  // Continues the login or resumption, and sends the inputs that are due.
  void advance_session(Instant now);
  [[nodiscard]] Instant get_advance_time() const {
    return frames_.is_established() ? inputs_.get_resend_check_time() : Instant::min();
  }
  // Advances the session, and returns whether the mirror has everything for its first frame.
  [[nodiscard]] bool try_complete_join(Instant now);
  // Ends the session if a forced recovery or a restore has undone what its client has seen.
  void check_record_loss(Instant now);
  // Likewise, before the first update from a shard that has only the records to surviving_index.
  void handle_forced_recovery(ShardId shard, LogIndex surviving_index);
  void accept_partial_world_fields() { frames_.accept_partial_world_fields(); }
  // Tells the client of the gateways that suit its character, if they have changed.
  void send_advice();
  // Call it after send_advice.
  void report_load(CellLoads& loads) const;
  // What was sent to the log may be lost; the next advance_session repeats it.
  void expire_requests() { inputs_.expire_requests(); }
  // Call it after a change of its leader.
  void mark_resumed() { inputs_.mark_resumed(); }

  [[nodiscard]] bool needs_round(const Round& round) const { return frames_.needs_round(round); }
  [[nodiscard]] bool are_tile_updates_due(const Round& round) const {
    return frames_.are_tile_updates_due(round);
  }
  // Both only start loading what an input or the next frame reads.
  void prefetch_character() const { login_.prefetch_character(); }
  void prefetch_frame(PrefetchStage stage, bool has_tile_updates) const {
    frames_.prefetch_frame(stage, has_tile_updates);
  }
  // Call both once in every round that it needs, from a successful try_complete_join on. Without
  // `round` the second sends only a first frame.
  void prepare_round() { frames_.prepare_round(find_controlled_character()); }
  void publish_round(const std::optional<Round>& round, FrameScratch& scratch, Instant now) {
    frames_.publish_round(round, scratch, now);
  }

 private:
  [[nodiscard]] bool must_await_table(Instant now) const;
  [[nodiscard]] bool try_redirect();
  void claim_character();
  void advance_login(Instant now);
  void send_login(const Object& character, bool is_trial);
  void cancel_login();
  void forward_inputs(Instant now);
  [[nodiscard]] const Object* find_controlled_character();
  void forward_immediate_logout();

  GatewayContext& context_;
  PlayerChannel& channel_;
  LoginAdmission& admission_;
  FeedPositions positions_;
  CharacterLookup lookup_;
  SessionLogin login_;
  InputForwarder inputs_;
  FramePublisher frames_;
  Instant start_time_ = context_.environment.get_time();
  Instant result_deadline_;  // Until then, a logout waits for the client to read its results.
  bool has_forwarded_immediate_logout_ = false;
  AdviceMode advice_mode_;
  AdviceState advice_;
  bool has_claimed_character_ = false;
};

}  // namespace nimbara::gateway
