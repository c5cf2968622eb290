#include "log/feed/feed.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/failure_detector.h"

namespace nimbara::shard {
namespace {

using Update = proto::FeedUpdate;

// A replay and a reset wait until the queue is below these fractions of its limit.
constexpr std::size_t replay_queue_divisor = 2;
constexpr std::size_t reset_queue_divisor = 16;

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

}  // namespace

Feed::Feed(const Authority& authority, const RecentEvents& events, PeerTable& peers,
           std::size_t max_queue_byte_count)
    : authority_(authority),
      events_(events),
      peers_(peers),
      max_queue_byte_count_(max_queue_byte_count),
      index_(authority.get_store()),
      history_(authority.get_metadata()) {}

void Feed::handle_subscribe(ConnectionId connection, Role role, proto::Subscribe subscribe) {
  for (const proto::Topic& topic : subscribe.added()) {
    if (const auto error = find_topic_error(topic, role)) return peers_.refuse(connection, *error);
  }
  Subscriber& subscriber = subscribers_[connection];
  subscriber.connection = connection;
  subscriber.needs_definition = role != Role::simulation;
  if (role == Role::gateway && !subscriber.event_cursors) subscriber.event_cursors.emplace();
  if (role == Role::gateway && !subscriber.interest) {
    subscriber.interest.emplace().install_map(authority_.get_metadata().map, subscriber.topics);
  }
  // Unlike a replay, a reset doesn't make later requests wait.
  if (subscriber.waiting_requests.size() >= max_waiting_subscribe_count / 2) {
    subscriber.replay_index.reset();
  }
  if (subscriber.waiting_requests.size() == max_waiting_subscribe_count) {
    return peers_.refuse(
        connection,
        fmt::format("{} subscriptions wait for minimum_index {}", max_waiting_subscribe_count,
                    subscriber.waiting_requests.front().minimum_index()));
  }
  subscriber.waiting_requests.push_back(std::move(subscribe));
  answer_requests(subscriber);
}

void Feed::handle_disconnect(ConnectionId connection) {
  const auto entry = subscribers_.find(connection);
  if (entry == subscribers_.end()) return;
  remove_all_topics(entry->second);
  pacer_.cancel_reset(connection);
  subscribers_.erase(entry);
}

void Feed::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (record.has_create_world() && result.verdict == proto::VERDICT_ACCEPTED) {
    return handle_state_replaced();
  }
  FeedEntry entry = make_feed_entry(authority_, record, result);
  for (const FeedEntry::Change& change : entry.changes) {
    index_.move_object(change.id, change.before.value_or(Placement{}),
                       change.object ? get_placement(*change.object) : Placement{});
    if (!change.is_movement_only) note_holder(change.id);
  }
  if (!subscribers_.empty()) {
    router_.route_entry(entry);
    if (!entry.slices.empty()) add_holder_movement(entry.header.batch());
  }
  for (auto& [connection, subscriber] : subscribers_) {
    if (subscriber.interest && entry.header.has_map()) {
      subscriber.interest->install_map(entry.header.map(), subscriber.topics);
    }
    if (subscriber.is_synchronized) send_entry(subscriber, entry);
  }
  history_.append_entry(std::move(entry));
}

void Feed::handle_state_replaced() {
  end_subscriptions();
  index_.rebuild_index();
  history_ = FeedHistory(authority_.get_metadata());
}

void Feed::end_subscriptions() {
  router_ = {};
  sealed_roots_ = {};
  pacer_ = {};
  subscribers_.clear();
  fine_holder_ids_.clear();
}

Instant Feed::poll(Instant now) {
  if (subscribers_.empty() && !pacer_.is_busy()) return Instant::max();
  if (has_new_resumption_ || now >= slot_end_time_) send_replays();
  if (now < slot_end_time_) return slot_end_time_;
  const Duration step = coordinator::get_step_duration(authority_.get_metadata());
  slot_end_time_ = now < slot_end_time_ + step ? slot_end_time_ + step : now + step;
  pacer_.advance_slot();
  for (auto& [connection, subscriber] : subscribers_) {
    answer_requests(subscriber);
    if (!subscriber.is_synchronized) {
      send_reset_if_due(subscriber);
    } else if (!subscriber.has_update_in_slot) {
      send_update(subscriber, make_update_header(authority_.get_metadata()));
    }
    subscriber.has_update_in_slot = false;
  }
  return slot_end_time_;
}

bool Feed::is_subscriber_behind(ConnectionId connection) const {
  const auto entry = subscribers_.find(connection);
  return entry != subscribers_.end() &&
         (!entry->second.is_synchronized || !entry->second.waiting_requests.empty());
}

void Feed::answer_requests(Subscriber& subscriber) {
  std::deque<proto::Subscribe>& requests = subscriber.waiting_requests;
  while (!requests.empty() && (!subscriber.replay_index || requests.front().is_reset()) &&
         LogIndex{requests.front().minimum_index()} <= authority_.get_metadata().index) {
    const proto::Subscribe subscribe = std::move(requests.front());
    requests.pop_front();
    apply_request(subscriber, subscribe);
  }
}

void Feed::apply_request(Subscriber& subscriber, const proto::Subscribe& subscribe) {
  subscriber.request = subscribe.request();
  if (subscribe.is_reset()) restart_subscription(subscriber, subscribe);
  // The sections of an object that only loses a cell topic stay as they are.
  std::vector<ObjectId> changed_ids;
  std::vector<ObjectId> ids_of_removed_cells;
  TopicSet added_cells;
  for (const proto::Topic& message : subscribe.removed()) {
    const Topic topic = from_proto(message);
    if (!subscriber.topics.contains(topic)) continue;
    remove_topic(subscriber, topic);
    index_.append_members(topic, is_holder_topic(topic) ? changed_ids : ids_of_removed_cells);
  }
  for (const proto::Topic& message : subscribe.added()) {
    const Topic topic = from_proto(message);
    if (subscriber.topics.contains(topic)) continue;
    if (subscriber.topics.size() == max_topic_count) {
      return peers_.refuse(subscriber.connection,
                           fmt::format("a subscriber may have {} topics", max_topic_count));
    }
    add_topic(subscriber, topic);
    if (!subscriber.is_synchronized) continue;
    index_.append_members(topic, changed_ids);
    if (!is_holder_topic(topic)) added_cells.insert(topic);
  }
  if (!subscriber.is_synchronized) return send_reset_if_due(subscriber);
  add_objects(subscriber, std::move(changed_ids), /*are_upserts_needed=*/true);
  add_objects(subscriber, std::move(ids_of_removed_cells), /*are_upserts_needed=*/false);
  if (!added_cells.empty()) add_sealed_roots(subscriber, added_cells);
  send_update(subscriber, make_update_header(authority_.get_metadata()));
}

// After a forced recovery, the subscriber may have another state with the same index.
void Feed::restart_subscription(Subscriber& subscriber, const proto::Subscribe& subscribe) {
  remove_all_topics(subscriber);
  subscriber.topics.reserve(std::min<std::size_t>(subscribe.added_size(), max_topic_count));
  subscriber.is_synchronized = false;
  pacer_.cancel_reset(subscriber.connection);
  const LogIndex index{subscribe.minimum_index()};
  const bool can_resume = subscribe.has_resume_world_time_us() &&
                          history_.has_entries_after(index) &&
                          history_.get_world_time_us(index) == subscribe.resume_world_time_us();
  has_new_resumption_ |= can_resume;
  subscriber.replay_index = can_resume ? std::optional(index) : std::nullopt;
  if (subscriber.event_cursors) subscriber.event_cursors.emplace();
}

void Feed::add_topic(Subscriber& subscriber, const Topic& topic) {
  const bool is_new_holder = is_holder_topic(topic) && !router_.has_recipients(topic);
  router_.add_topic(subscriber, topic);
  if (subscriber.interest) subscriber.interest->count_topic(topic, 1);
  if (is_new_holder) note_holder(topic.holder);
}

void Feed::remove_topic(Subscriber& subscriber, const Topic& topic) {
  router_.remove_topic(subscriber, topic);
  if (subscriber.interest) subscriber.interest->count_topic(topic, -1);
}

void Feed::remove_all_topics(Subscriber& subscriber) {
  for (const Topic& topic : TopicSet{subscriber.topics}) remove_topic(subscriber, topic);
}

// Adds a removal for each object outside the subscriber's topics, and an upsert for the others.
void Feed::add_objects(Subscriber& subscriber, std::vector<ObjectId> ids, bool are_upserts_needed) {
  std::ranges::sort(ids);  // This is about the order of the store.
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  FeedSnapshot snapshot;
  for (const ObjectId id : ids) {
    const Object& object = authority_.get_store().get(id);
    const Access access = subscriber.get_access(object);
    if (access == Access::none) {
      subscriber.update.add_number(Update::kRemovalsFieldNumber, to_number(id));
    } else if (are_upserts_needed) {
      snapshot.add_object(object, access);
    }
  }
  add_snapshot(subscriber, std::move(snapshot));
}

void Feed::add_sealed_roots(Subscriber& subscriber, const TopicSet& topics) {
  FeedSnapshot snapshot;
  for (const SealedRoot* root : sealed_roots_.collect_roots(authority_, topics)) {
    snapshot.add_object(root->object, Access::public_sections);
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
  if (!snapshot.is_empty()) peers_.send_snapshot(subscriber.connection, std::move(snapshot));
}

void Feed::note_holder(ObjectId id) {
  if (!router_.has_recipients({.holder = id})) return;
  const Object* object = authority_.get_store().find(id);
  if (object != nullptr && object->layers == proto::LAYER_FINE) fine_holder_ids_.insert(id);
}

void Feed::add_holder_movement(const proto::BatchHeader& batch) {
  const ObjectStore& store = authority_.get_store();
  std::erase_if(fine_holder_ids_, [&](ObjectId id) {
    return !store.contains(id) || !router_.has_recipients({.holder = id});
  });
  for (const ObjectId id : fine_holder_ids_) {
    const Object& root = store.get(id);
    // Also a step with zero velocity, because the rows of a replay are relative to its result.
    if (root.partition == PartitionId{batch.partition()} && root.tick == Tick{batch.tick()}) {
      router_.route_holder_step(root);
    }
  }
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
  if (!subscriber.poses.empty()) {
    subscriber.update.add_bytes(Update::kPosesFieldNumber, subscriber.poses);
    subscriber.poses.clear();
  }
  if (std::optional<EventCursors>& cursors = subscriber.event_cursors) {
    if (header.is_reset()) cursors.emplace();
    const bool is_current = index == authority_.get_metadata().index;
    for (const proto::EventBatch& batch :
         is_current ? cursors->take_batches(events_) : cursors->take_own_batches(events_, index)) {
      subscriber.update.add_bytes(Update::kEventsFieldNumber, batch.SerializeAsString());
    }
  }
  std::string message =
      subscriber.update.take_envelope(proto::FromReplica::kFeedUpdateFieldNumber, header);
  if (header.is_reset())
    subscriber.snapshot_byte_count = std::max(subscriber.snapshot_byte_count, message.size());
  peers_.send_serialized(subscriber.connection, std::move(message));
  subscriber.has_update_in_slot = true;
  const std::size_t byte_count = peers_.get_queued_byte_count(subscriber.connection);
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
        peers_.get_queued_byte_count(connection) > max_queue_byte_count_ / replay_queue_divisor) {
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
      subscriber->is_replaying = index < element.entry.get_index() && !subscriber->replay_index;
    }
    router_.replay_entry(element.entry, holder_cells);
    for (const auto& [index, subscriber] : replays) {
      if (std::exchange(subscriber->is_replaying, false)) send_entry(*subscriber, element.entry);
    }
  }
  for (const auto& [index, subscriber] : replays) {
    if (!subscriber->replay_index) finish_replay(*subscriber);
  }
}

// Returns each fine cell that has contained a followed root since `start_index`.
FeedRouter::RecipientMap Feed::collect_holder_cells(LogIndex start_index) const {
  FeedRouter::RecipientMap holder_cells;
  for (const FeedHistory::Element& element : history_.get_entries_after(start_index)) {
    for (const FeedEntry::Change& change : element.entry.changes) {
      if (change.before) router_.add_holder_cell(change.id, *change.before, holder_cells);
    }
  }
  for (const ObjectId id : fine_holder_ids_) {
    if (const Object* root = authority_.get_store().find(id)) {
      router_.add_holder_cell(id, get_placement(*root), holder_cells);
    }
  }
  return holder_cells;
}

void Feed::finish_replay(Subscriber& subscriber) {
  send_update(subscriber, make_update_header(authority_.get_metadata()));
  answer_requests(subscriber);
}

void Feed::send_reset_if_due(Subscriber& subscriber) {
  if (subscriber.replay_index && history_.has_entries_after(*subscriber.replay_index)) return;
  subscriber.replay_index.reset();
  // A reset may not precede the minimum_index of a waiting request.
  const bool is_too_early =
      std::ranges::any_of(subscriber.waiting_requests, [&](const proto::Subscribe& request) {
        return LogIndex{request.minimum_index()} > authority_.get_metadata().index;
      });
  const std::size_t byte_count = peers_.get_queued_byte_count(subscriber.connection);
  if (is_too_early || byte_count > max_queue_byte_count_ / reset_queue_divisor) {
    return pacer_.cancel_reset(subscriber.connection);
  }
  std::size_t object_count = 0;
  for (const Topic& topic : subscriber.topics) object_count += index_.count_cell_members(topic);
  if (pacer_.admit_reset(subscriber.connection, object_count)) send_reset(subscriber);
}

void Feed::send_reset(Subscriber& subscriber) {
  subscriber.snapshot_byte_count = 0;
  std::vector<ObjectId> ids;
  for (const Topic& topic : subscriber.topics) index_.append_members(topic, ids);
  add_objects(subscriber, std::move(ids), /*are_upserts_needed=*/true);
  add_sealed_roots(subscriber, subscriber.topics);
  proto::FeedUpdate header = make_update_header(authority_.get_metadata());
  header.set_is_reset(true);
  *header.mutable_imported_groups() = list_imported_groups(authority_.get_metadata().transfers);
  *header.mutable_map() = authority_.get_metadata().map;
  if (subscriber.needs_definition)
    *header.mutable_definition() = *authority_.get_metadata().definition;
  send_update(subscriber, header);
}

}  // namespace nimbara::shard
