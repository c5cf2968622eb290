// A history file is the text of `file_header`, then the fields that visit_fields lists, in order.
// A number is a varint of its two's complement; a string or a container starts with its size.
#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>

#include <fstream>

#include "tools/history/history.h"

namespace nimbara::bench {
namespace {

constexpr std::string_view file_header = "nimbara history 4\n";

template <typename Value, typename Type>
concept Is = std::same_as<std::remove_const_t<Value>, Type>;

// Calls `visit` with the fields of a struct, for reading and for writing.
template <typename Value, typename Visitor>
void visit_fields(Value& value, Visitor visit) {
  if constexpr (Is<Value, Vector3>) {
    visit(value.x, value.y, value.z);
  } else if constexpr (Is<Value, MoveInput>) {
    visit(value.sequence, value.scheduled_time, value.send_time, value.velocity_mm_per_s,
          value.send_duration);
  } else if constexpr (Is<Value, ActionInput>) {
    visit(value.sequence, value.scheduled_time, value.send_time, value.action,
          value.is_intended_invalid, value.burst_number, value.send_duration);
  } else if constexpr (Is<Value, ReceivedResult>) {
    visit(value.sequence, value.time, value.code, value.created_object);
  } else if constexpr (Is<Value, ConnectionEvent>) {
    visit(value.type, value.time, value.gateway_index, value.login_epoch, value.detail);
  } else if constexpr (Is<Value, ObservedState>) {
    visit(value.id, value.tick, value.instance, value.position, value.last_move_sequence,
          value.last_action_sequence, value.public_state_hash);
  } else if constexpr (Is<Value, OwnUpdate>) {
    visit(value.time, value.state);
  } else if constexpr (Is<Value, PrivateUpdate>) {
    visit(value.time, value.balance, value.items, value.tick, value.is_incomplete);
  } else if constexpr (Is<Value, FrameTiming>) {
    visit(value.time, value.stamp_lag, value.decode_lag, value.message_fingerprint);
  } else if constexpr (Is<Value, TickOrderViolation>) {
    visit(value.time, value.id, value.previous_tick, value.tick);
  } else if constexpr (Is<Value, ReceivedEvent>) {
    visit(value.time, value.shard, value.index, value.position, value.content_hash);
  } else if constexpr (Is<Value, Impairment>) {
    visit(value.max_uplink_delay, value.max_downlink_delay, value.downlink_limit_bytes_per_s,
          value.duration);
  } else if constexpr (Is<Value, ClientHistory>) {
    visit(value.character, value.cohort, value.network_profile, value.impairment, value.is_sampled,
          value.moves, value.actions, value.results, value.skipped_action_count,
          value.connection_events, value.own_updates, value.private_updates, value.game_events,
          value.event_gap_times, value.downlink_start_time, value.downlink_bytes_per_second,
          value.view_update_count, value.tick_order_violation_count, value.tick_order_violations,
          value.view_chunks, value.frame_timings);
  } else if constexpr (Is<Value, ProcessIdentity>) {
    visit(value.role, value.index, value.name);
  } else if constexpr (Is<Value, InjectedFault>) {
    visit(value.name, value.type, value.targets, value.includes_log_leader, value.start_time,
          value.end_time, value.restart_time, value.rebuilt_time, value.notice,
          value.start_uncertainty, value.wall_clock_offset, value.exceeds_single_failure,
          value.has_trigger_timed_out, value.is_skipped);
  } else if constexpr (Is<Value, ResourceSample::ProcessUsage>) {
    visit(value.process, value.cpu_time, value.resident_byte_count, value.data_byte_count);
  } else if constexpr (Is<Value, ResourceSample>) {
    visit(value.time, value.processes);
  } else if constexpr (Is<Value, ClockSample>) {
    visit(value.time, value.wall_time_us);
  } else if constexpr (Is<Value, LeaderSample>) {
    visit(value.request_time, value.reply_time, value.leader_wall_time_us, value.term,
          value.leader_index, value.in_sync_replica_indexes, value.shard);
  } else if constexpr (Is<Value, ZoneCircle>) {
    visit(value.center, value.radius);
  } else if constexpr (Is<Value, BurstRecord>) {
    visit(value.name, value.expected_success_count);
  } else if constexpr (Is<Value, OverloadRecord>) {
    visit(value.start_time, value.end_time, value.members);
  } else if constexpr (Is<Value, HarnessRecord>) {
    visit(value.initial_world, value.load_start_time, value.load_end_time, value.drain_end_time,
          value.clock_samples, value.leader_samples, value.faults, value.resource_samples,
          value.zones, value.groups, value.bursts, value.overloads, value.final_reads);
  } else if constexpr (Is<Value, History>) {
    visit(value.harness, value.clients);
  } else {
    visit(value.first, value.second);  // An element of a map.
  }
}

template <typename Value>
concept Number = std::is_integral_v<Value> || std::is_enum_v<Value>;

template <typename Value>
concept Optional = requires(Value value) {
  value.has_value();
};

template <typename Value>
concept ProtobufMessage = std::derived_from<Value, google::protobuf::Message>;

class FieldWriter {
 public:
  explicit FieldWriter(std::ostream& file) : stream_(&file), output_(&stream_) {}

  template <typename Value>
  void write_value(const Value& value) {
    if constexpr (Number<Value>) {
      output_.WriteVarint64(static_cast<std::uint64_t>(value));
    } else if constexpr (Is<Value, Duration>) {
      write_value(value.count());
    } else if constexpr (Is<Value, Instant>) {
      write_value(value.time_since_epoch());
    } else if constexpr (Is<Value, std::string>) {
      write_value(value.size());
      output_.WriteString(value);
    } else if constexpr (ProtobufMessage<Value>) {
      write_value(value.SerializeAsString());
    } else if constexpr (Optional<Value>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (std::ranges::range<Value>) {
      write_value(value.size());
      for (const auto& element : value) write_value(element);
    } else {
      visit_fields(value, [this](const auto&... fields) { (this->write_value(fields), ...); });
    }
  }

 private:
  google::protobuf::io::OstreamOutputStream stream_;
  google::protobuf::io::CodedOutputStream output_;
};

// Throws std::invalid_argument for malformed input.
class FieldReader {
 public:
  explicit FieldReader(std::istream& file) : stream_(&file) {}

  template <typename Value>
  Value read_value() {
    Value value{};
    if constexpr (Number<Value>) {
      value = static_cast<Value>(read_number());
    } else if constexpr (Is<Value, Duration>) {
      value = Duration{read_value<Duration::rep>()};
    } else if constexpr (Is<Value, Instant>) {
      value = Instant{read_value<Duration>()};
    } else if constexpr (Is<Value, std::string>) {
      const auto size = read_value<int>();
      require(Input(&stream_).ReadString(&value, size));
    } else if constexpr (ProtobufMessage<Value>) {
      require(value.ParseFromString(read_value<std::string>()));
    } else if constexpr (Optional<Value>) {
      if (read_value<bool>()) value = read_value<typename Value::value_type>();
    } else if constexpr (requires { typename Value::mapped_type; }) {
      for (std::uint64_t count = read_number(); count > 0; --count) {
        value.insert(
            read_value<std::pair<typename Value::key_type, typename Value::mapped_type>>());
      }
    } else if constexpr (std::ranges::range<Value>) {
      for (std::uint64_t count = read_number(); count > 0; --count) {
        value.push_back(read_value<typename Value::value_type>());
      }
    } else {
      visit_fields(value, [this](auto&... fields) {
        ((fields = this->read_value<std::remove_reference_t<decltype(fields)>>()), ...);
      });
    }
    return value;
  }

 private:
  // One of these reads at most 2 GiB, so each value has its own.
  using Input = google::protobuf::io::CodedInputStream;

  static void require(bool is_well_formed) {
    if (!is_well_formed) throw std::invalid_argument("it is truncated or malformed");
  }

  std::uint64_t read_number() {
    std::uint64_t number = 0;
    require(Input(&stream_).ReadVarint64(&number));
    return number;
  }

  google::protobuf::io::IstreamInputStream stream_;
};

}  // namespace

void save_history(const History& history, const std::filesystem::path& path) {
  std::ofstream file(path, std::ios::binary);
  file << file_header;
  FieldWriter(file).write_value(history);
  file.close();
  if (!file)
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
}

History load_history(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file)
    throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  try {
    std::string header(file_header.size(), '\0');
    if (!file.read(header.data(), std::ssize(header)) || header != file_header) {
      throw std::invalid_argument("it is not a history of format version 3");
    }
    return FieldReader(file).read_value<History>();
  } catch (const std::invalid_argument& error) {
    throw std::runtime_error(fmt::format("cannot read {}: {}", path.string(), error.what()));
  }
}

}  // namespace nimbara::bench
