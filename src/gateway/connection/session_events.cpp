#include "gateway/connection/session_events.h"

#include "gateway/connection/session_proof.h"

namespace nimbara::gateway {

SessionEvents::SessionEvents(GatewayContext& context, const proto::Frame::Welcome& welcome)
    : context_(context),
      delivery_(
          context.feeds.events, context.feeds.trails,
          [&context, &welcome](const std::string& text) {
            return sign_resume_position(text, welcome.session(), context.options.token_secret);
          },
          context.environment.get_time()) {}

void SessionEvents::resume_after(const proto::ToGateway::Activate& activate) {
  delivery_.resume_after(activate);
  shards_.resume_after(activate);
}

void SessionEvents::prepare_round(const Object& character, const Object& viewpoint,
                                  std::span<const ShardId> nearby_shards) {
  search_route(viewpoint, /*is_spectating=*/viewpoint.id != character.id);
  shards_.update_shards(nearby_shards);
  if (const auto& range = delivery_.get_awaited_range()) request_trail(viewpoint, *range);
}

void SessionEvents::write_events(const Object& character, const Object& viewpoint,
                                 bool is_target_offline, proto::Frame& frame) {
  const RootCopy copy = make_root_copy(character);
  delivery_.write_events(
      {copy, viewpoint.id == character.id ? copy : make_root_copy(viewpoint),
       context_.feeds.world.has_controller_sections(character), shards_.get_shards(),
       shards_.has_former_shards(), is_target_offline, &context_.feeds.links.get_layout()},
      frame);
}

RootCopy SessionEvents::make_root_copy(const Object& root) const {
  const ObjectHistory& history = context_.feeds.world.get_history(root);
  return {root, find_confirmed_point(root), history.loan_count, history.teleport_count,
          history.continuity_id};
}

// A sealed copy is current for as long as its destination has not imported it.
FeedPoint SessionEvents::find_confirmed_point(const Object& root) const {
  const LinkProxy& links = context_.feeds.links;
  const OriginTable& store = context_.feeds.world.get_origins();
  const ObjectIndex index = context_.feeds.world.get_store().get_index(root);
  if (const std::optional<ShardId> shard = store.get_source(index)) {
    return {links.get_feed(*shard).confirmed_time, shard,
            context_.feeds.events.get_reached_index(*shard)};
  }
  const OriginTable::Departure& departure = store.get_departure(index);
  const FeedStatus& feed = links.get_feed(departure.destination);
  const bool is_sealed = feed.lacks_import(departure.source, departure.sequence);
  return {.time = is_sealed ? feed.confirmed_time : Instant::min()};
}

SessionEvents::RouteSearch SessionEvents::make_route_search(Tick seen_tick, const Object& viewpoint,
                                                            bool is_spectating) const {
  const Duration slot_duration = context_.definition.get_policy().slot_duration;
  const auto to_time = [&](auto slot) {
    return slot_duration * static_cast<std::int64_t>(to_number(slot));
  };
  // The limit of the time between the start of a change's slot and its save.
  const Duration max_tick_error = std::max<Duration>(1s, 2 * slot_duration);
  // A tick is the slot of its change, or runs ahead of it.
  const Duration seen_time = to_time(std::min(seen_tick, viewpoint.tick));
  const Duration slot_time = to_time(context_.feeds.progress.slot);
  const Duration min_lead = std::max(to_time(viewpoint.tick) - slot_time, Duration{});
  // With a larger lead, `seen_time` is no estimate of a world time.
  Duration start_time = slot_time - event_retention;
  if (min_lead <= max_tick_error)
    start_time = std::max(start_time, seen_time - min_lead - max_tick_error);
  return {.range = {to_microseconds(start_time), context_.environment.get_time()},
          .min_start_time_us = to_microseconds(slot_time - event_retention),
          // A spectator resumes with its own character's tick.
          .seen_time_us = is_spectating ? INT64_MAX : to_microseconds(seen_time + max_tick_error),
          .expected_end_time_us = to_microseconds(to_time(viewpoint.tick) - max_tick_error)};
}

// During a switch or a stall, the viewpoint may have been near districts that it has left again.
void SessionEvents::search_route(const Object& viewpoint, bool is_spectating) {
  if (!route_search_) {
    const std::optional<Tick> seen_tick = delivery_.start_route_search();
    if (!seen_tick || *seen_tick == viewpoint.tick) return delivery_.finish_route_search();
    route_search_ = make_route_search(*seen_tick, viewpoint, is_spectating);
  }
  if (context_.feeds.links.has_districts() && viewpoint.layers != 0) {
    RouteSearch& search = *route_search_;
    search.range.epoch = viewpoint.epoch;
    if (!context_.feeds.trails.has_trail(viewpoint.id, search.range))
      return request_trail(viewpoint, search.range);
    const TrailStore::Route route =
        context_.feeds.trails.get_route(viewpoint.id, search.range.start_world_time_us);
    // The estimated lead omits the time since the viewpoint's last move, which only the trail
    // shows.
    if (route.end_time_us < search.expected_end_time_us &&
        search.range.start_world_time_us > search.min_start_time_us) {
      search.range.start_world_time_us = search.min_start_time_us;
      return request_trail(viewpoint, search.range);
    }
    if (route.start_time_us > search.seen_time_us) delivery_.report_gap();
    shards_.add_route(route.points);
  }
  route_search_.reset();
  delivery_.finish_route_search();
}

void SessionEvents::request_trail(const Object& viewpoint, TrailRange range) {
  const std::optional<ShardId> shard = context_.feeds.world.get_source(viewpoint);
  if (!shard) return;
  range.epoch = viewpoint.epoch;
  const Instant now = context_.environment.get_time();
  context_.feeds.trails.request_trail(viewpoint.id, *shard, range, now);
  context_.feeds.send_trail_requests(now);
}

}  // namespace nimbara::gateway
