// Appends a process's timings to the file of --timing-file, from a thread of its own. Each line is
// a type, a Unix time in microseconds and two numbers:
//
//   timer    lateness in microseconds, 0
//   steal    stolen and total clock ticks of the process's CPUs since the previous such line
//   move     character and sequence of an input that a simulation node received; a sample
//   action   the same, for every action
//   message  fingerprint of a message that a gateway sent to a player, 0; a sample
//   idle     as steal, for the idle ticks
//   stage:NAME  duration in microseconds and slot of a stage; see Environment::record_stage
//   count:NAME  increase of a counter since its previous line, 0; see monitoring/process_counters.h
//   received:SENDER:TYPE  messages and bytes from servers, since the previous such line
#pragma once

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "core/process.h"
#include "monitoring/process_counters.h"
#include "net/host_observer.h"
#include "net/wall_clock_offset.h"

namespace nimbara {

class TimingRecorder final : public net::HostObserver {
 public:
  // Throws std::system_error if `file` can't be opened.
  TimingRecorder(const std::filesystem::path& file, Role role);

  void observe_timer(Duration lateness) override;
  void observe_peer_message(Role sender, std::string_view message) override;
  void observe_player_send(std::string_view message) override;
  void observe_stage(std::string_view name, std::uint64_t slot, Duration duration) override;

 private:
  struct Entry {
    std::string_view type;  // Empty for a peer_message, which the writing thread parses.
    std::uint64_t first_number = 0;
    std::uint64_t second_number = 0;
    Instant time = Instant::clock::now();
    std::string peer_message;
    std::string_view name;  // Follows the type.
  };
  struct MessageTotals {
    std::uint64_t message_count = 0;
    std::uint64_t byte_count = 0;
  };
  // By the sender's role and the number of the message's first field.
  using MessageTable = std::map<std::pair<Role, int>, MessageTotals>;

  void queue_entry(Entry entry);
  void write_periodically(const std::stop_token& stop_token);
  void write_inputs(const Entry& entry);
  void write_counters();
  void write_line(const Entry& entry);

  Role role_;
  // Read once, so that a step of the wall clock changes no interval.
  Duration wall_clock_offset_ = net::measure_wall_clock_offset();
  std::ofstream file_;
  ProcessCounters counters_;
  std::mutex mutex_;  // Guards the next three.
  MessageTable received_messages_;
  std::vector<Entry> entries_;
  std::size_t queued_byte_count_ = 0;
  std::jthread thread_;  // Last, so that it ends first.
};

}  // namespace nimbara
