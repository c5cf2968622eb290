#include "game/actions/staff.h"

#include "game/actions/chat.h"
#include "game/actions/coupling.h"
#include "game/actions/erasure.h"
#include "game/actions/health.h"
#include "game/actions/item_actions.h"
#include "game/actions/login.h"
#include "game/actions/privileged_actions.h"
#include "game/actions/users.h"
#include "game/actions/voice.h"
#include "game/items/returned_goods.h"
#include "game/transaction/events.h"
#include "game/transaction/objects.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/event_window.h"
#include "protocol/codec/observations.h"
#include "protocol/codec/user_rows.h"

namespace nimbara::game {
namespace {

using Command = proto::StaffCommand;
using Staff = proto::MessagePayload::Staff;

// Returns nothing for a command without a boolean argument.
std::optional<bool> find_enabled_flag(const Command& command) {
  if (command.has_freeze()) return command.freeze().is_enabled();
  if (command.has_mute()) return command.mute().is_enabled();
  if (command.has_allowlist()) return command.allowlist().is_enabled();
  if (command.has_set_membership()) return command.set_membership().is_member();
  return std::nullopt;
}

void emit_staff_event(Transaction& transaction, const char* name, const Staff& staff,
                      proto::ResultCode result) {
  const Command& command = staff.command();
  const auto* type = Command::descriptor()->FindFieldByNumber(command.type_case());
  const auto sequence = static_cast<std::int64_t>(staff.action_sequence());
  proto::Value payload =
      make_table_value({{"action_sequence", make_integer_value(sequence)},
                        {"actor", make_object_value(ObjectId{staff.actor()})},
                        {"command", make_text_value(type == nullptr ? "unknown" : type->name())},
                        {"reason", make_text_value(command.reason())},
                        {"result", make_integer_value(result)},
                        {"staff_name", make_text_value(command.staff_name())},
                        {"target", make_object_value(ObjectId{staff.target()})}});
  if (const std::optional<bool> is_enabled = find_enabled_flag(command)) {
    auto& fields = *payload.mutable_table()->mutable_fields();
    proto::Field& field = *fields.Add();
    field.set_name("enabled");
    field.mutable_value()->set_boolean(*is_enabled);
    std::ranges::sort(fields, {}, &proto::Field::name);
  }
  proto::Event event;
  event.set_name(name);
  event.set_payload(payload.SerializeAsString());
  transaction.emit_event(std::move(event));
}

void send_staff_message(Transaction& transaction, ObjectId target, const Staff& staff,
                        std::int64_t amount = 0, std::span<const ObjectId> items = {}) {
  proto::MessagePayload payload;
  *payload.mutable_staff() = staff;
  transaction.send_message(transaction.get_actor_id(), target, amount, items, payload);
}

ObjectId get_recipient(const Staff& staff) {
  return is_user_command(staff.command()) ? user_directory_id : ObjectId{staff.target()};
}

void send_command(Transaction& transaction, const Staff& staff) {
  send_staff_message(transaction, get_recipient(staff), staff);
}

// No erasure could find the reason in this entry of the history, which names no character.
void emit_anonymous_action(Transaction& transaction, Staff staff) {
  staff.mutable_command()->clear_reason();
  emit_staff_event(transaction, "staff_action", staff, proto::RESULT_OK);
}

// Checks what does not depend on the target's state.
void validate_command(const Transaction& transaction, const Command& command, ObjectId target) {
  require(command.type_case() != Command::TYPE_NOT_SET, proto::RESULT_MALFORMED);
  require_text(command.staff_name(), max_name_byte_count);
  require_text(command.reason(), max_chat_byte_count);
  require(command.account().empty() ||
              ((command.allowlist().is_enabled() || command.has_registration()) &&
               target == ObjectId{} && is_valid_account(command.account())),
          proto::RESULT_MALFORMED);
  if (command.has_announce()) require_text(command.announce().text(), max_chat_byte_count);
  if (command.has_ban()) require(command.ban().expiry_wall_time_us() > 0, proto::RESULT_MALFORMED);
  if (command.has_teleport()) {
    require_in_bounds(transaction, from_proto(command.teleport()));
    require_instance(transaction, InstanceId{command.teleport().instance()},
                     transaction.get_actor_id());
  }
  if (command.has_restore()) {
    const Command::Restore& restore = command.restore();
    require(restore.recipient() != 0 && ObjectId{restore.recipient()} != target &&
                restore.quantity() >= 0 && restore.amount() >= 0 &&
                (restore.item() != 0 || restore.amount() > 0),
            proto::RESULT_MALFORMED);
    validate_contents(restore.contents());
  }
  if (command.has_mint()) {
    const Command::Mint& mint = command.mint();
    require_valid_amount(mint.amount());
    require(mint.amount() > 0 || !mint.type_name().empty(), proto::RESULT_MALFORMED);
  }
}

void announce_text(Transaction& transaction, const Command& command) {
  proto::Event event =
      make_event("announcement", {{"staff_name", make_text_value(command.staff_name())},
                                  {"text", make_text_value(command.announce().text())}});
  event.set_channel(std::string(broadcast_channel));
  transaction.emit_event(std::move(event));
}

void spectate_character(Transaction& transaction, ObjectId target) {
  proto::ControllerState state = get_controller_state(*transaction.get_actor().data);
  require(state.access().is_service(), proto::RESULT_NOT_PERMITTED);
  state.set_spectated(to_number(target));
  transaction.set_state(transaction.get_actor_id(), state);
}

void kick_character(Transaction& transaction, const Command& command) {
  const Object character = transaction.get_actor();
  const proto::InputState& input = character.data->input();
  require(input.login_nonce() != 0, proto::RESULT_UNKNOWN_TARGET);
  proto::ControllerState state = get_controller_state(*character.data);
  state.mutable_access()->set_kicked_login_epoch(input.login_epoch());
  state.mutable_access()->set_kick_reason(command.reason());
  transaction.set_state(character.id, state);
  log_out(transaction);
}

void set_frozen(Transaction& transaction, bool is_frozen) {
  const ObjectId id = transaction.get_actor_id();
  if (is_frozen) remove_couplings(transaction, id);
  proto::PublicState state = get_public_state(*transaction.get_actor().data);
  state.set_is_frozen(is_frozen);
  transaction.set_state(id, state);
}

void require_surviving_transfer(const Transaction& transaction, const Command::Restore& restore) {
  if (!restore.has_transfer_position()) return;
  const Command::Restore::LogPosition& position = restore.transfer_position();
  const ObservationTracker* observations = transaction.get_observations();
  require(!position.is_lost() && (observations == nullptr ||
                                  !observations->may_be_lost(make_observation(
                                      position.shard(), position.term(), position.index()))),
          proto::RESULT_TERMS_CHANGED);
}

void send_goods(Transaction& transaction, Staff staff) {
  const Command::Restore& restore = staff.command().restore();
  require_surviving_transfer(transaction, restore);
  if (restore.item() == 0) collect_returned_cash(transaction, restore.contents());
  require_cash(transaction, transaction.get_actor_id(), restore.amount());
  std::vector<ObjectId> items;
  if (restore.item() != 0) items.push_back(isolate_returned_goods(transaction, restore));
  staff.set_is_delivery(true);
  send_staff_message(transaction, ObjectId{restore.recipient()}, staff, restore.amount(), items);
}

void mint_goods(Transaction& transaction, const Command::Mint& mint) {
  if (mint.amount() > 0) transaction.mint(transaction.get_actor_id(), mint.amount(), 0);
  if (mint.type_name().empty()) return;
  const proto::TypeDefinition* type = transaction.get_content().find_type(mint.type_name());
  require(type == nullptr || type->kind() == proto::KIND_ITEM, proto::RESULT_WRONG_KIND);
  proto::Action::CreateObject request;
  request.set_type_name(mint.type_name());
  request.set_quantity(mint.quantity());
  create_object(transaction, transaction.get_actor(), request);
}

void apply_to_character(Transaction& transaction, const Command& command) {
  const Object character = transaction.get_actor();
  require(get_kind(character) == proto::KIND_PLAYER_CHARACTER &&
              !get_controller_state(*character.data).access().is_service(),
          proto::RESULT_WRONG_KIND);
  require(!is_deleted(get_controller_state(*character.data).user()), proto::RESULT_UNKNOWN_TARGET);
  switch (command.type_case()) {
    case Command::kKick:
      return kick_character(transaction, command);
    case Command::kFreeze:
      return set_frozen(transaction, command.freeze().is_enabled());
    case Command::kMute:
      return change_voice_settings(transaction, character.id, [&](proto::VoiceSettings& settings) {
        settings.set_is_muted_by_staff(command.mute().is_enabled());
      });
    case Command::kTeleport:
      return teleport(transaction, character, from_proto(command.teleport()));
    case Command::kMint:
      return mint_goods(transaction, command.mint());
    case Command::kSetMembership:
      return set_channel_membership(transaction, character.id, command.set_membership().channel(),
                                    command.set_membership().is_member());
    case Command::kRevive:
      return restore_health(transaction, character.id);
    case Command::kRestore:
      return;  // The delivery: consuming the message has moved the goods.
    default:
      throw Refusal{proto::RESULT_MALFORMED};
  }
}

}  // namespace

bool needs_target(const Command& command, ObjectId target) {
  return !command.has_announce() && command.account().empty() &&
         !(command.has_spectate() && target == ObjectId{});
}

void issue_command(Transaction& transaction, const Command& command, ObjectId target,
                   proto::Kind target_kind) {
  validate_command(transaction, command, target);
  require(target == ObjectId{} || command.has_restore() || command.has_erase() ||
              target_kind == proto::KIND_PLAYER_CHARACTER,
          proto::RESULT_WRONG_KIND);
  Staff staff;
  *staff.mutable_command() = command;
  staff.mutable_command()->DiscardUnknownFields();
  staff.set_actor(to_number(transaction.get_actor_id()));
  staff.set_action_sequence(transaction.get_record().action_sequence());
  staff.set_target(to_number(target));
  command.account().empty() ? emit_staff_event(transaction, "staff_action", staff, proto::RESULT_OK)
                            : emit_anonymous_action(transaction, staff);
  if (!command.has_announce() && !command.has_spectate()) return send_command(transaction, staff);
  command.has_announce() ? announce_text(transaction, command)
                         : spectate_character(transaction, target);
  emit_outcome(transaction, staff, proto::RESULT_OK);
}

// No action identifies such a command, so its world time does.
void issue_script_command(Transaction& transaction, Command command, ObjectId target) {
  command.set_staff_name("script");
  validate_command(transaction, command, target);
  Staff staff;
  *staff.mutable_command() = std::move(command);
  staff.set_action_sequence(transaction.get_world_time_us() +
                            transaction.get_record().operations_size());
  staff.set_target(to_number(target));
  emit_staff_event(transaction, "staff_action", staff, proto::RESULT_OK);
  if (transaction.get_store().contains(transaction.get_actor_id()))
    return send_command(transaction, staff);
  // The handler has deleted its own object, and a message needs a sender.
  proto::Object record;
  record.mutable_data()->set_kind(proto::KIND_RECORD);
  const ObjectId sender = transaction.create_object(std::move(record));
  proto::MessagePayload payload;
  *payload.mutable_staff() = staff;
  transaction.send_message(sender, get_recipient(staff), 0, {}, payload);
  transaction.delete_with_contents(sender);
}

void execute_command(Transaction& transaction, const Staff& staff) {
  if (staff.command().has_restore() && !staff.is_delivery()) return send_goods(transaction, staff);
  const Command& command = staff.command();
  // A release up to 0.5.0 has sent it to the character.
  if (is_user_command(command)) {
    Staff relayed = staff;
    relayed.set_is_relayed(true);
    return send_command(transaction, relayed);
  }
  if (!command.has_erase()) {
    apply_to_character(transaction, command);
  } else if (!erase_personal_data(transaction, command.erase())) {
    return send_command(transaction, staff);
  }
  emit_outcome(transaction, staff, proto::RESULT_OK);
}

void emit_outcome(Transaction& transaction, const Staff& staff, proto::ResultCode result) {
  emit_staff_event(transaction, "staff_outcome", staff, result);
}

}  // namespace nimbara::game
