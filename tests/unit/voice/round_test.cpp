#include "voice/server/round.h"

#include <gmock/gmock.h>

#include <random>

#include "tests/support/voice_roster.h"
#include "voice/server/delay_filter.h"

namespace nimbara::voice {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;
using Ids = std::multiset<std::uint64_t>;

proto::Speech make_speech(proto::VoiceMode mode = proto::VOICE_MODE_TALK,
                          const std::string& radio_channel = "", std::size_t byte_count = 60) {
  proto::Speech speech;
  speech.set_opus(std::string(byte_count, 'a'));
  speech.set_mode(mode);
  speech.set_radio_channel(radio_channel);
  return speech;
}

// Character 1 listens.
class RoundTest : public testing::Test {
 protected:
  // Returns the speaker of each frame that the listener gets.
  Ids run_round(bool is_full_search = true) {
    EXPECT_TRUE(roster_.apply_reply({}, make_roster_reply(members_), now_));
    round_.start_round(speakers_, roster_, now_);
    std::string bytes;
    round_.append_frames(listener_, *roster_.find_member(ObjectId{1}), is_full_search, bytes);
    now_ += 20ms;
    proto::FromVoice message;
    EXPECT_TRUE(message.ParseFromString(bytes));
    Ids ids;
    for (const proto::VoiceFrame& frame : message.frames()) ids.insert(frame.speaker());
    return ids;
  }

  Ids run_round_of_all(const proto::Speech& speech = make_speech(), bool is_full_search = true) {
    for (const auto& [id, member] : members_) speakers_.add_frame(ObjectId{id}, speech, now_);
    return run_round(is_full_search);
  }

  std::map<std::uint64_t, TestMember> members_{{1, {}}};
  Instant now_{1h};
  Roster roster_;
  SpeakerTable speakers_;
  Round round_;
  Listener listener_{ObjectId{1}};
};

TEST_F(RoundTest, RangesAreSpheresInOneInstance) {
  members_[2] = {.x_m = -14.9};
  members_[3] = {.x_m = 11, .z_m = 11};
  members_[4] = {.instance = 1};
  members_[5] = {.y_m = -150};
  members_[5].settings.set_talk_range_mm(151'000);
  members_[6].settings.set_talk_range_mm(0);
  members_[7].settings.set_is_muted(true);
  members_[8] = {};
  listener_.ignored_ids = {ObjectId{8}};
  EXPECT_THAT(run_round_of_all(), ElementsAre(2, 5));
}

TEST_F(RoundTest, ANearerSpeakerReplacesAnotherOnlyByAMargin) {
  for (std::uint64_t id = 2; id < 2 + max_nearby_speaker_count; ++id) members_[id] = {.x_m = 10};
  const Ids first_ids = run_round_of_all();
  EXPECT_THAT(first_ids, SizeIs(max_nearby_speaker_count));
  members_[50] = {.x_m = 8.5};
  EXPECT_EQ(run_round_of_all(), first_ids);
  members_[51] = {.x_m = 7.5};
  const Ids ids = run_round_of_all(make_speech(), /*is_full_search=*/false);
  EXPECT_THAT(ids,
              testing::AllOf(SizeIs(max_nearby_speaker_count), Contains(51), Not(Contains(50))));
  members_.erase(51);
  EXPECT_THAT(run_round_of_all(make_speech(), /*is_full_search=*/false), Contains(50));
}

TEST_F(RoundTest, MatchesAnExhaustiveSearchInAMovingCrowd) {
  std::mt19937 random(7);
  std::uniform_real_distribution<double> offset(-40, 40);
  for (int index = 0; index < 200; ++index) {
    for (std::uint64_t id = 1; id < (index % 2 == 0 ? 60U : 300U); ++id)
      members_[id] = {std::round(offset(random)), std::round(offset(random))};
    const Ids ids = run_round_of_all();
    std::size_t audible_count = 0;
    double farthest_heard = 0;
    double nearest_unheard = 15;
    for (const auto& [id, member] : members_) {
      const double distance =
          std::hypot(member.x_m - members_[1].x_m, member.y_m - members_[1].y_m);
      if (id == 1) continue;
      audible_count += distance < 15 ? 1 : 0;
      if (ids.contains(id)) farthest_heard = std::max(farthest_heard, distance);
      if (!ids.contains(id)) nearest_unheard = std::min(nearest_unheard, distance);
    }
    ASSERT_EQ(ids.size(), std::min(audible_count, max_nearby_speaker_count)) << index;
    ASSERT_LT(farthest_heard, 15) << index;
    ASSERT_GE(nearest_unheard + 1e-9, replacement_distance_ratio * farthest_heard) << index;
    if (index % 2 == 1) members_.erase(members_.find(60), members_.end());
  }
}

TEST_F(RoundTest, AWhisperDoesNotTravelWithAShoutOfTheSameRound) {
  members_[2] = {.x_m = 10};
  speakers_.add_frame(ObjectId{2}, make_speech(proto::VOICE_MODE_WHISPER), now_);
  speakers_.add_frame(ObjectId{2}, make_speech(proto::VOICE_MODE_SHOUT), now_);
  EXPECT_THAT(run_round(), IsEmpty());
}

TEST_F(RoundTest, RadioCarriesOnlyTheFramesThatNameIt) {
  members_[1].channels = {"radio:a"};
  members_[2] = {.x_m = 900, .channels = {"radio:a", "radio:b"}};
  for (const char* channel : {"", "radio:b", "radio:a"})
    speakers_.add_frame(ObjectId{2}, make_speech(proto::VOICE_MODE_TALK, channel), now_);
  EXPECT_THAT(run_round(), ElementsAre(2));
  EXPECT_THAT(run_round_of_all(), IsEmpty());
}

TEST_F(RoundTest, ACallAndTheEarliestSpeakersPrecedeOthersOnABusyChannel) {
  members_[1].channels = {"call:1", "radio"};
  const proto::Speech speech = make_speech(proto::VOICE_MODE_TALK, "radio");
  for (std::uint64_t id = 40; id > 20; --id) {
    members_[id] = {.x_m = 900, .channels = {"radio"}};
    run_round_of_all(speech);
  }
  members_[2] = {.x_m = 1, .channels = {"call:1", "radio"}};
  EXPECT_THAT(run_round_of_all(speech), ElementsAre(2, 34, 35, 36, 37, 38, 39, 40));
}

TEST_F(RoundTest, LimitsASpeakersFramesAndBytes) {
  members_[2] = members_[3] = {};
  Ids ids;
  for (int index = 0; index < 500; ++index) {
    for (int count = 0; count < 5; ++count) {
      speakers_.add_frame(ObjectId{2}, make_speech(proto::VOICE_MODE_TALK, "", 1), now_);
      speakers_.add_frame(ObjectId{3}, make_speech(proto::VOICE_MODE_TALK, "", 400), now_);
    }
    ids.merge(run_round());
  }
  EXPECT_NEAR(ids.count(2), 10.5 * max_frames_per_second, 2);
  EXPECT_NEAR(ids.count(3), 10.5 * max_opus_bytes_per_second / 400, 2);
}

TEST(RosterTest, TheHigherEpochDecidesBetweenShards) {
  Roster roster;
  const Instant now{1h};
  ASSERT_TRUE(
      roster.apply_reply(ShardId{1}, make_roster_reply({{5, {.x_m = -2, .epoch = 9}}}), now));
  ASSERT_TRUE(
      roster.apply_reply(ShardId{0}, make_roster_reply({{5, {.x_m = 1, .epoch = 8}}}), now + 1s));
  EXPECT_EQ(roster.find_member(ObjectId{5})->position.x, to_quanta(-2));
  roster.remove_expired_shards(now + roster_lifetime);
  EXPECT_EQ(roster.find_member(ObjectId{5})->position.x, to_quanta(1));

  proto::RosterReply reply = make_roster_reply({{6, {}}});
  reply.clear_members();
  EXPECT_FALSE(roster.apply_reply(ShardId{0}, reply, now + 2s));
  EXPECT_EQ(roster.find_member(ObjectId{5}), nullptr);
  EXPECT_EQ(roster.find_member(ObjectId{6}), nullptr);
}

TEST(DelayFilterTest, DropsABacklogAndAdaptsToASlowerRoute) {
  DelayFilter filter;
  std::uint32_t send_time_ms = UINT32_MAX - 100;
  Instant now{1h};
  ASSERT_TRUE(filter.accept_message(send_time_ms, now));
  now += 2s;
  int accepted_count = 0;
  for (int index = 0; index < 100; ++index)
    accepted_count += filter.accept_message(send_time_ms += 20, now) ? 1 : 0;
  EXPECT_THAT(accepted_count, testing::AllOf(testing::Ge(12), testing::Le(18)));

  now += 400ms;
  EXPECT_FALSE(filter.accept_message(send_time_ms += 20, now += 20ms));
  for (int index = 0; index < 150; ++index)
    std::ignore = filter.accept_message(send_time_ms += 20, now += 20ms);
  EXPECT_TRUE(filter.accept_message(send_time_ms += 20, now += 20ms));
}

}  // namespace
}  // namespace nimbara::voice
