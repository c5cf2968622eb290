// Gathers the clients that ran on other machines.
#include <fmt/core.h>

#include <stdexcept>

#include "tools/history/history.h"
#include "tools/history/view_log.h"

namespace nimbara::bench {
namespace {

// Returns the monotonic time at which the wall clock read 0.
Instant get_wall_clock_origin(const HarnessRecord& harness) {
  if (harness.clock_samples.empty()) throw std::runtime_error("a history has no clock sample");
  const ClockSample& sample = harness.clock_samples.front();
  return sample.time - std::chrono::microseconds(sample.wall_time_us);
}

std::vector<std::string> shift_view_log(const std::vector<std::string>& chunks, Duration offset) {
  ViewLogReader reader(chunks);
  ViewLogWriter writer;
  while (const std::optional<ViewEvent> event = reader.read_event()) {
    switch (event->type) {
      case ViewEvent::Type::frame:
        writer.write_frame(event->time + offset);
        break;
      case ViewEvent::Type::reset:
        writer.write_reset();
        break;
      case ViewEvent::Type::removal:
        writer.write_removal(event->state->id);
        break;
      case ViewEvent::Type::update:
        writer.write_update(*event->state);
        break;
    }
  }
  return std::move(writer).take_chunks();
}

void shift_times(ClientHistory& client, Duration offset) {
  const auto shift_inputs = [&](auto& inputs) {
    for (auto& input : inputs) {
      input.scheduled_time += offset;
      input.send_time += offset;
    }
  };
  const auto shift_events = [&](auto& events) {
    for (auto& event : events) event.time += offset;
  };
  shift_inputs(client.moves);
  shift_inputs(client.actions);
  shift_events(client.results);
  shift_events(client.connection_events);
  shift_events(client.own_updates);
  shift_events(client.frame_timings);
  shift_events(client.private_updates);
  shift_events(client.game_events);
  for (Instant& time : client.event_gap_times) time += offset;
  shift_events(client.tick_order_violations);
  client.downlink_start_time += offset;
  client.view_chunks = shift_view_log(client.view_chunks, offset);
}

}  // namespace

void append_remote_clients(History& history, History remote) {
  const Duration offset =
      get_wall_clock_origin(history.harness) - get_wall_clock_origin(remote.harness);
  for (ClientHistory& client : remote.clients) {
    shift_times(client, offset);
    history.clients.push_back(std::move(client));
  }
}

void check_each_character_recorded(const History& history,
                                   const std::vector<ObjectId>& characters) {
  HashMap<ObjectId, int> counts;
  for (const ClientHistory& client : history.clients) ++counts[client.character];
  for (const ObjectId character : characters) {
    if (counts[character] == 1) continue;
    throw std::runtime_error(fmt::format("character {} is in {} of the histories, expected 1",
                                         to_number(character), counts[character]));
  }
}

}  // namespace nimbara::bench
