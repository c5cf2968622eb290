// Finds an account's character in the mirror, at no older state than its client has seen.
#pragma once

#include <optional>
#include <string>

#include "gateway/connection/feed_state.h"
#include "gateway/view/feed_positions.h"
#include "gateway/view/subscriptions.h"

namespace nimbara::gateway {

class CharacterLookup {
 public:
  CharacterLookup(FeedState& feeds, const FeedPositions& positions,
                  const proto::ToGateway::Activate& activation);

  // Returns ObjectId{} until the character is known.
  [[nodiscard]] ObjectId get_id() const { return id_; }
  // Returns the character's shard, or until it is known the shard of the accounts.
  [[nodiscard]] ShardId get_shard() const;
  // Returns null until check_mirror has found the character.
  [[nodiscard]] const Object* find_character() const;

  // `is_claimed` means that only the client says that the character is the account's.
  void set_id(ObjectId id, bool is_claimed);
  // Forgets a claimed character that is not that of `account`.
  void check_mirror(const std::string& account);
  // Returns whether the character's shard keeps answering with an older state than the client has
  // seen, in which the actions up to `action_sequence` were applied. Call it periodically.
  [[nodiscard]] bool detect_record_loss(std::uint64_t action_sequence, Instant now);

 private:
  [[nodiscard]] bool is_mirror_behind(std::uint64_t action_sequence) const;

  FeedState& feeds_;
  const FeedPositions& positions_;
  Tick minimum_tick_;
  std::optional<ShardId> likely_shard_;
  TopicSet topic_;
  ObjectId id_{};
  Instant lag_start_time_ = Instant::max();  // Since when a live feed has been behind the client.
  bool is_claimed_ = false;
  bool is_mirrored_ = false;
};

}  // namespace nimbara::gateway
