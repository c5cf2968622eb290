#include "simulation/input/target_prefetcher.h"

namespace nimbara::simulation {
namespace {

// A prefetched target stays locked for longer, so fast fetches stay serial.
constexpr Duration prefetch_delay = 15ms;
constexpr Duration request_interval = 50ms;
constexpr std::uint64_t max_prefetched_action_count = 16;

}  // namespace

void TargetPrefetcher::start_prefetch(ObjectId actor, const game::ParsedAction& parsed) {
  if (context_.definition.districts().empty()) return;
  const std::uint64_t sequence = controllers_.at(actor).actions.begin()->first;
  Prefetch& prefetch = prefetches_[actor];
  if (std::exchange(prefetch.sequence, sequence) == sequence) return;
  prefetch.waiting_action = parsed;
  prefetch.has_selected_targets = false;
  prefetch.request_time = context_.environment.get_time() + prefetch_delay;
  prefetch.end_time = prefetch.request_time + PartyPin::duration;
}

void TargetPrefetcher::finish_action(ObjectId actor, const game::ParsedAction& parsed) {
  const auto entry = prefetches_.find(actor);
  if (entry == prefetches_.end()) return;
  if (controllers_.at(actor).actions.empty()) return release_actor(actor);
  Prefetch& prefetch = entry->second;
  const ObjectId target{parsed.action.target()};
  prefetch.has_selected_targets = true;
  prefetch.requests.erase(target);
  std::erase(prefetch.pin.parties, target);
}

bool TargetPrefetcher::handle_target_reply(const proto::TargetReply& reply) {
  const auto entry = prefetches_.find(ObjectId{reply.actor()});
  if (entry == prefetches_.end()) return false;
  Prefetch& prefetch = entry->second;
  const auto request =
      std::ranges::find(prefetch.requests, reply.request_number(),
                        [](const auto& pair) { return pair.second.request_number(); });
  if (request == prefetch.requests.end()) return false;
  if (reply.kind() == proto::KIND_PLAYER_CHARACTER) prefetch.character_ids.insert(request->first);
  prefetch.requests.erase(request);
  return true;
}

bool TargetPrefetcher::is_known_character(ObjectId actor, ObjectId target) const {
  const auto entry = prefetches_.find(actor);
  return entry != prefetches_.end() && entry->second.character_ids.contains(target);
}

void TargetPrefetcher::append_pins(std::vector<PartyPin*>& pins) {
  for (auto& [actor, prefetch] : prefetches_) pins.push_back(&prefetch.pin);
}

void TargetPrefetcher::poll() {
  for (auto& [actor, prefetch] : prefetches_) {
    const Instant now = context_.environment.get_time();
    if (now < prefetch.request_time) continue;
    if (!std::exchange(prefetch.has_selected_targets, true)) select_targets(actor, prefetch);
    const bool has_ended =
        now >= prefetch.end_time || writer_.is_locked(writer_.get_store().get(actor));
    std::erase_if(prefetch.requests,
                  [&](const auto& pair) { return has_ended || writer_.is_available(pair.first); });
    for (const auto& [target, request] : prefetch.requests) {
      proto::ToReplica message;
      *message.mutable_target_request() = request;
      context_.outbox.send_request(message);
    }
    prefetch.request_time = prefetch.requests.empty() ? Instant::max() : now + request_interval;
  }
}

Instant TargetPrefetcher::get_poll_time() const {
  Instant time = Instant::max();
  for (const auto& [actor, prefetch] : prefetches_) time = std::min(time, prefetch.request_time);
  return time;
}

void TargetPrefetcher::select_targets(ObjectId actor, Prefetch& prefetch) {
  const game::ParsedAction& waiting = prefetch.waiting_action;
  const bool needs_colocation = waiting.reach != game::Reach::remote;
  const std::set<ObjectId> character_ids = std::exchange(prefetch.character_ids, {});
  prefetch.pin = {actor, to_microseconds(context_.get_world_time())};
  prefetch.pin.record_progress(context_.environment.get_time());
  for (const auto& [sequence, input] : controllers_.at(actor).actions) {
    if (sequence > prefetch.sequence + max_prefetched_action_count) break;
    if (sequence == prefetch.sequence) continue;
    const game::ParsedAction later =
        game::parse_action(actor, input.action().action(), input.action().is_privileged());
    const ObjectId target{later.action.target()};
    if (later.refusal != proto::RESULT_OK || target == ObjectId{} ||
        later.action.type_case() != waiting.action.type_case() ||
        later.action.script().name() != waiting.action.script().name()) {
      continue;
    }
    if (needs_colocation) {
      prefetch.pin.parties.push_back(target);
    } else if (character_ids.contains(target)) {
      prefetch.character_ids.insert(target);
      continue;
    }
    proto::TargetRequest& request = prefetch.requests[target];
    if (request.request_number() == 0) request.set_request_number(++context_.target_request_count);
    request.set_actor(to_number(actor));
    request.set_borrower(to_number(actor));
    request.set_target(to_number(target));
    request.set_needs_colocation(needs_colocation);
    request.set_pulls_target(waiting.action.has_script());
    request.set_priority(prefetch.pin.priority);
    request.set_is_prefetch(true);
  }
}

}  // namespace nimbara::simulation
