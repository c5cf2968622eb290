// The actions on doors, locks, portals, chat and health.
#include <algorithm>
#include <boost/locale/utf.hpp>

#include "tools/checker/rules/action_verifier.h"

namespace nimbara::bench {
namespace {

using enum proto::ResultCode;
using Action = proto::Action;

constexpr std::size_t max_chat_byte_count = 512;
constexpr std::size_t max_channel_byte_count = 128;
constexpr int max_membership_count = 32;
constexpr std::uint32_t chat_radius = 20 * quanta_per_meter;
constexpr double max_altitude_m = 1'000;
// How far ahead the saved time of a rate limit may be: the interval times the burst less one.
constexpr Duration chat_burst_duration = 4s;
constexpr Duration attack_burst_duration = 500ms;

void allow_rate_limit(ActionVerifier& verifier, std::int64_t saved_time_us,
                      Duration burst_duration) {
  verifier.allow_refusal(
      saved_time_us - verifier.context.min_world_time_us > to_microseconds(burst_duration),
      RESULT_RATE_LIMITED);
}

void require_text(ActionVerifier& verifier, std::string_view text, std::size_t max_byte_count) {
  namespace utf = boost::locale::utf;
  verifier.require(text.size() <= max_byte_count, RESULT_LIMIT_EXCEEDED, "the text is too long");
  bool is_valid = text.find_first_not_of(' ') != std::string_view::npos;
  for (const auto* position = text.begin(); is_valid && position != text.end();) {
    const utf::code_point code = utf::utf_traits<char>::decode(position, text.end());
    is_valid = utf::is_valid_codepoint(code) && code >= 0x20 && (code < 0x7F || code > 0x9F);
  }
  verifier.require(is_valid, RESULT_MALFORMED,
                   "the text is blank, is not UTF-8 or has a control character");
}

void require_pending_offer(ActionVerifier& verifier, std::uint64_t offerer) {
  const proto::ControllerState state = verifier.actor.details->parse_controller_state();
  std::int64_t expiry_us = INT64_MIN;
  for (const auto& offer : state.trade_offers()) {
    if (offer.offerer() == offerer) expiry_us = std::max(expiry_us, offer.expiry_world_time_us());
  }
  verifier.require(expiry_us > verifier.context.min_world_time_us, RESULT_NO_SUCH_OFFER,
                   "the actor has no offer from the target");
  verifier.allow_refusal(expiry_us <= verifier.context.max_world_time_us, RESULT_NO_SUCH_OFFER);
}

void verify_chat(ActionVerifier& verifier) {
  const Action::Chat& chat = verifier.action.chat();
  const SavedDetails& actor = *verifier.actor.details;
  std::string_view text = chat.text();
  if (text.starts_with(emote_prefix)) text.remove_prefix(emote_prefix.size());
  require_text(verifier, text, max_chat_byte_count);
  allow_rate_limit(verifier, actor.parse_server_state().chat_world_time_us(), chat_burst_duration);
  ChatMessage message{chat.text(), actor.public_state.name(), chat.channel()};
  if (verifier.action.target() != 0) {
    verifier.require(chat.channel().empty(), RESULT_MALFORMED, "a reply has a channel");
    require_pending_offer(verifier, verifier.action.target());
    message.receiver = ObjectId{verifier.action.target()};
  } else if (chat.channel().empty()) {
    message.instance = actor.instance;
    message.center = verifier.actor.position;
    message.radius = chat_radius;
  } else {
    verifier.require(
        std::ranges::count(actor.parse_controller_state().channels(), chat.channel()) > 0,
        RESULT_NOT_A_MEMBER, "the actor is not a member of the channel");
  }
  verifier.ruling.effects.chat_messages = {std::move(message)};
}

void verify_membership(ActionVerifier& verifier, const std::string& channel, bool is_joining) {
  require_text(verifier, channel, max_channel_byte_count);
  const bool is_open = std::ranges::any_of(
      verifier.context.content.channels(),
      [&](const auto& defined) { return defined.name() == channel && defined.is_open(); });
  verifier.require(channel != broadcast_channel_name && (is_open || !is_joining),
                   RESULT_NOT_PERMITTED, "the channel is not open");
  const proto::ControllerState state = verifier.actor.details->parse_controller_state();
  if ((std::ranges::count(state.channels(), channel) > 0) == is_joining) return;
  verifier.require(!is_joining || state.channels_size() < max_membership_count,
                   RESULT_LIMIT_EXCEEDED, "the actor has too many memberships");
  verifier.ruling.effects.toggled_memberships.emplace(verifier.actor_id, channel);
}

bool has_key(const ActionVerifier& verifier, const SavedDetails& holder,
             const std::string& lock_name) {
  return std::ranges::any_of(holder.held_ids, [&](ObjectId id) {
    const SavedDetails& item = verifier.get_details(id);
    return item.public_state.lock_name() == lock_name || has_key(verifier, item, lock_name);
  });
}

void verify_lock(ActionVerifier& verifier, bool is_locking) {
  verifier.require_target_in_range({proto::KIND_DOOR, proto::KIND_PROP, proto::KIND_CONTAINER,
                                    proto::KIND_PLAYER_VEHICLE, proto::KIND_SHOP});
  const proto::PublicState& state = verifier.target.details->public_state;
  verifier.require(
      !state.lock_name().empty() && has_key(verifier, *verifier.actor.details, state.lock_name()),
      RESULT_NO_KEY, "the actor has no key");
  if (state.is_locked() != is_locking) verifier.ruling.effects.toggled_locks = {verifier.target_id};
  if (state.is_open() && is_locking) verifier.ruling.effects.toggled_doors = {verifier.target_id};
}

void teleport_actor(ActionVerifier& verifier, const proto::Pose& destination) {
  const Vector3 position = read_vector(destination.position());
  verifier.allow_refusal(!read_rectangle(verifier.context.definition.bounds()).contains(position) ||
                             position.z < 0 || position.z >= to_quanta(max_altitude_m),
                         RESULT_OUT_OF_RANGE);
  verifier.ruling.effects.set_actor_destination(verifier.actor, InstanceId{destination.instance()},
                                                position);
}

void verify_entry(ActionVerifier& verifier) {
  verifier.require_target_in_range({proto::KIND_DOOR, proto::KIND_PROP});
  const proto::PublicState& portal = verifier.target.details->public_state;
  verifier.require(portal.has_destination(), RESULT_WRONG_KIND, "the target has no destination");
  if (const ObjectId parent{verifier.actor.details->public_state.parent()}; parent != ObjectId{}) {
    const proto::PublicState& carrier = verifier.get_details(parent).public_state;
    const bool is_first_rider =
        !carrier.riders().empty() && ObjectId{carrier.riders(0)} == verifier.actor_id;
    // The carrier's own parent steers the group, unless the links form a cycle.
    verifier.allow_refusal(carrier.parent() != 0, RESULT_ALREADY_COUPLED);
    verifier.require(is_first_rider || carrier.parent() != 0, RESULT_ALREADY_COUPLED,
                     "the actor does not steer its group");
  }
  // The offset of another member may lead outside the city.
  verifier.allow_refusal(!verifier.actor.details->data.links().empty(), RESULT_OUT_OF_RANGE);
  const auto& is_deleted_instance = verifier.context.is_deleted_instance;
  const InstanceId instance{portal.destination().instance()};
  verifier.allow_refusal(is_deleted_instance && is_deleted_instance(instance), RESULT_OUT_OF_RANGE);
  teleport_actor(verifier, portal.destination());
}

void verify_attack(ActionVerifier& verifier) {
  const ObjectId weapon{verifier.action.attack().item()};
  const bool is_aimed = verifier.action.attack().has_aim();
  const bool has_target = !is_aimed || verifier.target_id != ObjectId{};
  if (has_target && !(verifier.target.details->is_present && verifier.target.details->is_npc()))
    verifier.require_remote_target();
  verifier.allow_refusal(has_target && !verifier.target.details->is_visible(),
                         RESULT_UNKNOWN_TARGET);
  verifier.require(
      !is_aimed || read_vector(verifier.action.attack().aim().direction()) != Vector3{},
      RESULT_MALFORMED, "the aim has no direction");
  require_units(verifier, weapon, 1, verifier.actor_id);
  const std::uint32_t damage = verifier.get_details(weapon).public_state.weapon_damage();
  verifier.require(damage > 0, RESULT_WRONG_KIND, "the item is no weapon");
  const Duration interval = 1ms * verifier.get_details(weapon).public_state.attack_interval_ms();
  allow_rate_limit(verifier, verifier.actor.details->parse_server_state().attack_world_time_us(),
                   interval == 0ms
                       ? attack_burst_duration
                       : std::clamp(interval, attack_burst_duration / 2, attack_burst_duration));
  if (has_target) verifier.ruling.effects.add_damage(verifier.target_id, damage);
}

void verify_treatment(ActionVerifier& verifier) {
  const ObjectId item{verifier.action.treat().item()};
  verifier.require_target_in_range({proto::KIND_PLAYER_CHARACTER});
  burn_units(verifier, item, 1);
  verifier.require(verifier.get_details(item).public_state.healing() > 0, RESULT_WRONG_KIND,
                   "the item does not heal");
  restore_health(verifier, verifier.target_id, item, 1);
}

void verify_respawn(ActionVerifier& verifier) {
  const SavedDetails& actor = *verifier.actor.details;
  verifier.require(!actor.public_state.is_frozen(), RESULT_FROZEN, "the actor is frozen");
  verifier.require(is_incapacitated(actor), RESULT_NOT_PERMITTED, "the actor has health");
  allow_rate_limit(verifier, actor.parse_server_state().respawn_world_time_us(), {});
  verifier.ruling.effects.add_damage(verifier.actor_id, -std::int64_t{actor.public_state.damage()});
  for (const std::uint64_t link : actor.data.links()) {
    verifier.ruling.effects.removed_links.insert(make_link(verifier.actor_id, ObjectId{link}));
  }
  const auto& spawn_points = verifier.context.definition.spawn_points();
  if (spawn_points.empty()) return;
  const std::uint32_t index = get_object_counter(verifier.actor_id) % spawn_points.size();
  teleport_actor(verifier, spawn_points[static_cast<int>(index)]);
}

}  // namespace

void restore_health(ActionVerifier& verifier, ObjectId character, ObjectId item,
                    std::int64_t unit_count) {
  const std::int64_t damage = verifier.get_details(character).public_state.damage();
  const std::int64_t healing = verifier.get_details(item).public_state.healing();
  verifier.ruling.effects.add_damage(
      character, -std::min(damage, healing * std::clamp<std::int64_t>(unit_count, 0, INT32_MAX)));
}

bool verify_roleplay_action(ActionVerifier& verifier) {
  const Action& action = verifier.action;
  switch (action.type_case()) {
    case Action::kToggleDoor:
      verifier.require_target_in_range({proto::KIND_DOOR});
      verifier.ruling.effects.toggled_doors = {verifier.target_id};
      break;
    case Action::kLock:
    case Action::kUnlock:
      verify_lock(verifier, action.has_lock());
      break;
    case Action::kEnter:
      verify_entry(verifier);
      break;
    case Action::kChat:
      verify_chat(verifier);
      break;
    case Action::kJoinChannel:
      verify_membership(verifier, action.join_channel().name(), /*is_joining=*/true);
      break;
    case Action::kLeaveChannel:
      verify_membership(verifier, action.leave_channel().name(), /*is_joining=*/false);
      break;
    case Action::kAttack:
      verify_attack(verifier);
      break;
    case Action::kTreat:
      verify_treatment(verifier);
      break;
    case Action::kRespawn:
      verify_respawn(verifier);
      break;
    default:
      return false;
  }
  return true;
}

}  // namespace nimbara::bench
