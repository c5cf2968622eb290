// A player's connection to a voice server: its authentication, limits and flow control.
#pragma once

#include "core/process.h"
#include "voice/server/delay_filter.h"
#include "voice/server/round.h"

namespace nimbara::voice {

inline constexpr Duration hello_timeout = 3s;  // From the connection until the roster confirms it.
inline constexpr Duration heartbeat_interval = 200ms;
// With this many, a listener gets no further message. It bounds the audio in socket buffers to
// 0.6 s, and allows a round trip of 0.4 s.
inline constexpr std::uint32_t max_unacknowledged_message_count = 30;

class PlayerLink {
 public:
  enum class State : std::uint8_t {
    connected,
    identified,  // It has sent a hello, which the roster has yet to confirm. Audio is ignored.
    admitted,
    closed,
  };
  struct Receipt {
    const proto::Speech* speech = nullptr;  // Null unless an admitted player has sent a frame.
    bool is_stale = false;
  };

  PlayerLink(Environment& environment, ConnectionId connection);

  // The result refers to `buffer`.
  [[nodiscard]] Receipt handle_message(std::string_view bytes, proto::ToVoice& buffer, Instant now);
  // Admits the player, or closes the link after a logout or a timeout. Returns the member of an
  // admitted player.
  const Member* check_login(const Roster& roster, Instant now);
  // Sends at most one message. Returns the number of its frames.
  std::size_t send_round(Round& round, const Member& member,
                         const std::vector<std::string>& server_addresses, Instant now);
  void close_link(const std::string& reason, bool is_final);

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] ObjectId get_character() const { return listener_.character; }
  [[nodiscard]] bool is_congested() const { return is_congested_; }

 private:
  void handle_hello(const proto::ToVoice& message);
  void handle_ignore_list(const proto::ToVoice::IgnoreList& list);
  void append_changed_state(const Member& member, const std::vector<std::string>& server_addresses,
                            std::string& message);

  Environment& environment_;
  ConnectionId connection_;
  State state_ = State::connected;
  Instant deadline_;  // For the admission, and then for the next acknowledgement.
  RateLimiter message_limiter_;
  DelayFilter delays_;
  std::uint64_t login_digest_ = 0;
  Listener listener_;
  Instant search_time_;  // The next full search, and check of the state.
  Instant heartbeat_time_;
  std::uint32_t sent_message_count_ = 0;
  std::uint32_t acknowledged_message_count_ = 0;
  bool is_congested_ = false;
  std::optional<proto::FromVoice::State> sent_state_;
};

}  // namespace nimbara::voice
