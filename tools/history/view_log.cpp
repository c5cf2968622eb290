#include "tools/history/view_log.h"

#include <algorithm>
#include <array>
#include <stdexcept>

#include "protocol/codec/varint.h"

namespace nimbara::bench {
namespace {

enum EventCode : std::uint8_t {
  frame_code,
  reset_code,
  removal_code,
  declaration_code,
  position_update_code,
  move_update_code,
  full_update_code,
};

constexpr unsigned code_bit_count = 3;
constexpr std::size_t max_event_byte_count = 96;
constexpr std::size_t min_chunk_byte_count = 1024;
constexpr std::size_t max_chunk_byte_count = std::size_t{256} * 1024;

EventCode choose_update_code(const ObservedState& state, const ObservedState& previous) {
  if (state.position.z != previous.position.z || state.instance != previous.instance ||
      state.last_action_sequence != previous.last_action_sequence ||
      state.public_state_hash != previous.public_state_hash) {
    return full_update_code;
  }
  return state.last_move_sequence != previous.last_move_sequence ? move_update_code
                                                                 : position_update_code;
}

class EventBuilder {
 public:
  EventBuilder(std::uint32_t object_number, EventCode code) {
    write_number(std::uint64_t{object_number} << code_bit_count | code);
  }

  void write_number(std::uint64_t value) {
    byte_count_ = write_varint(value, bytes_.data() + byte_count_) - bytes_.data();
  }
  void write_difference(std::uint64_t value, std::uint64_t previous) {
    const std::uint64_t difference = value - previous;
    write_number((difference << 1U) ^ (0 - (difference >> 63U)));
  }
  [[nodiscard]] std::string_view get_bytes() const { return {bytes_.data(), byte_count_}; }

 private:
  std::size_t byte_count_ = 0;
  std::array<char, max_event_byte_count> bytes_;
};

}  // namespace

void ViewLogWriter::write_frame(Instant time) {
  EventBuilder event(0, frame_code);
  event.write_difference(time.time_since_epoch().count(), frame_time_.time_since_epoch().count());
  append_event(event.get_bytes());
  frame_time_ = time;
}

void ViewLogWriter::write_reset() { append_event(EventBuilder(0, reset_code).get_bytes()); }

void ViewLogWriter::write_removal(ObjectId id) {
  append_event(EventBuilder(declare_object(id), removal_code).get_bytes());
}

void ViewLogWriter::write_update(const ObservedState& state, std::uint32_t number_hint) {
  const bool is_hint_right = number_hint < states_.size() && states_[number_hint].id == state.id;
  const std::uint32_t object_number = is_hint_right ? number_hint : declare_object(state.id);
  ObservedState& previous = states_[object_number];
  const EventCode code = choose_update_code(state, previous);
  EventBuilder event(object_number, code);
  event.write_difference(to_number(state.tick), to_number(previous.tick));
  event.write_difference(state.position.x, previous.position.x);
  event.write_difference(state.position.y, previous.position.y);
  if (code >= move_update_code) {
    event.write_difference(state.last_move_sequence, previous.last_move_sequence);
  }
  if (code == full_update_code) {
    event.write_difference(state.position.z, previous.position.z);
    event.write_difference(to_number(state.instance), to_number(previous.instance));
    event.write_difference(state.last_action_sequence, previous.last_action_sequence);
    event.write_difference(state.public_state_hash, previous.public_state_hash);
  }
  append_event(event.get_bytes());
  previous = state;
}

std::uint32_t ViewLogWriter::declare_object(ObjectId id) {
  const auto [entry, is_new] = object_numbers_.try_emplace(id, states_.size());
  if (is_new) {
    states_.push_back({.id = id});
    EventBuilder event(0, declaration_code);
    event.write_number(to_number(id));
    append_event(event.get_bytes());
  }
  return entry->second;
}

void ViewLogWriter::append_event(std::string_view bytes) {
  if (chunks_.empty() || chunks_.back().size() + bytes.size() > chunks_.back().capacity()) {
    const std::size_t previous_capacity = chunks_.empty() ? 0 : chunks_.back().capacity();
    chunks_.emplace_back().reserve(
        std::clamp(2 * previous_capacity, min_chunk_byte_count, max_chunk_byte_count));
  }
  chunks_.back() += bytes;
}

std::uint64_t ViewLogReader::read_number() {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64 && !unread_bytes_.empty(); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(unread_bytes_.front());
    unread_bytes_.remove_prefix(1);
    value |= std::uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  throw std::runtime_error("view log has a truncated or overlong varint");
}

template <typename Field>
void ViewLogReader::add_difference(Field& field) {
  const std::uint64_t zigzag = read_number();
  const std::uint64_t difference = (zigzag >> 1U) ^ (0 - (zigzag & 1U));
  field = static_cast<Field>(static_cast<std::uint64_t>(field) + difference);
}

std::optional<ViewEvent> ViewLogReader::read_event() {
  using Type = ViewEvent::Type;
  while (!unread_bytes_.empty() || !chunks_.empty()) {
    if (unread_bytes_.empty()) {
      unread_bytes_ = chunks_.front();
      chunks_ = chunks_.subspan(1);
      continue;
    }
    const std::uint64_t head = read_number();
    const std::uint64_t code = head & ((1U << code_bit_count) - 1);
    const std::uint64_t object_number = head >> code_bit_count;
    if (code == declaration_code) {
      states_.push_back({.id = ObjectId{read_number()}});
      continue;
    }
    if (code == reset_code) return ViewEvent{Type::reset, frame_time_};
    if (code == frame_code) {
      Duration::rep time_ns = frame_time_.time_since_epoch().count();
      add_difference(time_ns);
      frame_time_ = Instant{Duration{time_ns}};
      return ViewEvent{Type::frame, frame_time_};
    }
    if (code > full_update_code || object_number >= states_.size()) {
      throw std::runtime_error("view log has an unknown event code or an undeclared object");
    }
    ObservedState& state = states_[object_number];
    if (code >= position_update_code) {
      add_difference(state.tick);
      add_difference(state.position.x);
      add_difference(state.position.y);
    }
    if (code >= move_update_code) add_difference(state.last_move_sequence);
    if (code == full_update_code) {
      add_difference(state.position.z);
      add_difference(state.instance);
      add_difference(state.last_action_sequence);
      add_difference(state.public_state_hash);
    }
    return ViewEvent{code == removal_code ? Type::removal : Type::update, frame_time_,
                     static_cast<std::uint32_t>(object_number), &state};
  }
  return std::nullopt;
}

}  // namespace nimbara::bench
