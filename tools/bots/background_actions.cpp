// Actions arrive as a Poisson process. A bot ranks by id the targets that are in range and valid in
// its view, and never names an item that it has promised in a pending action or offer. If a kind is
// impossible it draws another; if all are, the input counts as skipped. A trade offers an item for
// its price, and its latency starts at the partner's automatic acceptance. A mount ends after 5 to
// 20 s and a grapple after 1 to 4 s.
#include "tools/bots/background_actions.h"

#include <utility>

#include "tools/bots/actions.h"
#include "tools/scenario/scripted_trade.h"

namespace nimbara::bench {
namespace {

constexpr Range mount_duration_s{5, 20};
constexpr Range grapple_duration_s{1, 4};
constexpr double release_retry_delay_s = 0.1;
// A buy or take needs the holder's contents at its scheduled time, so the bot asks this early.
constexpr double inspection_lead_s = 0.3;

}  // namespace

CouplingReleaser::CouplingReleaser(BotContext& context)
    : context_(context), random_(context.make_random_stream("release")) {}

void CouplingReleaser::schedule_release(ActionKind kind, std::uint64_t sequence, double time_s) {
  coupling_sequence_ = sequence;
  release_time_s_ = time_s + random_.draw_uniform(kind == ActionKind::mount ? mount_duration_s
                                                                            : grapple_duration_s);
}

double CouplingReleaser::send_due_inputs(double time_s, Instant /*now*/) {
  if (time_s < release_time_s_) return release_time_s_;
  Player& player = context_.player;
  if (player.is_pending(coupling_sequence_)) {
    release_time_s_ = time_s + release_retry_delay_s;
    return release_time_s_;
  }
  if (player.is_coupled()) {
    player.send_action(player.is_mounted() ? make_dismount() : make_release(),
                       context_.workload.to_instant(release_time_s_));
  }
  release_time_s_ = never_s;
  return never_s;
}

void CouplingReleaser::skip_inputs_before(double time_s) {
  release_time_s_ = std::max(release_time_s_, time_s);
}

void TradeAcceptor::accept_new_offers(Instant scheduled_time) {
  Player& player = context_.player;
  // A copy, because sending may change the client's state.
  const auto offers = player.get_client().get_private_state().controller_state.trade_offers();
  decltype(answered_offers_) open_offers;
  for (const auto& offer : offers) {
    const std::pair key{offer.offerer(), offer.offer_sequence()};
    open_offers.insert(key);
    if (answered_offers_.contains(key)) continue;
    proto::Action action = make_targeted_action(ObjectId{offer.offerer()});
    action.mutable_accept_trade()->set_offer_sequence(offer.offer_sequence());
    player.send_action(action, scheduled_time);
  }
  answered_offers_ = std::move(open_offers);

  if (!context_.get_scenario().uses_scripted_trades) return;
  std::vector<std::int64_t> numbers =
      list_scripted_offers(player.get_client().get_private_state().controller_state);
  for (const std::int64_t number : numbers) {
    if (std::ranges::count(answered_scripted_offers_, number) > 0) continue;
    player.send_action(make_scripted_acceptance(number), scheduled_time);
  }
  answered_scripted_offers_ = std::move(numbers);
}

BackgroundActions::BackgroundActions(BotContext& context, std::size_t phase_index,
                                     CouplingReleaser& releaser)
    : context_(context),
      phase_(context.get_scenario().actions[phase_index]),
      releaser_(releaser),
      arrival_random_(context.make_random_stream("arrivals" + std::to_string(phase_index))),
      choice_random_(context.make_random_stream("choices" + std::to_string(phase_index))),
      chooser_(context, phase_, choice_random_) {
  schedule_action(phase_.window_s.min);
}

double BackgroundActions::send_due_inputs(double time_s, Instant /*now*/) {
  while (time_s >= action_time_s_ - inspection_lead_s) {
    if (kinds_.empty()) prepare_action();
    if (time_s < action_time_s_) return action_time_s_;
    send_action();
    schedule_action(action_time_s_);
  }
  return action_time_s_ - inspection_lead_s;
}

void BackgroundActions::skip_inputs_before(double time_s) {
  while (action_time_s_ < time_s) schedule_action(action_time_s_);
}

// Inspects a holder if the first kind that is possible now needs its contents.
void BackgroundActions::prepare_action() {
  kinds_ = chooser_.draw_kinds();
  if (action_time_s_ < context_.burst_end_time_s) return;
  for (const ActionKind kind : kinds_) {
    if (!needs_inspection(kind)) {
      if (chooser_.draw_action(kind)) return;
    } else if (const ObjectId holder = chooser_.draw_target(kind); holder != ObjectId{}) {
      context_.player.get_client().inspect(holder);
      is_inspecting_ = true;
      return;
    }
  }
}

void BackgroundActions::send_action() {
  Player& player = context_.player;
  const Instant scheduled_time = context_.workload.to_instant(action_time_s_);
  if (action_time_s_ < context_.burst_end_time_s) return player.record_skipped_action();
  std::uint64_t sequence = 0;
  if (choice_random_.draw_boolean(phase_.invalid_input_percent / 100)) {
    sequence = player.send_action(chooser_.draw_invalid_action(), scheduled_time,
                                  {.is_intended_invalid = true});
  }
  for (auto kind = kinds_.begin(); kind != kinds_.end() && sequence == 0; ++kind) {
    const std::optional<proto::Action> action = chooser_.draw_action(*kind);
    if (!action) continue;
    sequence = player.send_action(*action, scheduled_time);
    if (is_coupling(*kind)) releaser_.schedule_release(*kind, sequence, action_time_s_);
  }
  if (sequence == 0) player.record_skipped_action();
  if (std::exchange(is_inspecting_, false)) player.get_client().inspect({});
}

void BackgroundActions::schedule_action(double previous_time_s) {
  kinds_.clear();
  action_time_s_ = previous_time_s + arrival_random_.draw_interval(phase_.rate_per_player_hz);
  if (action_time_s_ >= phase_.window_s.max) action_time_s_ = never_s;
}

}  // namespace nimbara::bench
