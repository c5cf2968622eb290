// The fuzz targets and their input format. docs/internals/testing.md explains how to run them.
#pragma once

#include <google/protobuf/descriptor.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace nimbara::fuzz {

// One message or file for a decoder. Each target defines the meaning of `control`.
struct Step {
  std::uint8_t control = 0;
  std::string payload;
  bool operator==(const Step&) const = default;
};
using Input = std::vector<Step>;

// Each step is `control`, the payload size as 2 little-endian bytes, and the payload.
[[nodiscard]] std::string encode_input(const Input& input);
// Accepts any bytes: the last payload may be shorter than it declares.
[[nodiscard]] Input decode_input(std::string_view bytes);

struct Target {
  std::string name;
  // The type of the payloads, which guides their mutation; null unless they are Protobuf.
  const google::protobuf::Descriptor* payload_type = nullptr;
  // Aborts on a defect. Returns whether the product accepted the input as valid.
  bool (*run_input)(const Input&) = nullptr;
  // The initial corpus. run_input accepts every element.
  std::vector<Input> (*make_seeds)() = nullptr;
};

[[nodiscard]] std::vector<Target> list_targets();
// Aborts if no target has the name.
[[nodiscard]] Target get_target(std::string_view name);

[[nodiscard]] std::vector<Target> list_client_protocol_targets();
[[nodiscard]] std::vector<Target> list_game_targets();
[[nodiscard]] std::vector<Target> list_level_targets();
[[nodiscard]] std::vector<Target> list_login_targets();
[[nodiscard]] std::vector<Target> list_operator_targets();
[[nodiscard]] std::vector<Target> list_raft_targets();
[[nodiscard]] std::vector<Target> list_shard_targets();
[[nodiscard]] std::vector<Target> list_storage_targets();
[[nodiscard]] std::vector<Target> list_text_targets();
[[nodiscard]] std::vector<Target> list_voice_targets();
[[nodiscard]] std::vector<Target> list_websocket_targets();

}  // namespace nimbara::fuzz
