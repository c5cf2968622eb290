#include "tests/fuzz/targets/fuzz_target.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "core/check.h"
#include "storage/encoding.h"

namespace nimbara::fuzz {

std::string encode_input(const Input& input) {
  std::string bytes;
  for (const Step& step : input) {
    const auto byte_count = static_cast<std::uint16_t>(
        std::min<std::size_t>(step.payload.size(), std::numeric_limits<std::uint16_t>::max()));
    storage::append_integer(bytes, step.control);
    storage::append_integer(bytes, byte_count);
    bytes.append(step.payload, 0, byte_count);
  }
  return bytes;
}

Input decode_input(std::string_view bytes) {
  Input input;
  while (bytes.size() >= sizeof(std::uint8_t) + sizeof(std::uint16_t)) {
    const auto control = storage::take_integer<std::uint8_t>(bytes);
    const auto byte_count = storage::take_integer<std::uint16_t>(bytes);
    input.push_back({control, std::string(bytes.substr(0, byte_count))});
    bytes.remove_prefix(input.back().payload.size());
  }
  return input;
}

std::vector<Target> list_targets() {
  spdlog::set_level(spdlog::level::off);
  std::vector<Target> targets;
  for (const auto list_group :
       {list_client_protocol_targets, list_game_targets, list_level_targets, list_login_targets,
        list_operator_targets, list_raft_targets, list_shard_targets, list_storage_targets,
        list_text_targets, list_voice_targets, list_websocket_targets}) {
    std::ranges::move(list_group(), std::back_inserter(targets));
  }
  return targets;
}

Target get_target(std::string_view name) {
  const std::vector<Target> targets = list_targets();
  const auto target = std::ranges::find(targets, name, &Target::name);
  NIMBARA_CHECK(target != targets.end(), "no fuzz target has the name '{}'", name);
  return *target;
}

}  // namespace nimbara::fuzz
