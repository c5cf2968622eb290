#include "tools/checker/checks/refusal_check.h"

#include <algorithm>

#include "tools/checker/checks/client_checks.h"
#include "tools/checker/rules/game_rules.h"

namespace nimbara::bench {
namespace {

constexpr Duration action_interval = 100ms;
constexpr std::int64_t action_burst_count = 1'024;

// The shard's leader answers with these codes from the saved state. A node decides the others on
// the objects that it owns, whose state the replay has exactly.
bool is_lookup_code(std::uint32_t code) {
  return code == proto::RESULT_OUT_OF_RANGE || code == proto::RESULT_UNKNOWN_TARGET;
}

proto::Action parse_arguments(const SavedAction& saved) {
  proto::Action action;
  if (!action.ParseFromString(saved.arguments)) action.Clear();
  return action;
}

bool has_earlier_cause(const Timeline& timeline, ObjectId actor, const proto::Action& action,
                       const SavedAction& saved, BatchNumber batch) {
  BatchNumber next_batch = no_batch;  // The first that changes an object that the rule has read.
  const auto find_snapshot = [&](ObjectId id) -> ObjectSnapshot {
    const ObjectNumber number = timeline.find_object(id);
    if (number == no_object) return {&timeline.details.front()};
    const VersionCursor version(timeline, number, batch);
    next_batch = std::min(next_batch, version.get_next_batch());
    return {&version.get_details(), version.get_position()};
  };
  const RuleContext context{timeline.definition, proto::Content::default_instance(),
                            timeline.scripted_trades, find_snapshot};
  for (; batch < saved.batch; batch = std::exchange(next_batch, no_batch)) {
    if (verify_action(actor, action, context).permits_refusal(saved.code)) return true;
  }
  return false;
}

}  // namespace

bool is_above_rate_limit(const ClientHistory& client, const Timeline& timeline,
                         const SavedAction& saved, Instant send_time) {
  const auto is_limited = [](const SavedAction& action) {
    return action.code == proto::RESULT_RATE_LIMITED && action.arguments.empty();
  };
  if (!is_limited(saved)) return false;
  const std::vector<SavedAction>& actions = timeline.actions.at(client.character);
  std::int64_t admitted_count = 0;
  for (const SavedAction* earlier = &saved; earlier != actions.data();) {
    --earlier;
    if (is_limited(*earlier)) continue;
    if (++admitted_count < action_burst_count) continue;
    const auto result =
        std::ranges::lower_bound(client.results, earlier->sequence, {}, &ReceivedResult::sequence);
    if (result == client.results.end() ||
        send_time - result->time <= (admitted_count - action_burst_count + 1) * action_interval) {
      return true;
    }
  }
  return false;
}

bool is_timeout_code(std::uint32_t code) { return code == proto::RESULT_UNAVAILABLE; }

ObjectId get_other_party(const Timeline& timeline, ObjectId actor, const proto::Action& action) {
  const TradeLedger::Offer* offer =
      timeline.scripted_trades ? timeline.scripted_trades->find_offer(actor, action) : nullptr;
  return offer != nullptr ? offer->seller : ObjectId{action.target()};
}

bool check_refusal(const Timeline& timeline, ObjectId actor, const SavedAction& saved,
                   BatchNumber send_batch, Findings& findings) {
  if (saved.has_refusal_cause) return true;
  const proto::Action action = parse_arguments(saved);
  if ((is_lookup_code(saved.code) || action.has_script()) &&
      has_earlier_cause(timeline, actor, action, saved, send_batch)) {
    return true;
  }
  const auto get_owner = [&](ObjectNumber object) {
    return timeline.objects[object].get_owner(timeline.batches[send_batch].time);
  };
  const ObjectNumber target = timeline.find_object(get_other_party(timeline, actor, action));
  const bool is_cross_owner =
      target != no_object && get_owner(target) != get_owner(timeline.find_object(actor));
  findings.add_violation(
      {is_cross_owner ? Promise::seamless_city : Promise::exact_replay},
      "action {} ({}) of client {} was refused with {} at index {} without a cause", saved.sequence,
      get_action_name(action.type_case()), actor,
      proto::ResultCode_Name(static_cast<proto::ResultCode>(saved.code)),
      timeline.batches[saved.batch].index);
  return false;
}

void check_untimed_refusals(const ClientHistory& client, const Timeline& timeline,
                            Findings& findings) {
  const ObjectNumber actor = timeline.find_object(client.character);
  if (actor == no_object) return;
  for (const ActionInput& input : client.actions) {
    const SavedAction* saved = timeline.find_action(client.character, input.sequence);
    if (saved == nullptr || saved->code == proto::RESULT_OK ||
        is_above_rate_limit(client, timeline, *saved, input.send_time) ||
        (is_timeout_code(saved->code) && timeline.get_shard_count() > 1)) {
      continue;
    }
    const BatchNumber send_batch = find_shown_batch(client, timeline, input.send_time);
    check_refusal(timeline, client.character, *saved, send_batch, findings);
  }
}

}  // namespace nimbara::bench
