// The patterns of a scenario's bursts send these inputs:
// - `independent`: One per player, each with its own item or target as far as they suffice.
// - `race`: Players are assigned in turn to `contested_object_count` items, vehicles, doors or
//   players. Contested players are extra ones who stand still. Each `consume` has its own item.
// - `double_spend`: Each player sends one action twice, with one item or its whole balance, to two
//   recipients if the action has one.
// - `cycle`: Each player targets the next in a ring of `cycle_length`, or the next player's object.
// - `disconnect_after_send`: One input, an abrupt close, a login, and a resend with the same
//   sequence.
//
// Up to 2 s before a burst its participants stop and become eligible: they teleport into range and
// create an item if they need one. A trade succeeds by its acceptance. Background actions leave a
// burst's targets alone. Churn and NPC routes are sent by extra characters, beyond the count in
// `objects`. Only those, burst participants, and bots that teleport, link vehicles or set script
// costs get privileged tokens.
#include "tools/bots/burst_participant.h"

#include "tools/bots/actions.h"
#include "tools/bots/target_lookup.h"

namespace nimbara::bench {
namespace {

constexpr double max_preparation_s = 2;
// Participants stay in range this long after the last input of a repetition.
constexpr double completion_margin_s = 0.5;
// The inputs are fixed this long before a repetition, so that all participants see one state.
constexpr double selection_lead_s = 0.02;
// A new request discards the answer to the previous one, which takes over a tick.
constexpr double inspection_timeout_s = 0.5;

std::size_t get_ring_size(const Burst& burst) {
  if (burst.pattern == BurstPattern::cycle) return burst.cycle_length;
  return burst.pattern == BurstPattern::double_spend ? 3 : 2;
}

}  // namespace

BurstParticipant::BurstParticipant(BotContext& context, const BurstPlan& plan,
                                   std::size_t participant_index, CouplingReleaser& releaser)
    : context_(context),
      plan_(plan),
      burst_(*plan.burst),
      releaser_(releaser),
      random_(context.make_random_stream("burst:" + burst_.name)),
      participant_index_(participant_index),
      contested_index_(burst_.pattern == BurstPattern::race
                           ? participant_index % burst_.contested_object_count
                           : participant_index) {
  // The last ring also takes the remainder.
  const std::size_t size = get_ring_size(burst_);
  const std::size_t last_ring_index =
      std::max<std::size_t>(plan.player_indexes.size() / size, 1) - 1;
  ring_start_ = std::min(participant_index / size, last_ring_index) * size;
  ring_size_ =
      ring_start_ == last_ring_index * size ? plan.player_indexes.size() - ring_start_ : size;
  if (burst_.pattern == BurstPattern::cycle) {
    contested_index_ = ring_start_ + (participant_index - ring_start_ + 1) % ring_size_;
  }
  schedule_repetition(0);
}

double BurstParticipant::send_due_inputs(double time_s, Instant now) {
  if (!inputs_ && time_s >= start_time_s_ - selection_lead_s) inputs_ = make_inputs();
  if (time_s >= send_time_s_) send_inputs(time_s);
  if (time_s >= disconnect_time_s_) {
    disconnect_time_s_ = never_s;
    context_.player.abort_session();
    context_.player.schedule_login(now + from_seconds(random_.draw_uniform(burst_.login_delay_s)));
  }
  return std::min(inputs_ ? send_time_s_ : start_time_s_ - selection_lead_s, disconnect_time_s_);
}

void BurstParticipant::react_to_view(double time_s, Instant scheduled_time) {
  const double lead_s = repetition_index_ == 0
                            ? max_preparation_s
                            : std::min(max_preparation_s, burst_.repeat_period_s / 2);
  if (inputs_ || time_s < start_time_s_ - lead_s) return;
  context_.burst_end_time_s = start_time_s_ + burst_.spread_ms / 1'000 + completion_margin_s;
  Player& player = context_.player;
  if (player.has_pending_actions()) return;
  if (const std::optional<proto::Action> action = get_preparation()) {
    player.send_action(*action, scheduled_time);
  } else if (needs_inspection(burst_.action) && time_s >= inspection_retry_time_s_) {
    const Inspection& inspection = player.get_client().get_inspection();
    if (inspection.holder != get_target(0) || !inspection.is_accessible) {
      player.get_client().inspect(get_target(0));
      inspection_retry_time_s_ = time_s + inspection_timeout_s;
    }
  }
}

void BurstParticipant::skip_inputs_before(double time_s) {
  while (send_time_s_ < time_s) {
    context_.player.record_skipped_action();
    schedule_repetition(repetition_index_ + 1);
  }
}

void BurstParticipant::schedule_repetition(int repetition_index) {
  repetition_index_ = repetition_index;
  inputs_.reset();
  inspection_retry_time_s_ = -never_s;
  start_time_s_ = repetition_index < plan_.repetition_count
                      ? burst_.at_s + repetition_index * burst_.repeat_period_s
                      : never_s;
  send_time_s_ = start_time_s_ + random_.draw_uniform({0, burst_.spread_ms / 1'000});
}

std::optional<proto::Action> BurstParticipant::get_preparation() const {
  const Player& player = context_.player;
  if (is_coupling(burst_.action) && player.is_coupled()) {
    return player.is_mounted() ? make_dismount() : make_release();
  }
  if (!is_sender()) return std::nullopt;
  // Two players within half the radius of one point are in range of each other.
  const double max_distance_m =
      context_.get_scenario().city.interaction_radius_m * (plan_.targets.empty() ? 0.45 : 0.9);
  const std::optional<Point> point = get_meeting_point();
  const DoorMap& doors = context_.workload.get_doors();
  if (point && (get_length(*point - player.get_position()) > max_distance_m ||
                doors.has_door_between(player.get_position(), *point))) {
    // Beside the target, which may be a door.
    const double offset_m = std::min(DoorMap::clearance_m, max_distance_m / 2);
    const Point side = context_.workload.get_zones().clamp_to_city(*point + Point{offset_m, 0});
    return make_teleport(context_.get_scenario(),
                         doors.has_door_between(side, *point) ? *point : side);
  }
  if (needs_own_item(burst_.action) && player.list_available_items().empty()) {
    return make_item_creation(std::llround(context_.get_scenario().inventory.price_range.min));
  }
  return std::nullopt;
}

std::optional<Point> BurstParticipant::get_meeting_point() const {
  if (is_remote(burst_.action) || !needs_target(burst_.action)) return std::nullopt;
  if (plan_.targets.empty()) {
    if (participant_index_ == ring_start_) return std::nullopt;
    return context_.workload.get_position(plan_.player_indexes[ring_start_]);
  }
  if (plan_.sender_count < plan_.player_indexes.size()) {
    return context_.workload.get_position(
        plan_.player_indexes[plan_.sender_count + contested_index_ % plan_.targets.size()]);
  }
  const std::optional<Target> target = find_target(context_, get_target(0));
  return target ? target->position : context_.workload.get_initial_position(get_target(0));
}

ObjectId BurstParticipant::get_target(std::size_t input_index) const {
  if (!plan_.targets.empty()) return plan_.targets[contested_index_ % plan_.targets.size()];
  const std::size_t index = (participant_index_ - ring_start_ + 1 + input_index) % ring_size_;
  return context_.workload.get_world().players[plan_.player_indexes[ring_start_ + index]].character;
}

std::vector<proto::Action> BurstParticipant::make_inputs() const {
  if (!is_sender()) return {};
  const HeldItem* item = nullptr;
  if (needs_inspection(burst_.action)) {
    const Inspection& inspection = context_.player.get_client().get_inspection();
    const std::size_t index = contested_index_ / plan_.targets.size();
    if (inspection.holder != get_target(0) || index >= inspection.contents.size()) return {};
    item = &inspection.contents[index];
  } else if (needs_own_item(burst_.action)) {
    const std::vector<const HeldItem*> items = context_.player.list_available_items();
    if (items.empty()) return {};
    item = items.front();
  }
  const bool is_double_spend = burst_.pattern == BurstPattern::double_spend;
  const std::int64_t payment =
      is_double_spend ? context_.player.get_client().get_private_state().balance : 1;
  std::vector<proto::Action> inputs;
  const std::size_t input_count = is_double_spend ? 2 : 1;
  inputs.reserve(input_count);
  for (std::size_t index = 0; index < input_count; ++index) {
    inputs.push_back(
        item != nullptr
            ? make_action(context_.get_scenario(), burst_.action, get_target(index), item->id,
                          item->public_state.price())
            : make_action(context_.get_scenario(), burst_.action, get_target(index), {}, payment));
  }
  return inputs;
}

void BurstParticipant::send_inputs(double time_s) {
  Player& player = context_.player;
  const std::vector<proto::Action> inputs = inputs_.value_or(std::vector<proto::Action>{});
  if (inputs.empty() && is_sender()) player.record_skipped_action();
  for (const proto::Action& action : inputs) {
    const std::uint64_t sequence =
        player.send_action(action, context_.workload.to_instant(send_time_s_),
                           {.burst_number = plan_.first_burst_number + repetition_index_});
    if (is_coupling(burst_.action)) releaser_.schedule_release(burst_.action, sequence, time_s);
  }
  if (needs_inspection(burst_.action)) player.get_client().inspect({});
  if (burst_.pattern == BurstPattern::disconnect_after_send) {
    // At least one poll passes, in which the client writes the input.
    constexpr double min_delay_s = 1e-5;
    disconnect_time_s_ =
        time_s + min_delay_s + random_.draw_uniform(burst_.disconnect_delay_ms) / 1'000;
  }
  schedule_repetition(repetition_index_ + 1);
}

}  // namespace nimbara::bench
