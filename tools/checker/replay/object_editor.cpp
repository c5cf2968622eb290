#include "tools/checker/replay/object_editor.h"

#include <algorithm>
#include <utility>

namespace nimbara::bench {
namespace {

void insert_sorted(std::vector<ObjectId>& ids, ObjectId id) {
  ids.insert(std::ranges::lower_bound(ids, id), id);
}

}  // namespace

using enum Promise;

ObjectNumber ObjectEditor::load_object(const proto::Object& message) {
  const ObjectId id{message.id()};
  const ObjectNumber number = state_.declare_object(id);
  SavedDetails& details = versions_.copy_details(number);
  if (details.is_present) state_.report({no_duplicate}, "object {} exists twice", id);
  details.is_present = true;
  details.has_pose = message.has_pose();
  details.layers = message.layers();
  details.instance = InstanceId{message.pose().instance()};
  details.holder = ObjectId{message.holder()};
  details.data = message.data();
  decode_state_sections(details);
  ReplayedObject& object = state_.objects[number];
  object.shard = state_.shard->id;
  read_movement(message, object);
  details.placed_heading = object.heading;
  if (details.has_kind(proto::KIND_DOOR)) state_.doors.add_door(id, object.position);
  return number;
}

void ObjectEditor::load_initial_objects(
    const google::protobuf::RepeatedPtrField<proto::Object>& objects) {
  const auto session = state_.to_city_id<SessionId>(to_number(genesis_session));
  for (const proto::Object& message : objects) {
    const ObjectNumber number = load_object(message);
    state_.shard->last_counter =
        std::max(state_.shard->last_counter, get_object_counter(state_.get_id(number)));
    if (message.holder() != 0) continue;
    state_.objects[number].epoch = Epoch{1};
    if (message.layers() == 0) continue;
    state_.objects[number].session = session;
    state_.timeline.objects[number].grants.push_back({state_.time, session});
  }
  for (const proto::Object& message : objects) {
    if (state_.find_present_object(message.holder()) != no_object) {
      attach_item(message.id(), message.holder());
    }
  }
  versions_.finish_touched_objects();
}

SavedDetails& ObjectEditor::edit_object(std::uint64_t id) {
  SavedDetails& details = touch_object(id);
  if (details.data.borrower() != 0) state_.report({write_fencing}, "lent object {} is changed", id);
  return details;
}

// Also touches the object's root, which the batch must have fenced.
SavedDetails& ObjectEditor::touch_object(std::uint64_t id) {
  const ObjectNumber number = state_.find_present_object(id);
  if (number == no_object) {
    throw InvalidOperation{exact_replay, fmt::format("object {} does not exist", id)};
  }
  ObjectNumber root = number;
  for (ObjectNumber holder = number; holder != no_object;
       holder = state_.find_present_object(to_number(state_.objects[root].details->holder))) {
    root = holder;
  }
  if (state_.objects[root].details->holder == ObjectId{} &&
      state_.fenced_objects.insert(root).second) {
    state_.report({write_fencing}, "object {} is changed without a fence", state_.get_id(root));
  }
  if (state_.objects[number].touch_batch != state_.batch_number) fences_.check_tick(number);
  versions_.copy_details(root);
  return versions_.copy_details(number);
}

void ObjectEditor::claim_id(std::uint64_t id) {
  const auto session = state_.shard->open_sessions.find(state_.timeline.batches.back().session);
  if (session == state_.shard->open_sessions.end()) return;
  const std::uint32_t counter = get_object_counter(ObjectId{id});
  if (counter <= session->second.last_counter() ||
      make_object_id(state_.shard->id, SessionId{session->second.id()}, counter) != ObjectId{id}) {
    throw InvalidOperation{no_duplicate, fmt::format("id {} is not a new id of the session", id)};
  }
  session->second.set_last_counter(counter);
}

void ObjectEditor::create_object(const proto::Object& message) {
  claim_id(message.id());
  if (message.holder() != 0) edit_object(message.holder());
  const ObjectNumber number = load_object(message);
  if (message.holder() != 0) return attach_item(message.id(), message.holder());
  const SavedBatch& batch = state_.timeline.batches.back();
  state_.objects[number].session = batch.session;
  state_.objects[number].partition = batch.partition;
  state_.objects[number].epoch = Epoch{1};
  state_.timeline.objects[number].grants.push_back({state_.time, batch.session});
  state_.fenced_objects.insert(number);
}

void ObjectEditor::delete_object(std::uint64_t id, bool is_claiming_key) {
  SavedDetails& details = edit_object(id);
  if (!details.held_ids.empty() || !details.data.links().empty()) {
    throw InvalidOperation{item_conservation,
                           fmt::format("deleted object {} has contents or links", id)};
  }
  const ObjectNumber number = state_.find_present_object(id);
  if (state_.borrowed_roots.contains(number)) {
    details = {};  // The restore deletes the root itself.
    return;
  }
  tombstones_.record_deletion(number, is_claiming_key);
  if (details.holder != ObjectId{}) {
    detach_item(id, to_number(details.holder));
  } else {
    state_.timeline.objects[number].grants.push_back({state_.time, SessionId{}});
  }
  state_.objects[number].session = {};
  details = {};
}

void ObjectEditor::add_amounts(std::uint64_t id, std::int64_t balance, std::int64_t quantity) {
  proto::ObjectData& data = edit_object(id).data;
  if (__builtin_add_overflow(data.balance(), balance, &balance) || balance < 0 ||
      __builtin_add_overflow(data.quantity(), quantity, &quantity) || quantity < 0) {
    throw InvalidOperation{item_conservation,
                           fmt::format("an amount of object {} becomes negative or overflows", id)};
  }
  data.set_balance(balance);
  data.set_quantity(quantity);
}

void ObjectEditor::detach_item(std::uint64_t item, std::uint64_t source) {
  const ObjectNumber number = state_.find_present_object(item);
  if (number == no_object || source == 0 ||
      state_.objects[number].details->holder != ObjectId{source}) {
    throw InvalidOperation{no_duplicate,
                           fmt::format("object {} does not hold item {}", source, item)};
  }
  edit_object(item).holder = {};
  std::erase(edit_object(source).held_ids, ObjectId{item});
}

// The batch has touched both objects.
void ObjectEditor::attach_item(std::uint64_t item, std::uint64_t destination) {
  if (state_.find_present_object(destination) == no_object) {
    return state_.report({item_conservation}, "the holder {} of item {} does not exist",
                         destination, item);
  }
  for (ObjectNumber holder = state_.find_present_object(destination); holder != no_object;
       holder = state_.find_present_object(to_number(state_.objects[holder].details->holder))) {
    if (state_.get_id(holder) == ObjectId{item}) {
      throw InvalidOperation{item_conservation, fmt::format("item {} would hold itself", item)};
    }
  }
  versions_.copy_details(state_.find_present_object(item)).holder = ObjectId{destination};
  insert_sorted(versions_.copy_details(state_.find_present_object(destination)).held_ids,
                ObjectId{item});
}

void ObjectEditor::pack_object(std::uint64_t id, proto::Message& message) {
  const ObjectNumber number = state_.timeline.find_object(ObjectId{id});
  proto::Object& item = *message.add_items() = state_.describe_object(number);
  item.set_tick(to_number(state_.timeline.batches.back().tick));
  const SavedDetails details = std::exchange(versions_.copy_details(number), {});
  for (const ObjectId held : details.held_ids) pack_object(to_number(held), message);
}

}  // namespace nimbara::bench
