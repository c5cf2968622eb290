// A session on its active connection: login or resumption, inputs and frames.
#pragma once

#include <optional>
#include <string>

#include "auth/token.h"
#include "gateway/gateway_context.h"
#include "gateway/session/input_queue.h"
#include "gateway/session/player_channel.h"
#include "gateway/upstream/feed_positions.h"
#include "gateway/view/event_view.h"
#include "gateway/view/private_view.h"
#include "gateway/view/spectator.h"

namespace nimbara::gateway {

// What a client's Hello asks for.
enum class AdviceMode : std::uint8_t { none, advice, redirect };

// Every method that ends the session does so by closing the channel.
class PlayerSession {
 public:
  // Resumes the session of `proof` at the state of `activation` or later, or logs in if there is no
  // proof.
  PlayerSession(GatewayContext& context, PlayerChannel& channel, TokenClaims claims,
                std::optional<proto::SessionProof> proof,
                const proto::ToGateway::Activate& activation, AdviceMode advice_mode);

  [[nodiscard]] const std::string& get_account() const { return claims_.account; }
  [[nodiscard]] const std::optional<proto::SessionProof>& get_proof() const { return proof_; }

  [[nodiscard]] ObjectId get_character() const { return character_; }
  // Returns the shard that gets the session's requests.
  [[nodiscard]] ShardId get_shard() const;
  [[nodiscard]] std::size_t count_visible_objects() const { return view_.count_objects(); }
  // Returns whether an AccountReply for the account would help.
  [[nodiscard]] bool needs_character() const { return character_ == ObjectId{}; }

  void set_character(ObjectId character);
  // Handles a move, an action, an inspection or a logout.
  void handle_request(const proto::ToGateway& request, Instant now);
  // Continues the login or resumption, and sends the inputs that are due.
  void advance_session(Instant now);
  // Advances the session, and returns whether the mirror has everything for its first frame.
  [[nodiscard]] bool try_complete_join(Instant now);
  // Tells the client of the gateways that suit its character, if they have changed.
  void send_advice(Instant now);
  // What was sent to the log may be lost; the next advance_session repeats it.
  void expire_requests();

  // Call both once in every round of the world, from a successful try_complete_join on. The second
  // may run concurrently for different sessions. Without `round` it sends only a first frame.
  void prepare_round();
  void publish_round(const std::optional<Round>& round, FrameWorker& worker, Instant now);

 private:
  // Returns the character if the mirror shows that this session controls it. Ends the session if
  // the mirror shows that it no longer does.
  [[nodiscard]] const Object* find_controlled_character();
  [[nodiscard]] const Object* find_mirrored_character() const;
  void check_mirrored_character();
  [[nodiscard]] InputWriter make_input_writer(std::uint64_t login_epoch);
  // Returns false, and ends the session, after a kick, a ban or another denial.
  [[nodiscard]] bool check_access(const Object& character);
  void end_session(const proto::InputState& input);
  [[nodiscard]] bool is_client_live(Instant now) const;
  [[nodiscard]] bool try_send_request(Instant now);
  [[nodiscard]] bool try_redirect(Instant now);
  void advance_login(Instant now);
  void forward_inputs(const Object& character, Instant now);
  void request_trail(SaveTime time);
  void follow_character(const Object& character);
  [[nodiscard]] std::optional<FramePlan> plan_frame(const Round& round, const Object& character,
                                                    Instant now);
  void send_frame(const FramePlan& plan, const Object& character, FrameWorker& worker, Instant now);
  void write_welcome(const Object& character, proto::Frame::Welcome& welcome) const;

  GatewayContext& context_;
  PlayerChannel& channel_;
  TokenClaims claims_;
  std::optional<proto::SessionProof> proof_;  // Absent until the login is saved.
  FeedPositions positions_;
  Tick minimum_tick_;  // Of the character.
  std::optional<ShardId> likely_shard_;
  AdviceMode advice_mode_;
  AdviceState advice_;
  std::uint64_t login_nonce_;
  ObjectId character_{};
  bool is_character_claimed_ = false;  // Only the client's proof says that it is the account's.
  TopicSet character_topic_;
  // Where the character was, and its immutable data, when it last matched proof_.
  ObjectIndex verified_index_ = 0;
  std::shared_ptr<const proto::ObjectData> verified_data_;
  std::uint64_t verified_definition_change_count_ = 0;
  bool is_character_mirrored_ = false;
  bool is_established_ = false;  // From the first frame on.
  bool is_logging_out_ = false;
  Instant request_time_ = Instant::min();  // When to send the account, login or logout request.
  Instant keep_alive_time_ = Instant::min();
  Instant resend_check_time_ = Instant::min();
  const Object* round_character_ = nullptr;  // From prepare_round until the end of that round.
  const Object* viewpoint_ = nullptr;  // Likewise: the character, or the one that it spectates.
  std::uint64_t view_phase_ = 0;
  std::uint64_t sent_definition_change_count_ = 0;
  std::uint32_t sent_clock_rate_permille_ = 0;
  InputQueue inputs_;
  ViewSubscription subscription_;
  ClientView view_;
  PrivateView private_view_;
  EventView event_view_;
  Spectator spectator_;
};

}  // namespace nimbara::gateway
