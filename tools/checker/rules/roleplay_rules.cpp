// The actions on doors, locks, portals, chat and health.
#include <algorithm>
#include <boost/locale/utf.hpp>

#include "tools/checker/rules/action_judge.h"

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

void allow_rate_limit(ActionJudge& judge, std::int64_t saved_time_us, Duration burst_duration) {
  judge.allow_refusal(
      saved_time_us - judge.context.min_world_time_us > to_microseconds(burst_duration),
      RESULT_RATE_LIMITED);
}

void require_text(ActionJudge& judge, std::string_view text, std::size_t max_byte_count) {
  namespace utf = boost::locale::utf;
  judge.require(text.size() <= max_byte_count, RESULT_LIMIT_EXCEEDED, "the text is too long");
  bool is_valid = text.find_first_not_of(' ') != std::string_view::npos;
  for (const auto* position = text.begin(); is_valid && position != text.end();) {
    const utf::code_point code = utf::utf_traits<char>::decode(position, text.end());
    is_valid = utf::is_valid_codepoint(code) && code >= 0x20 && (code < 0x7F || code > 0x9F);
  }
  judge.require(is_valid, RESULT_MALFORMED,
                "the text is blank, is not UTF-8 or has a control character");
}

void require_pending_offer(ActionJudge& judge, std::uint64_t offerer) {
  const proto::ControllerState state = judge.actor.details->parse_controller_state();
  std::int64_t expiry_us = INT64_MIN;
  for (const auto& offer : state.trade_offers()) {
    if (offer.offerer() == offerer) expiry_us = std::max(expiry_us, offer.expiry_world_time_us());
  }
  judge.require(expiry_us > judge.context.min_world_time_us, RESULT_NO_SUCH_OFFER,
                "the actor has no offer from the target");
  judge.allow_refusal(expiry_us <= judge.context.max_world_time_us, RESULT_NO_SUCH_OFFER);
}

void judge_chat(ActionJudge& judge) {
  const Action::Chat& chat = judge.action.chat();
  const SavedDetails& actor = *judge.actor.details;
  std::string_view text = chat.text();
  if (text.starts_with(emote_prefix)) text.remove_prefix(emote_prefix.size());
  require_text(judge, text, max_chat_byte_count);
  allow_rate_limit(judge, actor.parse_server_state().chat_world_time_us(), chat_burst_duration);
  ChatMessage message{chat.text(), actor.public_state.name(), chat.channel()};
  if (judge.action.target() != 0) {
    judge.require(chat.channel().empty(), RESULT_MALFORMED, "a reply has a channel");
    require_pending_offer(judge, judge.action.target());
    message.receiver = ObjectId{judge.action.target()};
  } else if (chat.channel().empty()) {
    message.instance = actor.instance;
    message.center = judge.actor.position;
    message.radius = chat_radius;
  } else {
    judge.require(std::ranges::count(actor.parse_controller_state().channels(), chat.channel()) > 0,
                  RESULT_NOT_A_MEMBER, "the actor is not a member of the channel");
  }
  judge.ruling.effects.chat_messages = {std::move(message)};
}

void judge_membership(ActionJudge& judge, const std::string& channel, bool is_joining) {
  require_text(judge, channel, max_channel_byte_count);
  const bool is_open = std::ranges::any_of(
      judge.context.content.channels(),
      [&](const auto& defined) { return defined.name() == channel && defined.is_open(); });
  judge.require(channel != broadcast_channel_name && (is_open || !is_joining), RESULT_NOT_PERMITTED,
                "the channel is not open");
  const proto::ControllerState state = judge.actor.details->parse_controller_state();
  if ((std::ranges::count(state.channels(), channel) > 0) == is_joining) return;
  judge.require(!is_joining || state.channels_size() < max_membership_count, RESULT_LIMIT_EXCEEDED,
                "the actor has too many memberships");
  judge.ruling.effects.toggled_memberships.emplace(judge.actor_id, channel);
}

bool has_key(const ActionJudge& judge, const SavedDetails& holder, const std::string& lock_name) {
  return std::ranges::any_of(holder.held_ids, [&](ObjectId id) {
    const SavedDetails& item = judge.get_details(id);
    return item.public_state.lock_name() == lock_name || has_key(judge, item, lock_name);
  });
}

void judge_lock(ActionJudge& judge, bool is_locking) {
  judge.require_target_in_range({proto::KIND_DOOR, proto::KIND_PROP, proto::KIND_CONTAINER,
                                 proto::KIND_PLAYER_VEHICLE, proto::KIND_SHOP});
  const proto::PublicState& state = judge.target.details->public_state;
  judge.require(
      !state.lock_name().empty() && has_key(judge, *judge.actor.details, state.lock_name()),
      RESULT_NO_KEY, "the actor has no key");
  if (state.is_locked() != is_locking) judge.ruling.effects.toggled_locks = {judge.target_id};
  if (state.is_open() && is_locking) judge.ruling.effects.toggled_doors = {judge.target_id};
}

void teleport_actor(ActionJudge& judge, const proto::Pose& destination) {
  const Vector3 position = read_vector(destination.position());
  judge.allow_refusal(!read_rectangle(judge.context.definition.bounds()).contains(position) ||
                          position.z < 0 || position.z >= to_quanta(max_altitude_m),
                      RESULT_OUT_OF_RANGE);
  judge.ruling.effects.set_actor_destination(judge.actor, InstanceId{destination.instance()},
                                             position);
}

void judge_entry(ActionJudge& judge) {
  judge.require_target_in_range({proto::KIND_DOOR, proto::KIND_PROP});
  const proto::PublicState& portal = judge.target.details->public_state;
  judge.require(portal.has_destination(), RESULT_WRONG_KIND, "the target has no destination");
  if (const ObjectId parent{judge.actor.details->public_state.parent()}; parent != ObjectId{}) {
    const proto::PublicState& carrier = judge.get_details(parent).public_state;
    const bool is_first_rider =
        !carrier.riders().empty() && ObjectId{carrier.riders(0)} == judge.actor_id;
    // The carrier's own parent steers the group, unless the links form a cycle.
    judge.allow_refusal(carrier.parent() != 0, RESULT_ALREADY_COUPLED);
    judge.require(is_first_rider || carrier.parent() != 0, RESULT_ALREADY_COUPLED,
                  "the actor does not steer its group");
  }
  // The offset of another member may lead outside the city.
  judge.allow_refusal(!judge.actor.details->data.links().empty(), RESULT_OUT_OF_RANGE);
  teleport_actor(judge, portal.destination());
}

void judge_attack(ActionJudge& judge) {
  const ObjectId weapon{judge.action.attack().item()};
  const bool is_aimed = judge.action.attack().has_aim();
  const bool has_target = !is_aimed || judge.target_id != ObjectId{};
  if (has_target && !(judge.target.details->is_present && judge.target.details->is_npc()))
    judge.require_remote_target();
  judge.require(!is_aimed || read_vector(judge.action.attack().aim().direction()) != Vector3{},
                RESULT_MALFORMED, "the aim has no direction");
  require_units(judge, weapon, 1, judge.actor_id);
  const std::uint32_t damage = judge.get_details(weapon).public_state.weapon_damage();
  judge.require(damage > 0, RESULT_WRONG_KIND, "the item is no weapon");
  const Duration interval = 1ms * judge.get_details(weapon).public_state.attack_interval_ms();
  allow_rate_limit(judge, judge.actor.details->parse_server_state().attack_world_time_us(),
                   interval == 0ms
                       ? attack_burst_duration
                       : std::clamp(interval, attack_burst_duration / 2, attack_burst_duration));
  if (has_target) judge.ruling.effects.add_damage(judge.target_id, damage);
}

void judge_treatment(ActionJudge& judge) {
  const ObjectId item{judge.action.treat().item()};
  judge.require_target_in_range({proto::KIND_PLAYER_CHARACTER});
  burn_units(judge, item, 1);
  judge.require(judge.get_details(item).public_state.healing() > 0, RESULT_WRONG_KIND,
                "the item does not heal");
  restore_health(judge, judge.target_id, item, 1);
}

void judge_respawn(ActionJudge& judge) {
  const SavedDetails& actor = *judge.actor.details;
  judge.require(!actor.public_state.is_frozen(), RESULT_FROZEN, "the actor is frozen");
  judge.require(is_incapacitated(actor), RESULT_NOT_PERMITTED, "the actor has health");
  allow_rate_limit(judge, actor.parse_server_state().respawn_world_time_us(), {});
  judge.ruling.effects.add_damage(judge.actor_id, -std::int64_t{actor.public_state.damage()});
  for (const std::uint64_t link : actor.data.links()) {
    judge.ruling.effects.removed_links.insert(make_link(judge.actor_id, ObjectId{link}));
  }
  const auto& spawn_points = judge.context.definition.spawn_points();
  if (spawn_points.empty()) return;
  const std::uint32_t index = get_object_counter(judge.actor_id) % spawn_points.size();
  teleport_actor(judge, spawn_points[static_cast<int>(index)]);
}

}  // namespace

void restore_health(ActionJudge& judge, ObjectId character, ObjectId item,
                    std::int64_t unit_count) {
  const std::int64_t damage = judge.get_details(character).public_state.damage();
  const std::int64_t healing = judge.get_details(item).public_state.healing();
  judge.ruling.effects.add_damage(
      character, -std::min(damage, healing * std::clamp<std::int64_t>(unit_count, 0, INT32_MAX)));
}

bool judge_roleplay_action(ActionJudge& judge) {
  const Action& action = judge.action;
  switch (action.type_case()) {
    case Action::kToggleDoor:
      judge.require_target_in_range({proto::KIND_DOOR});
      judge.ruling.effects.toggled_doors = {judge.target_id};
      break;
    case Action::kLock:
    case Action::kUnlock:
      judge_lock(judge, action.has_lock());
      break;
    case Action::kEnter:
      judge_entry(judge);
      break;
    case Action::kChat:
      judge_chat(judge);
      break;
    case Action::kJoinChannel:
      judge_membership(judge, action.join_channel().name(), /*is_joining=*/true);
      break;
    case Action::kLeaveChannel:
      judge_membership(judge, action.leave_channel().name(), /*is_joining=*/false);
      break;
    case Action::kAttack:
      judge_attack(judge);
      break;
    case Action::kTreat:
      judge_treatment(judge);
      break;
    case Action::kRespawn:
      judge_respawn(judge);
      break;
    default:
      return false;
  }
  return true;
}

}  // namespace nimbara::bench
