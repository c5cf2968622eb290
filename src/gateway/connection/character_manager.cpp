#include "gateway/connection/character_manager.h"

#include <fmt/chrono.h>

#include "core/limits.h"
#include "game/actions/chat.h"
#include "game/actions/login.h"
#include "game/actions/users.h"
#include "game/transaction/objects.h"
#include "gateway/connection/access_control.h"
#include "gateway/connection/account_requests.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/player_limits.h"

namespace nimbara::gateway {
namespace {

// It outlasts a failover. After it, a character's district counts as unavailable.
constexpr Duration read_timeout = 5s;

bool is_valid_name(const std::string& name) {
  try {
    game::require_text(name, game::max_name_byte_count);
    return true;
  } catch (const game::Refusal&) {
    return false;
  }
}

}  // namespace

void CharacterManager::handle_reply(const proto::AccountReply& reply, Instant now) {
  if (answers_creation(reply) && reply.character() == 0)
    return refuse_request("the city has no capacity for a new character; try again later");
  std::vector<ObjectId> ids = list_characters(reply);
  if (read_deadline_ && ids.size() <= ids_.size()) return;
  ids_ = std::move(ids);
  std::vector<Topic> topics;
  topics.reserve(ids_.size());
  for (const ObjectId id : ids_) topics.push_back({.holder = id});
  topics_.replace_topics(std::move(topics));
  read_deadline_ = now + read_timeout;
  request_time_ = Instant::min();
}

void CharacterManager::advance_request(Instant now) {
  if (!read_deadline_) {
    if (!context_.definition.is_installed() || !try_send_request(now)) return;
    proto::AccountRequest request;
    request.set_account(claims_.account);
    request.mutable_listing();
    return send_account_request(context_, channel_, std::move(request));
  }
  const std::vector<Character> characters = read_characters();
  const bool is_complete = std::ranges::count(characters, nullptr, &Character::object) == 0;
  if ((!is_complete && now < *read_deadline_) || !check_access(characters)) return;
  if (!request_.has_create() && !request_.has_delete_character()) return send_list(characters);
  // An earlier request may have had its effect, so a refusal could be wrong.
  if (!is_complete) {
    return channel_.close_connection(
        CloseMessage::REASON_UNAVAILABLE,
        "the district of one of the user's characters does not answer");
  }
  request_.has_create() ? advance_creation(characters, now) : advance_deletion(characters, now);
}

std::vector<CharacterManager::Character> CharacterManager::read_characters() const {
  const MirroredWorld& world = context_.feeds.world;
  std::vector<Character> characters;
  for (const ObjectId id : ids_) {
    Character& character = characters.emplace_back(Character{.id = id});
    const Object* object = world.get_store().find(id);
    if (object == nullptr || !world.get_mirror().is_topic_ready({.holder = id}) ||
        !world.has_controller_sections(*object)) {
      continue;
    }
    character.object = object;
    character.user = game::get_controller_state(*object->data).user();
  }
  return characters;
}

bool CharacterManager::check_access(std::span<const Character> characters) {
  if (!characters.empty() && characters.front().object == nullptr) return true;
  const Object new_character{.data = std::make_shared<const proto::ObjectData>()};
  const std::optional<Denial> denial =
      find_denial(characters.empty() ? new_character : *characters.front().object, claims_, 0,
                  context_.definition.is_allowlist_required(), context_.environment);
  if (denial) channel_.close_connection(denial->reason, denial->detail);
  return !denial;
}

// The number makes the creation a compare-and-set on the list that find_creation_error has counted.
void CharacterManager::advance_creation(std::span<const Character> characters, Instant now) {
  const proto::CharacterRequest::Create& create = request_.create();
  if (create.creation_id() == 0)
    return channel_.close_connection(CloseMessage::REASON_PROTOCOL_ERROR, "creation_id is 0");
  for (const Character& character : characters) {
    if (character.user.creation_id() == create.creation_id())
      return send_list(characters, character.id);
  }
  if (const std::string error = find_creation_error(characters); !error.empty())
    return refuse_request(error);
  if (!try_send_request(now)) return;
  proto::PublicState public_state;
  public_state.set_name(create.name());
  proto::ControllerState controller_state;
  controller_state.mutable_user()->set_creation_id(create.creation_id());
  if (!characters.empty())
    controller_state.mutable_user()->set_first_character(to_number(characters.front().id));
  proto::AccountRequest request;
  request.set_account(claims_.account);
  request.mutable_creation()->set_number(characters.size() + 1);
  request.mutable_creation()->set_public_state(public_state.SerializeAsString());
  request.mutable_creation()->set_controller_state(controller_state.SerializeAsString());
  send_account_request(context_, channel_, std::move(request));
}

std::string CharacterManager::find_creation_error(std::span<const Character> characters) const {
  if (!is_valid_name(request_.create().name())) {
    return fmt::format("a name needs 1 to {} bytes of printable text", game::max_name_byte_count);
  }
  const proto::PlayerLimits& limits = context_.definition.get_message().player_limits();
  const std::time_t now_s = context_.environment.get_wall_time().time_since_epoch() / 1s;
  std::uint32_t active_count = 0;
  std::vector<std::time_t> cooldown_end_times;
  for (const Character& character : characters) {
    const std::time_t end_time =
        character.user.deletion_wall_time_us() / 1'000'000 + limits.deletion_cooldown_s();
    if (!game::is_deleted(character.user)) {
      ++active_count;
    } else if (limits.deletion_cooldown_s() > 0 && end_time > now_s) {
      cooldown_end_times.push_back(end_time);
    }
  }
  const std::uint32_t max_count = get_max_character_count(limits);
  if (active_count >= max_count)
    return fmt::format("the user has reached the world's max_character_count, {}", max_count);
  if (active_count + cooldown_end_times.size() >= max_count) {
    return fmt::format("a deleted character counts toward the limit of {} until {:%F %T} UTC",
                       max_count, fmt::gmtime(std::ranges::min(cooldown_end_times)));
  }
  if (characters.size() >= max_character_number)
    return fmt::format("the user has created {} characters, which is the limit",
                       max_character_number);
  if (make_account_key(claims_.account, characters.size() + 1).size() > max_unique_key_byte_count)
    return "the account's name is too long for a further character";
  return {};
}

void CharacterManager::advance_deletion(std::span<const Character> characters, Instant now) {
  const ObjectId id{request_.delete_character()};
  const auto character = std::ranges::find(characters, id, &Character::id);
  if (character == characters.end())
    return refuse_request(fmt::format("the user has no character {}", to_number(id)));
  if (game::is_deleted(character->user)) return send_list(characters);
  if (character->user.refused_nonce() == deletion_nonce_)
    return refuse_request(character->user.refusal_reason());
  if (!game::is_logged_out(*character->object))
    return refuse_request("the character is online; log it out first");
  if (std::ranges::count_if(characters, game::is_deleted, &Character::user) + 1 ==
      std::ssize(characters))
    return refuse_request("a user's last character can't be deleted");
  if (!try_send_request(now)) return;
  ShardFeed& feed =
      context_.feeds.links.open_feed(context_.feeds.world.get_mirror().get_holder_shard(id));
  proto::Input& input = *feed.input_message.mutable_inputs()->add_inputs();
  input.set_character(to_number(id));
  input.set_login_epoch(character->object->data->input().login_epoch());
  input.mutable_login()->set_nonce(deletion_nonce_);
  input.mutable_login()->set_claims(claims_.json);
  input.mutable_login()->set_is_deletion(true);
}

bool CharacterManager::try_send_request(Instant now) {
  if (now < request_time_ || now - channel_.get_receive_time() > GatewayTiming::liveness_timeout)
    return false;
  request_time_ = now + context_.feeds.links.get_timing().input_resend_interval;
  return true;
}

void CharacterManager::send_list(std::span<const Character> characters,
                                 ObjectId created_character) {
  proto::FromGateway message;
  proto::CharacterList& list = *message.mutable_characters();
  list.set_max_character_count(
      get_max_character_count(context_.definition.get_message().player_limits()));
  list.set_created_character(to_number(created_character));
  for (std::uint32_t number = 0; const Character& character : characters) {
    ++number;
    if (game::is_deleted(character.user)) continue;
    proto::CharacterList::Character& entry = *list.add_characters();
    entry.set_id(to_number(character.id));
    entry.set_number(number);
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
