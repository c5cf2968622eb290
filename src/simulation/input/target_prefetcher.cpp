#include "simulation/input/target_prefetcher.h"

#include <ranges>

#include "simulation/input/input_timing.h"

namespace nimbara::simulation {
namespace {

constexpr std::ptrdiff_t max_prefetched_action_count = 16;

}  // namespace

void TargetPrefetcher::start_prefetch(ObjectId actor) {
  if (backlogs_.contains(actor)) return;
  const Instant now = context_.environment.get_time();
  backlogs_[actor] = {.progress_time = now, .poll_time = now + input_timing.prefetch_delay};
}

void TargetPrefetcher::finish_action(ObjectId actor) {
  const auto entry = backlogs_.find(actor);
  if (entry == backlogs_.end()) return;
  Backlog& backlog = entry->second;
  const auto& actions = controllers_.at(actor).actions;
  if (actions.empty() || !backlog.has_started) return release_actor(actor);
  backlog.poll_time = backlog.progress_time = context_.environment.get_time();
  auto& predictions = backlog.predictions;
  for (; !predictions.empty() && predictions.begin()->first < actions.begin()->first;
       predictions.erase(predictions.begin())) {
    for (const ObjectId party : predictions.begin()->second.parties)
      backlog.finished_requests.erase({party, true});
  }
}

bool TargetPrefetcher::handle_target_reply(const proto::TargetReply& reply) {
  const auto entry = backlogs_.find(ObjectId{reply.actor()});
  if (entry == backlogs_.end()) return false;
  Backlog& backlog = entry->second;
  const auto request =
      std::ranges::find(backlog.requests, reply.request_number(),
                        [](const auto& pair) { return pair.second.sender->get_number(); });
  if (request == backlog.requests.end()) return false;
  if (reply.kind() == proto::KIND_PLAYER_CHARACTER)
    backlog.characters[request->first.first] = reply.is_hidden();
  backlog.finished_requests.insert(request->first);
  backlog.requests.erase(request);
  return true;
}

bool TargetPrefetcher::is_known_character(ObjectId actor, ObjectId target,
                                          bool must_be_online) const {
  const auto entry = backlogs_.find(actor);
  if (entry == backlogs_.end()) return false;
  const auto character = entry->second.characters.find(target);
  return character != entry->second.characters.end() && !(must_be_online && character->second);
}

bool TargetPrefetcher::keeps_loan(const LoanTable::Entry& loan, Instant now) const {
  const auto entry = backlogs_.find(ObjectId{loan.message->target()});
  if (entry == backlogs_.end() || loan.is_recalled ||
      now - loan.arrival_time >= input_timing.prefetch_timeout ||
      writer_.is_locked(writer_.get_store().get(entry->first))) {
    return false;
  }
  return std::ranges::any_of(entry->second.predictions, [&](const auto& pair) {
    const std::vector<ObjectId>& parties = pair.second.parties;
    return std::ranges::find_first_of(parties, loan.usable_root_ids) != parties.end();
  });
}

void TargetPrefetcher::poll() {
  for (auto& [actor, backlog] : backlogs_) {
    const Instant now = context_.environment.get_time();
    if (now < backlog.poll_time) continue;
    const bool is_stalled = now - backlog.progress_time >= input_timing.prefetch_timeout;
    backlog.poll_time = is_stalled ? Instant::max() : now + input_timing.check_interval;
    backlog.has_started = true;
    if (is_stalled || writer_.is_locked(writer_.get_store().get(actor))) continue;
    predict_parties(actor, backlog);
    std::set<ObjectId> parties;
    for (const auto& [sequence, prediction] : backlog.predictions) {
      parties.insert(prediction.parties.begin(), prediction.parties.end());
      for (const ObjectId party : prediction.parties)
        request_party(actor, backlog, prediction, party);
    }
    std::erase_if(backlog.requests,
                  [&](const auto& pair) { return !parties.contains(pair.first.first); });
    std::erase_if(backlog.finished_requests,
                  [&](const RequestKey& key) { return !parties.contains(key.first); });
    std::erase_if(backlog.characters,
                  [&](const auto& pair) { return !parties.contains(pair.first); });
  }
}

Instant TargetPrefetcher::get_poll_time() const {
  Instant time = Instant::max();
  for (const auto& [actor, backlog] : backlogs_) time = std::min(time, backlog.poll_time);
  return time;
}

void TargetPrefetcher::predict_parties(ObjectId actor, Backlog& backlog) {
  for (const auto& [sequence, input] : controllers_.at(actor).actions | std::views::drop(1) |
                                           std::views::take(max_prefetched_action_count)) {
    const auto [entry, is_new] = backlog.predictions.try_emplace(sequence);
    auto& [parsed, is_privileged, parties, is_final] = entry->second;
    if (is_new) {
      is_privileged = input.action().is_privileged();
      parsed = game::parse_action(actor, input.action().action(), is_privileged);
      const script::Runtime* runtime = context_.scripts.get_runtime();
      if (runtime != nullptr) runtime->prepare_action(actor, is_privileged, parsed);
      // Only the action's own request can check the range of a nearby target.
      if (parsed.refusal != proto::RESULT_OK ||
          (parsed.reach == game::Reach::nearby && !parsed.parties.empty())) {
        continue;
      }
      parties = parsed.parties;
      is_final = !parsed.action.has_script();
    }
    if (is_final || !scripts_.can_predict_parties() ||
        !std::ranges::all_of(parties, [&](ObjectId id) { return writer_.is_available(id); })) {
      continue;
    }
    const std::size_t known_count = parties.size();
    for (const ObjectId party : scripts_.predict_parties(actor, parsed, is_privileged, parties)) {
      if (party != actor && std::ranges::count(parties, party) == 0) parties.push_back(party);
    }
    is_final = parties.size() == known_count;
  }
}

void TargetPrefetcher::request_party(ObjectId actor, Backlog& backlog, const Prediction& prediction,
                                     ObjectId party) {
  const bool is_script = prediction.parsed.action.has_script();
  const RequestKey key{party, is_script || prediction.parsed.reach != game::Reach::remote};
  if (writer_.is_available(party)) {
    backlog.finished_requests.insert(key);
    backlog.requests.erase(key);
  }
  if (backlog.finished_requests.contains(key) ||
      writer_.get_creation_gate().blocks_target_request(party)) {
    return;
  }
  auto& [request, sender] = backlog.requests[key];
  if (sender == nullptr) {
    sender = std::make_unique<TargetRequester::Request>(context_.targets,
                                                        TargetRequester::Priority::background);
    request.set_actor(to_number(actor));
    request.set_borrower(to_number(actor));
    request.set_target(to_number(party));
    request.set_needs_colocation(key.second);
    request.set_pulls_target(is_script);
    request.set_priority(to_microseconds(context_.get_world_time()));
    request.set_is_prefetch(true);
    request.set_keeps_actor(true);
  }
  sender->ensure_attempt(request);
}

}  // namespace nimbara::simulation
