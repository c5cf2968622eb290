// The format of Inputs.moves, which the leader routes without decoding. Each move is a sequence of
// varints:
//   character, the byte count of the rest,
//   login_epoch, sequence, has_jump << 33 | heading << 1 | has_posture, velocity x, y, z (zigzag),
//   jump_sequence, if any,
//   the posture of protocol/codec/posture.h, if any,
//   and for a pose report: instance, position x, y, z (zigzag), and reposition_count, if any.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "core/ids.h"
#include "core/time.h"
#include "protocol/codec/varint.h"
#include "protocol/peer.pb.h"

namespace nimbara {

// The Input.Move.heading of a move that keeps the saved heading. Every other is below it.
inline constexpr std::uint32_t unchanged_heading = 65'536;

struct PackedMove {
  ObjectId character{};
  std::string_view fields;  // From login_epoch on.
  std::string_view bytes;   // The whole move.
};

void append_packed_move(ObjectId character, std::uint64_t login_epoch,
                        const proto::Input::Move& move, std::string& moves);

// Removes the first move from `moves`. Returns nothing if `moves` is empty or that move truncated.
[[nodiscard]] inline std::optional<PackedMove> take_packed_move(std::string_view& moves) {
  VarintReader reader(moves);
  const ObjectId character{reader.read_varint()};
  const std::string_view fields = reader.read_bytes(reader.read_varint());
  if (reader.has_failed()) return std::nullopt;
  const std::string_view bytes = moves.substr(0, moves.size() - reader.get_remaining_byte_count());
  moves.remove_prefix(bytes.size());
  return PackedMove{character, fields, bytes};
}

// Calls `visit` for each well-formed packed move, and then for the elements of inputs.inputs. It
// may move from its argument.
void visit_inputs(proto::Inputs inputs, const std::function<void(proto::Input&)>& visit);

// Moves take effect only at a step, so a sender collects them. Returns when it sends those that it
// has had since `now`. With a quarter of the time left, a late wake-up makes few miss `deadline`.
[[nodiscard]] inline Instant get_move_send_time(Instant now, Instant deadline) {
  constexpr Duration min_wait_duration = 500us;
  const Duration wait_duration = (deadline - now) * 3 / 4;
  return wait_duration < min_wait_duration ? now : now + wait_duration;
}

}  // namespace nimbara
