#include "simulation/scripts/message_source.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "script/bindings/message_calls.h"

namespace nimbara::simulation {
namespace {

MessageKey get_key(const proto::Message& message) {
  return {MessageId{message.id()}, message.is_returned()};
}

RetryKey get_retry_key(const proto::Message& message) {
  return {RetryKey::Type::message, std::to_string(message.id())};
}

proto::MessagePayload parse_payload(const proto::Message& message) {
  proto::MessagePayload payload;
  if (!payload.ParseFromString(message.payload())) payload.Clear();
  return payload;
}

}  // namespace

void MessageSource::refresh_root(const Object& root, const RootScriptState& /*state*/) {
  if (messages_.contains(root.id)) due_ids_.insert(root.id);
}

Progress MessageSource::run_next_handler(const RootScriptState& state) {
  return run_next_message(state.id);
}

// The log delivers the messages to the next owner.
void MessageSource::release_root(ObjectId id) {
  const auto entry = messages_.find(id);
  if (entry == messages_.end()) return;
  for (const proto::Message& message : entry->second) message_keys_.erase(get_key(message));
  messages_.erase(entry);
}

bool MessageSource::queue_message(const proto::Message& message) {
  const MessageKey key = get_key(message);
  if (message_keys_.contains(key)) return true;
  if (message.is_recovered() || !parse_payload(message).has_script()) return false;
  if (context_.outbox.is_consumed(key)) return true;
  add_message(message);
  return true;
}

bool MessageSource::queue_attack(const proto::Message& message) {
  if (get_runtime() == nullptr || !get_runtime()->has_damage_hook()) return false;
  add_message(message);
  return true;
}

std::vector<proto::Message> MessageSource::take_attacks(ObjectId target) {
  std::vector<proto::Message> attacks;
  std::deque<proto::Message> queue = std::move(messages_[target]);
  messages_.erase(target);
  for (proto::Message& message : queue) {
    message_keys_.erase(get_key(message));
    parse_payload(message).has_health_change() ? attacks.push_back(std::move(message))
                                               : add_message(message);
  }
  return attacks;
}

void MessageSource::add_message(const proto::Message& message) {
  message_keys_.insert(get_key(message));
  messages_[ObjectId{message.target()}].push_back(message);
  due_ids_.insert(ObjectId{message.target()});
}

Progress MessageSource::run_next_message(ObjectId id) {
  if (!messages_.contains(id)) return Progress::idle;
  std::deque<proto::Message>& queue = messages_.at(id);
  const auto message = std::ranges::find_if(queue, [&](const proto::Message& queued) {
    const RetryKey key = get_retry_key(queued);
    return !(queued.is_returned() && retries_.is_delayed(id, key)) && !is_waiting(id, key) &&
           is_loaded(parse_payload(queued).script().definition_version());
  });
  if (message == queue.end()) return Progress::idle;
  const JobResult result = run_message(*message);
  if (result == JobResult::waiting) return Progress::waiting;
  if (result == JobResult::postponed) {
    retries_.record_failure(id, get_retry_key(*message));
    return Progress::advanced;
  }
  if (result == JobResult::refused) writer_.refuse_message(*message);
  message_keys_.erase(get_key(*message));
  queue.erase(message);
  if (queue.empty()) messages_.erase(id);
  return Progress::advanced;
}

JobResult MessageSource::run_message(const proto::Message& message) {
  if (get_runtime() == nullptr) {
    // Its call may have failed before the scripts were removed, so it waits like a kept one.
    if (message.is_returned()) {
      const script::Call call = script::make_return_call(message, parse_payload(message).script());
      const Object& target = writer_.get_store().get(ObjectId{message.target()});
      if (!script::can_keep_return_call(script::get_script_state(target), call)) {
        spdlog::warn("{}", script::describe_waiting_return(call));
        return JobResult::postponed;
      }
    }
    writer_.receive_message(message);
    return JobResult::completed;
  }
  const auto handler = [&](game::Transaction& transaction, script::Host& host) {
    const proto::MessagePayload payload = parse_payload(message);
    if (!payload.has_health_change())
      return get_runtime()->run_message(transaction, host, message, payload.script());
    return get_runtime()->run_attack(transaction, host, message, payload.health_change(),
                                     writer_.get_pose_history().get_path(transaction.get_actor()));
  };
  return jobs_.run_background_handler(
      ObjectId{message.target()}, get_retry_key(message), handler,
      [&](const auto& rule) { return writer_.consume_message(message, rule); });
}

}  // namespace nimbara::simulation
