// The endpoints that change the world, each with one action of the service character.
#include <fmt/core.h>

#include "game/transaction/constants.h"
#include "game/transaction/objects.h"
#include "operations/console/api_error.h"
#include "operations/console/endpoint.h"
#include "operations/console/gateway_probe.h"
#include "operations/console/operation_gaps.h"
#include "operations/console/return_requests.h"
#include "operations/console/user_characters.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/erased_names.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"

namespace nimbara::console {
namespace {

using nlohmann::json;
using ActionBuilder = proto::Action (*)(Backend&, const ApiRequest&);

constexpr std::int64_t permanent_ban_expiry_us = 7'258'118'400'000'000;  // The year 2200.

const proto::Pose* find_destination(const proto::Action& action) {
  if (action.staff().has_teleport()) return &action.staff().teleport();
  if (action.has_teleport()) return &action.teleport();
  return action.create_object().has_pose() ? &action.create_object().pose() : nullptr;
}

std::int64_t submit_action(Backend& backend, const ApiRequest& request,
                           const std::function<void(Operation&)>& set_action) {
  // A repeated request does not resolve its names again: the first may have deleted the object.
  if (const auto& key = request.idempotency_key) {
    std::optional<Operation> first = backend.operations.find_by_key(request.member.name, *key);
    if (first && first->result == success_result && first->actor != ObjectId{} &&
        !backend.city.has_applied_action(first->actor, first->action_sequence)) {
      backend.sender.await_login(request.deadline);
      first = backend.operations.find_by_key(request.member.name, *key);
    }
    if (first) return first->id;
  }
  Operation operation = request.make_operation();
  set_action(operation);
  if (operation.idempotency_key && !backend.operations.is_compared_with_others()) {
    backend.city.require_current_shard({});
    detect_former_databases(backend);
    backend.operations.mark_compared_with_others();
  }
  if (const std::size_t size = operation.action.ByteSizeLong();
      size > game::max_action_byte_count) {
    throw std::invalid_argument(
        fmt::format("the action has {} bytes; the limit is {}", size, game::max_action_byte_count));
  }
  const auto probe = [&](ShardId shard) {
    return probe_shard(backend.gateway_addresses, backend.read_token_secret(), shard);
  };
  // Unlike a staff command, such an action would block the later ones until its target answers.
  if (!operation.action.has_staff() && operation.action.target() != 0)
    backend.city.await_object_shard(ObjectId{operation.action.target()}, request.deadline, probe);
  // Nothing can take an object back that is on its way to a stopped district.
  if (const proto::Pose* destination = find_destination(operation.action))
    backend.city.await_district(from_proto(*destination).position, request.deadline, probe);
  return backend.sender.submit_operation(operation, request.deadline);
}

// An erasure has removed some or all of the saved arguments, so only the others can differ.
bool has_same_arguments(const Operation& saved, const std::string& arguments) {
  if (saved.arguments == arguments) return true;
  json remaining = json::parse(saved.arguments);
  if (remaining.erase("is_erased") == 0) return false;
  for (const char* name : {"reason", "text"}) {
    if (remaining.value(name, "").find(history::erased_name_placeholder) != std::string::npos)
      remaining.erase(name);
  }
  json completed = json::parse(arguments);
  completed.update(remaining);
  return completed == json::parse(arguments);
}

HttpResponse await_result(Backend& backend, const ApiRequest& request, std::int64_t id) {
  const Operation saved = backend.operations.get_operation(id);
  if (saved.command != request.command ||
      !has_same_arguments(saved, request.make_operation().arguments)) {
    throw ApiError(ErrorStatus::reused_key,
                   fmt::format("operation {} has this Idempotency-Key, with other arguments", id));
  }
  const Operation operation = backend.operations.wait_for_result(id, request.deadline);
  if (operation.result == success_result)
    backend.city.expect_action(operation.actor, operation.action_sequence);
  return make_operation_response(operation);
}

proto::Pose read_pose(const json& arguments) {
  if (!arguments.contains("x") || !arguments.contains("y")) {
    throw std::invalid_argument("x and y are required");
  }
  return to_proto(Pose{.instance = InstanceId{arguments["instance"].get<std::uint32_t>()},
                       .position = {to_quanta(arguments["x"]), to_quanta(arguments["y"]),
                                    to_quanta(arguments["z"])}});
}

proto::Action make_command(const ApiRequest& request, ObjectId target) {
  proto::Action action;
  action.set_target(to_number(target));
  action.mutable_staff()->set_staff_name(request.member.name);
  action.mutable_staff()->set_reason(request.arguments.value("reason", "no reason given"));
  return action;
}

// With `registers`, an unknown account gets its first character, which keeps the effect of the
// request until the user's first login. A repetition of this step changes nothing.
void register_account_if_requested(Backend& backend, const ApiRequest& request) {
  if (!request.arguments.value("registers", false)) return;
  if (!request.arguments.contains("account"))
    throw std::invalid_argument("registers applies to `account`, which is missing");
  const std::string account = request.arguments["account"];
  if (!is_valid_account(account) || account.starts_with(console_account_prefix)) {
    throw std::invalid_argument(
        "account has the reserved character U+001F, or the reserved prefix \"console:\"");
  }
  if (!backend.city.list_characters(account).empty()) return;
  Operation operation{.staff_name = request.member.name,
                      .command = "register",
                      .arguments = history::format_json({{"account", account}}),
                      .action = make_command(request, {})};
  operation.action.mutable_staff()->set_account(account);
  operation.action.mutable_staff()->mutable_registration();
  const std::int64_t id = backend.sender.submit_operation(operation, request.deadline);
  if (backend.operations.wait_for_result(id, request.deadline).result != success_result) {
    throw ApiError(ErrorStatus::unavailable,
                   fmt::format("the registration, operation {}, has not succeeded yet; nothing "
                               "else was sent",
                               id));
  }
}

proto::Action make_account_command(Backend& backend, const ApiRequest& request) {
  return make_command(request, backend.city.resolve_account(request.arguments["account"]));
}

proto::Action make_character_command(Backend& backend, const ApiRequest& request,
                                     CharacterChoice choice = CharacterChoice::undeleted) {
  return make_command(request, resolve_character(backend, request.arguments, choice));
}

proto::Action build_undelete(Backend& backend, const ApiRequest& request) {
  proto::Action action = make_character_command(backend, request, CharacterChoice::deleted);
  action.mutable_staff()->mutable_undelete();
  return action;
}

proto::Action build_kick(Backend& backend, const ApiRequest& request) {
  proto::Action action = make_character_command(backend, request, CharacterChoice::online);
  action.mutable_staff()->mutable_kick();
  return action;
}

// Returns the end of the last ban of the character's user, or nothing while the character is in
// transit.
std::optional<std::int64_t> find_ban_expiry_us(const Backend& backend, ObjectId character) {
  const std::optional<history::ObjectState> saved = backend.history.find_object(character);
  if (!saved) return std::nullopt;
  return game::get_controller_state(backend.city.add_user_state(saved->object).data())
      .access()
      .ban_expiry_wall_time_us();
}

// Returns the detail of a ban that changes no expiry, as JSON, or "".
std::string describe_longer_ban(const Backend& backend, const proto::Action& ban) {
  const std::int64_t expiry_us = find_ban_expiry_us(backend, ObjectId{ban.target()}).value_or(0);
  if (expiry_us <= ban.staff().ban().expiry_wall_time_us()) return "";
  return json("the longer ban until " + history::format_time(expiry_us) + " stays").dump();
}

proto::Action build_ban(Backend& backend, const ApiRequest& request) {
  std::optional<Duration> duration;
  if (request.arguments.contains("duration"))
    duration = history::parse_duration(request.arguments["duration"]);
  if (duration && *duration < 1s)
    throw std::invalid_argument("duration must be at least 1s; omit it for a permanent ban");
  register_account_if_requested(backend, request);
  proto::Action action = make_account_command(backend, request);
  std::int64_t start_us = history::to_time_us(WallTime::clock::now());
  if (request.arguments.value("extends", false)) {
    backend.city.require_current_shard({});
    const auto current_expiry_us = find_ban_expiry_us(backend, ObjectId{action.target()});
    if (!current_expiry_us)
      throw ApiError(ErrorStatus::unavailable, "the user's character is between two districts");
    start_us = std::clamp(*current_expiry_us, start_us, permanent_ban_expiry_us);
  }
  std::int64_t expiry_us = permanent_ban_expiry_us;
  if (duration) expiry_us = std::min(expiry_us, start_us + to_microseconds(*duration));
  action.mutable_staff()->mutable_ban()->set_expiry_wall_time_us(expiry_us);
  return action;
}

proto::Action build_unban(Backend& backend, const ApiRequest& request) {
  proto::Action action = make_account_command(backend, request);
  action.mutable_staff()->mutable_unban();
  return action;
}

proto::Action build_allowlist(Backend& backend, const ApiRequest& request) {
  const bool is_enabled = request.arguments["enabled"];
  const std::string account = request.arguments["account"];
  if (!is_valid_account(account))
    throw std::invalid_argument("account has the reserved character U+001F");
  const bool is_new = is_enabled && backend.city.list_characters(account).empty();
  proto::Action action =
      is_new ? make_command(request, {}) : make_account_command(backend, request);
  if (is_new) action.mutable_staff()->set_account(account);
  action.mutable_staff()->mutable_allowlist()->set_is_enabled(is_enabled);
  return action;
}

proto::Action build_freeze(Backend& backend, const ApiRequest& request) {
  proto::Action action = make_character_command(backend, request);
  action.mutable_staff()->mutable_freeze()->set_is_enabled(request.arguments["enabled"]);
  return action;
}

proto::Action build_mute(Backend& backend, const ApiRequest& request) {
  proto::Action action = make_character_command(backend, request);
  action.mutable_staff()->mutable_mute()->set_is_enabled(request.arguments["enabled"]);
  return action;
}

proto::Action build_revive(Backend& backend, const ApiRequest& request) {
  proto::Action action = make_character_command(backend, request);
  action.mutable_staff()->mutable_revive();
  return action;
}

proto::Action build_membership(Backend& backend, const ApiRequest& request) {
  proto::Action action = make_character_command(backend, request);
  action.mutable_staff()->mutable_set_membership()->set_channel(request.arguments["channel"]);
  action.mutable_staff()->mutable_set_membership()->set_is_member(request.arguments["enabled"]);
  return action;
}

proto::Action build_announcement(Backend& /*backend*/, const ApiRequest& request) {
  proto::Action action = make_command(request, {});
  action.mutable_staff()->mutable_announce()->set_text(request.arguments["text"]);
  return action;
}

proto::Pose read_destination(Backend& backend, const json& arguments) {
  if (!arguments.contains("to")) return read_pose(arguments);
  if (arguments.contains("x") || arguments.contains("y") || arguments["z"] != 0 ||
      arguments["instance"] != 0) {
    throw std::invalid_argument("expected either `to`, or x, y, z and instance, not both");
  }
  const proto::Object destination = backend.city.get_object(arguments["to"]).object;
  if (!destination.has_pose()) throw std::invalid_argument("`to` has no position");
  proto::Pose pose = destination.pose();
  pose.clear_velocity();
  return pose;
}

// Only a staff command reaches an offline character.
proto::Action build_teleport(Backend& backend, const ApiRequest& request) {
  const proto::Pose destination = read_destination(backend, request.arguments);
  const proto::Object target = backend.city.get_object(request.arguments["object"]).object;
  proto::Action action = make_command(request, ObjectId{target.id()});
  if (target.data().kind() == proto::KIND_PLAYER_CHARACTER) {
    *action.mutable_staff()->mutable_teleport() = destination;
  } else {
    *action.mutable_teleport() = destination;
  }
  return action;
}

HttpResponse run_return(Backend& backend, const ApiRequest& request) {
  std::unique_lock lock(backend.return_mutex, request.deadline);
  if (!lock)
    throw ApiError(ErrorStatus::unavailable, "earlier returns are waiting; nothing was sent");
  try {
    const std::int64_t id = submit_action(backend, request, [&](Operation& operation) {
      operation.action = make_command(request, {});
      plan_requested_return(backend, request, operation);
    });
    lock.unlock();
    return await_result(backend, request, id);
  } catch (const ReturnConflict& conflict) {
    lock.unlock();
    return make_conflict_response(backend, request, conflict);
  }
}

proto::Action build_mint(Backend& backend, const ApiRequest& request) {
  const json& arguments = request.arguments;
  if (!arguments.contains("type") && !arguments.contains("amount")) {
    throw std::invalid_argument("type or amount is required");
  }
  if (arguments.contains("quantity") && !arguments.contains("type"))
    throw std::invalid_argument("quantity counts the units of `type`, which is missing");
  proto::Action action = make_character_command(backend, request);
  proto::StaffCommand::Mint& mint = *action.mutable_staff()->mutable_mint();
  mint.set_type_name(arguments.value("type", ""));
  mint.set_quantity(arguments.value("quantity", std::int64_t{0}));
  mint.set_amount(arguments.value("amount", std::int64_t{0}));
  return action;
}

proto::Action build_spawn(Backend& /*backend*/, const ApiRequest& request) {
  proto::Action action;
  proto::Action::CreateObject& creation = *action.mutable_create_object();
  creation.set_type_name(request.arguments["type"]);
  for (int kind = proto::KIND_NPC_PEDESTRIAN; kind < proto::KIND_RECORD; ++kind) {
    if (get_kind_name(kind) != creation.type_name()) continue;
    creation.clear_type_name();
    creation.set_kind(static_cast<proto::Kind>(kind));
  }
  *creation.mutable_pose() = read_pose(request.arguments);
  creation.mutable_public_state()->set_name(request.arguments.value("name", ""));
  return action;
}

proto::Action build_deletion(Backend& backend, const ApiRequest& request) {
  const ObjectId id = backend.city.resolve_object(request.arguments["object"]);
  // A node reports any target without a position as unknown.
  if (const auto target = backend.history.find_object(id)) {
    if (target->object.data().kind() == proto::KIND_PLAYER_CHARACTER) {
      throw std::invalid_argument("a player's character can't be deleted; ban its account instead");
    }
    if (target->object.holder() != 0) {
      throw std::invalid_argument(fmt::format(
          "object {} is held by object {}; only an object with a position can be deleted",
          to_number(id), target->object.holder()));
    }
  }
  proto::Action action;
  action.set_target(to_number(id));
  action.mutable_delete_object();
  return action;
}

proto::Action build_invocation(Backend& backend, const ApiRequest& request) {
  if (!request.idempotency_key) throw std::invalid_argument("Idempotency-Key is required");
  const json& arguments = request.arguments;
  request.member.require_scope(&Scope::actions, arguments["action"]);
  proto::Action action;
  action.mutable_script()->set_name(arguments["action"]);
  *action.mutable_script()->mutable_arguments() = convert_to_value(arguments["arguments"]);
  if (arguments.contains("account") && arguments.contains("target")) {
    throw std::invalid_argument("expected either account or target, not both");
  }
  if (arguments.contains("character") && !arguments.contains("account"))
    throw std::invalid_argument("character is a number of `account`, which is missing");
  register_account_if_requested(backend, request);
  if (arguments.contains("account")) {
    action.set_target(to_number(resolve_character(backend, arguments)));
  } else if (arguments.contains("target")) {
    action.set_target(to_number(backend.city.resolve_object(arguments["target"])));
  }
  return action;
}

}  // namespace

std::vector<Endpoint> list_action_endpoints() {
  using enum StaffRole;
  constexpr auto max_amount = static_cast<double>(game::max_cash_amount);
  const Parameter account = make_account_name();
  const Parameter character =
      make_integer("character", "Its number, if the user has several", 1, max_character_number)
          .make_optional();
  const Parameter reason = make_text("reason", "Saved in the log", game::max_chat_byte_count);
  const Parameter optional_reason = reason.make_optional();
  const Parameter enabled = make_boolean("enabled", "false undoes it", true);
  // It has no default, which would differ from the saved arguments of earlier idempotency keys.
  const Parameter registers =
      Parameter{"registers", Parameter::Type::boolean, "Also for an account before its first login"}
          .make_optional();
  const Parameter amount = make_integer("amount", "Cash", 1, max_amount).make_optional();
  const Parameter quantity = make_integer("quantity", "Units", 1, max_amount).make_optional();
  const Parameter type = make_text("type", "A type of the world files", game::max_name_byte_count);
  const Parameter x = make_coordinate("x");
  const Parameter y = make_coordinate("y");
  const Parameter z = make_coordinate("z").make_optional(0);

  std::vector<Endpoint> endpoints;
  const auto add = [&](const char* name, StaffRole role, ActionBuilder build, const char* summary,
                       std::vector<Parameter> parameters) {
    endpoints.push_back({name, Endpoint::Type::action, role, summary, std::move(parameters),
                         [build](Backend& backend, const ApiRequest& request) {
                           const auto set_action = [&](Operation& operation) {
                             operation.action = build(backend, request);
                             if (operation.action.staff().has_ban())
                               operation.detail = describe_longer_ban(backend, operation.action);
                           };
                           return await_result(backend, request,
                                               submit_action(backend, request, set_action));
                         }});
  };
  add("kick", moderator, build_kick, "End a player's session", {account, character, reason});
  add("ban", moderator, build_ban, "End a player's session and refuse its logins",
      {account, make_text("duration", "Like 12h or 7d; permanent without it", 32).make_optional(),
       Parameter{"extends", Parameter::Type::boolean, "true adds the duration to the present ban"}
           .make_optional(),
       reason, registers});
  add("unban", moderator, build_unban, "End a ban", {account, optional_reason});
  add("allowlist", moderator, build_allowlist, "Admit an account, also before its first login",
      {account, enabled, optional_reason});
  add("freeze", moderator, build_freeze, "Stop a player from moving and acting",
      {account, character, enabled, optional_reason});
  add("mute", moderator, build_mute, "Stop a player from being heard",
      {account, character, enabled, optional_reason});
  add("revive", moderator, build_revive, "Restore a player's health",
      {account, character, optional_reason});
  add("undelete", moderator, build_undelete, "Give a deleted character back to its user",
      {account, character, optional_reason});
  add("membership", moderator, build_membership, "Add a player to a channel",
      {account, character, make_text("channel", "The channel's name", game::max_name_byte_count),
       enabled, optional_reason});
  add("announce", moderator, build_announcement, "Send a text to every player",
      {make_text("text", "The announcement", game::max_chat_byte_count)});
  add("teleport", moderator, build_teleport, "Move a player or object",
      {make_object_name("object", "What moves"), x.make_optional(), y.make_optional(), z,
       make_instance(), make_object_name("to", "Instead of x and y").make_optional(),
       optional_reason});
  const Parameter transfer =
      make_sequence("transfer", "The sequence of a history entry").make_optional();
  const Parameter item = make_object_name("item", "The item").make_optional();
  const Parameter from = make_object_name("from", "The holder, required for cash").make_optional();
  endpoints.push_back({"trace",
                       Endpoint::Type::query,
                       viewer,
                       "Preview a return: who holds the goods, and what has happened since",
                       {account, character, transfer, item, from},
                       show_trace});
  endpoints.push_back(
      {"return",
       Endpoint::Type::action,
       moderator,
       "Take an item or cash from its holder, for a player",
       {account, character, transfer, item, quantity, amount, from,
        make_integer("as_of_sequence", "Confirms the preview that has this value", 0, max_sequence)
            .make_optional(),
        make_text("digest", "With as_of_sequence: that of the preview's item", 16).make_optional(),
        Parameter{"with_contents", Parameter::Type::boolean,
                  "With transfer: false leaves the item's contents with its holder"}
            .make_optional(),
        reason},
       run_return});
  add("mint", administrator, build_mint, "Create an item or cash for a player",
      {account, character, type.make_optional(), quantity, amount, reason});
  add("spawn", administrator, build_spawn, "Create an object",
      {type, x, y, z, make_instance(),
       make_text("name", "Replaces the type's", game::max_name_byte_count).make_optional(),
       optional_reason});
  add("delete", administrator, build_deletion, "Delete an object with its contents",
      {make_object_name("object", "The object"), reason});
  add("invoke", administrator, build_invocation, "Run an action that a script defines",
      {make_text("action", "The action's name", game::max_name_byte_count),
       Parameter{"arguments", Parameter::Type::json, "JSON"}.make_optional(json::object()),
       make_text("account", "The target, if it is a player", 120).make_optional(), character,
       make_object_name("target", "Any other target").make_optional(), registers});
  endpoints.back().allows_integration = true;
  return endpoints;
}

}  // namespace nimbara::console
