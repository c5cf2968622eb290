#include "voice/server/player_link.h"

#include <fmt/core.h>

#include "core/check.h"
#include "protocol/codec/voice_limits.h"
#include "voice/format/roster_format.h"

namespace nimbara::voice {
namespace {

constexpr std::size_t max_request_byte_count = 4'096;
constexpr double max_messages_per_second = 200;
constexpr double message_burst = 1'000;  // A connection that has stalled delivers them together.
constexpr Duration acknowledgement_timeout = 15s;
// Positions change no faster. The listeners take turns, so that each round has a fifth of them.
constexpr int search_interval_round_count = 5;

}  // namespace

PlayerLink::PlayerLink(Environment& environment, ConnectionId connection)
    : environment_(environment),
      connection_(connection),
      deadline_(environment.get_time() + hello_timeout),
      message_limiter_(max_messages_per_second, message_burst, environment.get_time()) {}

PlayerLink::Receipt PlayerLink::handle_message(std::string_view bytes, proto::ToVoice& buffer,
                                               Instant now) {
  if (state_ == State::closed) return {};
  if (!message_limiter_.try_consume_unit(now)) {
    close_link(fmt::format("the client exceeds the limit of {} messages per second",
                           max_messages_per_second),
               /*is_final=*/false);
    return {};
  }
  if (bytes.size() > max_request_byte_count ||
      !buffer.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    close_link(fmt::format("a message of {} bytes is no ToVoice of at most {} bytes", bytes.size(),
                           max_request_byte_count),
               /*is_final=*/true);
    return {};
  }
  const bool is_stale = !delays_.accept_message(buffer.send_time_ms(), now);
  if (state_ == State::connected || buffer.has_hello()) {
    handle_hello(buffer);
    return {};
  }
  if (buffer.has_ignore_list()) handle_ignore_list(buffer.ignore_list());
  if (state_ != State::admitted) return {};
  const std::uint32_t advance = buffer.received_message_count() - acknowledged_message_count_;
  if (advance > 0 && advance <= sent_message_count_ - acknowledged_message_count_) {
    acknowledged_message_count_ += advance;
    deadline_ = now + acknowledgement_timeout;
  }
  if (!buffer.has_speech()) return {};
  buffer.mutable_speech()->DiscardUnknownFields();  // They would pass the limit of bytes.
  if (is_valid_speech(buffer.speech())) return {&buffer.speech(), is_stale};
  close_link(describe_invalid_speech(buffer.speech()), /*is_final=*/true);
  return {};
}

void PlayerLink::handle_hello(const proto::ToVoice& message) {
  if (state_ != State::connected || !message.has_hello())
    return close_link("the first message, and no other, must be a hello", /*is_final=*/true);
  const proto::ToVoice::Hello& hello = message.hello();
  if (hello.protocol_version() != voice_protocol_version) {
    return close_link(fmt::format("protocol_version is {}; expected {}", hello.protocol_version(),
                                  voice_protocol_version),
                      /*is_final=*/true);
  }
  state_ = State::identified;
  listener_.character = ObjectId{hello.character()};
  login_digest_ = compute_login_digest(listener_.character, hello.login_nonce());
}

void PlayerLink::handle_ignore_list(const proto::ToVoice::IgnoreList& list) {
  if (std::cmp_greater(list.characters_size(), max_ignored_character_count)) {
    return close_link(fmt::format("ignore_list has {} characters; the limit is {}",
                                  list.characters_size(), max_ignored_character_count),
                      /*is_final=*/true);
  }
  listener_.ignored_ids.clear();
  for (const std::uint64_t id : list.characters()) listener_.ignored_ids.push_back(ObjectId{id});
  std::ranges::sort(listener_.ignored_ids);
}

const Member* PlayerLink::check_login(const Roster& roster, Instant now) {
  if (state_ == State::closed) return nullptr;
  const Member* member =
      state_ == State::connected ? nullptr : roster.find_member(listener_.character);
  const bool has_login = member != nullptr && member->login_digest == login_digest_;
  if (has_login && state_ == State::identified) {
    state_ = State::admitted;
    deadline_ = now + acknowledgement_timeout;
  }
  if (has_login && now < deadline_) return member;
  // This server's roster may be at fault, so a client whose session lasts tries again.
  if (has_login) {
    close_link(fmt::format("the client has acknowledged nothing for {} s",
                           to_seconds(acknowledgement_timeout)),
               /*is_final=*/false);
  } else if (state_ == State::admitted || now >= deadline_) {
    close_link("the voice server knows no such login", /*is_final=*/false);
  }
  return nullptr;
}

std::size_t PlayerLink::send_round(Round& round, const Member& member,
                                   const std::vector<std::string>& server_addresses, Instant now) {
  NIMBARA_CHECK(state_ == State::admitted, "a round serves a link in state {}", to_number(state_));
  // A client can acknowledge what it has not read, so the queue is checked too.
  is_congested_ =
      sent_message_count_ - acknowledged_message_count_ >= max_unacknowledged_message_count ||
      environment_.get_queued_byte_count(connection_) > 0;
  if (is_congested_) return 0;
  std::string message;
  const bool is_full_search = now >= search_time_;
  if (is_full_search) {
    const int round_count =
        sent_state_ ? search_interval_round_count
                    : 1 + static_cast<int>(to_number(connection_) % search_interval_round_count);
    search_time_ = now + voice_frame_duration * round_count - voice_frame_duration / 2;
    append_changed_state(member, server_addresses, message);
  }
  const std::size_t frame_count = round.append_frames(listener_, member, is_full_search, message);
  if (message.empty() && now < heartbeat_time_) return 0;
  heartbeat_time_ = now + heartbeat_interval;
  ++sent_message_count_;
  environment_.send(connection_, std::move(message));
  return frame_count;
}

void PlayerLink::append_changed_state(const Member& member,
                                      const std::vector<std::string>& server_addresses,
                                      std::string& message) {
  if (sent_state_ && sent_state_->is_muted() == member.is_muted &&
      std::ranges::equal(sent_state_->channels(), member.channels) &&
      std::ranges::equal(sent_state_->server_addresses(), server_addresses)) {
    return;
  }
  proto::FromVoice change;
  proto::FromVoice::State& state = *change.mutable_state();
  state.set_is_muted(member.is_muted);
  state.mutable_channels()->Add(member.channels.begin(), member.channels.end());
  state.mutable_server_addresses()->Add(server_addresses.begin(), server_addresses.end());
  change.AppendToString(&message);
  sent_state_ = std::move(state);
}

void PlayerLink::close_link(const std::string& reason, bool is_final) {
  if (std::exchange(state_, State::closed) == State::closed) return;
  proto::FromVoice message;
  message.mutable_close()->set_reason(reason);
  message.mutable_close()->set_is_final(is_final);
  environment_.send(connection_, message.SerializeAsString());
  environment_.close(connection_);
}

}  // namespace nimbara::voice
