#include "log/feed/feed.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "coordinator/failure_detector.h"

namespace nimbara::shard {
namespace {

using Update = proto::FeedUpdate;

// A queue counts as drained below this fraction of its limit.
constexpr std::size_t drained_queue_divisor = 16;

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

Access get_topic_access(const Topic& topic) {
  return is_holder_topic(topic) ? Access::controller_sections : Access::public_sections;
}

Access get_access(const TopicSet& topics, const Object& object) {
  Access access = Access::none;
  for (const Topic& topic : collect_topics(object.id, get_placement(object))) {
    if (topics.contains(topic)) access = std::max(access, get_topic_access(topic));
  }
  return access;
}

}  // namespace

Feed::Feed(const Authority& authority, const RecentEvents& events, PeerTable& peers,
           std::size_t max_queue_byte_count)
    : authority_(authority),
      events_(events),
      peers_(peers),
      max_queue_byte_count_(max_queue_byte_count),
      index_(authority.get_store()) {}

void Feed::handle_subscribe(ConnectionId connection, Role role, proto::Subscribe subscribe) {
  for (const proto::Topic& topic : subscribe.added()) {
    if (const auto error = find_topic_error(topic, role)) return peers_.refuse(connection, *error);
  }
  Subscriber& subscriber = subscribers_[connection];
  subscriber.connection = connection;
  if (role == Role::gateway && !subscriber.event_cursors) subscriber.event_cursors.emplace();
  if (role == Role::gateway && !subscriber.interest) {
    subscriber.interest.emplace().install_map(authority_.get_metadata().map, subscriber.topics);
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
  subscribers_.erase(entry);
}

void Feed::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (result.verdict != proto::VERDICT_ACCEPTED) return;
  proto::FeedUpdate header;
  if (record.session_record().has_batch()) {
    *header.mutable_batch() = record.session_record().batch().header();
    add_slices(record.session_record().batch());
  }
  if (result.has_map_changed) *header.mutable_map() = authority_.get_metadata().map;
  if (result.has_definition_changed) {
    *header.mutable_definition() = *authority_.get_metadata().definition;
  }
  add_changes(result, header.has_batch());
  if (!record.session_record().batch().slices().empty()) add_holder_movement(header.batch());
  const PartitionId partition{header.batch().partition()};
  for (auto& [connection, subscriber] : subscribers_) {
    std::optional<PartitionInterest>& interest = subscriber.interest;
    if (interest && header.has_map()) interest->install_map(header.map(), subscriber.topics);
    const bool is_concerned = !subscriber.update.is_empty() || header.has_map() ||
                              header.has_definition() ||
                              (interest && interest->has_partition(partition));
    if (is_concerned && subscriber.is_synchronized) send_update(subscriber, header);
  }
}

Instant Feed::poll(Instant now) {
  if (subscribers_.empty()) return Instant::max();
  if (now < slot_end_time_) return slot_end_time_;
  const Duration step = coordinator::get_step_duration(authority_.get_metadata());
  slot_end_time_ = now < slot_end_time_ + step ? slot_end_time_ + step : now + step;
  for (auto& [connection, subscriber] : subscribers_) {
    answer_requests(subscriber);
    if (!subscriber.is_synchronized) {
      // A reset may not precede the minimum_index of a waiting request.
      if (subscriber.waiting_requests.empty()) send_reset_if_drained(subscriber);
    } else if (!subscriber.has_update_in_slot) {
      proto::FeedUpdate header;
      send_update(subscriber, header);
    }
    subscriber.has_update_in_slot = false;
  }
  return slot_end_time_;
}

void Feed::answer_requests(Subscriber& subscriber) {
  std::deque<proto::Subscribe>& requests = subscriber.waiting_requests;
  while (!requests.empty() &&
         LogIndex{requests.front().minimum_index()} <= authority_.get_metadata().index) {
    const proto::Subscribe subscribe = std::move(requests.front());
    requests.pop_front();
    apply_request(subscriber, subscribe);
  }
}

void Feed::apply_request(Subscriber& subscriber, const proto::Subscribe& subscribe) {
  subscriber.request = subscribe.request();
  if (subscribe.is_reset()) {
    remove_all_topics(subscriber);
    subscriber.is_synchronized = false;
  }
  // The sections of an object that only loses a cell topic stay as they are.
  std::vector<const Object*> changed_objects;
  std::vector<const Object*> objects_of_removed_cells;
  for (const proto::Topic& message : subscribe.removed()) {
    const Topic topic = from_proto(message);
    if (!subscriber.topics.contains(topic)) continue;
    remove_topic(subscriber, topic);
    index_.append_members(topic,
                          is_holder_topic(topic) ? changed_objects : objects_of_removed_cells);
  }
  for (const proto::Topic& message : subscribe.added()) {
    const Topic topic = from_proto(message);
    if (subscriber.topics.contains(topic)) continue;
    if (subscriber.topics.size() == max_topic_count) {
      return peers_.refuse(subscriber.connection,
                           fmt::format("a subscriber may have {} topics", max_topic_count));
    }
    add_topic(subscriber, topic);
    if (subscriber.is_synchronized) index_.append_members(topic, changed_objects);
  }
  if (!subscriber.is_synchronized) return send_reset_if_drained(subscriber);
  add_objects(subscriber, std::move(changed_objects), /*are_upserts_needed=*/true);
  add_objects(subscriber, std::move(objects_of_removed_cells), /*are_upserts_needed=*/false);
  proto::FeedUpdate header;
  send_update(subscriber, header);
}

void Feed::add_topic(Subscriber& subscriber, const Topic& topic) {
  subscriber.topics.insert(topic);
  if (subscriber.interest) subscriber.interest->count_topic(topic, 1);
  topic_subscribers_[topic].push_back(&subscriber);
  if (is_holder_topic(topic)) note_holder(topic.holder);
}

void Feed::remove_topic(Subscriber& subscriber, const Topic& topic) {
  std::vector<Subscriber*>& subscribers = topic_subscribers_[topic];
  std::erase(subscribers, &subscriber);
  if (subscribers.empty()) topic_subscribers_.erase(topic);
  subscriber.topics.erase(topic);
  if (subscriber.interest) subscriber.interest->count_topic(topic, -1);
}

void Feed::remove_all_topics(Subscriber& subscriber) {
  for (const Topic& topic : TopicSet{subscriber.topics}) remove_topic(subscriber, topic);
}

// Adds a removal for each object outside the subscriber's topics, and an upsert for the others.
void Feed::add_objects(Subscriber& subscriber, std::vector<const Object*> objects,
                       bool are_upserts_needed) {
  std::ranges::sort(objects, {}, &Object::id);
  objects.erase(std::unique(objects.begin(), objects.end()), objects.end());
  FeedSnapshot snapshot;
  for (const Object* object : objects) {
    const Access access = get_access(subscriber.topics, *object);
    if (access == Access::none) {
      subscriber.update.add_number(Update::kRemovalsFieldNumber, to_number(object->id));
    } else if (are_upserts_needed) {
      snapshot.add_object(*object, access);
    }
  }
  subscriber.snapshot_byte_count =
      std::max(subscriber.snapshot_byte_count, snapshot.get_byte_count());
  if (snapshot.get_byte_count() <= chunk_byte_count) {
    snapshot.write_upserts(encoder_, subscriber.update);
  }
  if (!snapshot.is_empty()) peers_.send_snapshot(subscriber.connection, std::move(snapshot));
}

void Feed::add_slices(const proto::Batch& batch) {
  for (const proto::MovementSlice& slice : batch.slices()) {
    const Cell cell{InstanceId{slice.instance()}, slice.cell_x(), slice.cell_y()};
    for (Subscriber* subscriber : get_subscribers({proto::LAYER_FINE, cell})) {
      if (!subscriber->is_synchronized) continue;
      subscriber->update.add_bytes(Update::kSlicesFieldNumber, slice.rows());
    }
  }
}

void Feed::note_holder(ObjectId id) {
  if (get_subscribers({.holder = id}).empty()) return;
  const Object* object = authority_.get_store().find(id);
  if (object != nullptr && object->layers == proto::LAYER_FINE) fine_holder_ids_.insert(id);
}

void Feed::add_holder_movement(const proto::BatchHeader& batch) {
  const ObjectStore& store = authority_.get_store();
  std::erase_if(fine_holder_ids_, [&](ObjectId id) {
    return !store.contains(id) || get_subscribers({.holder = id}).empty();
  });
  for (const ObjectId id : fine_holder_ids_) {
    const Object& root = store.get(id);
    if (root.partition == PartitionId{batch.partition()} && root.tick == Tick{batch.tick()} &&
        root.pose.velocity != Vector3{}) {
      add_change({id, get_placement(root), /*is_movement_only=*/true}, nullptr);
    }
  }
}

void Feed::add_changes(const ApplyResult& result, bool is_batch) {
  HashMap<ObjectId, Departure> departures;
  for (const proto::Tombstone& tombstone : result.departures) {
    departures[ObjectId{tombstone.object()}].tombstone = tombstone.SerializeAsString();
  }
  // A batch has moved what it seals. The new position tells a subscriber whether the destination's
  // feed will report the root.
  for (const SealedGroupKey& key : result.sealed_groups) {
    for (const proto::Object& object :
         authority_.get_metadata().transfers.sealed_groups.at(key)->objects()) {
      if (!is_batch || object.holder() != 0) continue;
      Object root = from_proto(object);
      root.epoch = Epoch{object.epoch() - 1};  // The sealed epoch belongs to the destination.
      encoder_.encode_object(root, Access::public_sections,
                             departures[ObjectId{object.id()}].upsert);
    }
  }
  for (const ApplyResult::Change& change : result.changes) {
    const auto departure = departures.empty() ? departures.end() : departures.find(change.id);
    add_change(change, departure == departures.end() ? nullptr : &departure->second);
  }
}

void Feed::add_change(const ApplyResult::Change& change, const Departure* departure) {
  const Object* object = authority_.get_store().find(change.id);
  const TopicList old_topics =
      change.before ? collect_topics(change.id, *change.before) : TopicList{};
  const TopicList new_topics =
      object != nullptr ? collect_topics(change.id, get_placement(*object)) : TopicList{};
  index_.move_object(change.id, old_topics, new_topics);
  if (!change.is_movement_only) note_holder(change.id);

  struct Recipient {
    Subscriber* subscriber = nullptr;
    bool has_object = false;
    Access access = Access::none;
  };
  boost::container::small_vector<Recipient, 8> recipients;
  const auto get_recipient = [&](Subscriber* subscriber) -> Recipient& {
    const auto recipient = std::ranges::find(recipients, subscriber, &Recipient::subscriber);
    return recipient != recipients.end() ? *recipient
                                         : recipients.emplace_back(Recipient{subscriber});
  };
  for (const Topic& topic : old_topics) {
    for (Subscriber* subscriber : get_subscribers(topic))
      get_recipient(subscriber).has_object = true;
  }
  for (const Topic& topic : new_topics) {
    for (Subscriber* subscriber : get_subscribers(topic)) {
      Access& access = get_recipient(subscriber).access;
      access = std::max(access, get_topic_access(topic));
    }
  }

  std::string public_encoding;
  std::string controller_encoding;
  for (const auto& [subscriber, has_object, access] : recipients) {
    if (!subscriber->is_synchronized) continue;
    if (object == nullptr || access == Access::none) {
      subscriber->update.add_number(Update::kRemovalsFieldNumber, to_number(change.id));
      if (departure == nullptr) continue;
      subscriber->update.add_bytes(Update::kDeparturesFieldNumber, departure->tombstone);
      if (!departure->upsert.empty()) {
        subscriber->update.add_bytes(Update::kUpsertsFieldNumber, departure->upsert);
      }
      continue;
    }
    const bool is_covered_by_slice =
        has_object && change.is_movement_only && change.before &&
        subscriber->topics.contains({proto::LAYER_FINE, change.before->fine_cell});
    if (is_covered_by_slice) continue;
    std::string& encoding =
        access == Access::public_sections ? public_encoding : controller_encoding;
    if (encoding.empty()) encoder_.encode_object(*object, access, encoding);
    subscriber->update.add_bytes(Update::kUpsertsFieldNumber, encoding);
  }
}

std::span<Feed::Subscriber* const> Feed::get_subscribers(const Topic& topic) const {
  const auto entry = topic_subscribers_.find(topic);
  if (entry == topic_subscribers_.end()) return {};
  return entry->second;
}

void Feed::send_update(Subscriber& subscriber, proto::FeedUpdate& header) {
  header.set_index(to_number(authority_.get_metadata().index));
  header.set_request(subscriber.request);
  if (subscriber.event_cursors) {
    if (header.is_reset()) subscriber.event_cursors.emplace();
    for (const proto::EventBatch& batch : subscriber.event_cursors->take_batches(events_)) {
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
  if (!subscriber.is_synchronized) {
    spdlog::warn("a feed subscriber has {} unsent bytes; its updates stop until a reset",
                 byte_count);
  }
}

void Feed::send_reset_if_drained(Subscriber& subscriber) {
  if (peers_.get_queued_byte_count(subscriber.connection) >
      max_queue_byte_count_ / drained_queue_divisor) {
    return;
  }
  subscriber.snapshot_byte_count = 0;
  std::vector<const Object*> objects;
  for (const Topic& topic : subscriber.topics) index_.append_members(topic, objects);
  add_objects(subscriber, std::move(objects), /*are_upserts_needed=*/true);
  proto::FeedUpdate header;
  header.set_is_reset(true);
  *header.mutable_map() = authority_.get_metadata().map;
  *header.mutable_definition() = *authority_.get_metadata().definition;
  send_update(subscriber, header);
}

}  // namespace nimbara::shard
