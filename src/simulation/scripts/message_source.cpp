#include "simulation/scripts/message_source.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "script/bindings/message_calls.h"

namespace nimbara::simulation {
namespace {

// Half of the leader's window, which other messages share.
constexpr std::size_t min_blocking_message_count = 128;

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
void MessageSource::release_root(ObjectId id) { std::ignore = take_messages(id); }

bool MessageSource::queue_message(const proto::Message& message) {
  const MessageKey key = get_key(message);
  if (message_keys_.contains(key)) {
    // A new leader starts with the first window again.
    const ObjectId target{message.target()};
    if (const auto inbox = messages_.find(target); inbox != messages_.end()) {
      inbox->second.has_new_delivery = true;
      due_ids_.insert(target);
    }
    return true;
  }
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
  for (auto& [number, message] : take_messages(target)) {
    if (!parse_payload(message).has_health_change()) {
      add_message(message);
      continue;
    }
    jobs_.get_background_jobs().erase_job(target, get_retry_key(message));
    attacks.push_back(std::move(message));
  }
  return attacks;
}

void MessageSource::add_message(const proto::Message& message) {
  message_keys_.insert(get_key(message));
  Inbox& inbox = messages_[ObjectId{message.target()}];
  inbox.messages.emplace(++arrival_count_, message);
  inbox.has_new_delivery = true;
  due_ids_.insert(ObjectId{message.target()});
}

MessageSource::Messages MessageSource::take_messages(ObjectId target) {
  auto entry = messages_.extract(target);
  if (!entry) return {};
  Messages messages = std::move(entry.mapped().messages);
  for (auto& [name, waiting] : entry.mapped().waiting_messages) messages.insert(std::move(waiting));
  for (const auto& [number, message] : messages) message_keys_.erase(get_key(message));
  return messages;
}

MessageSource::Messages::iterator MessageSource::find_runnable_message(ObjectId target,
                                                                       Inbox& inbox) {
  for (const RetryKey& call : jobs_.get_background_jobs().take_ready_messages(target)) {
    if (auto waiting = inbox.waiting_messages.extract(call.name))
      inbox.messages.insert(std::move(waiting.mapped()));
  }
  auto entry = inbox.messages.begin();
  while (entry != inbox.messages.end()) {
    const proto::Message& message = entry->second;
    const RetryKey key = get_retry_key(message);
    const bool is_delayed = message.is_returned() && retries_.is_delayed(target, key);
    if (!is_delayed && is_waiting(target, key)) {
      inbox.waiting_messages.emplace(key.name, inbox.messages.extract(entry++));
    } else if (is_delayed || !is_loaded(parse_payload(message).script().definition_version())) {
      ++entry;
    } else {
      break;
    }
  }
  return entry;
}

// The waiting messages may fill the leader's window.
void MessageSource::request_more_messages(ObjectId target, Inbox& inbox) {
  if (inbox.waiting_messages.size() < min_blocking_message_count ||
      !std::exchange(inbox.has_new_delivery, false)) {
    return;
  }
  proto::ToReplica request;
  request.set_message_request(to_number(target));
  context_.outbox.send_request(request);
}

Progress MessageSource::run_next_message(ObjectId id) {
  if (!messages_.contains(id)) return Progress::idle;
  Inbox& inbox = messages_.at(id);
  const auto entry = find_runnable_message(id, inbox);
  if (entry == inbox.messages.end()) {
    request_more_messages(id, inbox);
    return Progress::idle;
  }
  const proto::Message& message = entry->second;
  const Instant start_time = context_.environment.get_time();
  const JobResult result = run_message(message);
  context_.charge_originator(message, start_time);
  if (result == JobResult::waiting) return Progress::waiting;
  if (result == JobResult::postponed) {
    retries_.record_failure(id, get_retry_key(message));
    return Progress::advanced;
  }
  if (result == JobResult::refused) writer_.refuse_message(message);
  message_keys_.erase(get_key(message));
  inbox.attack_paths.erase(message.id());
  inbox.messages.erase(entry);
  if (inbox.messages.empty() && inbox.waiting_messages.empty()) messages_.erase(id);
  return Progress::advanced;
}

JobResult MessageSource::run_message(const proto::Message& message) {
  if (get_runtime() == nullptr) {
    jobs_.get_background_jobs().erase_job(ObjectId{message.target()}, get_retry_key(message));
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
    const auto [path, is_first_run] =
        messages_.at(ObjectId{message.target()}).attack_paths.try_emplace(message.id());
    const std::uint64_t pose_version = writer_.get_pose_version(transaction.get_actor_id());
    if (is_first_run || path->second.pose_version != pose_version)
      path->second = {pose_version, writer_.get_pose_history().get_path(transaction.get_actor())};
    return get_runtime()->run_attack(transaction, host, message, payload.health_change(),
                                     path->second.positions);
  };
  return jobs_.run_background_handler(
      ObjectId{message.target()}, get_retry_key(message), handler,
      [&](const auto& rule) { return writer_.consume_message(message, rule); });
}

}  // namespace nimbara::simulation
