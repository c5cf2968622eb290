#include "log/feed/feed.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "objects/data_prefetch.h"

namespace nimbara::shard {
namespace {

// In slots. A gateway without a request for this long gets fewer empty updates.
constexpr std::uint64_t max_request_age = 8;
constexpr std::uint64_t lagging_update_period = 5;

using Purpose = CopyRequester::Purpose;
using Update = proto::FeedUpdate;

// A replay and a reset wait until the queue is below these fractions of its limit.
constexpr std::size_t replay_queue_divisor = 2;
constexpr std::size_t reset_queue_divisor = 16;
constexpr std::size_t prefetch_distance = 8;
constexpr std::size_t max_field_prefix_byte_count = 4;
constexpr std::size_t min_receipt_object_count = copy_window_object_count / 4;

}  // namespace

// Contents that wait for a queued copy would have to follow the log meanwhile.
bool Feed::Subscriber::can_use_contents() {
  if (copies.get_purpose() == Purpose::none) return is_synchronized && waiting_requests.size() == 1;
  return !copies.get_copy().is_empty() &&
         (is_synchronized || copies.get_purpose() == Purpose::reset);
}

Feed::Feed(Environment& environment, FeedLink::Mailboxes& mailboxes, FeedStart start,
           std::size_t max_queue_byte_count)
    : mailboxes_(mailboxes),
      max_queue_byte_count_(max_queue_byte_count),
      position_(start.position),
      history_(std::move(start.history)),
      map_(std::move(start.map)),
      events_(environment, start.event_clock, std::move(start.event_windows)) {
  sealed_roots_.apply_changes(start.sealed_roots);
}

void Feed::handle_event(FeedProgress progress) {
  NIMBARA_CHECK(progress.position.index >= position_.index, "index {} has followed index {}",
                to_number(progress.position.index), to_number(position_.index));
  position_ = progress.position;
  events_.set_clock(progress.events.clock);
  for (const proto::EventBatch& batch : progress.events.batches) events_.merge_batch(batch);
  for (const auto& [id, placement] : progress.fine_holders) {
    fine_holders_.erase(id);
    if (placement) fine_holders_.emplace(id, *placement);
  }
  if (!progress.entry) return;
  sealed_roots_.apply_changes(progress.sealed_roots);
  const FeedEntry& entry = *progress.entry;
  if (entry.header.has_map()) map_ = entry.header.map();
  if (!subscribers_.empty()) {
    router_.route_entry(entry);
    router_.route_holder_steps(progress.holder_steps);
  }
  for (auto& [connection, subscriber] : subscribers_) {
    subscriber.copies.get_copy().apply_entry(entry, progress.holder_steps);
    if (subscriber.interest && entry.header.has_map()) {
      subscriber.interest->install_map(map_, subscriber.topics);
    }
    if (subscriber.is_synchronized) send_entry(subscriber, entry);
  }
  history_.append_entry(std::move(progress.entry));
}

void Feed::handle_event(SlotEnd /*slot_end*/) {
  send_replays();
  for (auto& [connection, subscriber] : subscribers_) {
    serve_subscriber(subscriber);
    // A gateway sends its next probe when it has read the answer to the previous one.
    const bool is_lagging = subscriber.interest && ++subscriber.request_age > max_request_age;
    if (subscriber.is_synchronized && !subscriber.has_update_in_slot &&
        (!is_lagging || subscriber.request_age % lagging_update_period == 0)) {
      send_update(subscriber, make_header());
    }
    subscriber.has_update_in_slot = false;
  }
}

void Feed::handle_event(std::unique_ptr<SubscriptionRequest> request) {
  if (request->contents) unconfirmed_object_count_ += request->contents->objects.size();
  const auto [entry, is_new] = subscribers_.try_emplace(request->connection, *request, mailboxes_);
  Subscriber& subscriber = entry->second;
  subscriber.request_age = 0;
  subscriber.needs_definition = request->role != Role::simulation;
  if (is_new && request->role == Role::gateway) {
    subscriber.event_cursors.emplace();
    subscriber.interest.emplace().install_map(map_, subscriber.topics);
  }
  const proto::Subscribe& subscribe =
      subscriber.waiting_requests.emplace_back(std::move(request->subscribe));
  if (subscriber.is_refused) return end_subscription(subscriber);
  // Unlike a replay, a reset doesn't make later requests wait.
  if (subscriber.waiting_requests.size() > max_waiting_subscribe_count / 2) {
    subscriber.replay_index.reset();
  }
  if (subscriber.waiting_requests.size() > max_waiting_subscribe_count) {
    return refuse_subscriber(
        subscriber,
        fmt::format("{} subscriptions wait for minimum_index {}", max_waiting_subscribe_count,
                    subscriber.waiting_requests.front().minimum_index()));
  }
  if (subscribe.is_reset()) {
    reset_contents_ = std::move(request->contents);
  } else if (request->contents && subscriber.can_use_contents()) {
    subscriber.copies.request_topics(
        subscriber.is_synchronized ? Purpose::topic_change : Purpose::reset, {},
        std::move(request->contents));
  }
  answer_requests(subscriber);
  reset_contents_.reset();
}

void Feed::handle_event(TopicContents contents) {
  unconfirmed_object_count_ += contents.objects.size();
  const auto entry = subscribers_.find(contents.connection);
  if (entry == subscribers_.end()) return;
  entry->second.copies.handle_contents(std::move(contents));
  serve_subscriber(entry->second);
}

void Feed::handle_event(OrderedReply reply) {
  const auto entry = subscribers_.find(reply.connection);
  if (entry == subscribers_.end()) {
    reply.channel->send(std::move(reply.bytes));
    reply.channel->flush_messages();
  } else if (entry->second.is_synchronized && entry->second.waiting_requests.empty()) {
    entry->second.sender.send_message(std::move(reply.bytes));
  } else {
    entry->second.has_dropped_replies = true;
  }
}

void Feed::handle_event(SubscriberDisconnection disconnection) {
  const auto entry = subscribers_.find(disconnection.connection);
  if (entry == subscribers_.end()) return;
  end_subscription(entry->second);
  subscribers_.erase(entry);
}

Instant Feed::poll(Instant now) {
  if (has_new_resumption_) send_replays();
  flush_messages();  // No update waits for the encoding of a snapshot.
  const Instant deadline = send_backlogs(now);
  if (unconfirmed_object_count_ >= min_receipt_object_count)
    mailboxes_.send_to_apply(CopyReceipt{std::exchange(unconfirmed_object_count_, 0)});
  if (const std::size_t root_count = released_holders_.roots.size()) {
    mailboxes_.outbox.push_message(std::exchange(released_holders_, {}),
                                   root_count * sizeof(ObjectId));
  }
  return deadline;
}

Instant Feed::send_backlogs(Instant now) {
  Instant deadline = Instant::max();
  std::size_t object_count = 0;
  auto entry = subscribers_.lower_bound(next_backlog_connection_);
  for (std::size_t count = 0; count < subscribers_.size(); ++count, ++entry) {
    if (entry == subscribers_.end()) entry = subscribers_.begin();
    if (object_count >= copy_window_object_count) {
      next_backlog_connection_ = entry->first;
      return now;
    }
    FeedSender& sender = entry->second.sender;
    deadline = std::min(deadline, sender.send_backlog(now, object_count));
    sender.flush_messages();
  }
  return deadline;
}

void Feed::flush_messages() {
  for (auto& [connection, subscriber] : subscribers_) subscriber.sender.flush_messages();
}

void Feed::serve_subscriber(Subscriber& subscriber) {
  answer_requests(subscriber);
  if (!subscriber.is_synchronized && !subscriber.is_refused) send_reset_if_due(subscriber);
}

void Feed::answer_requests(Subscriber& subscriber) {
  std::deque<proto::Subscribe>& requests = subscriber.waiting_requests;
  while (!requests.empty() && (!subscriber.replay_index || requests.front().is_reset()) &&
         LogIndex{requests.front().minimum_index()} <= position_.index &&
         obtain_changed_topics(subscriber)) {
    const proto::Subscribe subscribe = std::move(requests.front());
    requests.pop_front();
    apply_request(subscriber, subscribe);
  }
  if (subscriber.copies.get_purpose() == Purpose::topic_change &&
      (requests.empty() || !subscriber.is_synchronized)) {
    subscriber.copies.discard_copy();
  }
  if (subscriber.is_synchronized && requests.empty() &&
      std::exchange(subscriber.has_dropped_replies, false)) {
    proto::FromReplica message;
    message.set_has_dropped_replies(true);
    subscriber.sender.send_message(message.SerializeAsString());
  }
}

// A new copy also serves the later requests, so that they share one round trip to the apply thread.
bool Feed::obtain_changed_topics(Subscriber& subscriber) {
  const proto::Subscribe& first = subscriber.waiting_requests.front();
  if (!subscriber.is_synchronized || first.is_reset() ||
      (first.added().empty() && first.removed().empty())) {
    return true;
  }
  if (subscriber.copies.is_complete() &&
      !subscriber.copies.has_topics(collect_changed_topics(first))) {
    subscriber.copies.discard_copy();  // It has served the earlier requests.
  }
  const bool is_new_copy = subscriber.copies.get_purpose() == Purpose::none;
  for (const proto::Subscribe& subscribe : subscriber.waiting_requests) {
    if (subscribe.is_reset()) break;
    subscriber.copies.request_topics(Purpose::topic_change, collect_changed_topics(subscribe));
    if (!is_new_copy) break;
  }
  return subscriber.copies.is_complete();
}

void Feed::apply_request(Subscriber& subscriber, const proto::Subscribe& subscribe) {
  subscriber.request = subscribe.request();
  if (subscribe.is_reset()) restart_subscription(subscriber, subscribe);
  TopicCopy& copy = subscriber.copies.get_copy();
  // The sections of an object that only loses a cell topic stay as they are.
  std::vector<ObjectId> changed_ids;
  std::vector<ObjectId> ids_of_removed_cells;
  for (const proto::Topic& message : subscribe.removed()) {
    const Topic topic = from_proto(message);
    if (subscriber.topics.contains(topic)) {
      remove_topic(subscriber, topic);
      if (subscriber.is_synchronized) {
        copy.append_members(topic, is_holder_topic(topic) ? changed_ids : ids_of_removed_cells);
      }
    }
  }
  std::vector<Topic> added_topics;
  for (const proto::Topic& message : subscribe.added()) {
    const Topic topic = from_proto(message);
    if (subscriber.topics.contains(topic)) {
      release_topic(topic);
    } else {
      add_topic(subscriber, added_topics.emplace_back(topic));
    }
  }
  if (subscriber.topics.size() > max_topic_count) {
    return refuse_subscriber(subscriber,
                             fmt::format("a subscriber may have {} topics", max_topic_count));
  }
  for (const proto::Topic& message : subscribe.removed()) {
    const Topic topic = from_proto(message);
    if (!subscriber.topics.contains(topic)) copy.remove_topic(topic);
  }
  if (!subscriber.is_synchronized) {
    if (subscriber.copies.get_purpose() == Purpose::reset) {
      subscriber.copies.request_topics(Purpose::reset, added_topics);
    }
    return send_reset_if_due(subscriber);
  }
  TopicSet added_cells;
  for (const Topic& topic : added_topics) {
    copy.append_members(topic, changed_ids);
    if (!is_holder_topic(topic)) added_cells.insert(topic);
  }
  add_objects(subscriber, std::move(changed_ids), /*are_upserts_needed=*/true);
  add_objects(subscriber, std::move(ids_of_removed_cells), /*are_upserts_needed=*/false);
  if (!added_cells.empty()) add_sealed_roots(subscriber, added_cells);
  send_update(subscriber, make_header());
}

// After a forced recovery, the subscriber may have another state with the same index.
void Feed::restart_subscription(Subscriber& subscriber, const proto::Subscribe& subscribe) {
  remove_all_topics(subscriber);
  subscriber.topics.reserve(std::min<std::size_t>(subscribe.added_size(), max_topic_count));
  subscriber.is_synchronized = false;
  subscriber.copies.discard_copy();
  subscriber.slices = {};  // The subscriber has ignored the updates since it sent `subscribe`.
  const LogIndex index{subscribe.minimum_index()};
  const bool can_resume = subscribe.has_resume_world_time_us() &&
                          history_.has_entries_after(index) &&
                          history_.get_world_time_us(index) == subscribe.resume_world_time_us();
  has_new_resumption_ |= can_resume;
  subscriber.replay_index = can_resume ? std::optional(index) : std::nullopt;
  if (subscriber.event_cursors) subscriber.event_cursors.emplace();
}

void Feed::add_topic(Subscriber& subscriber, const Topic& topic) {
  router_.add_topic(subscriber, topic);
  if (subscriber.interest) subscriber.interest->count_topic(topic, 1);
}

void Feed::remove_topic(Subscriber& subscriber, const Topic& topic) {
  router_.remove_topic(subscriber, topic);
  if (subscriber.interest) subscriber.interest->count_topic(topic, -1);
  release_topic(topic);
}

void Feed::release_topic(const Topic& topic) {
  if (is_holder_topic(topic)) released_holders_.roots.push_back(topic.holder);
}

void Feed::end_subscription(Subscriber& subscriber) {
  remove_all_topics(subscriber);
  for (const proto::Subscribe& subscribe : std::exchange(subscriber.waiting_requests, {})) {
    for (const proto::Topic& topic : subscribe.added()) release_topic(from_proto(topic));
  }
  subscriber.copies.discard_copy();
  subscriber.replay_index.reset();
  subscriber.is_synchronized = false;
}

void Feed::refuse_subscriber(Subscriber& subscriber, std::string reason) {
  end_subscription(subscriber);
  subscriber.is_refused = true;
  mailboxes_.send_to_apply(SubscriberRefusal{subscriber.connection, std::move(reason)});
}

void Feed::remove_all_topics(Subscriber& subscriber) {
  for (const Topic& topic : TopicSet{subscriber.topics}) remove_topic(subscriber, topic);
}

// Adds a removal for each object outside the subscriber's topics, and an upsert for the others.
void Feed::add_objects(Subscriber& subscriber, std::vector<ObjectId> ids, bool are_upserts_needed) {
  if (ids.empty()) return;
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  const TopicCopy& copy = subscriber.copies.get_copy();
  // Objects that may all be queued at once need no second copy.
  const bool is_small = copy.get_byte_count() <= snapshot_window_byte_count;
  FeedSnapshot snapshot;
  std::vector<std::pair<const Object*, Access>> upserts;
  for (const ObjectId id : ids) {
    const Object& object = copy.get_object(id);
    const Access access = get_access(object, subscriber.topics);
    if (access == Access::none) {
      subscriber.update.add_number(Update::kRemovalsFieldNumber, to_number(id));
    } else if (are_upserts_needed && is_small) {
      upserts.emplace_back(&object, access);
    } else if (are_upserts_needed) {
      snapshot.add_object(object, subscriber.topics);
    }
  }
  add_upserts(subscriber, upserts);
  add_snapshot(subscriber, std::move(snapshot));
}

// The pending update takes the first chunk, and partial updates take the others.
void Feed::add_upserts(Subscriber& subscriber,
                       std::span<const std::pair<const Object*, Access>> upserts) {
  std::string encoding;
  std::size_t total_byte_count = 0;
  for (std::size_t position = 0; position < upserts.size();) {
    MessageBuilder partial_update;
    MessageBuilder& update = position == 0 ? subscriber.update : partial_update;
    const std::size_t end_byte_count = total_byte_count + chunk_byte_count;
    for (; position < upserts.size() && total_byte_count < end_byte_count; ++position) {
      prefetch_data(*upserts[std::min(position + prefetch_distance, upserts.size() - 1)].first);
      encoder_.encode_object(*upserts[position].first, upserts[position].second, encoding);
      update.add_bytes(Update::kUpsertsFieldNumber, encoding);
      total_byte_count += encoding.size() + max_field_prefix_byte_count;
    }
    if (!partial_update.is_empty())
      subscriber.sender.send_message(take_partial_envelope(partial_update));
  }
  subscriber.snapshot_byte_count = std::max(subscriber.snapshot_byte_count, total_byte_count);
}

// A sealed root has only its public sections, whatever the subscriber's holder topics.
void Feed::add_sealed_roots(Subscriber& subscriber, const TopicSet& topics) {
  FeedSnapshot snapshot;
  for (const auto& root : sealed_roots_.collect_roots(topics)) {
    const TopicList cells = collect_cell_topics(get_placement(root->object));
    snapshot.add_object(root->object, TopicSet(cells.begin(), cells.end()));
    subscriber.update.add_number(Update::kRemovalsFieldNumber, to_number(root->object.id));
    subscriber.update.add_bytes(Update::kDeparturesFieldNumber,
                                root->departure.SerializeAsString());
  }
  add_snapshot(subscriber, std::move(snapshot));
}

void Feed::add_snapshot(Subscriber& subscriber, FeedSnapshot snapshot) {
  subscriber.snapshot_byte_count =
      std::max(subscriber.snapshot_byte_count, snapshot.get_byte_count());
  if (snapshot.get_byte_count() <= chunk_byte_count) {
    snapshot.write_upserts(encoder_, subscriber.update);
  }
  if (snapshot.get_object_count() > 0) subscriber.sender.send_snapshot(std::move(snapshot));
}

void Feed::send_entry(Subscriber& subscriber, const FeedEntry& entry) {
  const proto::FeedUpdate& header = entry.header;
  if (header.has_definition() && !subscriber.needs_definition) {
    proto::FeedUpdate short_header = header;
    short_header.clear_definition();
    return send_update(subscriber, short_header);
  }
  if (subscriber.has_pending_update() || header.has_map() || header.has_definition() ||
      header.has_imported_groups() ||
      (entry.is_announced && subscriber.interest &&
       subscriber.interest->has_partition(PartitionId{header.batch().partition()}))) {
    send_update(subscriber, header);
  }
}

void Feed::send_update(Subscriber& subscriber, const proto::FeedUpdate& header) {
  const LogIndex index{header.index()};
  subscriber.update.add_number(Update::kRequestFieldNumber, subscriber.request);
  if (!subscriber.slices.get_bytes().empty()) {
    subscriber.update.add_bytes(Update::kSlicesFieldNumber, subscriber.slices.get_bytes());
    subscriber.slices.clear_bytes();
  }
  if (!subscriber.poses.empty()) {
    subscriber.update.add_bytes(Update::kPosesFieldNumber, subscriber.poses);
    subscriber.poses.clear();
  }
  if (std::optional<EventCursors>& cursors = subscriber.event_cursors) {
    if (header.is_reset()) cursors.emplace();
    const bool is_current = index == position_.index;
    for (const proto::EventBatch& batch :
         is_current ? cursors->take_batches(events_) : cursors->take_own_batches(events_, index)) {
      subscriber.update.add_bytes(Update::kEventsFieldNumber, batch.SerializeAsString());
    }
  }
  std::string message =
      subscriber.update.take_envelope(proto::FromReplica::kFeedUpdateFieldNumber, header);
  if (header.is_reset())
    subscriber.snapshot_byte_count = std::max(subscriber.snapshot_byte_count, message.size());
  subscriber.sender.send_message(std::move(message));
  subscriber.has_update_in_slot = true;
  const std::size_t byte_count = subscriber.sender.get_queued_byte_count();
  subscriber.is_synchronized = byte_count <= max_queue_byte_count_ + subscriber.snapshot_byte_count;
  if (subscriber.is_synchronized) return;
  subscriber.replay_index = index;
  spdlog::warn("a feed subscriber has {} unsent bytes; its updates pause", byte_count);
}

void Feed::send_replays() {
  has_new_resumption_ = false;
  std::multimap<LogIndex, Subscriber*> replays;
  for (auto& [connection, subscriber] : subscribers_) {
    if (!subscriber.replay_index || !history_.has_entries_after(*subscriber.replay_index) ||
        subscriber.sender.get_queued_byte_count() > max_queue_byte_count_ / replay_queue_divisor) {
      continue;
    }
    replays.emplace(*subscriber.replay_index, &subscriber);
    subscriber.replay_index.reset();  // Another overflow sets it again.
  }
  if (replays.empty()) return;
  const LogIndex start_index = replays.begin()->first;
  const FeedRouter::RecipientMap holder_cells = collect_holder_cells(start_index);
  for (const FeedHistory::Element& element : history_.get_entries_after(start_index)) {
    for (const auto& [index, subscriber] : replays) {
      subscriber->is_replaying = index < element.entry->get_index() && !subscriber->replay_index;
    }
    router_.replay_entry(*element.entry, holder_cells);
    for (const auto& [index, subscriber] : replays) {
      if (std::exchange(subscriber->is_replaying, false)) send_entry(*subscriber, *element.entry);
    }
  }
  for (const auto& [index, subscriber] : replays) {
    if (!subscriber->replay_index) send_update(*subscriber, make_header());
    // If every replay overflowed, no request would ever be answered. A reset answers them all.
    if (!subscriber->waiting_requests.empty()) subscriber->replay_index.reset();
    answer_requests(*subscriber);
  }
}

// Returns each fine cell that has contained a followed root since `start_index`.
FeedRouter::RecipientMap Feed::collect_holder_cells(LogIndex start_index) const {
  FeedRouter::RecipientMap holder_cells;
  for (const FeedHistory::Element& element : history_.get_entries_after(start_index)) {
    for (const FeedEntry::Change& change : element.entry->changes) {
      if (change.before) router_.add_holder_cell(change.id, *change.before, holder_cells);
    }
  }
  for (const auto& [id, placement] : fine_holders_) {
    router_.add_holder_cell(id, placement, holder_cells);
  }
  return holder_cells;
}

void Feed::send_reset_if_due(Subscriber& subscriber) {
  if (subscriber.replay_index && history_.has_entries_after(*subscriber.replay_index)) return;
  subscriber.replay_index.reset();
  // A reset may not precede the minimum_index of a waiting request.
  const bool is_too_early =
      std::ranges::any_of(subscriber.waiting_requests, [&](const proto::Subscribe& request) {
        return LogIndex{request.minimum_index()} > position_.index;
      });
  if (is_too_early ||
      subscriber.sender.get_queued_byte_count() > max_queue_byte_count_ / reset_queue_divisor) {
    return subscriber.copies.discard_copy();
  }
  std::vector<Topic> topics;
  if (subscriber.copies.get_purpose() != Purpose::reset) {
    topics.assign(subscriber.topics.begin(), subscriber.topics.end());
  }
  subscriber.copies.request_topics(Purpose::reset, topics, std::exchange(reset_contents_, {}));
  if (subscriber.copies.is_complete()) send_reset(subscriber);
}

void Feed::send_reset(Subscriber& subscriber) {
  TopicCopy& copy = subscriber.copies.get_copy();
  subscriber.snapshot_byte_count = 0;
  add_snapshot(subscriber, {copy.take_objects(), subscriber.topics, copy.get_byte_count()});
  add_sealed_roots(subscriber, subscriber.topics);
  proto::FeedUpdate header = make_header();
  header.set_is_reset(true);
  *header.mutable_imported_groups() = copy.find_context()->imported_groups;
  *header.mutable_map() = map_;
  if (subscriber.needs_definition) *header.mutable_definition() = *copy.find_context()->definition;
  subscriber.copies.discard_copy();
  send_update(subscriber, header);
}

}  // namespace nimbara::shard
