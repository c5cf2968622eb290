#include "monitoring/timing_recorder.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <numeric>
#include <utility>

#include "monitoring/cpu_ticks.h"
#include "net/credentials.h"
#include "protocol/codec/message_fingerprint.h"
#include "protocol/codec/packed_moves.h"

namespace nimbara {
namespace {

constexpr Duration write_interval = 233ms;    // Not a multiple of the tick.
constexpr int writes_per_counter_sample = 4;  // A sample makes a system call for each socket.
constexpr std::uint64_t sampling_divisor = 16;
// While the file blocks, further entries are dropped.
constexpr std::size_t max_queued_byte_count = std::size_t{16} << 20U;
constexpr char inputs_tag = proto::FromReplica::kInputsFieldNumber << 3U | 2U;

// Returns 0 for an empty message.
int read_first_field_number(std::string_view message) {
  google::protobuf::io::CodedInputStream stream(
      reinterpret_cast<const std::uint8_t*>(message.data()), static_cast<int>(message.size()));
  return static_cast<int>(stream.ReadTag() >> 3U);
}

// Replicas of one shard exchange Raft's messages and link probes, which both count as "raft".
std::string_view get_message_type(Role sender, Role receiver, int field_number) {
  if (sender == Role::replica && receiver == Role::replica) {
    const bool is_between_shards = field_number == proto::ToReplica::kShardMessageFieldNumber ||
                                   field_number == proto::FromReplica::kShardMessageFieldNumber;
    return is_between_shards ? "shard_message" : "raft";
  }
  const auto* envelope =
      receiver == Role::replica ? proto::ToReplica::descriptor() : proto::FromReplica::descriptor();
  const auto* field = envelope->FindFieldByNumber(field_number);
  return field == nullptr ? std::string_view("unknown") : field->name();
}

}  // namespace

TimingRecorder::TimingRecorder(const std::filesystem::path& file, Role role)
    : role_(role), file_(file, std::ios::app) {
  if (!file_) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + file.string());
  }
  // A killed predecessor may have left a partial line, which this suffix invalidates.
  file_ << "#\n";
  thread_ = std::jthread(std::bind_front(&TimingRecorder::write_periodically, this));
}

void TimingRecorder::observe_timer(Duration lateness) {
  queue_entry({"timer", static_cast<std::uint64_t>(to_microseconds(lateness))});
}

void TimingRecorder::observe_peer_message(Role sender, std::string_view message) {
  {
    const std::scoped_lock lock(mutex_);
    MessageTotals& totals = received_messages_[{sender, read_first_field_number(message)}];
    ++totals.message_count;
    totals.byte_count += message.size();
  }
  if (role_ != Role::simulation || !message.starts_with(inputs_tag)) return;
  queue_entry({.peer_message = std::string(message)});
}

void TimingRecorder::observe_player_send(std::string_view message) {
  const std::uint64_t fingerprint = compute_message_fingerprint(message);
  if (fingerprint % sampling_divisor == 0) queue_entry({"message", fingerprint});
}

void TimingRecorder::observe_stage(std::string_view name, std::uint64_t slot, Duration duration) {
  const auto duration_us = static_cast<std::uint64_t>(to_microseconds(std::max(duration, {})));
  queue_entry({.type = "stage:", .first_number = duration_us, .second_number = slot, .name = name});
}

void TimingRecorder::queue_entry(Entry entry) {
  const std::scoped_lock lock(mutex_);
  if (queued_byte_count_ > max_queued_byte_count) return;
  queued_byte_count_ += sizeof entry + entry.peer_message.size();
  entries_.push_back(std::move(entry));
}

void TimingRecorder::write_periodically(const std::stop_token& stop_token) {
  std::condition_variable_any stop_condition;
  CpuTicks previous_ticks = read_cpu_ticks();
  int write_count = 0;
  for (bool is_last_write = false; !is_last_write;) {
    std::unique_lock lock(mutex_);
    is_last_write = stop_condition.wait_for(lock, stop_token, write_interval,
                                            [&] { return stop_token.stop_requested(); });
    const std::vector<Entry> entries = std::exchange(entries_, {});
    queued_byte_count_ = 0;
    lock.unlock();
    for (const Entry& entry : entries) entry.type.empty() ? write_inputs(entry) : write_line(entry);
    const CpuTicks ticks = read_cpu_ticks();
    if (ticks.total_count > previous_ticks.total_count) {
      write_line({"steal", ticks.stolen_count - previous_ticks.stolen_count,
                  ticks.total_count - previous_ticks.total_count});
      // The count of iowait can decrease.
      write_line({"idle", ticks.idle_count - std::min(previous_ticks.idle_count, ticks.idle_count),
                  ticks.total_count - previous_ticks.total_count});
    }
    previous_ticks = ticks;
    if (++write_count % writes_per_counter_sample == 0 || is_last_write) write_counters();
    file_.flush();
  }
}

void TimingRecorder::write_inputs(const Entry& entry) {
  proto::FromReplica message;
  if (!message.ParseFromString(entry.peer_message)) return;
  visit_inputs(std::move(*message.mutable_inputs()), [&](const proto::Input& input) {
    if (input.has_action()) {
      write_line({"action", input.character(), input.action().sequence(), entry.time});
    } else if (input.has_move() &&
               (input.character() + input.move().sequence()) % sampling_divisor == 0) {
      write_line({"move", input.character(), input.move().sequence(), entry.time});
    }
  });
}

void TimingRecorder::write_counters() {
  std::unique_lock lock(mutex_);
  const MessageTable messages = std::exchange(received_messages_, {});
  lock.unlock();
  for (const auto& [key, totals] : messages) {
    const auto [sender, field_number] = key;
    write_line({fmt::format("received:{}:{}", net::get_role_name(sender),
                            get_message_type(sender, role_, field_number)),
                totals.message_count, totals.byte_count});
  }
  for (const auto& [name, increase] : counters_.take_increases())
    write_line({.type = "count:", .first_number = increase, .name = name});
}

void TimingRecorder::write_line(const Entry& entry) {
  file_ << fmt::format("{}{} {} {} {}\n", entry.type, entry.name,
                       to_microseconds(entry.time.time_since_epoch() + wall_clock_offset_),
                       entry.first_number, entry.second_number);
}

}  // namespace nimbara
