// The operations inside a transaction.
#include <algorithm>

#include "tools/checker/replay/replay.h"

namespace nimbara::bench {
namespace {

void insert_sorted(std::vector<ObjectId>& ids, ObjectId id) {
  ids.insert(std::ranges::lower_bound(ids, id), id);
}

}  // namespace

using enum Promise;

void return_message(proto::Message& message) {
  const std::uint64_t sender = message.sender();
  message.set_sender(message.target());
  message.set_target(message.is_returned() ? 0 : sender);
  message.set_is_returned(true);
  if (message.has_loan()) message.mutable_loan()->set_next_shard(message.loan().lender_shard());
}

void Replay::apply_operation(const Operation& operation) {
  switch (operation.type_case()) {
    case Operation::kCreate:
      return create_object(operation.create().object());
    case Operation::kDeleteObject:
      cancel_key_claims(operation.delete_object().object());
      return delete_object(operation.delete_object().object(),
                           operation.delete_object().is_claiming_key());
    case Operation::kUpdate:
      return update_object(operation.update());
    case Operation::kTransfer: {
      const Operation::Transfer& transfer = operation.transfer();
      if (transfer.balance() < 0 || transfer.quantity() < 0) {
        throw InvalidOperation{item_conservation, "a transfer has a negative amount"};
      }
      add_amounts(transfer.source(), -transfer.balance(), -transfer.quantity());
      return add_amounts(transfer.destination(), transfer.balance(), transfer.quantity());
    }
    case Operation::kMint:
      return add_amounts(operation.mint().object(), operation.mint().balance(),
                         operation.mint().quantity());
    case Operation::kMoveItem:
      // The order in which a batch first touches objects is that of its deletion notices.
      if (find_present_object(operation.move_item().item()) != no_object)
        edit_object(operation.move_item().item());
      edit_object(operation.move_item().destination());
      detach_item(operation.move_item().item(), operation.move_item().source());
      return attach_item(operation.move_item().item(), operation.move_item().destination());
    case Operation::kLink:
      return set_link(operation.link(), true);
    case Operation::kUnlink:
      return set_link(operation.unlink(), false);
    case Operation::kSendMessage:
      return send_message(operation.send_message());
    case Operation::kLend:
      return lend_group(operation.lend());
    case Operation::kConsumeMessage:
      return consume_message(operation.consume_message());
    case Operation::kChangeLogin: {
      // A lent character can log in, but not out.
      const std::uint64_t id = operation.change_login().character();
      SavedDetails& character =
          operation.change_login().nonce() != 0 ? touch_object(id) : edit_object(id);
      auto& input = *character.data.mutable_input();
      input.set_login_epoch(input.login_epoch() + 1);
      return input.set_login_nonce(operation.change_login().nonce());
    }
    case Operation::kBeginKeyClaim:
      return begin_key_claim(operation.begin_key_claim());
    case Operation::kFinishKeyClaim:
      return finish_key_claim(operation.finish_key_claim());
    case Operation::kRecordResult:
      return record_result(operation.record_result());
    default:
      throw InvalidOperation{complete_log, "an operation has no type"};
  }
}

SavedDetails& Replay::copy_details(ObjectNumber number) {
  ReplayedObject& object = objects_[number];
  if (object.touch_batch != get_batch_number()) {
    touched_objects_.push_back({number, object});
    object.touch_batch = get_batch_number();
    object.details = &timeline_.details.emplace_back(*object.details);
  }
  return *object.details;
}

SavedDetails& Replay::edit_object(std::uint64_t id) {
  SavedDetails& details = touch_object(id);
  if (details.data.borrower() != 0) report({write_fencing}, "lent object {} is changed", id);
  return details;
}

// Also touches the object's root, which the batch must have fenced.
SavedDetails& Replay::touch_object(std::uint64_t id) {
  const ObjectNumber number = find_present_object(id);
  if (number == no_object) {
    throw InvalidOperation{exact_replay, fmt::format("object {} does not exist", id)};
  }
  ObjectNumber root = number;
  for (ObjectNumber holder = number; holder != no_object;
       holder = find_present_object(to_number(objects_[root].details->holder))) {
    root = holder;
  }
  if (objects_[root].details->holder == ObjectId{} && fenced_objects_.insert(root).second) {
    report({write_fencing}, "object {} is changed without a fence", get_id(root));
  }
  if (objects_[number].touch_batch != get_batch_number()) check_tick(number);
  copy_details(root);
  return copy_details(number);
}

void Replay::claim_id(std::uint64_t id) {
  const auto session = shard_->open_sessions.find(timeline_.batches.back().session);
  if (session == shard_->open_sessions.end()) return;
  const std::uint32_t counter = get_object_counter(ObjectId{id});
  if (counter <= session->second.last_counter() ||
      make_object_id(shard_->id, SessionId{session->second.id()}, counter) != ObjectId{id}) {
    throw InvalidOperation{no_duplicate, fmt::format("id {} is not a new id of the session", id)};
  }
  session->second.set_last_counter(counter);
}

void Replay::create_object(const proto::Object& message) {
  claim_id(message.id());
  if (message.holder() != 0) edit_object(message.holder());
  const ObjectNumber number = load_object(message);
  if (message.holder() != 0) return attach_item(message.id(), message.holder());
  const SavedBatch& batch = timeline_.batches.back();
  objects_[number].session = batch.session;
  objects_[number].partition = batch.partition;
  objects_[number].epoch = Epoch{1};
  timeline_.objects[number].grants.push_back({time_, batch.session});
  fenced_objects_.insert(number);
}

void Replay::delete_object(std::uint64_t id, bool is_claiming_key) {
  SavedDetails& details = edit_object(id);
  if (!details.held_ids.empty() || !details.data.links().empty()) {
    throw InvalidOperation{item_conservation,
                           fmt::format("deleted object {} has contents or links", id)};
  }
  const ObjectNumber number = find_present_object(id);
  if (borrowed_roots_.contains(number)) {
    details = {};  // The restore deletes the root itself.
    return;
  }
  record_deletion(number, is_claiming_key);
  if (details.holder != ObjectId{}) {
    detach_item(id, to_number(details.holder));
  } else {
    timeline_.objects[number].grants.push_back({time_, SessionId{}});
  }
  objects_[number].session = {};
  details = {};
}

void Replay::update_object(const Operation::Update& update) {
  const bool is_server_only = !update.has_pose() && !update.has_layers() &&
                              !update.has_state_version() && !update.has_public_state() &&
                              !update.has_controller_state();
  SavedDetails& details =
      is_server_only ? touch_object(update.object()) : edit_object(update.object());
  if (update.has_pose()) update_pose(find_present_object(update.object()), update.pose());
  if (update.has_pose() && update.has_motion_state()) {
    objects_[find_present_object(update.object())].motion_state = from_proto(update.motion_state());
  }
  if (update.has_layers()) details.layers = update.layers();
  if (update.has_state_version()) details.data.set_state_version(update.state_version());
  if (update.has_public_state()) details.data.set_public_state(update.public_state());
  if (update.has_controller_state()) details.data.set_controller_state(update.controller_state());
  if (update.has_server_state()) details.data.set_server_state(update.server_state());
  decode_state_sections(details);
}

void Replay::update_pose(ObjectNumber number, const proto::Pose& pose) {
  ReplayedObject& object = objects_[number];
  const Vector3 position = read_vector(pose.position());
  const double distance_m = to_meters(get_distance(object.position, position));
  const double max_distance_m =
      action_.has_mount() ? shard_->definition.interaction_radius_m() + 1 : 0;
  if (may_teleport_ || is_restored_pose(number, pose)) {
    teleported_objects_.insert(number);
  } else if (distance_m > max_distance_m ||
             InstanceId{pose.instance()} != object.details->instance) {
    report({exact_replay}, "object {} jumps {:.2f} m without a teleport", get_id(number),
           distance_m);
  }
  object.position = position;
  if (object.details->has_kind(proto::KIND_DOOR)) doors_.add_door(get_id(number), position);
  object.velocity = read_vector(pose.velocity());
  object.heading = pose.heading();
  object.details->has_pose = true;
  object.details->instance = InstanceId{pose.instance()};
}

void Replay::add_amounts(std::uint64_t id, std::int64_t balance, std::int64_t quantity) {
  proto::ObjectData& data = edit_object(id).data;
  if (__builtin_add_overflow(data.balance(), balance, &balance) || balance < 0 ||
      __builtin_add_overflow(data.quantity(), quantity, &quantity) || quantity < 0) {
    throw InvalidOperation{item_conservation,
                           fmt::format("an amount of object {} becomes negative or overflows", id)};
  }
  data.set_balance(balance);
  data.set_quantity(quantity);
}

void Replay::detach_item(std::uint64_t item, std::uint64_t source) {
  const ObjectNumber number = find_present_object(item);
  if (number == no_object || source == 0 || objects_[number].details->holder != ObjectId{source}) {
    throw InvalidOperation{no_duplicate,
                           fmt::format("object {} does not hold item {}", source, item)};
  }
  edit_object(item).holder = {};
  std::erase(edit_object(source).held_ids, ObjectId{item});
}

// The batch has touched both objects.
void Replay::attach_item(std::uint64_t item, std::uint64_t destination) {
  for (ObjectNumber holder = find_present_object(destination); holder != no_object;
       holder = find_present_object(to_number(objects_[holder].details->holder))) {
    if (get_id(holder) == ObjectId{item}) {
      throw InvalidOperation{item_conservation, fmt::format("item {} would hold itself", item)};
    }
  }
  copy_details(find_present_object(item)).holder = ObjectId{destination};
  insert_sorted(copy_details(find_present_object(destination)).held_ids, ObjectId{item});
}

void Replay::set_link(const Operation::Link& link, bool is_linked) {
  for (const auto& [id, other_id] :
       {std::pair{link.first(), link.second()}, std::pair{link.second(), link.first()}}) {
    auto& links = *edit_object(id).data.mutable_links();
    const ReplayedObject& object = objects_[find_present_object(id)];
    const SavedBatch& batch = timeline_.batches.back();
    if (object.session != batch.session || object.partition != batch.partition) {
      report({group_ownership}, "object {} is coupled before it is co-located", id);
    }
    const auto position = std::ranges::find(links, other_id);
    if ((position != links.end()) == is_linked) {
      throw InvalidOperation{exact_replay,
                             fmt::format("the link of {} and {} does not change", id, other_id)};
    }
    if (is_linked) {
      links.Add(other_id);
      std::sort(links.begin(), links.end());
    } else {
      links.erase(position);
    }
  }
}

void Replay::send_message(const Operation::SendMessage& send) {
  if (send.amount() < 0)
    throw InvalidOperation{item_conservation, "a message's amount is negative"};
  claim_id(send.id());
  add_amounts(send.sender(), -send.amount(), 0);
  proto::Message& message = shard_->messages[send.id()];
  message.set_id(send.id());
  message.set_sender(send.sender());
  message.set_target(send.target());
  message.set_amount(send.amount());
  message.set_payload(send.payload());
  timeline_.message_transits[send.id()] = {ObjectId{send.sender()},
                                           ObjectId{send.target()},
                                           {time_, Instant::max()},
                                           {{shard_->id, {time_, Instant::max()}}}};
  for (const std::uint64_t item : send.items()) {
    detach_item(item, send.sender());
    pack_object(item, message);
  }
}

void Replay::pack_object(std::uint64_t id, proto::Message& message) {
  const ObjectNumber number = timeline_.find_object(ObjectId{id});
  proto::Object& item = *message.add_items() = describe_object(number);
  item.set_tick(to_number(timeline_.batches.back().tick));
  const SavedDetails details = std::exchange(copy_details(number), {});
  for (const ObjectId held : details.held_ids) pack_object(to_number(held), message);
}

void Replay::consume_message(const Operation::ConsumeMessage& consume) {
  const auto entry = shard_->messages.find(consume.id());
  if (entry == shard_->messages.end()) {
    throw InvalidOperation{no_duplicate, fmt::format("message {} is not in transit", consume.id())};
  }
  if (entry->second.has_loan()) return consume_loan(entry->second, consume.is_refused());
  edit_object(entry->second.target());
  if (consume.is_refused()) {
    if (entry->second.is_returned() && !may_exceed_target_limit(entry->second)) {
      throw InvalidOperation{item_conservation, "a returned message is refused below every limit"};
    }
    return return_message(entry->second);
  }
  const proto::Message message = std::move(shard_->messages.extract(entry).mapped());
  timeline_.message_transits[message.id()].period.end = time_;
  add_amounts(message.target(), message.amount(), 0);
  for (const proto::Object& item : message.items()) {
    check_tick(load_object(item));
    attach_item(item.id(), item.holder() == 0 ? message.target() : item.holder());
  }
}

void Replay::record_result(const Operation::RecordResult& record) {
  SavedDetails& character = record.result().code() == proto::RESULT_UNAVAILABLE
                                ? touch_object(record.character())
                                : edit_object(record.character());
  proto::InputState& input = *character.data.mutable_input();
  const std::uint64_t sequence = record.result().sequence();
  if (sequence != input.last_action_sequence() + 1) {
    report({sequence <= input.last_action_sequence() ? no_duplicate : exact_replay},
           "action {} of character {} is applied after action {}", sequence, record.character(),
           input.last_action_sequence());
  }
  auto& results = *input.mutable_results();
  results.erase(results.begin(), std::ranges::find_if(results, [&](const auto& result) {
                  return result.sequence() > record.acknowledged_sequence();
                }));
  *results.Add() = record.result();
  input.set_last_action_sequence(sequence);
}

}  // namespace nimbara::bench
