// Ownership checks, the undo log, and the operations on single objects.
#include "authority/editor/store_editor.h"

#include <algorithm>
#include <utility>

#include "core/limits.h"
#include "core/planted_bugs.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/rules.h"

namespace nimbara {
namespace {

// Each has room for its built-in state, and for the custom fields of all three sections.
constexpr std::size_t max_public_section_byte_count = 32'768;
constexpr std::size_t max_controller_section_byte_count = 49'152;

constexpr std::uint32_t all_layers =
    proto::LAYER_FINE | proto::LAYER_COARSE | proto::LAYER_OBSTACLE;

template <typename Function>
std::optional<Rejection> catch_rejection(const Function& function) {
  try {
    function();
    return std::nullopt;
  } catch (Rejection& rejection) {
    return std::move(rejection);
  }
}

void check_layers(const Object& object, std::uint32_t layers) {
  if ((layers & ~all_layers) != 0 || (layers != 0 && !object.has_pose)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "layers {} of object {} are unknown or need a pose", layers,
                    to_number(object.id));
  }
}

proto::InputState& edit_input(Object& character) {
  const auto data = std::make_shared<proto::ObjectData>(*character.data);
  character.data = data;
  return *data->mutable_input();
}

}  // namespace

void check_section_sizes(ObjectId id, const proto::ObjectData& data, std::uint32_t rules_version) {
  const auto check_size = [&](const std::string& section, std::size_t max_byte_count) {
    if (section.size() <= max_byte_count) return;
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED,
                    "a state section of object {} has {} bytes; the limit is {}", to_number(id),
                    section.size(), max_byte_count);
  };
  check_size(data.public_state(), Rules{rules_version}.has_own_client_section_limits
                                      ? max_public_section_byte_count
                                      : max_state_section_byte_count);
  check_size(data.controller_state(), Rules{rules_version}.has_own_client_section_limits
                                          ? max_controller_section_byte_count
                                          : max_state_section_byte_count);
  check_size(data.server_state(), Rules{rules_version}.has_own_server_section_limit
                                      ? max_server_section_byte_count
                                      : max_state_section_byte_count);
}

void check_new_object(const proto::Object& message, std::uint32_t rules_version) {
  const Object object = from_proto(message);
  const proto::ObjectData& data = *object.data;
  check_section_sizes(object.id, data, rules_version);
  check_layers(object, message.layers());
  if (data.balance() < 0 || data.quantity() < 0 || (!object.is_root() && object.has_pose)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "new object {} has a negative amount, or both a holder and a pose",
                    message.id());
  }
}

StoreEditor::StoreEditor(ObjectStore& store, const Writer& writer)
    : store_(store), writer_(writer) {}

std::optional<Rejection> StoreEditor::apply(const proto::Operation& operation) {
  return catch_rejection([&] { dispatch(operation); });
}

std::optional<Rejection> StoreEditor::open_loans(std::span<const std::uint64_t> message_ids) {
  return catch_rejection([&] { insert_loans(message_ids); });
}

std::optional<Rejection> StoreEditor::close_loans() {
  if (open_loans_.empty()) return std::nullopt;
  return catch_rejection([&] { extract_loans(); });
}

void StoreEditor::roll_back() {
  remove_borrowed_roots();
  for (const TouchedObject& touched : objects_) {
    if (!touched.before) store_.erase(touched.id);
  }
  // A node keeps state by the index of a root, so roots are restored before items take any index.
  for (TouchedObject& touched : objects_) {
    if (touched.before && touched.before->is_root())
      store_.restore_object(*std::exchange(touched.before, {}), touched.index);
  }
  for (TouchedObject& touched : objects_) {
    if (touched.before) store_.put(std::move(*touched.before));
  }
  for (TouchedMessage& touched : messages_) {
    if (touched.before) {
      store_.put_message(std::move(touched.before));
    } else {
      store_.erase_message(touched.id);
    }
  }
  objects_.clear();
  touched_ids_.clear();
  messages_.clear();
  touched_message_ids_.clear();
}

void StoreEditor::dispatch(const Operation& operation) {
  switch (operation.type_case()) {
    case Operation::kCreate:
      return create_object(operation.create().object());
    case Operation::kDeleteObject:
      return delete_object(operation.delete_object());
    case Operation::kUpdate:
      return update_object(operation.update());
    case Operation::kTransfer:
      return transfer_amounts(operation.transfer());
    case Operation::kMint:
      return add_amounts(ObjectId{operation.mint().object()}, operation.mint().balance(),
                         operation.mint().quantity());
    case Operation::kMoveItem:
      return move_item(operation.move_item());
    case Operation::kLink:
      return link_objects(ObjectId{operation.link().first()}, ObjectId{operation.link().second()});
    case Operation::kUnlink:
      return unlink_objects(ObjectId{operation.unlink().first()},
                            ObjectId{operation.unlink().second()});
    case Operation::kSendMessage:
      return send_message(operation.send_message());
    case Operation::kConsumeMessage:
      return consume_message(operation.consume_message());
    case Operation::kBeginKeyClaim:
      return begin_key_claim(operation.begin_key_claim());
    case Operation::kFinishKeyClaim:
      return finish_key_claim(operation.finish_key_claim());
    case Operation::kReleaseKey:
      return release_key(ObjectId{operation.release_key().object()});
    case Operation::kChangeLogin:
      return change_login(operation.change_login());
    case Operation::kRecordResult:
      return record_result(operation.record_result());
    case Operation::kLend:
      return lend_group(operation.lend());
    case Operation::TYPE_NOT_SET:
      break;
  }
  throw_rejection(proto::VERDICT_MALFORMED, "an operation has no known type");
}

void StoreEditor::create_object(const proto::Object& message) {
  check_new_object(message, writer_.rules_version);
  if (!message.data().links().empty() || !message.data().unique_key().empty() ||
      !message.data().key_claims().empty()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "new object {} has links, a unique_key or key_claims", message.id());
  }
  claim_id(message.id());
  Object object = from_proto(message);
  if (!object.is_root()) touch_object(object.holder);
  object.session = object.is_root() ? writer_.session : SessionId{};
  object.partition = object.is_root() ? writer_.partition : PartitionId{};
  object.epoch = Epoch{object.is_root() ? 1U : 0U};
  object.grant_index = {};
  object.tick = {};
  remember_object(object.id);
  check_containment(store_.put(std::move(object)).id);
}

void StoreEditor::delete_object(const Operation::Delete& deletion) {
  const ObjectId id{deletion.object()};
  if (!touch_object(id).data->links().empty() || !store_.get_held_ids(id).empty()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "deleted object {} has links or contents",
                    to_number(id));
  }
  cancel_key_claims(store_.get(id));
  store_.erase(id);
  if (deletion.is_claiming_key()) deleted_claimants_.push_back(id);
}

void StoreEditor::update_object(const Operation::Update& update) {
  if (const Object* root = store_.find(ObjectId{update.object()});
      root != nullptr && root->is_lent()) {
    return update_lent_root(update);
  }
  Object& object = touch_object(ObjectId{update.object()});
  if (update.has_pose()) {
    if (!object.has_pose) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} has no pose", update.object());
    }
    object.pose = from_proto(update.pose());
    if (update.has_motion_state()) object.motion_state = from_proto(update.motion_state());
  }
  if (update.has_layers()) {
    check_layers(object, update.layers());
    object.layers = static_cast<std::uint8_t>(update.layers());
  }
  proto::ObjectData& data = edit_data(object.id);
  if (update.has_state_version()) data.set_state_version(update.state_version());
  if (update.has_public_state()) data.set_public_state(update.public_state());
  if (update.has_controller_state()) data.set_controller_state(update.controller_state());
  if (update.has_server_state()) data.set_server_state(update.server_state());
  check_section_sizes(object.id, data, writer_.rules_version);
}

// A loan does not contain the input state, so a lent character can still log in or get a refusal.
void StoreEditor::change_login(const Operation::ChangeLogin& change) {
  const ObjectId id{change.character()};
  proto::InputState& input =
      edit_input(Rules{writer_.rules_version}.allows_input_of_lent_characters && change.nonce() != 0
                     ? touch_possibly_lent_object(id)
                     : touch_object(id));
  input.set_login_epoch(input.login_epoch() + 1);
  input.set_login_nonce(change.nonce());
  input.set_ticket(std::max(input.ticket(), change.ticket()));
}

void StoreEditor::record_result(const Operation::RecordResult& record) {
  const ObjectId id{record.character()};
  proto::InputState& input = edit_input(Rules{writer_.rules_version}.allows_input_of_lent_characters
                                            ? touch_possibly_lent_object(id)
                                            : touch_object(id));
  if (record.result().sequence() != input.last_action_sequence() + 1 &&
      !is_bug_planted("no_input_deduplication")) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "action {} of character {} does not follow last_action_sequence {}",
                    record.result().sequence(), record.character(), input.last_action_sequence());
  }
  auto& results = *input.mutable_results();
  results.erase(results.begin(),
                std::find_if(results.begin(), results.end(), [&](const auto& result) {
                  return result.sequence() > record.acknowledged_sequence();
                }));
  if (static_cast<std::size_t>(results.size()) >= max_action_window) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "character {} has {} unacknowledged results",
                    record.character(), results.size());
  }
  *results.Add() = record.result();
  input.set_last_action_sequence(record.result().sequence());
}

Object& StoreEditor::touch_object(ObjectId id) {
  Object& object = touch_possibly_lent_object(id);
  check_not_lent(store_.get_root(object));
  return object;
}

Object& StoreEditor::touch_possibly_lent_object(ObjectId id) {
  Object* object = store_.find(id);
  if (object == nullptr) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} does not exist", to_number(id));
  }
  const Object& root = store_.get_root(*object);
  if ((root.session != writer_.session || root.partition != writer_.partition) &&
      !is_bug_planted("no_fencing")) {
    throw_rejection(proto::VERDICT_STALE_EPOCH, "object {} is granted to session {}, partition {}",
                    to_number(root.id), to_number(root.session), to_number(root.partition));
  }
  remember_object(root.id);
  remember_object(id);
  return *object;
}

proto::ObjectData& StoreEditor::edit_data(ObjectId id) {
  Object& object = touch_object(id);
  auto data = std::make_shared<proto::ObjectData>(*object.data);
  object.data = data;
  return *data;
}

void StoreEditor::remember_object(ObjectId id) {
  if (replaced_roots_.contains(id) || !touched_ids_.insert(id).second) return;
  objects_.push_back({.id = id});
  if (const Object* object = store_.find(id)) {
    objects_.back().before = *object;
    objects_.back().index = store_.find_index(id);
    highest_tick_ = std::max(highest_tick_, object->tick);
  }
}

void StoreEditor::remember_message(MessageId id) {
  if (!touched_message_ids_.insert(id).second) return;
  const auto entry = store_.get_messages().find(id);
  messages_.push_back({id, entry == store_.get_messages().end() ? nullptr : entry->second});
}

void StoreEditor::claim_id(std::uint64_t id) {
  const std::uint32_t counter = get_object_counter(ObjectId{id});
  if (ObjectId{id} != make_object_id(writer_.shard, writer_.session, counter) ||
      counter <= writer_.last_counter) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "id {} is not from session {} with a counter above {}", id,
                    to_number(writer_.session), writer_.last_counter);
  }
  writer_.last_counter = counter;
}

}  // namespace nimbara
