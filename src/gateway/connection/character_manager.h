// Answers the CharacterRequest of one connection, from the user's row and the mirror's
// copies of its characters. Shard 0 decides every change.
#pragma once

#include "auth/token.h"
#include "gateway/connection/gateway_context.h"
#include "gateway/connection/player_channel.h"
#include "protocol/user.pb.h"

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
    std::uint32_t number = 0;
    const Object* object = nullptr;  // Null while the mirror lacks its private state.
  };

  // Without the deleted ones.
  [[nodiscard]] std::vector<Character> read_characters() const;
  // Treats an offline character as absent until a node has updated it to the present definition.
  void await_updates(std::span<Character> characters, Instant now);
  [[nodiscard]] bool check_access();
  // Returns whether the row shows the effect of the request.
  [[nodiscard]] bool is_applied() const;
  [[nodiscard]] ObjectId find_created_character() const;
  void send_change(std::span<const Character> characters, Instant now);
  void put_request(proto::AccountRequest request, Instant now);
  void send_list(std::span<const Character> characters);
  void refuse_request(const std::string& reason) {
    channel_.close_connection(CloseMessage::REASON_REFUSED, reason);
  }

  GatewayContext& context_;
  PlayerChannel& channel_;
  TokenClaims claims_;
  proto::CharacterRequest request_;
  std::vector<ObjectId> ids_;  // By number.
  proto::UserRow row_;
  std::uint64_t known_index_ = 0;
  std::optional<Instant> read_deadline_;  // Absent until shard 0 has answered.
  TopicSet topics_{context_.feeds.world.get_topics()};
  // The timeouts leave time for a repetition between a failover and read_deadline_.
  RequestTracker<ObjectId> refreshes_{{.initial_timeout = 250ms, .max_timeout = 1s},
                                      context_.environment.draw_random_number()};
  std::uint64_t deletion_nonce_ = context_.environment.draw_random_number() | 1U;
};

}  // namespace nimbara::gateway
