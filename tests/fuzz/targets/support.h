// What several fuzz targets share.
#pragma once

#include <array>
#include <set>

#include "tests/fuzz/targets/fuzz_target.h"
#include "tests/support/inline_stage_host.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara::fuzz {

// `text` is a Message in Protobuf text format.
template <typename Message>
[[nodiscard]] Step make_step(std::uint8_t control, const std::string& text) {
  return {control, parse_text<Message>(text).SerializeAsString()};
}

// The two highest bits of `control` select the time that passes after a step.
inline constexpr std::uint8_t short_delay_bits = 0x40;
[[nodiscard]] inline Duration get_delay(const Step& step) {
  constexpr std::array<Duration, 4> delays{1ms, 60ms, 500ms, 2100ms};
  return delays[step.control >> 6U];
}

// Discards what is sent. Connection ids count from 1.
class NullEnvironment final : public InlineStageHost {
 public:
  Instant get_time() override { return now; }
  WallTime get_wall_time() override { return WallTime{42s}; }
  std::uint64_t draw_random_number() override { return 1; }
  ConnectionId dial(const std::string& /*address*/) override {
    return dialled_connections.emplace_back(ConnectionId{dialled_connections.size() + 1});
  }
  void send(ConnectionId /*connection*/, std::string /*message*/) override {}
  void close(ConnectionId connection) override { closed_connections.insert(connection); }
  std::size_t get_queued_byte_count(ConnectionId /*connection*/) override { return 0; }
  void run_in_background(WorkQueue /*queue*/, std::function<void()> work,
                         std::function<void()> completion) override {
    work();
    completion();
  }
  void consume_cpu(Duration duration) override { now += duration; }

  Instant now{1h};
  std::vector<ConnectionId> dialled_connections;
  std::set<ConnectionId> closed_connections;
};

[[nodiscard]] std::string encode_base64_url(std::string_view bytes);

// The world of AuthorityTest, with a message in transit.
[[nodiscard]] const proto::ShardState& get_example_state();

// The checkpoint of a shard with a neighbour: sealed, imported and packed dormant groups.
[[nodiscard]] proto::ShardState make_district_state();

// Leads `authority` with a ShardService, and sends it one request of each type from each role.
void serve_example_requests(Authority& authority);

}  // namespace nimbara::fuzz
