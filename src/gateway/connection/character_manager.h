// Answers the CharacterRequest of one connection, from the mirror's copies of the user's
// characters.
#pragma once

#include "auth/token.h"
#include "gateway/connection/gateway_context.h"
#include "gateway/connection/player_channel.h"
#include "protocol/game.pb.h"

namespace nimbara::gateway {

// It ends by closing the channel.
class CharacterManager {
 public:
  CharacterManager(GatewayContext& context, PlayerChannel& channel, TokenClaims claims,
                   proto::CharacterRequest request)
      : context_(context),
        channel_(channel),
        claims_(std::move(claims)),
        request_(std::move(request)) {}

  void handle_reply(const proto::AccountReply& reply, Instant now);
  // Call it periodically.
  void advance_request(Instant now);

 private:
  struct Character {
    ObjectId id{};
    const Object* object = nullptr;  // Null while the mirror lacks its private state.
    proto::UserState user;
  };

  [[nodiscard]] std::vector<Character> read_characters() const;
  [[nodiscard]] bool check_access(std::span<const Character> characters);
  void advance_creation(std::span<const Character> characters, Instant now);
  void advance_deletion(std::span<const Character> characters, Instant now);
  // Returns an empty string if the user may have another character.
  [[nodiscard]] std::string find_creation_error(std::span<const Character> characters) const;
  [[nodiscard]] bool try_send_request(Instant now);
  void send_list(std::span<const Character> characters, ObjectId created_character = {});
  void refuse_request(const std::string& reason) {
    channel_.close_connection(CloseMessage::REASON_REFUSED, reason);
  }

  GatewayContext& context_;
  PlayerChannel& channel_;
  TokenClaims claims_;
  proto::CharacterRequest request_;
  std::vector<ObjectId> ids_;             // By number.
  std::optional<Instant> read_deadline_;  // Absent until shard 0 has answered.
  TopicSet topics_{context_.feeds.world.get_mirror()};
  Instant request_time_ = Instant::min();
  std::uint64_t deletion_nonce_ = context_.environment.draw_random_number() | 1U;
};

}  // namespace nimbara::gateway
