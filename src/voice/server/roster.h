// A voice server's copy of the online characters of every shard.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/containers.h"
#include "core/geometry.h"
#include "core/time.h"
#include "protocol/voice_peer.pb.h"

namespace nimbara::voice {

// A shard's characters are forgotten after this long without a reply, because a mute or a ban may
// have been saved. It covers a failover of the leader, during which nothing is saved.
inline constexpr Duration roster_lifetime = 5s;

struct Member {
  // In millimeters.
  [[nodiscard]] std::uint32_t get_range(proto::VoiceMode mode) const;

  InstanceId instance{};
  Vector3 position;
  Epoch epoch{};
  std::uint64_t reply_number = 0;  // The latest reply that has listed the character.
  std::uint64_t login_digest = 0;
  bool is_muted = false;
  std::uint32_t whisper_range_mm = 0;
  std::uint32_t talk_range_mm = 0;
  std::uint32_t shout_range_mm = 0;
  std::vector<std::string> channels;  // Ascending, so calls precede radio channels.
};

class Roster {
 public:
  // `request_time` is when the answered request was sent. Returns false if the reply is malformed
  // or has the position of an unknown character; the next one must then have all members.
  [[nodiscard]] bool apply_reply(ShardId shard, const proto::RosterReply& reply,
                                 Instant request_time);
  void remove_expired_shards(Instant now);

  // Returns null unless the character is online. The result is valid until the next change.
  [[nodiscard]] const Member* find_member(ObjectId character) const;
  [[nodiscard]] bool has_shard(ShardId shard) const { return shards_.contains(shard); }
  // Returns the age of the oldest shard's copy, or 0 without any.
  [[nodiscard]] Duration get_age(Instant now) const;

 private:
  struct Shard {
    Instant request_time;
    HashMap<ObjectId, Member> members;
  };

  std::map<ShardId, Shard> shards_;
  std::uint64_t reply_number_ = 0;
};

}  // namespace nimbara::voice
