#include "gateway/server/state_publisher.h"

namespace nimbara::gateway {
namespace {

// From any state to one without a round.
constexpr Duration min_state_interval = 1ms;
// A notice costs as much as a frame, and an action in a crowd has about 100 observers. On a gateway
// with more sessions, only the parties get notices (journal/action-notices.md).
constexpr std::size_t max_observer_notice_session_count = 256;

bool may_change_objects(const proto::FeedUpdate& update) {
  return update.is_reset() || update.has_definition() || !update.slices().empty() ||
         !update.poses().empty() || !update.upserts().empty() || !update.removals().empty() ||
         !update.departures().empty();
}

}  // namespace

StatePublisher::StatePublisher(MirrorContext& context) : context_(context) {
  publish_state(std::nullopt, context.environment.get_time());
}

// Another worker may have the topics already, and then no update follows.
void StatePublisher::change_topics(const UpstreamBatch& batch) {
  topics_[batch.worker_index].apply_changes(batch, context_.world);
  is_state_changed_ |= !batch.added_topics.empty();
}

void StatePublisher::add_notification(Notification notification) {
  notifications_.push_back(std::make_shared<Notification>(std::move(notification)));
  has_urgent_notification_ = true;
}

void StatePublisher::record_update(const ShardFeed& feed, const proto::FeedUpdate& update,
                                   Instant now) {
  is_state_changed_ = true;
  is_world_changed_ |= may_change_objects(update);
  const bool has_events = update.is_reset() || !update.events().empty();
  if (has_events) flush_event_position(feed.shard);
  EventUpdate& position = event_positions_[feed.shard];
  position.shard = feed.shard;
  position.update.set_index(update.index());
  position.time = now;
  position.confirmed_time = feed.monitor.get_confirmed_time();
  if (!has_events) return;
  position.update.set_world_time_us(update.world_time_us());
  position.update.set_is_reset(update.is_reset());
  *position.update.mutable_events() = update.events();
  flush_event_position(feed.shard);
}

void StatePublisher::publish_before(ShardId shard, const proto::BatchHeader& header, Instant now) {
  RoundScheduler& scheduler = context_.scheduler;
  if (scheduler.is_round_due_before(shard, header, now)) return publish_complete_round(now);
  if (const std::optional<Round> round = scheduler.start_partition_round(shard, header))
    publish_state(round, now);
}

void StatePublisher::publish_if_due(Instant now) {
  RoundScheduler& scheduler = context_.scheduler;
  if (now >= scheduler.get_deadline()) {
    publish_complete_round(now);
  } else if (now >= scheduler.get_early_deadline()) {
    publish_state(scheduler.start_early_round(now), now);
  } else if (now >= get_notice_time()) {
    const bool includes_observers =
        context_.exchange.count_sessions() <= max_observer_notice_session_count;
    publish_state(context_.notices.start_round(scheduler.get_slot(), includes_observers, now), now);
  } else if (now >= get_state_time()) {
    publish_state(std::nullopt, now);
  }
}

Instant StatePublisher::get_deadline() const {
  const RoundScheduler& scheduler = context_.scheduler;
  return std::min({scheduler.get_deadline(), scheduler.get_early_deadline(), get_notice_time(),
                   get_state_time()});
}

// While a slot's steps arrive, its round is about to show the actions.
Instant StatePublisher::get_notice_time() const {
  const RoundScheduler& scheduler = context_.scheduler;
  const Instant deadline = context_.notices.get_deadline();
  return deadline == Instant::max() || scheduler.has_unsent_steps() || scheduler.is_coalescing() ||
                 context_.is_overloaded()
             ? Instant::max()
             : deadline;
}

// A state with the same version costs little, and keeps the heartbeats current.
Instant StatePublisher::get_state_time() const {
  const auto awaits_mirror = [](const WorkerChannel& worker) {
    return worker.awaits_mirror.load();
  };
  const bool is_awaited =
      has_urgent_notification_ ||
      (is_state_changed_ && std::ranges::any_of(context_.exchange.workers, awaits_mirror));
  if (is_awaited && !context_.scheduler.has_unsent_steps())
    return publication_time_ + min_state_interval;
  return publication_time_ + (is_world_changed_ ? GatewayTiming::max_publication_interval
                                                : GatewayTiming::timer_interval);
}

void StatePublisher::publish_complete_round(Instant now) {
  context_.notices.clear_notices();
  publish_state(context_.scheduler.start_round(now), now);
  Duration round_duration{};
  for (const WorkerChannel& worker : context_.exchange.workers)
    round_duration = std::max(round_duration, worker.round_duration.load());
  context_.scheduler.finish_round(now + round_duration);
}

void StatePublisher::publish_state(const std::optional<Round>& round, Instant now) {
  publication_time_ = now;
  is_state_changed_ = false;
  const bool wakes_all = std::exchange(has_urgent_notification_, false);
  if (std::exchange(is_world_changed_, false) || round)
    version_ = context_.world.make_version(/*ends_period=*/round && round->ends_period());
  context_.content.levels = context_.definition.get_levels();
  const auto state = std::make_shared<const MirrorState>(
      MirrorState{version_, context_.links.make_state(now), context_.scheduler.get_progress(),
                  context_.content, context_.is_revoked});
  while (!event_positions_.empty()) flush_event_position(event_positions_.begin()->first);
  CityMirror& mirror = context_.world.get_mirror();
  const std::vector<ObjectId> rerouted_holders = mirror.take_rerouted_holders();
  for (std::size_t index = 0; index < topics_.size(); ++index) {
    WorkerChannel& worker = context_.exchange.workers[index];
    worker.publications.push_publication({state, round, notifications_,
                                          topics_[index].take_reports(mirror, rerouted_holders),
                                          topics_[index].get_topic_count()});
    if (worker.awaits_mirror || (round && worker.session_count > 0) ||
        (wakes_all && worker.count_connections() > 0)) {
      worker.connections.wake_receiver();
    }
  }
  notifications_.clear();
}

void StatePublisher::flush_event_position(ShardId shard) {
  if (auto node = event_positions_.extract(shard))
    notifications_.push_back(std::make_shared<Notification>(std::move(node.mapped())));
}

}  // namespace nimbara::gateway
