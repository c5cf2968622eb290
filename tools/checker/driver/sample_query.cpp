#include "tools/checker/driver/sample_query.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "tools/scenario/names.h"

namespace nimbara::bench {
namespace {

// Indexed by GrantCause.
constexpr std::array<std::string_view, 7> cause_names{
    "creation", "failover", "dormancy", "transaction", "teleport", "repartition", "boundary"};

bool is_in_scope(const Sample& sample, Scope scope) {
  const bool is_transaction = sample.category > move_category;
  switch (scope) {
    case Scope::steady:
      return sample.is_steady;
    case Scope::handoff:
      return sample.is_steady && sample.is_near_handoff;
    case Scope::same_owner:
      return sample.is_steady && is_transaction && !sample.is_cross_owner;
    case Scope::cross_owner:
      return sample.is_steady && is_transaction && sample.is_cross_owner;
    default:
      return true;
  }
}

bool matches_client(const RunContext& context, const Sample& sample, const Criterion& query) {
  if (query.cohorts.empty() && query.network_profile.empty()) return true;
  const ClientFacts* client = context.find_client(sample.subject);
  if (client == nullptr) return false;
  if (!query.cohorts.empty() && !has_name(query.cohorts, client->history->cohort)) return false;
  const ClientFacts* observer = context.find_client(sample.observer);
  return query.network_profile.empty() ||
         (client->history->network_profile == query.network_profile &&
          (observer == nullptr || observer->history->network_profile == query.network_profile));
}

bool matches_location(const RunContext& context, const Sample& sample, const Criterion& query) {
  const bool has_zone = !query.zone.empty() && query.zone != city_zone_name;
  if (!has_zone && query.group.empty()) return true;
  if (sample.subject == no_object) return false;
  const Timeline& timeline = context.timeline;
  const BatchNumber batch = timeline.find_batch(context.get_instant(sample.time_s));
  if (has_zone) {
    const auto zone = context.harness.zones.find(query.zone);
    const Vector3 position = VersionCursor(timeline, sample.subject, batch).get_position();
    if (zone == context.harness.zones.end() ||
        std::ranges::none_of(zone->second, [&](const ZoneCircle& circle) {
          return get_distance(circle.center, {position.x, position.y, circle.center.z}) <=
                 circle.radius;
        })) {
      return false;
    }
  }
  if (query.group.empty()) return true;
  const auto roots = context.harness.groups.find(query.group);
  return roots != context.harness.groups.end() &&
         std::ranges::any_of(
             timeline.collect_group(sample.subject, batch), [&](ObjectNumber member) {
               return std::ranges::count(roots->second, timeline.objects[member].id) > 0;
             });
}

bool is_selected(const RunContext& context, const Sample& sample, const Criterion& query) {
  if (!is_in_scope(sample, query.scope)) return false;
  if (!query.faults.empty()) {
    const Period period{context.get_instant(sample.time_s),
                        context.get_instant(sample.time_s + sample.duration_s)};
    if (std::ranges::none_of(context.faults, [&](const FaultSpan& span) {
          return span.window.overlaps(period) && has_name(query.faults, span.fault->name);
        })) {
      return false;
    }
  }
  return matches_client(context, sample, query) && matches_location(context, sample, query);
}

bool is_during_checkpoint(const RunContext& context, const Sample& sample) {
  const std::vector<Instant>& times = context.timeline.checkpoint_times;
  const Instant start_time = context.get_instant(sample.time_s);
  const auto checkpoint = std::ranges::lower_bound(times, start_time - checkpoint_duration);
  return checkpoint != times.end() && *checkpoint <= start_time + from_seconds(sample.duration_s);
}

}  // namespace

std::string SampleQuery::make_key() const {
  Criterion selection = filters;
  selection.per_action_class = false;
  selection.baseline_window_s.reset();
  return fmt::format("{} {} {}", to_number(series), is_split_by_checkpoint,
                     describe_filters(selection));
}

std::string describe_filters(const Criterion& criterion) {
  std::vector<std::string> parts;
  const auto add_text = [&](std::string_view key, std::string_view value) {
    if (!value.empty()) parts.push_back(fmt::format("{}={}", key, value));
  };
  const auto add_list = [&](std::string_view key, const std::vector<std::string>& values) {
    add_text(key, fmt::format("{}", fmt::join(values, ",")));
  };
  const auto add_range = [&](std::string_view key, const std::optional<Range>& range) {
    if (range) add_text(key, fmt::format("[{},{}]", range->min, range->max));
  };
  if (criterion.scope != Scope::all) add_text("scope", get_name(criterion.scope));
  if (criterion.per_action_class) parts.emplace_back("per_action_class");
  add_text("network_profile", criterion.network_profile);
  add_list("cohorts", criterion.cohorts);
  add_list("faults", criterion.faults);
  add_range("window_s", criterion.window_s);
  add_range("baseline_window_s", criterion.baseline_window_s);
  add_text("zone", criterion.zone);
  add_text("group", criterion.group);
  add_list("excluded_causes", criterion.excluded_causes);
  return fmt::format("{}", fmt::join(parts, " "));
}

CategorySummaries summarize_samples(const RunContext& context, const SampleSet& samples,
                                    const SampleQuery& sample_query) {
  const auto& [series, query, is_split_by_checkpoint] = sample_query;
  // By default the load; logins also happen during setup, and a takeover may follow in the drain.
  Range window{0, context.get_run_time_s(context.load.end)};
  if (series == Series::login_latency || series == Series::lost_transactions)
    window.min = -HUGE_VAL;
  if (series == Series::false_takeovers) {
    window.max = context.get_run_time_s(context.harness.drain_end_time);
  }
  window = query.window_s.value_or(window);
  const bool has_causes = series == Series::handoffs || series == Series::group_handoffs ||
                          series == Series::player_handoffs;
  CategorySummaries summaries;
  for (const Sample& sample : samples.get_samples(series)) {
    // A clock rate describes its whole interval.
    const double end_s = sample.time_s + (series == Series::clock_rate ? sample.duration_s : 0);
    if (!window.contains(sample.time_s) || end_s > window.max) continue;
    if (has_causes && sample.value != 0 &&
        std::ranges::count(query.excluded_causes, cause_names[sample.category]) > 0) {
      continue;
    }
    if (!is_selected(context, sample, query)) continue;
    summaries[is_split_by_checkpoint ? is_during_checkpoint(context, sample) : sample.category]
        .add_sample(series, sample);
  }
  return summaries;
}

}  // namespace nimbara::bench
