#include "gateway/connection/character_manager.h"

#include <fmt/core.h>

#include "game/actions/chat.h"
#include "game/actions/login.h"
#include "game/actions/users.h"
#include "game/transaction/objects.h"
#include "gateway/connection/access_control.h"
#include "gateway/connection/account_requests.h"
#include "protocol/codec/player_limits.h"

namespace nimbara::gateway {
namespace {

// It outlasts a failover. After it, a character's district counts as unavailable.
constexpr Duration read_timeout = 5s;

bool is_valid_name(const std::string& name) {
  try {
    game::require_visible_text(name, game::max_name_byte_count);
    return true;
  } catch (const game::Refusal&) {
    return false;
  }
}

}  // namespace

void CharacterManager::handle_reply(const proto::AccountReply& reply, Instant now) {
  if (!reply.refusal().empty()) return refuse_request(reply.refusal());
  if (!read_deadline_ || reply.must_repeat()) known_index_ = reply.index();
  row_ = read_user_row(reply);
  std::vector<ObjectId> ids = list_characters(reply);
  if (read_deadline_ && ids == ids_) return;
  ids_ = std::move(ids);
  std::vector<Topic> topics;
  topics.reserve(ids_.size());
  for (const ObjectId id : ids_) topics.push_back({.holder = id});
  topics_.replace_topics(std::move(topics));
  read_deadline_ = now + read_timeout;
}

void CharacterManager::advance_request(Instant now) {
  if (!read_deadline_) {
    if (!context_.definition.is_installed()) return;
    proto::AccountRequest request;
    request.mutable_listing();
    return put_request(std::move(request), now);
  }
  std::vector<Character> characters = read_characters();
  await_updates(characters, now);
  const bool is_complete = std::ranges::count(characters, nullptr, &Character::object) == 0;
  if ((!is_complete && now < *read_deadline_) || !check_access()) return;
  if (is_applied()) return send_list(characters);
  // An earlier request may have had its effect, so a refusal could be wrong.
  if (!is_complete) {
    return channel_.close_connection(
        CloseMessage::REASON_UNAVAILABLE,
        "the district of one of the user's characters does not answer");
  }
  send_change(characters, now);
}

// A character that the row lacks decides for itself.
std::vector<CharacterManager::Character> CharacterManager::read_characters() const {
  const WorldProxy& world = context_.feeds.world;
  std::vector<Character> characters;
  for (std::uint32_t number = 0; const ObjectId id : ids_) {
    const proto::UserRow::Character* listed = find_row_character(row_, id);
    number = listed != nullptr ? listed->number() : number + 1;
    const Object* object = world.get_store().find(id);
    if (object != nullptr && (!world.get_topics().is_topic_ready({.holder = id}) ||
                              !world.has_controller_sections(*object))) {
      object = nullptr;
    }
    const bool is_character_deleted =
        listed != nullptr ? is_deleted(*listed)
                          : object != nullptr &&
                                game::is_deleted(game::get_controller_state(*object->data).user());
    if (!is_character_deleted) characters.push_back({id, number, object});
  }
  return characters;
}

void CharacterManager::await_updates(std::span<Character> characters, Instant now) {
  const WorldProxy& world = context_.feeds.world;
  for (Character& character : characters) {
    if (character.object == nullptr || !game::is_logged_out(*character.object) ||
        game::get_controller_state(*character.object->data).user().refreshed_type_revision() >=
            context_.definition.get_character_revision()) {
      refreshes_.remove_request(character.id);
      continue;
    }
    character.object = nullptr;
    refreshes_.add_request(character.id, world.get_topics().get_holder_shard(character.id));
  }
  for (const auto& due : refreshes_.take_due_requests(now)) {
    if (std::ranges::count(characters, due.key, &Character::id) == 0) {
      refreshes_.remove_request(due.key);
      continue;
    }
    proto::Input& input = *context_.feeds.links.get_inputs(due.destination).add_inputs();
    input.set_character(to_number(due.key));
    input.mutable_refresh();
  }
}

bool CharacterManager::check_access() {
  const bool is_allowlist_required = context_.definition.is_allowlist_required();
  std::optional<Denial> denial;
  if (row_.revision() != 0 || ids_.empty()) {
    denial = find_denial(row_, claims_, is_allowlist_required, context_.environment);
  } else if (const Object* first = context_.feeds.world.get_store().find(ids_.front());
             first != nullptr && context_.feeds.world.has_controller_sections(*first)) {
    denial = find_denial(*first, claims_, 0, is_allowlist_required, context_.environment);
  }
  if (denial) channel_.close_connection(denial->reason, denial->detail);
  return !denial;
}

bool CharacterManager::is_applied() const {
  if (request_.has_create()) return find_created_character() != ObjectId{};
  if (!request_.has_delete_character()) return true;
  const auto* character = find_row_character(row_, ObjectId{request_.delete_character()});
  return character != nullptr && is_deleted(*character);
}

ObjectId CharacterManager::find_created_character() const {
  const std::uint64_t creation_id = request_.create().creation_id();
  for (const proto::UserRow::Character& character : row_.characters()) {
    if (creation_id != 0 && character.creation_id() == creation_id) return ObjectId{character.id()};
  }
  return {};
}

void CharacterManager::send_change(std::span<const Character> characters, Instant now) {
  const proto::CharacterRequest::Create& create = request_.create();
  if (request_.has_create() && create.creation_id() == 0)
    return channel_.close_connection(CloseMessage::REASON_PROTOCOL_ERROR, "creation_id is 0");
  if (request_.has_create() && !is_valid_name(create.name())) {
    return refuse_request(
        fmt::format("a name needs 1 to {} bytes of printable text", game::max_name_byte_count));
  }
  // The character would refuse it too, but only after a change of the row.
  const auto deleted =
      std::ranges::find(characters, ObjectId{request_.delete_character()}, &Character::id);
  if (deleted != characters.end()) {
    const std::string obstacle = game::find_deletion_obstacle(*deleted->object);
    if (!obstacle.empty()) return refuse_request(obstacle);
  }
  proto::AccountRequest request;
  if (request_.has_create()) {
    proto::PublicState public_state;
    public_state.set_name(create.name());
    request.mutable_creation()->set_public_state(public_state.SerializeAsString());
    request.mutable_creation()->set_creation_id(create.creation_id());
  } else {
    request.mutable_deletion()->set_character(request_.delete_character());
    request.mutable_deletion()->set_nonce(deletion_nonce_);
    request.mutable_deletion()->set_claims(claims_.json);
  }
  put_request(std::move(request), now);
}

void CharacterManager::put_request(proto::AccountRequest request, Instant now) {
  request.set_account(claims_.account);
  request.set_is_privileged(claims_.is_privileged);
  request.set_known_index(known_index_);
  put_account_request(context_, channel_, std::move(request), now);
}

void CharacterManager::send_list(std::span<const Character> characters) {
  proto::FromGateway message;
  proto::CharacterList& list = *message.mutable_characters();
  list.set_max_character_count(
      get_max_character_count(context_.definition.get_message().player_limits()));
  list.set_created_character(to_number(find_created_character()));
  for (const Character& character : characters) {
    proto::CharacterList::Character& entry = *list.add_characters();
    entry.set_id(to_number(character.id));
    entry.set_number(character.number);
    entry.set_is_unavailable(character.object == nullptr);
    if (character.object == nullptr) continue;
    entry.set_public_state(context_.feeds.world.get_client_public_state(*character.object));
    entry.set_balance(character.object->data->balance());
    entry.set_is_online(!game::is_logged_out(*character.object));
  }
  channel_.send_message(message);
  channel_.close_connection(CloseMessage::REASON_LOGGED_OUT, "the request is answered");
}

}  // namespace nimbara::gateway
