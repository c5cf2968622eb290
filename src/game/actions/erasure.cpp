#include "game/actions/erasure.h"

#include "game/actions/login.h"
#include "game/transaction/objects.h"
#include "index/saved_fields.h"

namespace nimbara::game {
namespace {

// Leaves room for one more object, and for the handlers of the logout.
constexpr std::size_t max_rewritten_byte_count = max_transaction_byte_count / 4;

// Includes the fields and the types that an edit has removed, because their values stay saved.
std::set<std::string> list_personal_fields(const Content& content,
                                           const std::set<ObjectId>& characters,
                                           const proto::ObjectData& data, ObjectId root) {
  const std::string_view type_name = read_type_name(data);
  const proto::TypeDefinition* type = content.find_type(type_name);
  for (const proto::TypeDefinition& retired : content.get_message().retired_types()) {
    if (type == nullptr && retired.name() == type_name) type = &retired;
  }
  std::set<std::string> names;
  if (type == nullptr) return names;
  const auto examine_field = [&](const proto::FieldDefinition& field) {
    if (!field.has_personal_to()) return;
    proto::FieldDefinition reference;
    reference.set_name(field.personal_to());
    reference.set_type(proto::FieldDefinition::TYPE_OBJECT);
    const ObjectId subject =
        field.personal_to().empty() ? root : ObjectId{read_saved_field(data, reference).object()};
    if (characters.contains(subject)) names.insert(field.name());
  };
  std::ranges::for_each(type->fields(), examine_field);
  for (const auto& retired : type->retired_fields()) examine_field(retired.field());
  return names;
}

template <typename Section>
void remove_fields(const std::set<std::string>& names, Section& section) {
  auto& fields = *section.mutable_fields();
  fields.erase(
      std::remove_if(fields.begin(), fields.end(),
                     [&](const proto::Field& field) { return names.contains(field.name()); }),
      fields.end());
}

// Returns whether `item` or its contents have changed.
bool redact_offered_item(const Content& content, const std::set<ObjectId>& characters,
                         ObjectId offerer, proto::OfferedItem& item) {
  bool has_changed = false;
  if (const int field_count = item.public_state().fields_size(); field_count > 0) {
    proto::ObjectData data;
    data.set_public_state(item.public_state().SerializeAsString());
    remove_fields(list_personal_fields(content, characters, data, offerer),
                  *item.mutable_public_state());
    has_changed = item.public_state().fields_size() != field_count;
  }
  for (proto::OfferedItem& held : *item.mutable_contents())
    has_changed |= redact_offered_item(content, characters, offerer, held);
  return has_changed;
}

// A received offer has a copy of its item's public fields. Returns the controller state without the
// personal ones, or nothing if it has none.
std::optional<std::string> redact_offers(const Content& content,
                                         const std::set<ObjectId>& characters,
                                         const Object& object) {
  if (get_kind(object) != proto::KIND_PLAYER_CHARACTER) return std::nullopt;
  proto::ControllerState state = get_controller_state(*object.data);
  bool has_changed = false;
  for (proto::ControllerState::TradeOffer& offer : *state.mutable_trade_offers()) {
    if (!offer.has_offered_item()) continue;
    has_changed |= redact_offered_item(content, characters, ObjectId{offer.offerer()},
                                       *offer.mutable_offered_item());
  }
  return has_changed ? std::optional(state.SerializeAsString()) : std::nullopt;
}

// Calls `edit` with the parsed section, after it has removed the fields `names`.
template <typename Section, typename Editor>
void edit_section(std::string& bytes, const std::set<std::string>& names, const Editor& edit) {
  Section section;
  section.ParseFromString(bytes);
  remove_fields(names, section);
  edit(section);
  bytes = section.SerializeAsString();
}

void clear_user(proto::ControllerState& state) {
  state.mutable_access()->clear_ban_reason();
  state.mutable_access()->clear_kick_reason();
  state.mutable_user()->clear_refusal_reason();
  if (state.user().deletion_wall_time_us() == 0) state.mutable_user()->set_deletion_wall_time_us(1);
}

// Only a further result can drop the saved ones.
void end_session(Transaction& transaction) {
  const proto::InputState input = transaction.get_actor().data->input();
  input.login_nonce() != 0 ? log_out(transaction) : transaction.change_login(0);
  if (std::ranges::all_of(input.results(),
                          [](const auto& result) { return result.detail().empty(); }))
    return;
  proto::ActionResult result;
  result.set_sequence(input.last_action_sequence() + 1);
  result.set_code(proto::RESULT_NOT_PERMITTED);
  transaction.record_result(result, input.last_action_sequence());
}

}  // namespace

std::optional<proto::ObjectData> remove_personal_data(const Content& content,
                                                      const std::set<ObjectId>& characters,
                                                      const Object& object, ObjectId root) {
  const bool is_erased_character =
      characters.contains(object.id) && get_kind(object) == proto::KIND_PLAYER_CHARACTER;
  const std::set<std::string> names = list_personal_fields(content, characters, *object.data, root);
  const std::optional<std::string> controller_state = redact_offers(content, characters, object);
  if (names.empty() && !is_erased_character && !controller_state) return std::nullopt;
  proto::ObjectData data = *object.data;
  if (controller_state) data.set_controller_state(*controller_state);
  edit_section<proto::PublicState>(*data.mutable_public_state(), names, [&](auto& state) {
    if (is_erased_character) state.clear_name();
  });
  edit_section<proto::ControllerState>(*data.mutable_controller_state(), names, [&](auto& state) {
    if (is_erased_character) clear_user(state);
  });
  edit_section<proto::ServerState>(*data.mutable_server_state(), names, [&](auto& state) {
    if (is_erased_character || !names.empty()) state.clear_undeclared_fields();
  });
  if (is_erased_character) data.clear_unique_key();
  if (is_erased_character && data.has_input()) {
    for (proto::ActionResult& result : *data.mutable_input()->mutable_results())
      result.clear_detail();
  }
  if (data.SerializeAsString() == object.data->SerializeAsString()) return std::nullopt;
  return data;
}

bool erase_personal_data(Transaction& transaction, const proto::StaffCommand::Erase& command) {
  std::set<ObjectId> characters;
  for (const std::uint64_t id : command.characters()) characters.insert(ObjectId{id});
  const Object root = transaction.get_actor();
  if (characters.contains(root.id)) {
    require(get_kind(root) == proto::KIND_PLAYER_CHARACTER &&
                !get_controller_state(*root.data).access().is_service(),
            proto::RESULT_WRONG_KIND);
    end_session(transaction);
  }
  std::vector<ObjectId> ids = transaction.get_store().collect_contents(root.id);
  ids.insert(ids.begin(), root.id);
  std::size_t byte_count = 0;
  for (const ObjectId id : ids) {
    const Object object = transaction.get_object(id);
    const auto data = remove_personal_data(transaction.get_content(), characters, object, root.id);
    if (!data) continue;
    if (byte_count >= max_rewritten_byte_count) return false;
    byte_count += data->ByteSizeLong();
    proto::Operation::Update update;
    update.set_public_state(data->public_state());
    update.set_controller_state(data->controller_state());
    update.set_server_state(data->server_state());
    transaction.rearrange_state(id, std::move(update));
    if (data->unique_key() != object.data->unique_key()) transaction.release_key(id);
  }
  return true;
}

}  // namespace nimbara::game
