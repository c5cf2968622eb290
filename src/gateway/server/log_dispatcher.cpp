#include "gateway/server/log_dispatcher.h"

#include "gateway/balancing/cpu_share_meter.h"
#include "protocol/codec/districts.h"

namespace nimbara::gateway {
namespace {

// The delay covers the imports after a cut, or a new leader's first warning.
void end_import_warning(ShardFeed& feed, Instant now) {
  feed.import_warning_end_time = std::min(feed.import_warning_end_time, now + 300ms);
}

}  // namespace

void LogDispatcher::handle_message(ShardFeed& feed, ConnectionId connection,
                                   std::string_view bytes) {
  const Instant now = context_.environment.get_time();
  auto [has_leader_changed, message] = feed.receive_message(connection, bytes, now);
  context_.is_revoked |= feed.link.is_revoked();
  if (has_leader_changed) handle_leader_change(feed, now);
  if (!message) return;
  if (std::set<ObjectId> ids = feed.take_dropped_characters(); !ids.empty())
    publisher_.add_notification(InputLoss{std::move(ids)});
  if (message->has_feed_update()) return handle_update(feed, message->feed_update(), now);
  if (message->has_move_deadline()) feed.input_schedule.add_deadline(message->move_deadline());
  if (message->has_world_fields()) {
    context_.content.world_fields[feed.shard] =
        std::make_shared<proto::WorldFields>(message->world_fields());
  }
  if (message->may_lack_imports()) {
    feed.import_warning_end_time = Instant::max();
  } else if (message->has_may_lack_imports()) {
    end_import_warning(feed, now);
  }
  if (message->has_moved_district()) context_.links.install_addresses(message->moved_district());
  if (message->has_gateway_directory()) {
    auto placement = std::make_shared<Placement>(*context_.content.placement);
    context_.has_current_table |=
        placement->install_directive(feed.shard, message->gateway_directory(), now);
    context_.content.placement = std::move(placement);
  }
  context_.world.get_mirror().handle_message(feed.shard, *message);
  if (message->has_locate_reply() || message->has_holder_locations())
    publisher_.record_world_change();
  if (message->has_dropped_inputs()) {
    InputLoss loss;
    for (const std::uint64_t id : message->dropped_inputs().characters())
      loss.ids.insert(ObjectId{id});
    publisher_.add_notification(std::move(loss));
  }
  if (message->has_account_reply() || message->has_inputs() || message->has_trail_reply())
    publisher_.add_notification(LogReply{feed.shard, *std::move(message)});
}

void LogDispatcher::check_feeds(Instant now) {
  const Duration own_work = context_.lateness.get_recent_work();
  for (auto& [shard, feed] : context_.links.get_feeds()) {
    feed.monitor.check_probe(now, own_work);
    if (feed.monitor.is_stalled()) context_.scheduler.set_lagging(shard, false);
  }
  // Each further round costs the main thread a version.
  context_.scheduler.set_saturated(
      context_.exchange.main_cpu_share > full_cpu_share ||
      std::ranges::any_of(context_.exchange.workers,
                          [](const WorkerChannel& worker) { return worker.is_saturated.load(); }));
  context_.world.get_mirror().poll(now);
}

void LogDispatcher::check_links(Instant now) {
  for (const ShardId shard : context_.links.check_links(now)) {
    context_.world.get_mirror().drop_shard(shard);
    context_.scheduler.remove_shard(shard);
    publisher_.record_world_change();
  }
}

void LogDispatcher::handle_leader_change(ShardFeed& feed, Instant now) {
  feed.monitor.record_leader_change(now);
  end_import_warning(feed, now);
  if (feed.shard == directory_shard) context_.has_current_table = false;
  const std::optional<LogIndex> surviving_index =
      feed.link.find_surviving_index(feed.subscription.get_term());
  if (surviving_index && feed.shard == directory_shard)
    context_.links.accept_any_directory_definition();
  feed.subscription.resubscribe();
  feed.input_schedule.handle_leader_change();
  publisher_.add_notification(LeaderChange{feed.shard, surviving_index});
}

void LogDispatcher::handle_update(ShardFeed& feed, const proto::FeedUpdate& update, Instant now) {
  if (update.has_definition()) install_definition(update.definition());
  feed.monitor.record_update(now);
  // Coalescing saves CPU time, so it can't shorten the lag of a long or slow link.
  const bool is_lagging = feed.monitor.is_lagging(now) &&
                          (feed.monitor.has_recent_backlog(now) || context_.is_overloaded());
  context_.scheduler.set_lagging(feed.shard, is_lagging);
  // Inputs and delay measurements wait for the poll, so only the poll starts a backlog's rounds.
  if (!is_lagging) publisher_.publish_before(feed.shard, update.batch(), now);
  if (!context_.world.apply_update(feed, update)) return;
  context_.scheduler.record_update(feed.shard, update, now);
  context_.notices.record_update(update);
  publisher_.record_update(feed, update, now);
  if (update.has_map()) publisher_.add_notification(PartitionMapChange{feed.shard});
  if (std::set<ObjectId> ids = context_.world.get_mirror().take_arrived_holders(); !ids.empty())
    publisher_.add_notification(InputLoss{std::move(ids)});
}

void LogDispatcher::install_definition(const proto::WorldDefinition& definition) {
  if (!context_.links.install_definition(definition)) return;
  context_.content.definition = std::make_shared<proto::WorldDefinition>(definition);
  if (!context_.definition.install_definition(definition)) return;
  context_.levels.install_definition(definition);
  context_.world.install_definition(context_.definition.get_message());
  context_.scheduler.set_slot_duration(context_.definition.get_policy().slot_duration);
  publisher_.record_world_change();
}

}  // namespace nimbara::gateway
