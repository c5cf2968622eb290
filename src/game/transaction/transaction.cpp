#include "game/transaction/transaction.h"

#include <algorithm>

#include "core/check.h"
#include "game/transaction/objects.h"
#include "game/transaction/presence_reserve.h"
#include "game/transaction/reachable_position.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/event_limits.h"

namespace nimbara::game {

Transaction::Transaction(ObjectStore& store, const Writer& writer,
                         const proto::WorldDefinition& definition, const Content& content,
                         std::int64_t world_time_us, ObjectId actor)
    : store_(store),
      writer_(writer),
      definition_(definition),
      content_(content),
      world_time_us_(world_time_us),
      editor_(std::make_unique<StoreEditor>(store, writer)) {
  record_.set_actor(to_number(actor));
}

Object Transaction::get_object(ObjectId id) const {
  const Object* object = store_.find(id);
  if (object == nullptr) throw Refusal{proto::RESULT_UNKNOWN_TARGET};
  return *object;
}

ObjectId Transaction::create_object(proto::Object object, bool is_sent) {
  const ObjectId id = get_next_id();
  object.set_id(to_number(id));
  proto::Operation operation;
  *operation.mutable_create()->mutable_object() = std::move(object);
  operation.mutable_create()->set_is_sent(is_sent);
  apply_operation(std::move(operation));
  return id;
}

void Transaction::delete_with_contents(ObjectId id) {
  std::vector<ObjectId> deleted_ids = store_.collect_contents(id);
  std::ranges::reverse(deleted_ids);
  deleted_ids.push_back(id);
  // Release 0.2.0 saved a claim as a trigger of the root. No other trigger has a subject.
  const proto::ScriptState script =
      get_server_state(*store_.get_root(get_object(id)).data).script();
  for (const ObjectId deleted_id : deleted_ids) {
    proto::Operation operation;
    operation.mutable_delete_object()->set_is_claiming_key(
        std::ranges::count(script.triggers(), to_number(deleted_id),
                           &proto::ScriptState::Trigger::subject) > 0);
    operation.mutable_delete_object()->set_object(to_number(deleted_id));
    apply_operation(std::move(operation));
  }
}

void Transaction::set_pose(ObjectId id, const Pose& pose, MotionState motion_state) {
  proto::Operation::Update update;
  *update.mutable_pose() = to_proto(pose);
  const Object root = get_object(id);
  motion_state = set_position_reachable(
      motion_state,
      pose.instance == root.pose.instance && pose.position == root.pose.position &&
          (is_position_reachable(motion_state) || is_position_reachable(root.motion_state)));
  if (motion_state != root.motion_state) {
    *update.mutable_motion_state() = to_proto(motion_state);
  }
  apply_update(id, std::move(update));
}

void Transaction::set_layers(ObjectId id, std::uint8_t layers) {
  proto::Operation::Update update;
  update.set_layers(layers);
  apply_update(id, std::move(update));
}

void Transaction::set_state(ObjectId id, const proto::PublicState& state) {
  proto::Operation::Update update;
  update.set_public_state(state.SerializeAsString());
  apply_update(id, std::move(update));
}

void Transaction::set_state(ObjectId id, const proto::ControllerState& state) {
  proto::Operation::Update update;
  update.set_controller_state(state.SerializeAsString());
  apply_update(id, std::move(update));
}

void Transaction::set_state(ObjectId id, const proto::ServerState& state) {
  proto::Operation::Update update;
  update.set_server_state(state.SerializeAsString());
  if (update.server_state().size() > max_unreserved_byte_count && state.has_presence()) {
    const std::size_t byte_count = count_unreserved_bytes(state);
    require_within_limit(
        byte_count <= std::max(max_unreserved_byte_count,
                               count_unreserved_bytes(get_server_state(*get_object(id).data))),
        "the server section of character {} has {} bytes; the limit is {}", to_number(id),
        byte_count, max_unreserved_byte_count);
  }
  apply_update(id, std::move(update));
}

void Transaction::rearrange_state(ObjectId id, proto::Operation::Update update) {
  proto::Operation operation;
  *operation.mutable_update() = std::move(update);
  operation.mutable_update()->set_object(to_number(id));
  apply_admitted_operation(std::move(operation));
}

void Transaction::set_state_version(ObjectId id, std::uint32_t version) {
  proto::Operation::Update update;
  update.set_state_version(version);
  apply_update(id, std::move(update));
}

void Transaction::transfer_cash(ObjectId source, ObjectId destination, std::int64_t amount) {
  if (amount == 0) return;
  proto::Operation operation;
  operation.mutable_transfer()->set_source(to_number(source));
  operation.mutable_transfer()->set_destination(to_number(destination));
  operation.mutable_transfer()->set_balance(amount);
  apply_operation(std::move(operation));
}

void Transaction::transfer_quantity(ObjectId source, ObjectId destination, std::int64_t quantity) {
  proto::Operation operation;
  operation.mutable_transfer()->set_source(to_number(source));
  operation.mutable_transfer()->set_destination(to_number(destination));
  operation.mutable_transfer()->set_quantity(quantity);
  apply_operation(std::move(operation));
}

void Transaction::mint(ObjectId id, std::int64_t balance, std::int64_t quantity) {
  proto::Operation operation;
  operation.mutable_mint()->set_object(to_number(id));
  operation.mutable_mint()->set_balance(balance);
  operation.mutable_mint()->set_quantity(quantity);
  apply_operation(std::move(operation));
}

void Transaction::move_item(ObjectId item, ObjectId source, ObjectId destination,
                            bool is_exchange) {
  proto::Operation operation;
  operation.mutable_move_item()->set_item(to_number(item));
  operation.mutable_move_item()->set_source(to_number(source));
  operation.mutable_move_item()->set_destination(to_number(destination));
  operation.mutable_move_item()->set_is_exchange(is_exchange);
  apply_operation(std::move(operation));
}

void Transaction::link_objects(ObjectId first, ObjectId second) {
  proto::Operation operation;
  operation.mutable_link()->set_first(to_number(first));
  operation.mutable_link()->set_second(to_number(second));
  apply_operation(std::move(operation));
}

void Transaction::unlink_objects(ObjectId first, ObjectId second) {
  proto::Operation operation;
  operation.mutable_unlink()->set_first(to_number(first));
  operation.mutable_unlink()->set_second(to_number(second));
  apply_operation(std::move(operation));
}

void Transaction::send_message(ObjectId target, std::int64_t amount, ObjectId item) {
  send_message(get_actor_id(), target, amount, {&item, item == ObjectId{} ? 0U : 1U}, {});
}

void Transaction::send_message(ObjectId sender, ObjectId target, std::int64_t amount,
                               std::span<const ObjectId> items,
                               const proto::MessagePayload& payload) {
  proto::Operation operation;
  proto::Operation::SendMessage& message = *operation.mutable_send_message();
  message.set_id(to_number(get_next_id()));
  message.set_sender(to_number(sender));
  message.set_target(to_number(target));
  message.set_amount(amount);
  for (const ObjectId item : items) message.add_items(to_number(item));
  message.set_payload(payload.SerializeAsString());
  message.set_allows_nested_items(payload.staff().is_delivery());
  apply_operation(std::move(operation));
}

void Transaction::begin_key_claim(ObjectId id, const std::string& key) {
  proto::Operation operation;
  proto::Operation::BeginKeyClaim& begin = *operation.mutable_begin_key_claim();
  begin.set_object(to_number(id));
  begin.mutable_claim()->set_id(to_number(get_next_id()));
  begin.mutable_claim()->set_key(key);
  apply_operation(std::move(operation));
}

void Transaction::finish_key_claim(ObjectId id, bool is_granted) {
  proto::Operation operation;
  proto::Operation::FinishKeyClaim& finish = *operation.mutable_finish_key_claim();
  finish.set_object(to_number(id));
  if (is_granted) finish.set_granted_key(get_object(id).data->key_claims(0).key());
  apply_operation(std::move(operation));
}

void Transaction::release_key(ObjectId id) {
  proto::Operation operation;
  operation.mutable_release_key()->set_object(to_number(id));
  apply_operation(std::move(operation));
}

void Transaction::emit_event(proto::Event event) {
  require_within_limit(is_within_limits(event),
                       "an event exceeds the limit of {} bytes for its name or channel, or of {} "
                       "bytes for its payload",
                       max_event_name_byte_count, max_event_payload_byte_count);
  *record_.add_events() = std::move(event);
}

proto::MembershipVersion Transaction::record_membership_change(
    ObjectId character, const std::string& channel, bool is_member,
    const proto::MembershipVersion& previous_version) {
  // A join precedes all events of its transaction, unless it follows a removal from that channel.
  const bool is_first_join =
      is_member && std::ranges::none_of(record_.membership_changes(), [&](const auto& change) {
        return ObjectId{change.character()} == character && change.channel() == channel;
      });
  proto::MembershipChange& change = *record_.add_membership_changes();
  change.set_character(to_number(character));
  change.set_channel(channel);
  change.set_is_member(is_member);
  change.set_event_count(is_first_join ? 0 : record_.events_size());
  *change.mutable_previous_version() = previous_version;
  proto::MembershipVersion& version = *change.mutable_version();
  // The time only keeps a number that a forced recovery has lost from being used again.
  version.set_number(std::max<std::uint64_t>(previous_version.number() + 1,
                                             std::max<std::int64_t>(world_time_us_, 0)));
  version.set_shard(definition_.shard());
  version.mutable_barrier_indexes()->Assign(barrier_indexes_.begin(), barrier_indexes_.end());
  return version;
}

void Transaction::consume_message(MessageId id, bool is_refused) {
  proto::Operation operation;
  operation.mutable_consume_message()->set_id(to_number(id));
  operation.mutable_consume_message()->set_is_refused(is_refused);
  apply_operation(std::move(operation));
}

void Transaction::lend_group(ObjectId borrower, ShardId borrower_shard) {
  proto::Operation operation;
  proto::Operation::Lend& lend = *operation.mutable_lend();
  lend.set_id(to_number(get_next_id()));
  lend.set_root(record_.actor());
  lend.set_borrower(to_number(borrower));
  lend.set_borrower_shard(to_number(borrower_shard));
  apply_operation(std::move(operation));
}

void Transaction::change_login(std::uint64_t nonce, std::uint64_t ticket) {
  proto::Operation operation;
  operation.mutable_change_login()->set_character(record_.actor());
  operation.mutable_change_login()->set_nonce(nonce);
  operation.mutable_change_login()->set_ticket(ticket);
  operation.mutable_change_login()->set_is_replacement(
      nonce != 0 && get_actor().data->input().login_nonce() != 0);
  apply_operation(std::move(operation));
}

void Transaction::record_result(const proto::ActionResult& result,
                                std::uint64_t acknowledged_sequence) {
  proto::Operation operation;
  operation.mutable_record_result()->set_character(record_.actor());
  *operation.mutable_record_result()->mutable_result() = result;
  operation.mutable_record_result()->set_acknowledged_sequence(acknowledged_sequence);
  apply_operation(std::move(operation));
}

void Transaction::apply_operation(proto::Operation operation) {
  if (!growth_guard_.admit_operation(operation, record_))
    throw Refusal{proto::RESULT_LIMIT_EXCEEDED, growth_guard_.describe_limit(operation)};
  apply_admitted_operation(std::move(operation));
}

void Transaction::apply_admitted_operation(proto::Operation operation) {
  if (const auto rejection = editor_->apply(operation)) {
    roll_back(get_savepoint());  // The editor may have applied a part of the operation.
    throw Refusal{proto::RESULT_LIMIT_EXCEEDED, rejection->detail};
  }
  *record_.add_operations() = std::move(operation);
}

void Transaction::apply_update(ObjectId id, proto::Operation::Update update) {
  update.set_object(to_number(id));
  proto::Operation operation;
  *operation.mutable_update() = std::move(update);
  apply_operation(std::move(operation));
}

std::uint32_t Transaction::get_last_counter() const {
  return std::max(reserved_counter_, editor_->get_last_counter());
}

ObjectId Transaction::get_next_id() const {
  require_within_limit(get_last_counter() < max_object_counter,
                       "all {} object ids of the node's session are used", max_object_counter);
  return make_object_id(writer_.shard, writer_.session, get_last_counter() + 1);
}

// The editor can only undo everything, so the kept operations are applied again.
void Transaction::roll_back(Savepoint savepoint) {
  editor_->roll_back();
  growth_guard_.discard_measurements();
  editor_ = std::make_unique<StoreEditor>(store_, writer_);
  record_.mutable_operations()->DeleteSubrange(
      savepoint.operation_count, record_.operations_size() - savepoint.operation_count);
  record_.mutable_events()->DeleteSubrange(savepoint.event_count,
                                           record_.events_size() - savepoint.event_count);
  record_.mutable_membership_changes()->DeleteSubrange(
      savepoint.membership_change_count,
      record_.membership_changes_size() - savepoint.membership_change_count);
  const auto is_undone = [&](const auto& entry) {
    return entry.second > savepoint.operation_count;
  };
  std::erase_if(teleports_, is_undone);
  std::erase_if(routes_, is_undone);
  std::erase_if(incapacitations_, [&](const Incapacitation& incapacitation) {
    return incapacitation.event_index >= savepoint.event_count;
  });
  record_.mutable_world_fields()->DeleteSubrange(
      savepoint.world_field_count, record_.world_fields_size() - savepoint.world_field_count);
  for (const proto::Operation& operation : record_.operations()) {
    const std::optional<Rejection> rejection = editor_->apply(operation);
    NIMBARA_CHECK(!rejection, "an operation of actor {} was rejected when it was applied again",
                  record_.actor());
  }
}

}  // namespace nimbara::game
