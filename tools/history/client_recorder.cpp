#include "tools/history/client_recorder.h"

#include <algorithm>
#include <boost/crc.hpp>

namespace nimbara::bench {
namespace {

constexpr std::size_t max_detailed_violation_count = 8;

std::uint32_t compute_fingerprint(const ObservedState& state) {
  std::uint64_t hash = state.public_state_hash;
  for (const std::uint64_t field :
       {static_cast<std::uint64_t>(state.position.x), static_cast<std::uint64_t>(state.position.y),
        static_cast<std::uint64_t>(state.position.z), std::uint64_t{to_number(state.instance)},
        state.last_move_sequence, state.last_action_sequence}) {
    hash = (hash ^ field) * 0x9E3779B97F4A7C15U;
  }
  return hash >> 32U;
}

}  // namespace

std::uint32_t hash_public_state(std::string_view bytes) {
  boost::crc_32_type crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

std::uint32_t hash_event_content(ObjectId actor, std::string_view name, std::string_view payload,
                                 std::string_view channel) {
  boost::crc_32_type crc;
  crc.process_bytes(&actor, sizeof actor);
  for (const std::string_view field : {name, payload, channel}) {
    const std::uint64_t size = field.size();
    crc.process_bytes(&size, sizeof size);
    crc.process_bytes(field.data(), field.size());
  }
  return crc.checksum();
}

void ClientRecorder::record_connection_event(ConnectionEvent event) {
  history_.connection_events.push_back(std::move(event));
}

void ClientRecorder::record_private_update(PrivateUpdate update) {
  history_.private_updates.push_back(std::move(update));
}

void ClientRecorder::record_received_bytes(Instant time, std::size_t byte_count) {
  auto& byte_counts = history_.downlink_bytes_per_second;
  if (byte_counts.empty()) history_.downlink_start_time = time;
  const std::size_t second = std::max(time - history_.downlink_start_time, Duration{}) / 1s;
  if (second >= byte_counts.size()) byte_counts.resize(second + 1);
  byte_counts[second] += byte_count;
}

void ClientRecorder::begin_frame(Instant time) {
  frame_time_ = time;
  if (history_.is_sampled) view_log_.write_frame(time);
}

void ClientRecorder::record_view_reset() {
  ++view_generation_;
  if (history_.is_sampled) view_log_.write_reset();
}

void ClientRecorder::record_view_update(const ObservedState& state, std::uint32_t hint) {
  const LastUpdate update{
      state.id, state.tick, compute_fingerprint(state), view_generation_, state.public_state_hash,
      true};
  const std::uint32_t number = get_object_number(state.id, hint);
  LastUpdate& previous = last_updates_[number];
  const bool is_unchanged_entry = previous.view_generation != view_generation_ &&
                                  previous.tick == update.tick &&
                                  previous.fingerprint == update.fingerprint;
  if (previous.is_recorded && update.tick <= previous.tick && !is_unchanged_entry) {
    record_violation(state.id, previous.tick, state.tick);
  }
  previous = update;
  ++history_.view_update_count;
  if (state.id == history_.character) history_.own_updates.push_back({frame_time_, state});
  if (history_.is_sampled) view_log_.write_update(state, number);
}

void ClientRecorder::record_last_state(const ObservedState& state) {
  const auto entry = numbers_by_id_.find(state.id);
  if (entry == numbers_by_id_.end()) return;
  last_updates_[entry->second].tick = state.tick;
  last_updates_[entry->second].fingerprint = compute_fingerprint(state);
}

void ClientRecorder::record_violation(ObjectId id, Tick previous_tick, Tick tick) {
  if (++history_.tick_order_violation_count > max_detailed_violation_count) return;
  history_.tick_order_violations.push_back({frame_time_, id, previous_tick, tick});
}

std::uint32_t ClientRecorder::get_public_state_hash(ObjectId id, std::uint32_t hint) {
  return last_updates_[get_object_number(id, hint)].public_state_hash;
}

inline std::uint32_t ClientRecorder::get_object_number(ObjectId id, std::uint32_t hint) {
  if (id == history_.character && character_number_) return *character_number_;
  if (hint < numbers_by_hint_.size() && last_updates_[numbers_by_hint_[hint]].id == id) {
    return numbers_by_hint_[hint];
  }
  const auto [entry, is_new] = numbers_by_id_.try_emplace(id, last_updates_.size());
  if (is_new) last_updates_.push_back({id});
  if (id == history_.character) character_number_ = entry->second;
  if (hint >= numbers_by_hint_.size()) numbers_by_hint_.resize(hint + 1);
  return numbers_by_hint_[hint] = entry->second;
}

void ClientRecorder::record_view_removal(ObjectId id) {
  if (const auto entry = numbers_by_id_.find(id); entry != numbers_by_id_.end()) {
    last_updates_[entry->second].view_generation = 0;
  }
  if (history_.is_sampled) view_log_.write_removal(id);
}

void ClientRecorder::prefetch_state() const {
  const auto prefetch_end = [](const auto& elements) {
    if (!elements.empty()) __builtin_prefetch(&elements.back() + 1, 1);
  };
  prefetch_end(history_.moves);
  prefetch_end(history_.own_updates);
  prefetch_end(history_.frame_timings);
  prefetch_end(history_.downlink_bytes_per_second);
  if (character_number_) __builtin_prefetch(&last_updates_[*character_number_], 1);
}

ClientHistory ClientRecorder::take_history() && {
  history_.view_chunks = std::move(view_log_).take_chunks();
  return std::move(history_);
}

}  // namespace nimbara::bench
