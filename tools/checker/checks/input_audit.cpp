#include "tools/checker/checks/input_audit.h"

#include <algorithm>

#include "tools/checker/checks/client_checks.h"
#include "tools/checker/checks/refusal_check.h"
#include "tools/checker/rules/game_rules.h"
#include "tools/scenario/scripted_trade.h"

namespace nimbara::bench {
namespace {

using enum Promise;

constexpr Duration handoff_scope_margin = 250ms;
// The client library abandons a connection after 15 s of silence, and pings a standby every 2 s.
constexpr Duration abandon_timeout = 15s;
constexpr Duration min_abandoning_delay = 12s;
constexpr std::size_t downlink_period_s = 5;

// One input with its outcome.
struct TimedInput {
  std::uint8_t category = move_category;
  std::uint64_t sequence = 0;
  Instant scheduled_time;
  Instant send_time;
  Instant result_time = Instant::max();
  BatchNumber batch = no_batch;
  ObjectNumber target = no_object;
  Duration rate_limit_delay{};
  ObjectId refused_target{};  // The target's id, unless the result shows that it was found.
};

bool has_found_target(const SavedAction& saved) {
  return saved.code != proto::RESULT_UNKNOWN_TARGET && saved.code != proto::RESULT_OUT_OF_RANGE &&
         !is_timeout_code(saved.code);
}

class InputAuditor {
 public:
  InputAuditor(const RunContext& context, const ClientFacts& client, SampleSet& samples)
      : context_(context),
        timeline_(context.timeline),
        client_(client),
        history_(*client.history),
        samples_(samples) {}

  std::vector<ObservableInput> audit_client() && {
    audit_moves();
    audit_actions();
    audit_update_gaps();
    audit_logins();
    audit_connection_events();
    audit_downlink();
    count_received_events();
    std::ranges::stable_sort(observable_inputs_, {}, &ObservableInput::round);
    return std::move(observable_inputs_);
  }

 private:
  // Returns the time of the first own update that covers `move`, or Instant::max().
  [[nodiscard]] Instant find_result_time(const MoveInput& move) const {
    const auto update =
        std::ranges::partition_point(history_.own_updates, [&](const OwnUpdate& own) {
          return own.state.last_move_sequence < move.sequence || own.time < move.send_time;
        });
    return update == history_.own_updates.end() ? Instant::max() : update->time;
  }

  [[nodiscard]] BatchNumber find_saving_batch(const MoveInput& move) const {
    const std::vector<VersionRun>& runs = timeline_.objects[client_.character].runs;
    const auto run =
        std::ranges::lower_bound(runs, move.sequence, {}, &VersionRun::last_move_sequence);
    return run == runs.end() ? no_batch : run->first_batch;
  }

  [[nodiscard]] bool is_near_handoff(const Period& period) const {
    const ObjectTimeline& object = timeline_.objects[client_.character];
    std::size_t index = std::ranges::lower_bound(object.grants, period.start - handoff_scope_margin,
                                                 {}, &SavedGrant::time) -
                        object.grants.begin();
    for (; index < object.grants.size() &&
           object.grants[index].time <= period.end + handoff_scope_margin;
         ++index) {
      if (object.is_planned_handoff(index)) return true;
    }
    return false;
  }

  [[nodiscard]] bool is_cross_owner(const TimedInput& input) const {
    return input.target != no_object &&
           timeline_.objects[input.target].get_owner(input.send_time) !=
               timeline_.objects[client_.character].get_owner(input.send_time);
  }

  // Returns the sample of a wait of the client, which `target` may share.
  [[nodiscard]] Sample make_wait_sample(Instant start_time, Instant end_time,
                                        ObjectNumber target = no_object) const {
    const Period period = get_excusable_period(start_time, end_time);
    Sample sample =
        make_sample(context_, period, get_latency_ms(start_time, end_time), client_.character);
    sample.is_steady =
        !context_.is_affected(client_.character, period) && !context_.is_affected(target, period);
    sample.is_near_handoff = is_near_handoff(period);
    return sample;
  }

  // The batch's timestamp, which other metrics rely on, must lie between the send and the receipt.
  void check_batch_time(const TimedInput& input) {
    const Instant time = timeline_.batches[input.batch].time;
    if (time + clock_mapping_tolerance < input.send_time ||
        time - clock_mapping_tolerance > input.result_time) {
      context_.findings.add_violation(
          {complete_log},
          "the batch at index {} has time {:.3f} s, but its input was sent at {:.3f} s "
          "and answered after {:.1f} ms",
          timeline_.batches[input.batch].index, context_.get_run_time_s(time),
          context_.get_run_time_s(input.send_time),
          get_latency_ms(input.send_time, input.result_time));
    }
  }

  // Only the shards that have had a target can tell that it is missing or far away.
  void add_target_dependencies(const TimedInput& action, Dependencies& dependencies) const {
    if (action.refused_target == ObjectId{}) return dependencies.objects.push_back(action.target);
    dependencies.add_lookup(timeline_, action.refused_target, action.result_time);
  }

  // An action also waits for the targets of the earlier actions that had no result at its send.
  [[nodiscard]] Dependencies list_dependencies(const TimedInput& input) const {
    Dependencies dependencies{{client_.character}};
    if (input.category == move_category) return dependencies;
    add_target_dependencies(input, dependencies);
    for (auto earlier = audited_actions_.rbegin();
         earlier != audited_actions_.rend() && earlier->result_time > input.scheduled_time;
         ++earlier) {
      add_target_dependencies(*earlier, dependencies);
    }
    return dependencies;
  }

  // `wait` is the part of the input's wait that lies in one session.
  void check_delay(const TimedInput& input, const Period& wait) {
    if (wait.get_duration() <= max_failover_delay) return;
    if (wait.end <= context_.get_deadline(wait.start, list_dependencies(input)) +
                        client_.get_round_trip_delay(wait) + input.rate_limit_delay) {
      return;
    }
    context_.findings.add_violation(
        {input_delay}, "{} {} of client {} waited {:.0f} ms from {:.3f} s",
        input.category == move_category ? "move" : "action", input.sequence, history_.character,
        to_milliseconds(wait.get_duration()), context_.get_run_time_s(wait.start));
  }

  // A requested close ends a wait, but does not excuse the part before it. The next session resends
  // an action, which then waits again.
  void audit_waits(const TimedInput& input, bool is_interrupted) {
    for (auto session =
             std::ranges::lower_bound(client_.sessions, input.scheduled_time, {}, &Period::end);
         session != client_.sessions.end() && session->start <= input.result_time; ++session) {
      const Period wait{std::max(input.scheduled_time, session->start),
                        std::min(input.result_time, session->end)};
      check_delay(input, wait);
      if (is_interrupted && input.rate_limit_delay == Duration{}) {
        Sample sample = make_wait_sample(wait.start, wait.end, input.target);
        sample.category = input.category;
        sample.is_cross_owner = is_cross_owner(input);
        samples_.add_sample(Series::stall, sample);
      }
      if (input.category == move_category) break;
    }
  }

  // Returns the latency sample, whether or not it was added to a series.
  Sample audit_input(const TimedInput& input) {
    Sample sample = make_wait_sample(input.scheduled_time, input.result_time, input.target);
    sample.category = input.category;
    sample.is_cross_owner = is_cross_owner(input);
    const bool is_interrupted = client_.is_closed_during({input.scheduled_time, input.result_time});
    audit_waits(input, is_interrupted);
    if (is_interrupted || input.rate_limit_delay > Duration{}) return sample;
    if (input.batch != no_batch) check_batch_time(input);
    context_.findings.add_coverage(Coverage::input_during_fault, !sample.is_steady);
    samples_.add_sample(Series::stall, sample);
    if (input.category == proto::Action::kOfferTrade) return sample;
    samples_.add_sample(
        input.category == move_category ? Series::move_latency : Series::transaction_latency,
        sample);
    const bool is_saved = input.batch != no_batch;
    observable_inputs_.push_back(
        {timeline_.find_round(is_saved ? input.batch : timeline_.find_batch(input.scheduled_time)),
         is_saved ? timeline_.batches[input.batch].tick : Tick{UINT64_MAX}, input.scheduled_time,
         std::min(context_.find_fault_time(client_.character, input.scheduled_time),
                  context_.find_fault_time(input.target, input.scheduled_time)),
         sample.category, sample.is_near_handoff, sample.is_cross_owner});
    return sample;
  }

  void audit_moves() {
    for (const MoveInput& move : history_.moves) {
      const TimedInput input{move_category,  move.sequence,          move.scheduled_time,
                             move.send_time, find_result_time(move), find_saving_batch(move)};
      audit_input(input);
    }
  }

  // Returns whether the client's rate, or a shard that did not answer, explains the refusal.
  [[nodiscard]] bool has_timed_cause(const TimedInput& input, const SavedAction& saved) const {
    if (is_above_rate_limit(history_, timeline_, saved, input.send_time)) return true;
    return is_timeout_code(saved.code) &&
           context_.get_deadline(input.send_time, list_dependencies(input)) >
               input.send_time + max_failover_delay;
  }

  void count_transaction(const TimedInput& input, const proto::Action& action,
                         const SavedAction* saved, Sample sample) {
    const bool is_rejected = saved != nullptr && saved->code != proto::RESULT_OK;
    const bool is_unjustified =
        is_rejected && !has_timed_cause(input, *saved) &&
        !check_refusal(timeline_, history_.character, *saved, timeline_.find_batch(input.send_time),
                       context_.findings);
    // A trade counts once, by its acceptance; an unjustified rejection of its offer also counts.
    sample.weight = is_trade_offer(action) ? 0 : 1;
    sample.value = is_unjustified ? 1 : 0;
    samples_.add_sample(Series::transactions, sample);
    if (saved != nullptr && !is_rejected && parse_scripted_acceptance(action)) {
      samples_.add_sample(Series::scripted_trades, sample);
    }
    if (!sample.is_cross_owner || saved == nullptr || is_rejected || is_trade_offer(action)) return;
    samples_.add_sample(Series::cross_owner_transactions, sample);
    context_.findings.add_coverage(Coverage::cross_owner_transaction_in_fault, !sample.is_steady);
    if (action.has_mount() || action.has_grapple()) {
      samples_.add_sample(Series::cross_owner_couplings, sample);
      context_.findings.add_coverage(Coverage::cross_owner_coupling);
    }
  }

  // A scripted trade has the categories of the built-in one.
  [[nodiscard]] static proto::Action::TypeCase get_category(const proto::Action& action) {
    if (is_trade_offer(action)) return proto::Action::kOfferTrade;
    return parse_scripted_acceptance(action) ? proto::Action::kAcceptTrade : action.type_case();
  }

  void audit_actions() {
    const HashMap<std::uint64_t, ReceivedResult> results = index_results(history_);
    for (const ActionInput& input : history_.actions) {
      proto::Action action;
      if (!action.ParseFromString(input.action)) action.Clear();
      const SavedAction* saved = timeline_.find_action(history_.character, input.sequence);
      const auto result = results.find(input.sequence);
      const ObjectId target = get_other_party(timeline_, history_.character, action);
      const TimedInput timed{static_cast<std::uint8_t>(get_category(action)),
                             input.sequence,
                             input.scheduled_time,
                             input.send_time,
                             result == results.end() ? Instant::max() : result->second.time,
                             saved == nullptr ? no_batch : saved->batch,
                             timeline_.find_object(target),
                             client_.rate_limit_delays[audited_actions_.size()],
                             saved != nullptr && has_found_target(*saved) ? ObjectId{} : target};
      const Sample sample = audit_input(timed);
      audited_actions_.push_back(timed);
      context_.findings.add_coverage(
          Coverage::disconnect_after_send,
          client_.is_closed_during({input.send_time, timed.result_time}));
      if (saved == nullptr && result != results.end()) {
        samples_.add_sample(Series::lost_transactions, sample);
      }
      if (!is_privileged(action)) count_transaction(timed, action, saved, sample);
    }
  }

  void audit_update_gaps() {
    VersionCursor version(timeline_, client_.character);
    const std::deque<OwnUpdate>& updates = history_.own_updates;
    for (auto update = updates.begin(); update != updates.end();) {
      const auto next = std::find_if(update, updates.end(), [&](const OwnUpdate& candidate) {
        return candidate.state.tick > update->state.tick;
      });
      const Period gap{update->time,
                       next == updates.end() ? context_.harness.drain_end_time : next->time};
      version.seek_tick(update->state.tick);
      // Updates still arrive between a requested close and the saved logout. A close ends a gap,
      // but does not excuse the part before it.
      const auto session = std::ranges::find_if(
          client_.sessions, [&](const Period& candidate) { return candidate.contains(gap.start); });
      if (version.is_moving() && session != client_.sessions.end()) {
        samples_.add_sample(Series::stall,
                            make_wait_sample(gap.start, std::min(gap.end, session->end)));
      }
      update = next;
    }
  }

  // A login asks shard 0 for the character, and follows its tombstones. `login_time` is
  // Instant::max() without a result.
  void check_login_delay(Instant scheduled_time, Instant login_time) {
    const Period wait{scheduled_time, std::min(login_time, context_.harness.drain_end_time)};
    const Dependencies dependencies{
        {client_.character},
        timeline_.objects[client_.character].follow_tombstones(ShardId{}, scheduled_time)};
    if (wait.end <=
        context_.get_deadline(wait.start, dependencies) + client_.get_round_trip_delay(wait)) {
      return;
    }
    context_.findings.add_violation(
        {input_delay}, "the login of client {} at {:.3f} s has no result for {:.0f} ms",
        history_.character, context_.get_run_time_s(scheduled_time),
        to_milliseconds(wait.get_duration()));
  }

  void audit_logins() {
    for (const ConnectionEvent& event : history_.connection_events) {
      if (event.type != ConnectionEventType::login_scheduled) continue;
      const auto session =
          std::ranges::lower_bound(client_.sessions, event.time, {}, &Period::start);
      check_login_delay(event.time,
                        session == client_.sessions.end() ? Instant::max() : session->start);
      Instant end_time = Instant::max();
      if (session != client_.sessions.end()) {
        const auto move =
            std::ranges::lower_bound(history_.moves, session->start, {}, &MoveInput::send_time);
        if (move == history_.moves.end()) continue;  // The workload sent no move.
        end_time = find_result_time(*move);
        if (client_.is_closed_during({session->start + 1ns, end_time})) continue;
      }
      samples_.add_sample(Series::login_latency, make_wait_sample(event.time, end_time));
    }
  }

  [[nodiscard]] bool is_gateway_faulted(const ConnectionEvent& event) const {
    return std::ranges::any_of(context_.faults, [&](const FaultSpan& span) {
      return span.has_gateway(event.gateway_index) && span.window.contains(event.time);
    });
  }

  [[nodiscard]] bool is_silenced_by_profile(Instant time) const {
    return client_.get_round_trip_delay({time - abandon_timeout, time}) >= min_abandoning_delay;
  }

  void audit_connection_events() {
    int pending_login_count = 0;
    for (const ConnectionEvent& event : history_.connection_events) {
      std::string_view problem;
      if (event.type == ConnectionEventType::login_scheduled) {
        ++pending_login_count;
      } else if (event.type == ConnectionEventType::logged_in && pending_login_count-- <= 0) {
        problem = "logged in without a request";
      } else if (event.type == ConnectionEventType::connection_lost &&
                 !is_silenced_by_profile(event.time) && !is_gateway_faulted(event)) {
        problem = "lost its connection to a healthy gateway";
      } else if (event.type == ConnectionEventType::session_ended) {
        problem = "lost its session";
      }
      if (problem.empty() || event.time > context_.harness.drain_end_time ||
          context_.is_in_multiple_failure(client_.character, event.time)) {
        continue;
      }
      const double time_s = context_.get_run_time_s(event.time);
      context_.findings.add_violation({session_continuity}, "client {} {} at {:.3f} s: {}",
                                      history_.character, problem, time_s, event.detail);
      if (event.type == ConnectionEventType::session_ended && !context_.harness.overloads.empty()) {
        context_.findings.add_violation({overload_retention}, "client {} {} at {:.3f} s",
                                        history_.character, problem, time_s);
      }
    }
  }

  void audit_downlink() {
    const std::vector<std::uint32_t>& byte_counts = history_.downlink_bytes_per_second;
    for (std::size_t first = 0; first + downlink_period_s <= byte_counts.size(); ++first) {
      double byte_count = 0;
      for (std::size_t offset = 0; offset < downlink_period_s; ++offset) {
        byte_count += byte_counts[first + offset];
      }
      const Instant start_time = history_.downlink_start_time + std::chrono::seconds(first);
      const Period period{start_time, start_time + std::chrono::seconds(downlink_period_s)};
      Sample sample =
          make_sample(context_, period, byte_count / downlink_period_s, client_.character);
      sample.is_steady = !context_.is_affected(client_.character, period);
      samples_.add_sample(Series::downlink, sample);
    }
  }

  void count_received_events() {
    for (const ReceivedEvent& event : history_.game_events) {
      samples_.add_sample(Series::received_events, make_wait_sample(event.time, event.time));
    }
  }

  const RunContext& context_;
  const Timeline& timeline_;
  const ClientFacts& client_;
  const ClientHistory& history_;
  SampleSet& samples_;
  std::vector<TimedInput> audited_actions_;
  std::vector<ObservableInput> observable_inputs_;
};

}  // namespace

std::vector<ObservableInput> audit_inputs(const RunContext& context, const ClientFacts& client,
                                          SampleSet& samples) {
  if (client.character == no_object) return {};
  return InputAuditor(context, client, samples).audit_client();
}

}  // namespace nimbara::bench
