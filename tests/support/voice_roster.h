// Builds the replies of a leader's roster.
#pragma once

#include <map>

#include "protocol/voice_peer.pb.h"
#include "voice/format/roster_format.h"

namespace nimbara::voice {

struct TestMember {
  double x_m = 0;
  double y_m = 0;
  double z_m = 0;
  std::uint32_t instance = 0;
  std::vector<std::string> channels;
  proto::VoiceSettings settings;
  std::uint64_t epoch = 1;
};

// Each character's login_nonce is its id.
[[nodiscard]] inline proto::RosterReply make_roster_reply(
    const std::map<std::uint64_t, TestMember>& members) {
  proto::RosterReply reply;
  reply.set_version(1);
  for (const auto& [id, values] : members) {
    proto::RosterMember member;
    member.set_character(id);
    member.set_epoch(values.epoch);
    member.set_login_digest(compute_login_digest(ObjectId{id}, id));
    member.mutable_channels()->Add(values.channels.begin(), values.channels.end());
    *member.mutable_settings() = values.settings;
    reply.add_members(member.SerializeAsString());
    append_roster_position({ObjectId{id},
                            InstanceId{values.instance},
                            {to_quanta(values.x_m), to_quanta(values.y_m), to_quanta(values.z_m)}},
                           *reply.mutable_positions());
  }
  return reply;
}

}  // namespace nimbara::voice
