// The view events of a sampled client, packed to about 8 bytes per update.
//
// A log is a list of chunks, and no event spans two. Integers are LEB128 varints, and differences
// are zigzag. Objects get consecutive numbers from 0 in the order of their first event. An event
// starts with (object number << 3 | code):
//
//   0 frame:       difference from the previous frame's time in nanoseconds (the first from 0)
//   1 reset
//   2 removal
//   3 declaration: the id of the next object number
//   4 update:      differences of tick, x and y from the object's previous update
//   5 update:      as 4, then the difference of last_move_sequence
//   6 update:      as 5, then differences of z, instance, last_action_sequence, public_state_hash
#pragma once

#include <span>

#include "core/containers.h"
#include "tools/history/history.h"

namespace nimbara::bench {

class ViewLogWriter {
 public:
  void write_frame(Instant time);
  void write_reset();
  void write_removal(ObjectId id);
  // `number_hint` saves a hash lookup if it is the number of objects that first occurred earlier.
  void write_update(const ObservedState& state, std::uint32_t number_hint = 0);
  [[gnu::always_inline]] void prefetch_object(std::uint32_t number_hint) const {
    if (number_hint >= states_.size()) return;
    __builtin_prefetch(&states_[number_hint].id, 1);
    __builtin_prefetch(&states_[number_hint].public_state_hash, 1);
  }
  [[nodiscard]] std::vector<std::string> take_chunks() && { return std::move(chunks_); }

 private:
  std::uint32_t declare_object(ObjectId id);
  void append_event(std::string_view bytes);

  std::vector<std::string> chunks_;
  HashMap<ObjectId, std::uint32_t> object_numbers_;
  std::deque<ObservedState> states_;
  Instant frame_time_;
};

struct ViewEvent {
  enum class Type : std::uint8_t { frame, reset, removal, update };
  Type type = Type::frame;
  Instant time;  // The time of the current frame.
  // For a removal or an update. `state` is valid until the next read_event.
  std::uint32_t object_number = 0;
  const ObservedState* state = nullptr;
};

class ViewLogReader {
 public:
  explicit ViewLogReader(std::span<const std::string> chunks) : chunks_(chunks) {}

  // Returns nothing at the end. Throws std::runtime_error if the log is malformed.
  [[nodiscard]] std::optional<ViewEvent> read_event();
  // Returns the latest state of each object that has occurred.
  [[nodiscard]] const std::vector<ObservedState>& get_states() const { return states_; }

 private:
  std::uint64_t read_number();
  template <typename Field>
  void add_difference(Field& field);

  std::span<const std::string> chunks_;
  std::string_view unread_bytes_;
  std::vector<ObservedState> states_;
  Instant frame_time_;
};

}  // namespace nimbara::bench
