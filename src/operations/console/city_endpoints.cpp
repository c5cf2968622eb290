// The endpoints that read the present state of the city.
#include <charconv>

#include "core/limits.h"
#include "operations/console/api_error.h"
#include "operations/console/endpoint.h"
#include "operations/console/user_characters.h"
#include "operations/history/database/key_search.h"
#include "operations/history/database/time_text.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "protocol/content.pb.h"

namespace nimbara::console {
namespace {

using nlohmann::json;

constexpr Duration spectate_log_interval = 10min;
constexpr std::size_t max_spectated_object_count = 1'000;

// Leaves out the scripts, and the replicas' addresses.
HttpResponse describe_world(Backend& backend, const ApiRequest& /*request*/) {
  proto::WorldDefinition definition = backend.city.get_definition();
  proto::Content content;
  if (!content.ParseFromString(definition.content())) content.Clear();
  json types = json::array();
  for (const proto::TypeDefinition& type : content.types()) {
    types.push_back({{"name", type.name()}, {"kind", get_kind_name(type.kind())}});
  }
  proto::WorldDefinition geometry;
  *geometry.mutable_bounds() = definition.bounds();
  geometry.mutable_buildings()->Swap(definition.mutable_buildings());
  for (const proto::Level& level : definition.levels())
    *geometry.add_levels() = identify_level(level);
  json template_ids = json::array();
  for (const proto::InstanceTemplate& entry : definition.instance_templates())
    template_ids.push_back(entry.instance());
  json world = json::parse(nimbara::format_json(geometry));
  return make_json_response({{"name", content.name()},
                             {"bounds", world["bounds"]},
                             {"buildings", world["buildings"]},
                             {"levels", world["levels"]},
                             {"template_ids", template_ids},
                             {"types", types}});
}

HttpResponse fetch_snapshot(Backend& backend, const ApiRequest& /*request*/) {
  return backend.administrator.fetch_map_snapshot();
}

HttpResponse fetch_relief(Backend& backend, const ApiRequest& request) {
  return backend.administrator.fetch_relief(
      InstanceId{request.arguments["instance"].get<std::uint32_t>()});
}

HttpResponse list_players(Backend& backend, const ApiRequest& /*request*/) {
  backend.city.require_reachable_city();
  backend.city.require_complete_state();
  std::vector<Object> characters = backend.city.list_online_players();
  std::ranges::sort(
      characters, {}, [](const Object& object) -> auto& { return object.data->unique_key(); });
  json players = json::array();
  for (const Object& character : characters) {
    players.push_back(summarize_object(to_proto(character)));
  }
  return make_json_response({{"players", players}});
}

HttpResponse search_objects(Backend& backend, const ApiRequest& request) {
  const std::string text = request.arguments["text"];
  const std::size_t limit = request.arguments["limit"];
  const history::HistoryReader& reader = backend.history.get_reader();
  std::vector<ObjectId> ids = reader.list_named_objects(text);
  std::ranges::copy(reader.search_keys(text), std::back_inserter(ids));
  const history::TextMatcher matcher(text);
  for (const Object& character : backend.city.list_online_players()) {
    if (matcher.match_name(summarize_object(to_proto(character)).value("name", ""))) {
      ids.push_back(character.id);
    }
  }
  std::ranges::copy(backend.city.list_objects_of_type(text, limit), std::back_inserter(ids));
  json objects = json::array();
  std::set<ObjectId> listed_ids;
  const history::ServiceStatus status = backend.history.get_status();
  for (const ObjectId id : ids) {
    if (objects.size() == limit || !listed_ids.insert(id).second) continue;
    if (const auto state = backend.history.find_object(id)) {
      objects.push_back(summarize_object(backend.city.add_user_state(state->object)));
      // Without the city, a search still leads to a history.
      if (status.shards.at(to_number(state->shard)).present_age >= history::max_state_age) {
        objects.back().erase("position");
      }
    }
  }
  return make_json_response({{"objects", objects}});
}

HttpResponse summarize_objects(Backend& backend, const ApiRequest& request) {
  json objects = json::array();
  for (const std::string& text : split_list(request.arguments["ids"])) {
    std::uint64_t id = 0;
    std::from_chars(text.data(), text.data() + text.size(), id);
    if (const auto state = id == 0 ? std::nullopt : backend.history.find_object(ObjectId{id})) {
      objects.push_back(summarize_object(backend.city.add_user_state(state->object)));
    }
  }
  return make_json_response({{"objects", objects}});
}

HttpResponse find_object(Backend& backend, const ApiRequest& request) {
  const history::ObjectState state =
      backend.city.get_object(request.arguments["object"], CharacterChoice::shown);
  json description = describe_object(backend.city.add_user_state(state.object));
  description["shard"] = to_number(state.shard);
  if (description.contains("account"))
    description["characters"] = list_user_characters(backend, description["account"]);
  json& holders = description["holders"] = json::array();
  for (const proto::Object& holder : state.holders) holders.push_back(summarize_object(holder));
  json& contents = description["contents"] = json::array();
  for (const proto::Object& item : state.contents) contents.push_back(describe_object(item));
  return make_json_response(description);
}

HttpResponse list_characters(Backend& backend, const ApiRequest& request) {
  backend.city.require_current_shard({});
  std::ignore = backend.city.resolve_account(request.arguments["account"]);
  return make_json_response(
      {{"characters", list_user_characters(backend, request.arguments["account"])}});
}

// A spectator asks several times per second, so only the start and every interval are logged.
void log_spectator(Backend& backend, const ApiRequest& request) {
  Operation operation = request.make_operation();
  const std::int64_t earliest_time_us =
      history::to_time_us(WallTime::clock::now() - spectate_log_interval);
  if (backend.operations.has_equal_operation(operation, earliest_time_us)) return;
  operation.result = success_result;
  backend.operations.insert_operation(operation);
}

HttpResponse spectate_object(Backend& backend, const ApiRequest& request) {
  const history::ObjectState state =
      backend.city.get_object(request.arguments["object"], CharacterChoice::shown);
  const proto::Object& root = state.holders.empty() ? state.object : state.holders.back();
  if (!root.has_pose()) throw std::invalid_argument("the object has no position");
  log_spectator(backend, request);
  const Pose center = from_proto(root.pose());
  std::vector<Object> nearby =
      backend.city.list_nearby_objects(center, request.arguments["radius"]);
  std::ranges::sort(nearby, {}, [&](const Object& object) {
    return get_distance(object.pose.position, center.position);
  });
  nearby.resize(std::min(nearby.size(), max_spectated_object_count));
  json objects = json::array();
  for (const Object& object : nearby) objects.push_back(summarize_object(to_proto(object)));
  return make_json_response({{"target", describe_object(root)}, {"objects", objects}});
}

}  // namespace

std::vector<Endpoint> list_city_endpoints() {
  using enum Endpoint::Type;
  using enum StaffRole;
  const Parameter object = make_object_name("object", "The player or object");
  return {
      {"world", page_data, viewer, "The bounds, buildings, levels and types", {}, describe_world},
      {"snapshot", page_data, viewer, "The live map's binary snapshot", {}, fetch_snapshot},
      {"level",
       page_data,
       viewer,
       "The binary top view of a level",
       {make_instance()},
       fetch_relief},
      {"summaries",
       page_data,
       viewer,
       "The names of those objects that exist",
       {make_text("ids", "Separated by commas", 4'096)},
       summarize_objects},
      {"players", query, viewer, "List the online players", {}, list_players},
      {"characters",
       query,
       viewer,
       "List the characters of a user",
       {make_account_name()},
       list_characters},
      {"search",
       query,
       viewer,
       "Find players and objects",
       {make_text("text", "An id, a type, or a part of an account, a key or an online name",
                  max_unique_key_byte_count),
        make_integer("limit", "The number of objects", 1, 1'000).make_optional(50)},
       search_objects},
      {"object", query, viewer, "Show a player or object with its contents", {object}, find_object},
      {"spectate",
       query,
       moderator,
       "Show what is around a player or object now",
       {object, make_number("radius", "In metres", 1, 300).make_optional(60)},
       spectate_object},
  };
}

}  // namespace nimbara::console
