#include "gateway/worker/publication_reader.h"

namespace nimbara::gateway {

void PublicationReader::take_backlog(Duration round_duration) {
  if (has_backlog()) return;
  backlog_ = queue_.take_publications();
  const auto complete_count = std::ranges::count_if(backlog_, &Publication::has_complete_round);
  if (complete_count == 0) return;
  const bool can_catch_up =
      round_duration * complete_count <= 2 * context_.feeds.links.get_timing().step &&
      !context_.load.delays.is_saturated();
  // The last complete round serves the sessions of the early rounds and notices before it.
  const auto is_skipped = [&](const Round& round) {
    return !can_catch_up || round.type == Round::Type::early || round.type == Round::Type::notice;
  };
  auto position = backlog_.begin();
  while (std::any_of(position + 1, backlog_.end(), std::mem_fn(&Publication::has_complete_round))) {
    if (position->round && !is_skipped(*position->round)) {
      ++position;
    } else {
      position[1].absorb_publication(std::move(*position));
      position = backlog_.erase(position);
    }
  }
}

std::optional<Round> PublicationReader::install_publication(Instant now) {
  Publication publication = std::move(backlog_.front());
  backlog_.pop_front();
  const MirrorState& state = *publication.state;
  FeedState& feeds = context_.feeds;
  feeds.links.install_state({publication.state, &state.links});
  feeds.world.install_version(state.world);
  feeds.progress = state.progress;
  feeds.world.get_topics().set_published_count(publication.topic_count);
  for (const TopicReport& report : publication.topic_reports)
    feeds.world.get_topics().handle_report(report);
  context_.load.advisor.set_layout(state.links.layout);
  install_content(state.content);
  is_revoked_ = state.is_revoked;
  for (const std::shared_ptr<const Notification>& notification : publication.notifications)
    std::visit([&](const auto& content) { handle_notification(content, now); }, *notification);
  connections_.advance_joining_sessions(now);
  if (std::exchange(has_expired_requests_, false)) connections_.check_sessions(now);
  return std::move(publication.round);
}

void PublicationReader::install_content(const CityContent& content) {
  if (std::exchange(content_.definition, content.definition) != content.definition)
    std::ignore = context_.definition.install_definition(*content.definition);
  if (content.levels != context_.definition.get_levels())
    context_.definition.set_levels(content.levels);
  for (const auto& [shard, fields] : content.world_fields) {
    if (std::exchange(content_.world_fields[shard], fields) != fields)
      context_.definition.get_world_fields().install_fields(shard, *fields);
  }
  if (std::exchange(content_.placement, content.placement) != content.placement)
    context_.load.advisor.set_placement(content.placement);
}

void PublicationReader::handle_notification(const LeaderChange& change, Instant now) {
  if (const std::optional<LogIndex> index = change.surviving_index) {
    connections_.visit_sessions(
        [&](PlayerSession& session) { session.handle_forced_recovery(change.shard, *index); });
  }
  context_.feeds.trails.handle_leader_change(change.shard);
  context_.feeds.send_trail_requests(now);
  expire_requests(change.shard, now);
  connections_.visit_sessions(ConnectionState::established, [&](PlayerSession& session) {
    if (session.get_shard() == change.shard) session.mark_resumed();
  });
  if (change.shard != directory_shard) return;
  context_.accounts.restart_requests(now);
  connections_.expire_account_requests();
}

void PublicationReader::handle_notification(const PartitionMapChange& change, Instant now) {
  expire_requests(change.shard, now);
}

void PublicationReader::handle_notification(const InputLoss& loss, Instant now) {
  connections_.visit_sessions([&](PlayerSession& session) {
    if (!loss.ids.contains(session.get_character())) return;
    session.expire_requests();
    session.advance_session(now);
  });
}

void PublicationReader::handle_notification(const EventUpdate& update, Instant /*now*/) {
  context_.feeds.events.apply_update(update.shard, update.update, update.time,
                                     update.confirmed_time);
}

void PublicationReader::handle_notification(const LogReply& reply, Instant now) {
  const proto::FromReplica& message = reply.message;
  if (message.has_account_reply() && context_.accounts.handle_reply(message.account_reply(), now)) {
    connections_.handle_account_reply(message.account_reply());
    context_.logouts.handle_account_reply(message.account_reply());
  }
  for (const proto::Input& login : message.inputs().inputs()) {
    connections_.visit_sessions(ConnectionState::joining, [&](PlayerSession& session) {
      if (session.get_character() == ObjectId{login.character()}) session.refuse_login();
    });
  }
  if (message.has_trail_reply()) {
    context_.feeds.trails.handle_reply(message.trail_reply(), now);
    context_.feeds.send_trail_requests(now);
  }
}

void PublicationReader::expire_requests(ShardId shard, Instant now) {
  context_.logouts.restart_destination(shard, now);
  connections_.visit_sessions([shard](PlayerSession& session) {
    if (session.get_shard() == shard) session.expire_requests();
  });
  has_expired_requests_ = true;
}

}  // namespace nimbara::gateway
