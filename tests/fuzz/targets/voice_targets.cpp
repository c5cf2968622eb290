// The messages of players to a voice server, and the roster that a leader sends to it.
#include "core/check.h"
#include "core/limits.h"
#include "protocol/codec/voice_limits.h"
#include "tests/fuzz/targets/fuzz_target.h"
#include "tests/support/voice_roster.h"
#include "voice/server/player_link.h"

namespace nimbara::fuzz {
namespace {

// Character 3 is out of everyone's range, and in no channel.
const std::map<std::uint64_t, voice::TestMember> voice_members{
    {1, {.channels = {"radio"}}}, {2, {.x_m = 10, .channels = {"radio"}}}, {3, {.x_m = 500}}};

class VoiceEnvironment final : public Environment {
 public:
  Instant get_time() override { return now; }
  WallTime get_wall_time() override { return {}; }
  std::uint64_t draw_random_number() override { return 0; }
  ConnectionId dial(const std::string& /*address*/) override { std::abort(); }
  void send(ConnectionId /*connection*/, std::string bytes) override {
    NIMBARA_CHECK(bytes.size() <= max_client_message_byte_count && message.ParseFromString(bytes),
                  "a FromVoice of {} bytes is invalid", bytes.size());
  }
  void close(ConnectionId /*connection*/) override { has_closed = true; }
  std::size_t get_queued_byte_count(ConnectionId /*connection*/) override { return 0; }
  void run_in_background(WorkQueue /*queue*/, std::function<void()> /*work*/,
                         std::function<void()> /*completion*/) override {
    std::abort();
  }
  void consume_cpu(Duration /*duration*/) override {}

  Instant now{1h};
  proto::FromVoice message;  // The latest one.
  bool has_closed = false;
};

// The low 2 bits of `control` select the connection, and the others are the rounds that follow.
bool run_voice_messages(const Input& input) {
  VoiceEnvironment environment;
  voice::Roster roster;
  std::ignore = roster.apply_reply({}, voice::make_roster_reply(voice_members), environment.now);
  voice::SpeakerTable speakers;
  voice::Round round;
  std::map<int, voice::PlayerLink> links;
  proto::ToVoice buffer;
  for (const Step& step : input) {
    const int number = step.control % 4;
    voice::PlayerLink& sender =
        links.try_emplace(number, environment, ConnectionId{number + 1U}).first->second;
    if (const auto* speech = sender.handle_message(step.payload, buffer, environment.now).speech) {
      NIMBARA_CHECK(
          roster.find_member(sender.get_character()) != nullptr && is_valid_speech(*speech),
          "a frame of character {} has passed", to_number(sender.get_character()));
      speakers.add_frame(sender.get_character(), *speech, environment.now);
    }
    for (int count = 0; count < step.control / 4; ++count) {
      round.start_round(speakers, roster, environment.now += voice_frame_duration);
      for (auto& [key, link] : links) {
        const voice::Member* member = link.check_login(roster, environment.now);
        if (member == nullptr || link.send_round(round, *member, {}, environment.now) == 0)
          continue;
        for (const proto::VoiceFrame& frame : environment.message.frames()) {
          NIMBARA_CHECK(frame.speaker() + to_number(link.get_character()) == 3,
                        "character {} hears {}", to_number(link.get_character()), frame.speaker());
        }
      }
    }
  }
  return !environment.has_closed;
}

std::vector<Input> make_voice_message_seeds() {
  Input input;
  for (const std::uint8_t character : {1, 2, 3}) {
    proto::ToVoice message;
    message.mutable_hello()->set_protocol_version(voice_protocol_version);
    message.mutable_hello()->set_character(character);
    message.mutable_hello()->set_login_nonce(character);
    const auto control = static_cast<std::uint8_t>(4 + character);
    input.push_back({control, message.SerializeAsString()});
    message.mutable_speech()->set_opus("audio");
    message.mutable_speech()->set_radio_channel("radio");
    message.set_received_message_count(1);
    input.push_back({control, message.SerializeAsString()});
    message.mutable_ignore_list()->add_characters(3);
    input.push_back({control, message.SerializeAsString()});
  }
  return {input};
}

// `control` selects the shard. Character 1 then shouts.
bool run_roster_replies(const Input& input) {
  const Instant now{1h};
  voice::Roster roster;
  return std::ranges::all_of(input, [&](const Step& step) {
    proto::RosterReply reply;
    const bool is_valid = reply.ParseFromString(step.payload) &&
                          roster.apply_reply(ShardId{step.control % 2U}, reply, now);
    proto::Speech speech;
    speech.set_mode(proto::VOICE_MODE_SHOUT);
    voice::SpeakerTable speakers;
    speakers.add_frame(ObjectId{1}, speech, now);
    voice::Round().start_round(speakers, roster, now);
    return is_valid;
  });
}

std::vector<Input> make_roster_reply_seeds() {
  return {{{0, voice::make_roster_reply(voice_members).SerializeAsString()}}};
}

}  // namespace

std::vector<Target> list_voice_targets() {
  return {
      {"voice_player", proto::ToVoice::descriptor(), run_voice_messages, make_voice_message_seeds},
      {"voice_roster", proto::RosterReply::descriptor(), run_roster_replies,
       make_roster_reply_seeds}};
}

}  // namespace nimbara::fuzz
