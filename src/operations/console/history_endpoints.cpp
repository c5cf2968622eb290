// The endpoints that read the past.
#include "operations/console/endpoint.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/provisional_history.h"

namespace nimbara::console {
namespace {

using nlohmann::json;

constexpr std::size_t max_time_byte_count = 64;

std::int64_t parse_time_argument(const ApiRequest& request, const char* name) {
  try {
    return history::parse_time(request.arguments[name], WallTime::clock::now());
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(std::string(name) + ": " + error.what());
  }
}

HttpResponse read_history(Backend& backend, const ApiRequest& request) {
  const history::HistoryReader& reader = backend.history.get_reader();
  const std::size_t limit = request.arguments["limit"];
  history::ObjectQuery query{.object = backend.city.resolve_object(request.arguments["object"]),
                             .limit = limit + 1};
  query.before_sequence = request.arguments.value("before", query.before_sequence);
  query.includes_stash_withdrawals = request.arguments["with_stashes"];
  if (request.arguments.contains("since")) query.since_us = parse_time_argument(request, "since");
  auto [entries, provisional_entries] = history::read_present_history(reader, query);
  const bool has_more = entries.size() > limit;
  if (has_more) entries.erase(entries.begin());
  json body{{"object", std::to_string(to_number(query.object))},
            {"entries", entries},
            {"has_more", has_more},
            {"gaps", reader.read_gaps()},
            {"dropped_events", reader.read_dropped_events(query.object)}};
  if (provisional_entries.size() > limit) {
    provisional_entries.erase(provisional_entries.begin());
    body["has_more"] = body["has_more_provisional"] = true;
  }
  if (!provisional_entries.empty()) body["provisional_entries"] = provisional_entries;
  return make_json_response(body);
}

HttpResponse read_events(Backend& backend, const ApiRequest& request) {
  const history::HistoryReader& reader = backend.history.get_reader();
  const std::string after = request.arguments["after"];
  history::FeedQuery query{.limit = request.arguments["limit"]};
  if (const json number = json::parse(after, nullptr, false);
      number.is_number_integer() && std::abs(number.get<double>()) <= max_sequence) {
    const std::int64_t sequence = number;
    query.after_sequence = sequence >= 0 ? sequence : reader.read_tail_cursor(-sequence - 1);
  } else {
    query.after_cursor = history::parse_feed_cursor(after);
  }
  query.names = split_list(request.arguments.value("names", ""));
  if (request.member.role == StaffRole::integration) {
    query.omits_private_text = true;
    if (query.names.empty()) query.names = request.member.scope.events;
    if (query.names.empty()) query.names = {"*"};
    for (const std::string& name : query.names) request.member.require_scope(&Scope::events, name);
  }
  const history::FeedPage page = reader.read_feed(query);
  const history::FeedCursor next = reader.advance_cursor(
      query.after_cursor.value_or(history::FeedCursor()), page.next_after_sequence);
  return make_json_response({{"entries", page.entries},
                             {"next", history::format_feed_cursor(next)},
                             {"last_sequence", page.next_after_sequence},
                             {"has_more", page.has_more},
                             {"has_gap", page.has_gap}});
}

HttpResponse read_scene(Backend& backend, const ApiRequest& request) {
  const json& arguments = request.arguments;
  const std::int64_t start_us = parse_time_argument(request, "start");
  const history::SceneQuery query{
      {InstanceId{arguments["instance"].get<std::uint32_t>()}, arguments["x"], arguments["y"]},
      arguments["radius"],
      start_us,
      start_us + to_microseconds(from_seconds(arguments["seconds"]))};
  json scene = history::read_present_scene(backend.history.get_reader(), query);
  for (json& track : scene["tracks"]) track["kind"] = get_kind_name(track["kind"]);
  scene.update({{"start_us", query.start_us}, {"end_us", query.end_us}});
  return make_json_response(scene);
}

HttpResponse read_staff_log(Backend& backend, const ApiRequest& request) {
  const json& arguments = request.arguments;
  return make_json_response(
      {{"operations", backend.operations.list_operations(
                          arguments.value("before", std::numeric_limits<std::int64_t>::max()),
                          arguments["limit"], arguments.value("command", ""))}});
}

}  // namespace

std::vector<Endpoint> list_history_endpoints() {
  using enum Endpoint::Type;
  using enum StaffRole;
  const Parameter limit = make_integer("limit", "The number of rows", 1, 10'000).make_optional(100);
  const std::string time_forms = ", like 2027-01-07T21:30Z, or an age, like 15m";
  return {
      {"history",
       query,
       viewer,
       "List the latest transfers and events of a player or object",
       {make_object_name("object", "The player or object"),
        make_text("since", "The earliest time" + time_forms, max_time_byte_count).make_optional(),
        make_sequence("before", "Only entries before this sequence").make_optional(), limit,
        make_boolean("with_stashes", "false omits others' withdrawals from the player's stashes",
                     true)},
       read_history},
      {"events",
       query,
       viewer,
       "Read the saved events after a cursor",
       {make_text("after", "`next` of the last page; -1 is the end, -101 is 100 entries earlier",
                  history::max_cursor_byte_count)
            .make_optional("0"),
        make_text("names", "Names or prefixes with *, separated by commas", 4'096).make_optional(),
        limit},
       read_events,
       /*allows_integration=*/true},
      {"scene",
       query,
       viewer,
       "Read the tracks, chat and transfers around a position",
       {make_text("start", "A time" + time_forms, max_time_byte_count), make_coordinate("x"),
        make_coordinate("y"), make_instance(),
        make_number("radius", "In metres", 1, history::max_scene_radius_m).make_optional(50),
        make_number("seconds", "The duration", 1, to_seconds(history::max_scene_duration))
            .make_optional(60)},
       read_scene},
      {"log",
       query,
       viewer,
       "List what staff members and integrations did, newest first",
       {make_text("command", "Only this command", 64).make_optional(),
        make_sequence("before", "Only operations before this id").make_optional(), limit},
       read_staff_log},
  };
}

}  // namespace nimbara::console
