#include "log/feed/feed_publisher.h"

#include "coordinator/failure_detector.h"
#include "log/feed/feed_stage.h"

namespace nimbara::shard {
namespace {

// The entries of one commit share a wake-up of the stage, unless applying them takes longer.
constexpr Duration max_wakeup_delay = 1ms;

std::optional<std::string> find_topic_error(const proto::Topic& topic, Role role) {
  if (topic.has_cell()) {
    const proto::Layer layer = topic.cell().layer();
    if (layer != proto::LAYER_NONE && proto::Layer_IsValid(layer)) return std::nullopt;
    return fmt::format("a cell topic has layer {}; expected 1, 2 or 4", static_cast<int>(layer));
  }
  if (topic.holder() == 0) return "a topic names neither a cell nor a holder";
  if (role == Role::simulation) return "only gateways and administrators may use holder topics";
  return std::nullopt;
}

std::size_t estimate_byte_count(const TopicContents& contents) {
  return contents.topics.size() * sizeof(Topic) + contents.objects.size() * sizeof(Object);
}

std::size_t estimate_byte_count(const FeedProgress& progress) {
  std::size_t byte_count = progress.entry ? progress.entry->byte_count : 0;
  for (const proto::EventBatch& batch : progress.events.batches) byte_count += batch.ByteSizeLong();
  return byte_count;
}

}  // namespace

FeedPublisher::FeedPublisher(Environment& environment, const Authority& authority,
                             RecentEvents& events, PeerTable& peers,
                             std::size_t max_queue_byte_count)
    : environment_(environment),
      authority_(authority),
      events_(events),
      peers_(peers),
      index_(authority.get_store()),
      history_(authority.get_metadata()),
      link_(
          environment, "feed", [&](Environment& stage_environment, FeedLink::Mailboxes& mailboxes) {
            return std::make_unique<FeedStage>(stage_environment, mailboxes, max_queue_byte_count);
          }) {}

void FeedPublisher::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (record.has_create_world() && result.verdict == proto::VERDICT_ACCEPTED) {
    return handle_state_replaced();
  }
  auto entry = std::make_shared<const FeedEntry>(make_feed_entry(authority_, record, result));
  std::vector<TopicIndex::Move> moves;
  moves.reserve(entry->changes.size());
  for (const FeedEntry::Change& change : entry->changes) {
    moves.push_back({change.id, change.before.value_or(Placement{}),
                     change.object ? get_placement(*change.object) : Placement{}});
  }
  index_.move_objects(moves);
  if (service_) {
    publish_entry(entry, service_->sealed_roots.handle_applied(record, result));
  } else {
    std::ignore = events_.take_update();
  }
  history_.append_entry(std::move(entry));
}

void FeedPublisher::handle_state_replaced() {
  NIMBARA_CHECK(!service_, "the state was replaced while the feed has subscribers");
  index_.rebuild_index();
  history_ = FeedHistory(authority_.get_metadata());
}

void FeedPublisher::handle_disconnect(ConnectionId connection) {
  if (service_) link_.send_message(SubscriberDisconnection{connection});
}

// A message that follows stop_serving belongs to the former leadership.
void FeedPublisher::receive_stage_messages() {
  link_.receive_messages([this](const auto& event) {
    if (service_) handle_event(event);
  });
}

Instant FeedPublisher::poll(Instant now) {
  wakeup_deadline_.reset();
  if (!service_) return Instant::max();
  auto& [followed_roots, copier, sealed_roots, slot_end_time] = *service_;
  publish_other_changes();
  if (now >= slot_end_time) {
    const Duration step = coordinator::get_step_duration(authority_.get_metadata());
    slot_end_time = now < slot_end_time + step ? slot_end_time + step : now + step;
    copier.advance_slot();
    link_.send_message(SlotEnd{});
  }
  std::optional<TopicContents> contents = link_.is_full() ? std::nullopt : copier.copy_next_part();
  if (!contents) return slot_end_time;
  const std::size_t byte_count = estimate_byte_count(*contents);
  link_.send_message(std::move(*contents), byte_count);
  return now;
}

void FeedPublisher::start_serving() {
  link_.start_serving();
  service_.emplace(FollowedRoots(authority_.get_store()), TopicCopier(authority_, index_),
                   SealedRootTracker(authority_));
  published_index_ = authority_.get_metadata().index;
  link_.send_message(std::make_unique<FeedStart>(FeedStart{
      get_position(), history_, authority_.get_metadata().map, events_.take_update().clock,
      events_.get_window_set().get_windows(), service_->sealed_roots.load_roots()}));
}

void FeedPublisher::stop_serving() {
  link_.stop_serving();
  service_.reset();
}

void FeedPublisher::handle_subscribe(ConnectionId connection, Role role,
                                     proto::Subscribe subscribe) {
  Service& service = get_service();
  for (const proto::Topic& topic : subscribe.added()) {
    if (const auto error = find_topic_error(topic, role)) return peers_.refuse(connection, *error);
  }
  for (const proto::Topic& topic : subscribe.added()) {
    if (!topic.has_cell()) service.followed_roots.follow_root(ObjectId{topic.holder()});
  }
  publish_other_changes();
  std::optional<TopicContents> contents;
  if (std::vector<Topic> topics = collect_changed_topics(subscribe);
      !topics.empty() && !subscribe.has_resume_world_time_us()) {
    contents = service.copier.copy_small_topics(connection, std::move(topics));
  }
  const std::size_t byte_count =
      sizeof(SubscriptionRequest) +
      (subscribe.added_size() + subscribe.removed_size()) * sizeof(proto::Topic) +
      (contents ? estimate_byte_count(*contents) : 0);
  link_.send_message(std::make_unique<SubscriptionRequest>(
                         SubscriptionRequest{connection, role, peers_.get_channel(connection),
                                             std::move(subscribe), std::move(contents)}),
                     byte_count);
}

void FeedPublisher::send_ordered_reply(ConnectionId connection, const proto::FromReplica& reply) {
  if (!peers_.check_queue_limit(connection)) return;
  link_.send_message(
      OrderedReply{connection, peers_.get_channel(connection), reply.SerializeAsString()});
}

FeedPublisher::Service& FeedPublisher::get_service() {
  NIMBARA_CHECK(service_, "the feed does not serve a leadership");
  return *service_;
}

FeedPosition FeedPublisher::get_position() const {
  const ShardMetadata& metadata = authority_.get_metadata();
  return {metadata.index, metadata.world_time_us,
          to_number(metadata.index) - metadata.lineage.last_record().index()};
}

void FeedPublisher::publish_entry(const std::shared_ptr<const FeedEntry>& entry,
                                  SealedRootChanges sealed_roots) {
  PoseList holder_steps = get_service().followed_roots.collect_steps(*entry);
  FeedProgress progress = take_progress();
  progress.entry = entry;
  progress.sealed_roots = std::move(sealed_roots);
  progress.holder_steps = std::move(holder_steps);
  const std::size_t byte_count = estimate_byte_count(progress);
  link_.send_message(std::move(progress), byte_count);

  const Instant now = environment_.get_time();
  if (wakeup_deadline_ && now < *wakeup_deadline_) return;
  if (wakeup_deadline_) link_.flush_messages();
  wakeup_deadline_ = now + max_wakeup_delay;
}

void FeedPublisher::publish_other_changes() {
  if (published_index_ == authority_.get_metadata().index && !events_.has_new_batches() &&
      !get_service().followed_roots.has_changes()) {
    return;
  }
  FeedProgress progress = take_progress();
  const std::size_t byte_count = estimate_byte_count(progress);
  link_.send_without_wakeup(std::move(progress), byte_count);
}

FeedProgress FeedPublisher::take_progress() {
  published_index_ = authority_.get_metadata().index;
  return {get_position(), events_.take_update(), get_service().followed_roots.take_changes()};
}

void FeedPublisher::handle_event(const CopyRequest& request) {
  get_service().copier.add_request(request);
}

void FeedPublisher::handle_event(const CopyCancellation& cancellation) {
  get_service().copier.cancel_request(cancellation.connection);
}

void FeedPublisher::handle_event(const CopyReceipt& receipt) {
  get_service().copier.handle_receipt(receipt);
}

void FeedPublisher::handle_event(const HolderRelease& release) {
  for (const ObjectId id : release.roots) get_service().followed_roots.release_root(id);
}

void FeedPublisher::handle_event(const SubscriberRefusal& refusal) {
  peers_.refuse(refusal.connection, refusal.reason);
}

}  // namespace nimbara::shard
