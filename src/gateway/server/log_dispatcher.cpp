#include "gateway/server/log_dispatcher.h"

#include "core/check.h"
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
  NIMBARA_CHECK(!rounds_.is_suspended() && !held_update_,
                "a message of shard {} was dispatched during a round", to_number(feed.shard));
  const Instant now = context_.environment.get_time();
  const auto [has_leader_changed, message] = feed.receive_message(connection, bytes, now);
  if (has_leader_changed) {
    feed.monitor.record_leader_change(now);
    end_import_warning(feed, now);
    if (const auto index = feed.link.find_surviving_index(feed.subscription.get_term()))
      handle_forced_recovery(feed.shard, *index);
    feed.subscription.resubscribe();
    feed.input_schedule.handle_leader_change();
    context_.feeds.trails.handle_leader_change(feed.shard);
    context_.feeds.send_trail_requests(now);
    expire_requests(feed.shard);
    connections_.visit_sessions(ConnectionState::established, [&](PlayerSession& session) {
      if (session.get_shard() == feed.shard) session.mark_resumed();
    });
    if (feed.shard == directory_shard) {
      context_.accounts.restart_requests(now);
      connections_.expire_account_requests();
    }
  }
  if (!message) return;
  FeedState& feeds = context_.feeds;
  if (message->has_feed_update()) return handle_update(feed, message->feed_update(), now);
  if (message->has_move_deadline()) feed.input_schedule.add_deadline(message->move_deadline());
  if (message->has_account_reply()) handle_account_reply(message->account_reply());
  for (const proto::Input& login : message->inputs().inputs()) handle_refused_login(login);
  if (message->has_world_fields())
    context_.definition.get_world_fields().install_fields(feed.shard, message->world_fields());
  if (message->may_lack_imports()) {
    feed.import_warning_end_time = Instant::max();
  } else if (message->has_may_lack_imports()) {
    end_import_warning(feed, now);
  }
  if (message->has_moved_district()) feeds.links.install_addresses(message->moved_district());
  if (message->has_gateway_directory())
    context_.load.advisor.install_directory(message->gateway_directory());
  if (message->has_trail_reply()) {
    feeds.trails.handle_reply(message->trail_reply(), now);
    feeds.send_trail_requests(now);
  }
  feeds.world.get_mirror().handle_message(feed.shard, *message);
}

void LogDispatcher::apply_held_update() {
  if (!held_update_) return;
  apply_update(*held_update_->feed, held_update_->update, context_.environment.get_time());
  held_update_.reset();
}

void LogDispatcher::advance_sessions(Instant now) {
  resend_after_arrivals(now);
  const std::size_t joining_count = connections_.count_connections(ConnectionState::joining);
  router_.route_new_connections(now);
  can_joining_advance_ |= connections_.count_connections(ConnectionState::joining) > joining_count;
  if (std::exchange(can_joining_advance_, false)) connections_.advance_joining_sessions(now);
  if (std::exchange(has_expired_requests_, false)) connections_.check_sessions(now);
}

void LogDispatcher::handle_update(ShardFeed& feed, const proto::FeedUpdate& update, Instant now) {
  if (update.has_definition()) install_definition(update.definition());
  feed.monitor.record_update(now);
  // Coalescing saves CPU time, so it can't shorten the lag of a long or slow link.
  const bool is_lagging = feed.monitor.is_lagging(now) && (feed.monitor.has_recent_backlog(now) ||
                                                           context_.load.delays.is_overloaded());
  context_.feeds.scheduler.set_lagging(feed.shard, is_lagging);
  // Inputs and delay measurements wait for the poll, so only the poll starts a backlog's rounds.
  if (!is_lagging) rounds_.start_round_before(feed.shard, update.batch(), now);
  if (!rounds_.is_suspended()) return apply_update(feed, update, now);
  held_update_ = HeldUpdate{&feed, update};
}

void LogDispatcher::apply_update(ShardFeed& feed, const proto::FeedUpdate& update, Instant now) {
  if (!context_.feeds.apply_update(feed, update, now)) return;
  if (update.has_map()) expire_requests(feed.shard);
  can_joining_advance_ = true;
}

void LogDispatcher::install_definition(const proto::WorldDefinition& definition) {
  FeedState& feeds = context_.feeds;
  if (!feeds.links.install_definition(definition) ||
      !context_.definition.install_definition(definition)) {
    return;
  }
  if (context_.levels) context_.levels->install_definition(definition);
  feeds.world.install_definition(context_.definition.get_message());
  feeds.scheduler.set_slot_duration(context_.definition.get_policy().slot_duration);
}

void LogDispatcher::handle_account_reply(const proto::AccountReply& reply) {
  if (!context_.accounts.handle_reply(reply, context_.environment.get_time())) return;
  connections_.handle_account_reply(reply);
  context_.logouts.handle_account_reply(reply);
  can_joining_advance_ = true;
}

void LogDispatcher::handle_refused_login(const proto::Input& login) {
  connections_.visit_sessions(ConnectionState::joining, [&](PlayerSession& session) {
    if (session.get_character() == ObjectId{login.character()}) session.refuse_login();
  });
  can_joining_advance_ = true;
}

void LogDispatcher::handle_forced_recovery(ShardId shard, LogIndex surviving_index) {
  if (shard == directory_shard) context_.feeds.links.accept_any_directory_definition();
  for (const ConnectionState state : ConnectionTable::session_states) {
    connections_.visit_sessions(state, [&](PlayerSession& session) {
      session.handle_forced_recovery(shard, surviving_index);
    });
  }
}

void LogDispatcher::expire_requests(ShardId shard) {
  context_.logouts.restart_destination(shard, context_.environment.get_time());
  for (const ConnectionState state : ConnectionTable::session_states) {
    connections_.visit_sessions(state, [shard](PlayerSession& session) {
      if (session.get_shard() == shard) session.expire_requests();
    });
  }
  has_expired_requests_ = true;
}

// The character's former shard has dropped the inputs that were in flight.
void LogDispatcher::resend_after_arrivals(Instant now) {
  const std::set<ObjectId> arrivals = context_.feeds.world.get_mirror().take_arrived_holders();
  if (arrivals.empty()) return;
  for (const ConnectionState state : ConnectionTable::session_states) {
    connections_.visit_sessions(state, [&](PlayerSession& session) {
      if (!arrivals.contains(session.get_character())) return;
      session.expire_requests();
      session.advance_session(now);
    });
  }
}

}  // namespace nimbara::gateway
