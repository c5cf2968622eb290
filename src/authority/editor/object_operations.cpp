#include "authority/editor/object_operations.h"

#include <algorithm>

#include "authority/editor/object_checks.h"
#include "core/limits.h"
#include "core/planted_bugs.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/rules.h"

namespace nimbara {
namespace {

proto::InputState& edit_input(Object& character) {
  const auto data = std::make_shared<proto::ObjectData>(*character.data);
  character.data = data;
  return *data->mutable_input();
}

void update_lent_root(FencedStore& store, proto::Operation::Update update) {
  Object& root = store.touch_possibly_lent_object(ObjectId{update.object()});
  auto data = std::make_shared<proto::ObjectData>(*root.data);
  if (update.has_server_state()) data->set_server_state(update.server_state());
  update.clear_object();
  update.clear_server_state();
  if (update.ByteSizeLong() != 0) check_not_lent(root);
  check_section_sizes(root.id, *data);
  root.data = std::move(data);
}

}  // namespace

void create_object(FencedStore& store, const proto::Operation::Create& create) {
  const proto::Object& message = create.object();
  ObjectStore& objects = store.get_objects();
  check_new_object(message, store.get_writer().rules_version);
  if (!message.data().links().empty() || !message.data().unique_key().empty() ||
      !message.data().key_claims().empty()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "new object {} has links, a unique_key or key_claims", message.id());
  }
  store.claim_id(message.id());
  Object object = from_proto(message);
  if (!object.is_root()) store.touch_object(object.holder);
  object.session = object.is_root() ? store.get_writer().session : SessionId{};
  object.partition = object.is_root() ? store.get_writer().partition : PartitionId{};
  object.epoch = Epoch{object.is_root() ? 1U : 0U};
  object.grant_index = {};
  object.tick = {};
  store.get_undo_log().remember_object(object.id);
  store.check_containment(objects.put(std::move(object)).id, create.is_sent());
}

void update_object(FencedStore& store, const proto::Operation::Update& update) {
  ObjectStore& objects = store.get_objects();
  if (const Object* root = objects.find(ObjectId{update.object()});
      root != nullptr && root->is_lent()) {
    return update_lent_root(store, update);
  }
  Object& object = store.touch_object(ObjectId{update.object()});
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
  proto::ObjectData& data = store.edit_data(object.id);
  if (update.has_state_version()) data.set_state_version(update.state_version());
  if (update.has_public_state()) data.set_public_state(update.public_state());
  if (update.has_controller_state()) data.set_controller_state(update.controller_state());
  if (update.has_server_state()) data.set_server_state(update.server_state());
  check_section_sizes(object.id, data, store.get_writer().rules_version);
}

// A loan does not contain the input state, so a lent character can still log in or get a refusal.
void change_login(FencedStore& store, const proto::Operation::ChangeLogin& change) {
  const ObjectId id{change.character()};
  proto::InputState& input = edit_input(
      Rules{store.get_writer().rules_version}.allows_input_of_lent_characters && change.nonce() != 0
          ? store.touch_possibly_lent_object(id)
          : store.touch_object(id));
  if (change.is_replacement()) input.set_replaced_login_epoch(input.login_epoch());
  input.set_login_epoch(input.login_epoch() + 1);
  input.set_login_nonce(change.nonce());
  input.set_ticket(std::max(input.ticket(), change.ticket()));
}

void record_result(FencedStore& store, const proto::Operation::RecordResult& record) {
  const ObjectId id{record.character()};
  proto::InputState& input =
      edit_input(Rules{store.get_writer().rules_version}.allows_input_of_lent_characters
                     ? store.touch_possibly_lent_object(id)
                     : store.touch_object(id));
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

}  // namespace nimbara
