#include "voice/server/roster.h"

#include "protocol/codec/voice_limits.h"
#include "voice/format/roster_format.h"

namespace nimbara::voice {
namespace {

Member make_member(const proto::RosterMember& message) {
  const proto::VoiceSettings& settings = message.settings();
  return {.epoch = Epoch{message.epoch()},
          .login_digest = message.login_digest(),
          .is_muted = settings.is_muted() || settings.is_muted_by_staff(),
          .whisper_range_mm = settings.has_whisper_range_mm() ? settings.whisper_range_mm()
                                                              : default_whisper_range_mm,
          .talk_range_mm =
              settings.has_talk_range_mm() ? settings.talk_range_mm() : default_talk_range_mm,
          .shout_range_mm =
              settings.has_shout_range_mm() ? settings.shout_range_mm() : default_shout_range_mm,
          .channels = {message.channels().begin(), message.channels().end()}};
}

}  // namespace

std::uint32_t Member::get_range(proto::VoiceMode mode) const {
  const std::uint32_t range_mm = mode == proto::VOICE_MODE_WHISPER ? whisper_range_mm
                                 : mode == proto::VOICE_MODE_SHOUT ? shout_range_mm
                                                                   : talk_range_mm;
  return std::min(range_mm, max_voice_range_mm);
}

bool Roster::apply_reply(ShardId shard, const proto::RosterReply& reply, Instant request_time) {
  shards_[shard].request_time = request_time;
  HashMap<ObjectId, Member>& members = shards_[shard].members;
  ++reply_number_;
  bool is_complete = true;
  proto::RosterMember message;
  for (const std::string& bytes : reply.members()) {
    if (message.ParseFromString(bytes)) {
      members[ObjectId{message.character()}] = make_member(message);
    } else {
      is_complete = false;
    }
  }
  for (VarintReader reader(reply.positions()); reader.get_remaining_byte_count() > 0;) {
    const RosterPosition row = read_roster_position(reader);
    const auto entry = members.find(row.character);
    if (reader.has_failed() || entry == members.end()) {
      is_complete = false;
      continue;
    }
    entry->second.instance = row.instance;
    entry->second.position = row.position;
    entry->second.reply_number = reply_number_;
  }
  for (const std::uint64_t character : reply.departed_characters()) {
    if (const auto entry = members.find(ObjectId{character}); entry != members.end())
      entry->second.reply_number = reply_number_;
  }
  boost::unordered::erase_if(
      members, [&](const auto& entry) { return entry.second.reply_number != reply_number_; });
  return is_complete;
}

void Roster::remove_expired_shards(Instant now) {
  std::erase_if(shards_, [&](const auto& entry) {
    return now - entry.second.request_time >= roster_lifetime;
  });
}

const Member* Roster::find_member(ObjectId character) const {
  const Member* latest = nullptr;
  for (const auto& [id, shard] : shards_) {
    const auto entry = shard.members.find(character);
    if (entry != shard.members.end() && (latest == nullptr || entry->second.epoch > latest->epoch))
      latest = &entry->second;
  }
  return latest;
}

Duration Roster::get_age(Instant now) const {
  Duration age{};
  for (const auto& [id, shard] : shards_) age = std::max(age, now - shard.request_time);
  return age;
}

}  // namespace nimbara::voice
