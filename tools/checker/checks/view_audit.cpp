// A round is the part of the log from the first step of one slot to the first step of a higher one.
// At the end of each round, the checker assigns every object a tier for each sampled client. The
// near set is the client's group and the nearest objects that had a public change in that round.
// - An object is required 250 ms after it enters the view's range, or 1 s after the client's login
//   or teleport. It must then be in the view: one required update.
// - A change must arrive within the tier's interval, counted in steps of the object's partition.
//   Each step in which a change waits requires 1/interval updates, and an expired interval is one
//   miss. Extra updates therefore earn nothing.
// - An update that reaches the client over 1 s late is a miss.
#include "tools/checker/checks/view_audit.h"

#include <algorithm>
#include <numeric>

#include "tools/checker/checks/required_view.h"
#include "tools/checker/checks/view_misses.h"
#include "tools/checker/checks/view_receipts.h"

namespace nimbara::bench {
namespace {

constexpr Duration entry_grace = 250ms;
constexpr Duration login_grace = 1s;
// A client lacks an update or an object that is later than this, plus its network profile's delay.
constexpr Duration max_delivery_delay = 1s;

// One candidate for the observer's view.
struct TrackedObject {
  ObjectNumber number = 0;
  VersionCursor version;      // After the current round.
  VersionCursor round_start;  // Before the current round.
  ReceiptCursor receipts;
  std::span<const ObservableInput> inputs;  // Those of the current round and later ones.

  // The current round.
  bool has_changed = false;
  Tier tier;

  // The current stay in the required view.
  std::optional<Instant> entry_time;
  Tick entry_tick{};
  bool is_entry_checked = false;
  std::optional<Instant> absence_start_time;
  bool is_absence_reported = false;

  // The latest public change, and the steps for which a change has been waiting for its update.
  Tick change_tick{};
  bool is_change_pending = false;
  std::uint32_t waited_step_count = 0;
  std::uint32_t allowed_step_count = 0;
  std::uint32_t previous_interval_step_count = 0;
};

struct RoundTotals {
  void add_miss(const Tier& tier, MissCause cause) {
    const ViewTier outer_tier = tier.is_far ? ViewTier::far : ViewTier::mid;
    ++missed_counts.at(get_miss_category(tier.is_near ? ViewTier::near : outer_tier, cause));
  }

  double required_count = 0;
  std::array<std::uint32_t, miss_category_count> missed_counts{};
  double max_age_ms = 0;
};

struct RoundAudit {
  const ObserverRound* round = nullptr;
  Period period;
  Instant grace_end_time;
  bool is_in_fault_window = false;
  bool is_observer_affected = false;
  std::array<RoundTotals, 2> totals;  // Affected, then steady.
};

class ViewAuditor {
 public:
  ViewAuditor(const RunContext& context, const ProximityIndex& proximity_index,
              const std::vector<std::vector<ObservableInput>>& observable_inputs,
              const ClientFacts& observer, SampleSet& samples)
      : context_(context),
        timeline_(context.timeline),
        proximity_index_(proximity_index),
        observable_inputs_(observable_inputs),
        observer_(observer),
        samples_(samples),
        receipts_(collect_receipts(*observer.history)) {}

  void audit_session(const Period& session) {
    tracked_objects_.clear();
    grace_end_time_ = session.start + login_grace;
    // What is saved shortly before a requested close may never arrive.
    const Instant end_time =
        std::min(context_.load.end, session.end < context_.harness.drain_end_time
                                        ? session.end - max_delivery_delay
                                        : session.end);
    const std::size_t first_round =
        timeline_.find_round(timeline_.find_batch(std::max(session.start, context_.load.start))) +
        1;
    const auto end_round = static_cast<std::size_t>(
        std::ranges::upper_bound(timeline_.rounds, end_time, {}, &Round::time) -
        timeline_.rounds.begin());
    for (std::size_t round = first_round; round < end_round;) {
      const std::size_t block_end =
          std::min((round / rounds_per_block + 1) * rounds_per_block, end_round);
      const RequiredView view(timeline_, proximity_index_, observer_.character, round, block_end);
      audit_block(view);
      round = block_end;
    }
  }

  // An object that stays in the view after it has changed, left the range or been deleted.
  void check_stale_objects() const {
    for (const auto& [id, receipts] : receipts_) {
      for (auto receipt = receipts.begin(); receipt != receipts.end(); ++receipt) {
        const Instant next_time = receipt + 1 == receipts.end() ? Instant::max() : receipt[1].time;
        if (!receipt->is_removal && next_time > receipt->time + max_failover_delay) {
          check_stale_object(timeline_.find_object(id), *receipt, next_time);
        }
      }
    }
  }

 private:
  [[nodiscard]] bool is_late(const Period& wait) const {
    return wait.get_duration() > max_delivery_delay &&
           wait.get_duration() > max_delivery_delay + observer_.get_round_trip_delay(wait);
  }

  void check_stale_object(ObjectNumber object, const Receipt& update, Instant next_time) const {
    const auto session =
        std::ranges::lower_bound(observer_.sessions, update.time, {}, &Period::end);
    if (object == no_object || session == observer_.sessions.end() ||
        !session->contains(update.time))
      return;
    VersionCursor version(timeline_, object);
    version.seek_tick(update.tick);
    do {
      if (version.get_next_batch() == no_batch) return;
      version.advance();
    } while (!version.get_run().is_public_change);
    const Period wait{std::max(version.get_batch().time, update.time),
                      std::min(next_time, session->end)};
    // A gateway that is cut off from the object's shard shows it unchanged for the whole fault.
    const Instant deadline = wait.start + max_failover_delay + observer_.get_round_trip_delay(wait);
    if (wait.end <= deadline ||
        wait.end <= context_.skip_fault_windows(deadline, {object, observer_.character})) {
      return;
    }
    context_.findings.add_violation(
        {Promise::seamless_city},
        "object {} is stale in the view of client {} for {:.0f} ms from {:.3f} s",
        timeline_.objects[object].id, observer_.history->character,
        to_milliseconds(wait.get_duration()), context_.get_run_time_s(wait.start));
  }

  [[nodiscard]] TrackedObject start_tracking(ObjectNumber number) const {
    const VersionCursor version(timeline_, number, timeline_.rounds[round_ - 1].last_batch);
    const auto receipts = receipts_.find(timeline_.objects[number].id);
    TrackedObject object{
        number, version, version,
        ReceiptCursor(receipts == receipts_.end() ? std::span<const Receipt>{} : receipts->second)};
    const auto client = context_.client_indexes.find(number);
    if (client != context_.client_indexes.end() && number != observer_.character) {
      const std::vector<ObservableInput>& inputs = observable_inputs_[client->second];
      object.inputs = {std::ranges::lower_bound(inputs, round_, {}, &ObservableInput::round),
                       inputs.end()};
    }
    return object;
  }

  void track_candidates(const std::vector<ObjectNumber>& numbers) {
    std::vector<TrackedObject> objects;
    objects.reserve(numbers.size());
    auto tracked = tracked_objects_.begin();
    for (const ObjectNumber number : numbers) {
      while (tracked != tracked_objects_.end() && tracked->number < number) ++tracked;
      const bool is_tracked = tracked != tracked_objects_.end() && tracked->number == number;
      objects.push_back(is_tracked ? *tracked : start_tracking(number));
    }
    tracked_objects_ = std::move(objects);
  }

  static void advance_object(const RequiredView& view, const ObserverRound& round,
                             TrackedObject& object) {
    object.round_start = object.version;
    object.has_changed = false;
    while (object.version.get_next_batch() <= round.last_batch) {
      object.version.advance();
      const VersionRun& run = object.version.get_run();
      object.has_changed = object.has_changed || run.is_public_change;
      // One round may have a logout and the next login, or teleports out of the range and back.
      if (!run.details->is_visible() ||
          (run.is_teleport &&
           view.get_tier(round, object.number, object.version, object.has_changed)
                   .interval_step_count == 0)) {
        object.entry_time.reset();
      }
    }
  }

  // Takes one object through all rounds at a time, which reads its versions and receipts in order.
  void audit_block(const RequiredView& view) {
    std::vector<RoundAudit> audits;
    for (const ObserverRound& round : view.get_rounds()) {
      if (round.has_teleported) grace_end_time_ = round.time + login_grace;
      const Period period{round.time, round.time + entry_grace};
      audits.push_back({&round, period, grace_end_time_, context_.overlaps_fault_window(period),
                        context_.is_affected(observer_.character, period)});
    }
    round_ = view.get_rounds().front().number;
    track_candidates(view.get_candidates());
    for (TrackedObject& object : tracked_objects_) {
      for (RoundAudit& audit : audits) audit_round(view, audit, object);
    }
    for (const RoundAudit& audit : audits) add_round_samples(audit);
  }

  void audit_round(const RequiredView& view, RoundAudit& audit, TrackedObject& object) {
    round_ = audit.round->number;
    time_ = audit.round->time;
    advance_object(view, *audit.round, object);
    object.tier = view.get_tier(*audit.round, object.number, object.version, object.has_changed);
    measure_observer_latency(object);
    const bool is_steady =
        !audit.is_in_fault_window ||
        (!audit.is_observer_affected && !context_.is_affected(object.number, audit.period));
    audit_object(object, audit.grace_end_time, is_steady, audit.totals[is_steady]);
  }

  void add_round_samples(const RoundAudit& audit) {
    for (const bool is_steady : {false, true}) {
      const RoundTotals& totals = audit.totals[is_steady];
      if (totals.required_count == 0) continue;
      Sample sample = make_sample(context_, audit.period, totals.max_age_ms, observer_.character);
      sample.is_steady = is_steady;
      samples_.add_sample(Series::view_age, sample);
      sample.value =
          static_cast<float>(std::reduce(totals.missed_counts.begin(), totals.missed_counts.end()));
      sample.weight = static_cast<float>(totals.required_count);
      samples_.add_sample(Series::view_misses, sample);
      for (; sample.category < miss_category_count; ++sample.category) {
        sample.value = sample.weight = static_cast<float>(totals.missed_counts.at(sample.category));
        if (sample.weight > 0) samples_.add_sample(Series::classified_view_misses, sample);
      }
    }
  }

  void measure_observer_latency(TrackedObject& actor) {
    if (!actor.tier.is_near) return;
    for (; !actor.inputs.empty() && actor.inputs.front().round <= round_;
         actor.inputs = actor.inputs.subspan(1)) {
      const ObservableInput& input = actor.inputs.front();
      if (input.round < round_) continue;
      const Receipt* receipt = actor.receipts.find_update(input.tick);
      const Instant time = receipt == nullptr ? Instant::max() : receipt->time;
      const Period period = get_excusable_period(input.scheduled_time, time);
      Sample sample =
          make_sample(context_, period, get_latency_ms(input.scheduled_time, time), actor.number);
      sample.observer = observer_.character;
      sample.category = input.category;
      sample.is_steady =
          period.end < input.fault_time && !context_.is_affected(observer_.character, period);
      sample.is_near_handoff = input.is_near_handoff;
      sample.is_cross_owner = input.is_cross_owner;
      samples_.add_sample(Series::observer_latency, sample);
      const Duration round_trip =
          observer_.history->impairment.propagation_delay +
          context_.find_client(actor.number)->history->impairment.propagation_delay;
      if (round_trip == Duration{}) continue;
      sample.value -= static_cast<float>(to_milliseconds(round_trip));
      samples_.add_sample(Series::observer_excess_latency, sample);
    }
  }

  void audit_object(TrackedObject& object, Instant grace_end_time, bool is_steady,
                    RoundTotals& totals) {
    if (object.tier.interval_step_count == 0) {
      object.entry_time.reset();
    } else if (!object.entry_time) {
      object.entry_time = time_;
      object.entry_tick = object.version.get_batch().tick;
      object.is_entry_checked = false;
      object.absence_start_time.reset();
    }
    const bool is_required =
        object.entry_time && time_ >= std::max(*object.entry_time + entry_grace, grace_end_time);
    if (is_required) {
      audit_presence(object, is_steady, totals);
      audit_updates(object, totals);
    } else if (object.has_changed) {
      // After the grace period the client must still get this change.
      for (VersionCursor version = object.round_start;
           version.get_batch_number() != object.version.get_batch_number();) {
        version.advance();
        if (version.get_run().is_public_change) object.change_tick = version.get_batch().tick;
      }
      object.is_change_pending = true;
      object.waited_step_count = 0;
    }
  }

  void audit_presence(TrackedObject& object, bool is_steady, RoundTotals& totals) {
    const Receipt* latest = object.receipts.seek_time(time_);
    const bool is_entry = !std::exchange(object.is_entry_checked, true);
    if (latest != nullptr && !latest->is_removal) {
      totals.required_count += is_entry ? 1 : 0;
      object.absence_start_time.reset();
      return;
    }
    if (!object.absence_start_time) {
      totals.required_count += 1;
      totals.add_miss(object.tier, MissCause::absent);
      object.absence_start_time = time_;
      object.is_absence_reported = false;
    }
    if (!is_steady) object.absence_start_time = time_;
    if (object.is_absence_reported || !object.entry_time) return;
    // An outage may delay the removal that ends an earlier stay; that one has an earlier tick.
    const bool has_flickered = latest != nullptr && latest->tick >= object.entry_tick &&
                               is_late({*object.entry_time, latest->time});
    if (has_flickered || is_late({*object.absence_start_time, time_})) {
      object.is_absence_reported = true;
      const Instant entry_time = object.receipts.get_next_time();
      context_.findings.add_violation(
          {Promise::seamless_city},
          "object {} {} the view of client {} at {:.3f} s, {:.1f} m away; {}",
          timeline_.objects[object.number].id, has_flickered ? "left" : "is missing from",
          observer_.history->character, context_.get_run_time_s(time_),
          to_meters(std::sqrt(object.tier.squared_distance)),
          entry_time == Instant::max()
              ? "it never arrives"
              : fmt::format("it arrives {:.0f} ms later", to_milliseconds(entry_time - time_)));
    }
  }

  // Returns the steps of the region of an object that has no version in the current round.
  [[nodiscard]] std::size_t count_region_steps(const TrackedObject& object) const {
    const auto steps = timeline_.partition_steps.find(object.version.get_batch().partition);
    const BatchNumber previous_batch = timeline_.rounds[round_ - 1].last_batch;
    if (steps == timeline_.partition_steps.end() || steps->second.back() <= previous_batch)
      return 1;
    return std::ranges::upper_bound(steps->second, timeline_.rounds[round_].last_batch) -
           std::ranges::upper_bound(steps->second, previous_batch);
  }

  void audit_updates(TrackedObject& object, RoundTotals& totals) {
    VersionCursor version = object.round_start;
    if (version.get_batch_number() == object.version.get_batch_number()) {
      if (!object.is_change_pending) return;
      for (std::size_t count = count_region_steps(object); count > 0; --count) {
        audit_step(object, version, totals);
      }
      return;
    }
    while (version.get_batch_number() != object.version.get_batch_number()) {
      version.advance();
      if (version.get_run().is_public_change) {
        object.change_tick = version.get_batch().tick;
        if (!std::exchange(object.is_change_pending, true)) object.waited_step_count = 0;
        if (object.tier.is_near) measure_age(object, version.get_batch(), totals);
      }
      if (version.get_batch().is_step) audit_step(object, version, totals);
    }
  }

  static void measure_age(TrackedObject& object, const SavedBatch& batch, RoundTotals& totals) {
    const Receipt* receipt = object.receipts.seek_update(batch.tick);
    Instant time = receipt != nullptr ? receipt->time : object.receipts.get_final_removal_time();
    if (receipt == nullptr && time < batch.time) time = Instant::max();
    totals.max_age_ms = std::max(totals.max_age_ms, get_latency_ms(batch.time, time));
  }

  // Returns whether the client got the latest change in a state from before the next step.
  [[nodiscard]] bool is_delivered(TrackedObject& object, VersionCursor version) const {
    const Receipt* receipt = object.receipts.seek_update(object.change_tick);
    if (receipt == nullptr || is_late({time_, receipt->time})) return false;
    while (version.get_batch().tick < receipt->tick) {
      if (version.get_next_batch() == no_batch) return false;
      version.advance();
      if (version.get_batch().is_step && version.get_run().is_public_change) return false;
    }
    return true;
  }

  // For a pending change whose interval has expired.
  [[nodiscard]] MissCause find_miss_cause(TrackedObject& object) const {
    if (object.absence_start_time) return MissCause::absent;
    const Receipt* receipt = object.receipts.seek_update(object.change_tick);
    if (receipt == nullptr || is_late({time_, receipt->time})) return MissCause::late;
    const Round& previous_round =
        timeline_.rounds[round_ - std::min<std::size_t>(round_, object.waited_step_count)];
    const Period wait{previous_round.time, receipt->time};
    if (std::ranges::any_of(observer_.history->connection_events, [&](const auto& event) {
          return event.type == ConnectionEventType::gateway_switched && wait.contains(event.time);
        })) {
      return MissCause::gateway_switch;
    }
    const Duration slot_duration = Duration(1s) / std::max(1U, timeline_.definition.tick_hz());
    VersionCursor version(timeline_, object.number, previous_round.last_batch);
    while (version.get_batch().tick < receipt->tick && version.get_next_batch() != no_batch) {
      const SavedBatch& previous = version.get_batch();
      version.advance();
      const SavedBatch& next = version.get_batch();
      if (previous.is_step && next.is_step && next.time - previous.time < slot_duration / 2)
        return MissCause::late_step;
    }
    return MissCause::coalesced;
  }

  void audit_step(TrackedObject& object, const VersionCursor& version, RoundTotals& totals) const {
    if (!object.is_change_pending) return;
    // A move to a faster tier starts that tier's interval; a move to a slower one extends the wait.
    const std::uint32_t interval = object.tier.interval_step_count;
    object.allowed_step_count =
        object.waited_step_count == 0 || interval > object.previous_interval_step_count
            ? interval
            : std::min(object.allowed_step_count, object.waited_step_count + interval);
    object.previous_interval_step_count = interval;
    totals.required_count += 1.0 / interval;
    if (is_delivered(object, version)) {
      object.is_change_pending = false;
    } else if (++object.waited_step_count >= object.allowed_step_count) {
      totals.add_miss(object.tier, find_miss_cause(object));
      object.is_change_pending = false;
    }
  }

  const RunContext& context_;
  const Timeline& timeline_;
  const ProximityIndex& proximity_index_;
  const std::vector<std::vector<ObservableInput>>& observable_inputs_;
  const ClientFacts& observer_;
  SampleSet& samples_;
  HashMap<ObjectId, std::vector<Receipt>> receipts_;
  std::vector<TrackedObject> tracked_objects_;  // In ascending number order.
  std::size_t round_ = 0;
  Instant time_;
  Instant grace_end_time_;
};

}  // namespace

void audit_view(const RunContext& context, const ProximityIndex& proximity_index,
                const std::vector<std::vector<ObservableInput>>& observable_inputs,
                const ClientFacts& observer, SampleSet& samples) {
  if (!observer.history->is_sampled || observer.character == no_object) return;
  ViewAuditor auditor(context, proximity_index, observable_inputs, observer, samples);
  for (const Period& session : observer.sessions) auditor.audit_session(session);
  auditor.check_stale_objects();
}

}  // namespace nimbara::bench
