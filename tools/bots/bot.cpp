#include "tools/bots/bot.h"

#include <utility>

#include "core/prefetch.h"
#include "game/transaction/constants.h"
#include "tools/bots/actions.h"
#include "tools/bots/burst_participant.h"
#include "tools/bots/npc_director.h"
#include "tools/bots/operator_actions.h"
#include "tools/bots/posture_changer.h"
#include "tools/bots/script_actions.h"
#include "tools/bots/small_talk.h"

namespace nimbara::bench {
namespace {

constexpr double max_frequency_error = 0.01;
constexpr double reaction_rate_hz = 20;
constexpr Duration login_retry_delay = 1s;

const Cohort& get_cohort(const Workload& workload, std::size_t player_index) {
  static const Cohort operator_cohort{.move_input_hz = 1};
  const GeneratedPlayer& player = workload.get_world().players[player_index];
  if (player.is_operator()) return operator_cohort;
  return *find_by_name(workload.get_scenario().cohorts, player.cohort);
}

const NetworkProfile* find_profile(const Workload& workload, std::size_t player_index) {
  return find_by_name(workload.get_scenario().network_profiles,
                      workload.get_world().players[player_index].network_profile);
}

std::unique_ptr<ImpairedNetwork> make_network(Environment& environment, const Workload& workload,
                                              const Cohort& cohort, std::size_t player_index,
                                              ClientLinksByAddress* gateway_links) {
  const NetworkProfile* profile = find_profile(workload, player_index);
  if (profile == nullptr && gateway_links == nullptr) return nullptr;
  const RandomStream random(workload.get_scenario().seed, "network:" + cohort.name,
                            workload.get_world().players[player_index].index_in_cohort);
  return std::make_unique<ImpairedNetwork>(environment, workload,
                                           profile == nullptr ? NetworkProfile{} : *profile, random,
                                           gateway_links);
}

std::optional<ClientHistory> make_identity(const Workload& workload, const Cohort& cohort,
                                           std::size_t player_index, const BotOptions& options) {
  if (!options.records_history) return std::nullopt;
  const NetworkProfile* profile = find_profile(workload, player_index);
  return ClientHistory{
      .character = workload.get_world().players[player_index].character,
      .cohort = cohort.name,
      .network_profile = workload.get_world().players[player_index].network_profile,
      .impairment = profile == nullptr ? Impairment{} : compute_impairment(*profile),
      .is_sampled = options.is_sampled};
}

}  // namespace

bool needs_privilege(const Workload& workload, std::size_t player_index) {
  const Scenario& scenario = workload.get_scenario();
  const GeneratedPlayer& player = workload.get_world().players[player_index];
  const std::optional<GroupSeat> seat = find_group_seat(workload.get_world(), player_index);
  const auto teleports_player = [&](const MovementPhase& phase) {
    return uses_teleport(phase.pattern) && has_name(phase.cohorts, player.cohort);
  };
  const auto includes_player = [&](const BurstPlan& plan) {
    return std::ranges::count(plan.player_indexes, player_index) > 0;
  };
  return player.is_operator() || (seat && needs_privilege(scenario, *seat)) ||
         std::ranges::any_of(scenario.movement_phases, teleports_player) ||
         std::ranges::any_of(workload.get_burst_plans(), includes_player);
}

Bot::Bot(Environment& environment, Workload& workload, std::size_t player_index,
         const BotOptions& options)
    : environment_(environment),
      workload_(workload),
      cohort_(get_cohort(workload, player_index)),
      gateway_count_(options.gateway_addresses.size()),
      is_ready_(cohort_.login_window_s.has_value()),
      gateway_index_(gateway_count_),
      network_(make_network(environment, workload, cohort_, player_index, options.gateway_links)),
      player_(network_ ? *network_ : environment,
              {.gateway_addresses = options.gateway_addresses,
               .token = options.token,
               .decodes_only_own_group = workload.get_scenario().run.has_light_bots},
              make_identity(workload, cohort_, player_index, options), options.yield_thread),
      context_{workload, player_index, player_},
      planner_(workload, context_.get_identity()),
      random_(context_.make_random_stream("bot")) {
  frequency_factor_ += random_.draw_uniform({-max_frequency_error, max_frequency_error});
  if (cohort_.login_window_s) first_login_time_s_ = random_.draw_uniform(*cohort_.login_window_s);
  add_behaviors();
  if (options.is_talkative) add_reacting_behavior(std::make_unique<SmallTalk>(context_));
}

std::optional<std::size_t> Bot::get_gateway_index() const {
  const std::size_t index = gateway_index_;
  return index < gateway_count_ ? std::optional(index) : std::nullopt;
}

Instant Bot::handle_event(NetworkEvent event) {
  prefetch_state();
  if (network_) return network_->queue_incoming(std::move(event));
  player_.handle_event(event);
  return Instant::max();
}

void Bot::handle_postponed_events() {
  if (network_) network_->deliver_incoming(player_);
}

void Bot::handle_connect(ConnectionId connection, const PeerIdentity& /*peer*/) {
  handle_event({NetworkEvent::Type::connect, connection, {}, {environment_.get_time()}});
}

void Bot::handle_message(ConnectionId connection, std::string_view message) {
  handle_event(
      {NetworkEvent::Type::message, connection, std::string(message), {environment_.get_time()}});
}

void Bot::handle_disconnect(ConnectionId connection) {
  handle_event({NetworkEvent::Type::disconnect, connection, {}, {environment_.get_time()}});
}

Instant Bot::poll() {
  handle_postponed_events();
  const Instant timer_time = run_timers();
  return network_ ? std::min(timer_time, network_->get_incoming_time()) : timer_time;
}

Instant Bot::run_timers() {
  prefetch_state();
  const Instant now = environment_.get_time();
  if (now >= workload_time_ || !was_active_ || !player_.is_active()) {
    workload_time_ = run_workload(now);
  }
  const Instant next_time = std::min(workload_time_, player_.poll(now));
  return network_ ? std::min(next_time, network_->send_outgoing()) : next_time;
}

Instant Bot::run_workload(Instant now) {
  const double time_s = workload_.to_scenario_time(now);
  if (is_shutting_down_ || time_s >= workload_.get_scenario().run.duration_s) return Instant::max();
  const double session_time_s = manage_sessions(time_s, now);
  return std::min(workload_.to_instant(session_time_s), send_inputs(time_s, now));
}

void Bot::request_shutdown() {
  is_shutting_down_ = true;
  player_.schedule_login(Instant::max());
  if (player_.is_active()) player_.log_out();
}

bool Bot::is_finished() const { return is_shutting_down_ && !player_.is_logging_out(); }

void Bot::add_behaviors() {
  const GeneratedWorld& world = workload_.get_world();
  if (context_.get_identity().is_operator()) {
    const auto count = std::ranges::count_if(world.players, &GeneratedPlayer::is_operator);
    behaviors_.push_back(std::make_unique<ChurnActions>(context_, count));
    add_reacting_behavior(std::make_unique<NpcDirector>(context_, count));
    return;
  }
  auto owned_releaser = std::make_unique<CouplingReleaser>(context_);
  CouplingReleaser& releaser = *owned_releaser;
  const std::vector<ActionPhase>& phases = workload_.get_scenario().actions;
  for (std::size_t index = 0; index < phases.size(); ++index) {
    if (!has_name(phases[index].cohorts, cohort_.name)) continue;
    behaviors_.push_back(std::make_unique<BackgroundActions>(context_, index, releaser));
  }
  const std::vector<ScriptActionPhase>& script_phases = workload_.get_scenario().script_actions;
  for (std::size_t index = 0; index < script_phases.size(); ++index) {
    if (!has_name(script_phases[index].cohorts, cohort_.name)) continue;
    behaviors_.push_back(std::make_unique<ScriptActions>(context_, index));
  }
  if (cohort_.posture_rate_hz > 0) {
    behaviors_.push_back(std::make_unique<PostureChanger>(context_, cohort_.posture_rate_hz));
  }
  if (const std::optional<GroupSeat> seat = find_group_seat(world, context_.player_index)) {
    auto rider = std::make_unique<GroupRider>(context_, *seat);
    rider_ = rider.get();
    add_reacting_behavior(std::move(rider));
  }
  for (const BurstPlan& plan : workload_.get_burst_plans()) {
    const auto entry = std::ranges::find(plan.player_indexes, context_.player_index);
    if (entry == plan.player_indexes.end()) continue;
    add_reacting_behavior(std::make_unique<BurstParticipant>(
        context_, plan, entry - plan.player_indexes.begin(), releaser));
  }
  // It runs last, so that the time that it returns includes the releases that the others schedule.
  behaviors_.push_back(std::move(owned_releaser));
}

void Bot::add_reacting_behavior(std::unique_ptr<Behavior> behavior) {
  reacting_behaviors_.push_back(behaviors_.emplace_back(std::move(behavior)).get());
}

void Bot::prefetch_state() const {
  prefetch_range(this, &context_.burst_end_time_s);
  planner_.prefetch_state();
  player_.prefetch_state();
}

// Returns the scenario time of the next login or logout that the player does not know yet.
double Bot::manage_sessions(double time_s, Instant now) {
  if (first_login_time_s_ != never_s) {
    if (time_s < first_login_time_s_) return first_login_time_s_;
    player_.schedule_login(std::min(now, workload_.to_instant(first_login_time_s_)));
    first_login_time_s_ = never_s;
  } else if (player_.is_active() && time_s >= logout_time_s_) {
    logout_time_s_ = never_s;
    if (random_.draw_boolean(cohort_.concurrent_login_percent / 100)) {
      player_.schedule_login(now);
    } else {
      player_.log_out();
      player_.schedule_login(now + from_seconds(random_.draw_uniform(cohort_.offline_s)));
    }
  } else if (!player_.has_session() && !player_.is_login_scheduled()) {
    player_.schedule_login(now + login_retry_delay);
  }
  return player_.is_active() ? logout_time_s_ : never_s;
}

void Bot::start_inputs(double time_s, Instant now) {
  // One phase for both timers: at equal rates they then share each wake-up.
  const double phase = random_.draw_uniform({0, 1});
  if (cohort_.move_input_hz > 0) move_time_ = now + from_seconds(phase / cohort_.move_input_hz);
  reaction_time_ = now + from_seconds(phase / reaction_rate_hz);
  for (const auto& behavior : behaviors_) behavior->skip_inputs_before(time_s);
  behavior_time_s_ = -never_s;
  if (cohort_.session_pareto) {
    const double factor = std::exp(random_.draw_interval(cohort_.session_pareto->shape));
    logout_time_s_ = std::max(time_s, 0.0) + cohort_.session_pareto->minimum_s * factor;
  }
}

Instant Bot::send_inputs(double time_s, Instant now) {
  const Duration reaction_interval = from_seconds(frequency_factor_ / reaction_rate_hz);
  if (!player_.is_active()) {
    was_active_ = false;
    workload_.publish_status(context_.player_index, PlayerStatus::offline);
    publish_vehicle({});
    gateway_index_ = gateway_count_;
    return now + reaction_interval;
  }
  if (!std::exchange(was_active_, true)) start_inputs(time_s, now);
  for (; move_time_ <= now; move_time_ += from_seconds(frequency_factor_ / cohort_.move_input_hz)) {
    send_move(move_time_);
  }
  for (; reaction_time_ <= now; reaction_time_ += reaction_interval) {
    react_to_view(time_s, reaction_time_);
  }
  if (time_s >= behavior_time_s_) run_behaviors(time_s, now);
  return std::min({move_time_, reaction_time_, workload_.to_instant(behavior_time_s_)});
}

void Bot::react_to_view(double time_s, Instant scheduled_time) {
  if (player_.take_private_change()) trade_acceptor_.accept_new_offers(scheduled_time);
  for (Behavior* behavior : reacting_behaviors_) behavior->react_to_view(time_s, scheduled_time);
  publish_state();
}

void Bot::run_behaviors(double time_s, Instant now) {
  behavior_time_s_ = never_s;
  for (const auto& behavior : behaviors_) {
    if (!player_.is_active()) break;  // A burst has closed the session.
    behavior_time_s_ = std::min(behavior_time_s_, behavior->send_due_inputs(time_s, now));
  }
}

void Bot::send_move(Instant scheduled_time) {
  const double time_s = workload_.to_scenario_time(scheduled_time);
  std::optional<Point> velocity_mps;
  if (time_s < context_.burst_end_time_s) {
    velocity_mps = Point{};
  } else if (rider_ != nullptr) {
    velocity_mps = rider_->get_velocity_override(time_s);
  }
  if (!velocity_mps) {
    const std::uint32_t max_speed_mm_per_s =
        player_.is_mounted() ? game::max_driving_speed_mm_per_s : game::max_walking_speed_mm_per_s;
    const MovementCommand command = planner_.plan_move(
        time_s, player_.get_position(), 1 / cohort_.move_input_hz, max_speed_mm_per_s / 1'000.0);
    if (command.teleport_destination) {
      player_.send_action(make_teleport(context_.get_scenario(), *command.teleport_destination),
                          scheduled_time);
    }
    velocity_mps = command.velocity_mps;
  }
  player_.send_move(*velocity_mps, scheduled_time);
}

void Bot::publish_state() {
  workload_.publish_position(context_.player_index, player_.get_position());
  workload_.publish_instance(context_.player_index, player_.get_instance());
  workload_.publish_status(context_.player_index,
                           player_.is_coupled() ? PlayerStatus::coupled : PlayerStatus::uncoupled);
  publish_vehicle(player_.is_mounted() ? player_.get_parent() : ObjectId{});
  gateway_index_.store(player_.get_gateway_index(), std::memory_order_relaxed);
  if (!is_ready_ && (rider_ == nullptr || rider_->is_ready())) is_ready_ = true;
}

void Bot::publish_vehicle(ObjectId vehicle) {
  if (!workload_.get_scenario().run.has_light_bots) return;
  TargetIndex& targets = workload_.get_targets();
  if (std::exchange(published_vehicle_, vehicle) != vehicle) {
    workload_.publish_vehicle(context_.player_index, vehicle);
  }
  if (vehicle == ObjectId{}) return;
  const Client& client = player_.get_client();
  const ViewObject& object = *client.find_object(vehicle);
  targets.publish_position(vehicle, to_point(object.position));
  // A link that is not a rider's leads to an attached vehicle or container.
  if (std::ssize(object.details->links) == object.details->public_state.riders_size()) return;
  for (const ObjectId id : object.details->links) {
    const ViewObject* member = client.find_object(id);
    if (member != nullptr) targets.publish_position(id, to_point(member->position));
  }
}

}  // namespace nimbara::bench
