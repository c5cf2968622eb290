#include "game/actions/erasure.h"

#include "game/actions/login.h"
#include "game/transaction/objects.h"
#include "index/saved_fields.h"

namespace nimbara::game {
namespace {

// Leaves room for one more object, and for the handlers of the logout.
constexpr std::size_t max_rewritten_byte_count = max_transaction_byte_count / 4;

using Characters = std::set<ObjectId>;
using FieldNames = std::set<std::string>;

// Includes the fields and the types that an edit has removed, because their values stay saved.
template <typename Visitor>
void visit_fields(const Content& content, std::string_view type_name, const Visitor& visit) {
  const proto::TypeDefinition* type = content.find_type(type_name);
  for (const proto::TypeDefinition& retired : content.get_message().retired_types()) {
    if (type == nullptr && retired.name() == type_name) type = &retired;
  }
  if (type == nullptr) return;
  std::ranges::for_each(type->fields(), visit);
  for (const auto& retired : type->retired_fields()) visit(retired.field());
}

ObjectId read_subject(const proto::ObjectData& data, const std::string& field_name) {
  proto::FieldDefinition reference;
  reference.set_name(field_name);
  reference.set_type(proto::FieldDefinition::TYPE_OBJECT);
  return ObjectId{read_saved_field(data, reference).object()};
}

// The values of one object that concern the erased characters.
class FieldRedactor {
 public:
  FieldRedactor(const Content& content, const Characters& characters, const proto::ObjectData& data,
                ObjectId root)
      : characters_(characters) {
    visit_fields(content, read_type_name(data), [&](const proto::FieldDefinition& field) {
      if (field.has_personal_to() &&
          characters.contains(
              field.personal_to().empty() ? root : read_subject(data, field.personal_to()))) {
        names_.insert(field.name());
      } else if (!field.entries_personal_to().empty()) {
        subject_keys_[field.name()] = field.entries_personal_to();
      }
    });
  }

  void add_fields(FieldNames names) { names_.merge(names); }
  [[nodiscard]] bool has_personal_field() const { return !names_.empty(); }
  [[nodiscard]] bool is_empty() const { return names_.empty() && subject_keys_.empty(); }

  // Returns whether `section` has changed.
  template <typename Section>
  bool redact_section(Section& section) const {
    bool has_changed = remove_elements(*section.mutable_fields(), [&](const proto::Field& field) {
      return names_.contains(field.name());
    });
    for (proto::Field& field : *section.mutable_fields()) {
      if (const auto key = subject_keys_.find(field.name()); key != subject_keys_.end())
        has_changed |= remove_entries(key->second, *field.mutable_value());
    }
    return has_changed;
  }

 private:
  template <typename Elements, typename Predicate>
  static bool remove_elements(Elements& elements, const Predicate& is_removed) {
    const int previous_size = elements.size();
    elements.erase(std::remove_if(elements.begin(), elements.end(), is_removed), elements.end());
    return elements.size() != previous_size;
  }

  bool remove_entries(const std::string& key, proto::Value& table) const {
    const auto is_personal = [&](const proto::Value& entry) {
      return std::ranges::any_of(entry.table().fields(), [&](const proto::Field& field) {
        return field.name() == key && characters_.contains(ObjectId{field.value().object()});
      });
    };
    if (table.has_list())
      return remove_elements(*table.mutable_list()->mutable_elements(), is_personal);
    return table.has_table() &&
           remove_elements(*table.mutable_table()->mutable_fields(),
                           [&](const proto::Field& entry) { return is_personal(entry.value()); });
  }

  const Characters& characters_;
  FieldNames names_;
  std::map<std::string, std::string> subject_keys_;  // By the name of a table field.
};

proto::ObjectData make_object_data(const proto::OfferedItem& item) {
  proto::ObjectData data;
  data.set_public_state(item.public_state().SerializeAsString());
  return data;
}

// Returns the personal fields of an offer's copy whose subjects are not public.
FieldNames list_fields_without_subject(const Content& content, const proto::OfferedItem& item) {
  const proto::PublicState& state = item.public_state();
  FieldNames public_names;
  visit_fields(content, state.type_name(), [&](const proto::FieldDefinition& field) {
    if (field.visibility() == proto::FieldDefinition::VISIBILITY_PUBLIC)
      public_names.insert(field.name());
  });
  FieldNames names;
  visit_fields(content, state.type_name(), [&](const proto::FieldDefinition& field) {
    if (!field.personal_to().empty() && !public_names.contains(field.personal_to()) &&
        std::ranges::count(state.fields(), field.name(), &proto::Field::name) > 0) {
      names.insert(field.name());
    }
  });
  return names;
}

template <typename Visitor>
void visit_offered_item(proto::OfferedItem& item, const Visitor& visit) {
  if (item.public_state().fields_size() > 0) visit(item);
  for (proto::OfferedItem& held : *item.mutable_contents()) visit_offered_item(held, visit);
}

// A received offer has a copy of its item's public fields. Returns the controller state without the
// personal ones, or nothing if it has none.
std::optional<std::string> redact_offers(const Content& content, const Characters& characters,
                                         const std::set<ObjectId>& offered_items,
                                         const Object& object) {
  if (get_kind(object) != proto::KIND_PLAYER_CHARACTER) return std::nullopt;
  proto::ControllerState state = get_controller_state(*object.data);
  bool has_changed = false;
  for (proto::ControllerState::TradeOffer& offer : *state.mutable_trade_offers()) {
    if (!offer.has_offered_item()) continue;
    visit_offered_item(*offer.mutable_offered_item(), [&](proto::OfferedItem& item) {
      FieldRedactor redactor(content, characters, make_object_data(item),
                             ObjectId{offer.offerer()});
      if (offered_items.contains(ObjectId{item.id()}))
        redactor.add_fields(list_fields_without_subject(content, item));
      has_changed |= redactor.redact_section(*item.mutable_public_state());
    });
  }
  return has_changed ? std::optional(state.SerializeAsString()) : std::nullopt;
}

// Calls `edit` with the parsed and redacted section.
template <typename Section, typename Editor>
void edit_section(std::string& bytes, const FieldRedactor& redactor, const Editor& edit) {
  Section section;
  section.ParseFromString(bytes);
  const std::string previous_bytes = section.SerializeAsString();
  redactor.redact_section(section);
  edit(section);
  if (std::string edited = section.SerializeAsString(); edited != previous_bytes)
    bytes = std::move(edited);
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

bool has_personal_key(const Content& content, const std::set<ObjectId>& characters,
                      const Object& object) {
  if (object.data->unique_key().empty()) return false;
  const proto::TypeDefinition* type = content.find_type(read_type_name(*object.data));
  return type != nullptr && type->has_key_personal_to() &&
         characters.contains(read_subject(*object.data, type->key_personal_to()));
}

std::optional<proto::ObjectData> remove_personal_data(const Content& content,
                                                      const std::set<ObjectId>& characters,
                                                      const Object& object, ObjectId root,
                                                      const std::set<ObjectId>& offered_items) {
  const bool is_erased_character =
      characters.contains(object.id) && get_kind(object) == proto::KIND_PLAYER_CHARACTER;
  const FieldRedactor redactor(content, characters, *object.data, root);
  const std::optional<std::string> controller_state =
      redact_offers(content, characters, offered_items, object);
  const bool loses_key = is_erased_character || has_personal_key(content, characters, object);
  if (redactor.is_empty() && !loses_key && !controller_state) return std::nullopt;
  proto::ObjectData data = *object.data;
  if (controller_state) data.set_controller_state(*controller_state);
  edit_section<proto::PublicState>(*data.mutable_public_state(), redactor, [&](auto& state) {
    if (is_erased_character) state.clear_name();
  });
  edit_section<proto::ControllerState>(*data.mutable_controller_state(), redactor,
                                       [&](auto& state) {
                                         if (is_erased_character) clear_user(state);
                                       });
  edit_section<proto::ServerState>(*data.mutable_server_state(), redactor, [&](auto& state) {
    if (is_erased_character || redactor.has_personal_field()) state.clear_undeclared_fields();
  });
  if (loses_key) data.clear_unique_key();
  if (is_erased_character && data.has_input()) {
    for (proto::ActionResult& result : *data.mutable_input()->mutable_results())
      result.clear_detail();
  }
  if (data.SerializeAsString() == object.data->SerializeAsString()) return std::nullopt;
  return data;
}

std::set<ObjectId> list_offered_items_without_subject(const Content& content,
                                                      const Object& object) {
  std::set<ObjectId> items;
  if (get_kind(object) != proto::KIND_PLAYER_CHARACTER) return items;
  proto::ControllerState state = get_controller_state(*object.data);
  for (proto::ControllerState::TradeOffer& offer : *state.mutable_trade_offers()) {
    visit_offered_item(*offer.mutable_offered_item(), [&](const proto::OfferedItem& item) {
      if (!list_fields_without_subject(content, item).empty()) items.insert(ObjectId{item.id()});
    });
  }
  return items;
}

bool has_reference(const proto::Value& value, const std::set<ObjectId>& characters) {
  return characters.contains(ObjectId{value.object()}) ||
         std::ranges::any_of(
             value.list().elements(),
             [&](const auto& element) { return has_reference(element, characters); }) ||
         std::ranges::any_of(value.table().fields(), [&](const auto& field) {
           return has_reference(field.value(), characters);
         });
}

std::set<ObjectId> list_subjects(const Content& content, const Object& object) {
  std::set<ObjectId> subjects;
  visit_fields(content, read_type_name(*object.data), [&](const proto::FieldDefinition& field) {
    if (!field.personal_to().empty())
      subjects.insert(read_subject(*object.data, field.personal_to()));
  });
  subjects.erase(ObjectId{});
  return subjects;
}

bool erase_personal_data(Transaction& transaction, const proto::StaffCommand::Erase& command) {
  std::set<ObjectId> characters;
  for (const std::uint64_t id : command.characters()) characters.insert(ObjectId{id});
  std::set<ObjectId> offered_items;
  for (const std::uint64_t id : command.offered_items()) offered_items.insert(ObjectId{id});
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
    const auto data =
        remove_personal_data(transaction.get_content(), characters, object, root.id, offered_items);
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
