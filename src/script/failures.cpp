#include "script/failures.h"

#include <algorithm>

#include "script/limits.h"

namespace nimbara::script {
namespace {

// Returns the first type of the pair of handlers that alternate, or no value.
std::optional<HandlerType> find_presence_type(HandlerType type) {
  if (type == HandlerType::login || type == HandlerType::logout) return HandlerType::login;
  if (type == HandlerType::zone_enter || type == HandlerType::zone_leave)
    return HandlerType::zone_enter;
  return std::nullopt;
}

Duration get_backoff(std::uint32_t previous_error_count) {
  constexpr std::uint32_t max_exponent = 20;
  return std::min(min_timer_backoff * (1 << std::min(previous_error_count, max_exponent)),
                  max_timer_backoff);
}

}  // namespace

Call make_call(HandlerType type, const std::string& name,
               std::initializer_list<proto::Value> arguments) {
  Call call;
  call.set_handler_type(static_cast<std::uint32_t>(type));
  call.set_name(name);
  call.mutable_arguments()->Add(arguments.begin(), arguments.end());
  return call;
}

void add_failed_call(proto::ScriptState& state, Call call, std::uint64_t definition_version) {
  call.set_definition_version(definition_version);
  *state.add_failed_calls() = std::move(call);
  if (game::count_bytes(state.failed_calls()) > max_failed_call_byte_count)
    state.mutable_failed_calls()->RemoveLast();
}

void erase_superseded_calls(proto::ScriptState& state, HandlerType type, const std::string& name) {
  const std::optional<HandlerType> presence_type = find_presence_type(type);
  if (!presence_type) return;
  auto& calls = *state.mutable_failed_calls();
  const auto is_superseded = [&](const Call& call) {
    return call.name() == name &&
           find_presence_type(static_cast<HandlerType>(call.handler_type())) == presence_type;
  };
  calls.erase(std::remove_if(calls.begin(), calls.end(), is_superseded), calls.end());
}

std::optional<Timer> make_next_timer(Timer timer, std::int64_t due_time_us, std::int64_t now_us,
                                     std::optional<std::uint64_t> failed_definition_version) {
  const std::int64_t interval_us = timer.interval_us();
  if (interval_us <= 0 && !failed_definition_version) return std::nullopt;
  std::int64_t time_us = now_us;
  if (failed_definition_version) time_us += to_microseconds(get_backoff(timer.error_count()));
  if (interval_us > 0) {
    // Only a retry after a reload runs before its time, and it replaces the failed repetition.
    if (timer.error_count() == 0) time_us = std::max(time_us, due_time_us);
    // It skips the repetitions that were missed, and keeps its phase.
    time_us += interval_us - (((time_us - due_time_us) % interval_us) + interval_us) % interval_us;
  }
  timer.set_due_time_us(time_us);
  timer.set_error_count(failed_definition_version ? timer.error_count() + 1 : 0);
  timer.set_failed_definition_version(failed_definition_version.value_or(0));
  return timer;
}

std::optional<int> find_call_to_retry(const proto::ScriptState& state,
                                      std::uint64_t definition_version) {
  for (int index = 0; index < state.failed_calls_size(); ++index) {
    if (state.failed_calls(index).definition_version() < definition_version) return index;
  }
  return std::nullopt;
}

const Timer* find_timer_to_retry(const proto::ScriptState& state,
                                 std::uint64_t definition_version) {
  for (const Timer& timer : state.timers()) {
    if (timer.error_count() > 0 && timer.failed_definition_version() < definition_version)
      return &timer;
  }
  return nullptr;
}

}  // namespace nimbara::script
