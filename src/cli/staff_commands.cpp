// `nimbara staff`: the members of the console, and one subcommand for each endpoint of its API.
#include <fmt/format.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <iostream>
#include <regex>

#include "cli/options.h"
#include "cli/return_preview_text.h"
#include "cli/text_table.h"
#include "operations/console/api_client.h"
#include "operations/console/endpoint.h"
#include "operations/console/replicator.h"
#include "operations/history/database/time_text.h"

namespace nimbara::cli {
namespace {

namespace fs = std::filesystem;
using console::Endpoint;
using nlohmann::json;

struct MemberArguments {
  std::string name;
  std::string role;
  console::Scope scope;
  fs::path directory = default_cluster_directory;
};

struct CallArguments {
  const Endpoint* endpoint = nullptr;
  json values = json::object();
  fs::path directory = default_cluster_directory;
  std::string url;
  std::string token;
  std::string idempotency_key;
  bool is_json = false;
};

std::string get_user_name() {
  passwd user{};
  passwd* result = nullptr;
  std::array<char, 4'096> buffer{};
  ::getpwuid_r(::getuid(), &user, buffer.data(), buffer.size(), &result);
  const bool has_name = result != nullptr && console::is_valid_member_name(user.pw_name);
  return has_name ? user.pw_name : std::to_string(::getuid());
}

// The console's user could not open a database that another user, such as root, has created.
fs::path find_console_directory(const fs::path& cluster_directory) {
  fs::path directory = console::get_console_directory(cluster_directory);
  if (fs::exists(directory)) return directory;
  const fs::path file = ClusterDirectory(cluster_directory).get_configuration_file();
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) {
    throw std::runtime_error(fmt::format("{} is not a cluster directory: it has no {}",
                                         cluster_directory.string(), file.filename().string()));
  }
  if (status.st_uid != ::geteuid()) {
    throw std::runtime_error(fmt::format("{} belongs to user {}; run this command as that user",
                                         file.string(), status.st_uid));
  }
  return directory;
}

void log_member_change(const fs::path& directory, const std::string& command,
                       const MemberArguments& member) {
  json arguments{{"name", member.name}};
  if (!member.role.empty()) arguments["role"] = member.role;
  if (!member.scope.actions.empty()) arguments["actions"] = member.scope.actions;
  if (!member.scope.events.empty()) arguments["events"] = member.scope.events;
  if (!member.scope.endpoints.empty()) arguments["endpoints"] = member.scope.endpoints;
  console::OperationLog(directory).insert_operation({.staff_name = "local:" + get_user_name(),
                                                     .command = command,
                                                     .arguments = history::format_json(arguments),
                                                     .result = console::success_result});
}

void print_token(const fs::path& directory, const std::string& token) {
  std::cout << token << '\n' << std::flush;
  std::cerr << "The token is not saved, and can't be shown again.\n";
  const auto access = console::load_local_access(directory);
  const auto member = console::MemberTable(directory).find_member(token);
  if (access && member && member->role != console::StaffRole::integration) {
    // No browser can open a wildcard address, and the console does not know its public name.
    const std::regex wildcard_host(R"(//(0\.0\.0\.0|\[::\]):)");
    std::cerr << fmt::format("Login link: {}#token={}\n",
                             std::regex_replace(access->url, wildcard_host, "//CONSOLE_HOST:"),
                             token);
  }
}

void change_member(const MemberArguments& arguments, const std::string& command,
                   const std::function<void(console::MemberTable&)>& change) {
  const fs::path directory = find_console_directory(arguments.directory);
  const bool is_saved = console::change_replicated_database(directory, [&] {
    console::MemberTable members(directory);
    change(members);
    log_member_change(directory, command, arguments);
  });
  if (is_saved) return;
  std::cerr << "Only this console has the change, until it runs and reaches shard 0. It is lost if "
               "another console is the primary first.\n";
}

void add_member(const MemberArguments& arguments) {
  std::string token;
  change_member(arguments, "add", [&](console::MemberTable& members) {
    token =
        members.add_member(arguments.name, console::parse_role(arguments.role), arguments.scope);
  });
  print_token(find_console_directory(arguments.directory), token);
}

void reissue_token(const MemberArguments& arguments) {
  std::string token;
  change_member(arguments, "reissue", [&](console::MemberTable& members) {
    token = members.reissue_token(arguments.name);
  });
  print_token(find_console_directory(arguments.directory), token);
}

void change_scope(const MemberArguments& arguments) {
  change_member(arguments, "scope", [&](console::MemberTable& members) {
    members.set_scope(arguments.name, arguments.scope);
  });
  std::cout << "Replaced the scope of " << arguments.name << '\n';
}

void add_scope_options(CLI::App& parser, console::Scope& scope) {
  add_list_option(parser, "--actions", scope.actions,
                  "The script actions that an integration may invoke; a final * matches any rest");
  add_list_option(parser, "--events", scope.events, "Likewise, the events that it may read");
  add_list_option(
      parser, "--endpoints", scope.endpoints,
      fmt::format("Those that it may use of {}", fmt::join(console::grantable_endpoints, ", ")));
}

void revoke_member(const MemberArguments& arguments) {
  change_member(arguments, "revoke",
                [&](console::MemberTable& members) { members.remove_member(arguments.name); });
  std::cout << "Revoked " << arguments.name << '\n';
}

void print_members(const MemberArguments& arguments) {
  std::vector<Row> rows{{"NAME", "ROLE", "ADDED", "TOKEN", "ACTIONS", "EVENTS", "ENDPOINTS"}};
  for (const console::Member& member :
       console::MemberTable(find_console_directory(arguments.directory)).list_members()) {
    rows.push_back({member.name, console::get_role_name(member.role),
                    history::format_time(member.creation_time_us),
                    member.has_token ? "valid" : "none",
                    fmt::to_string(fmt::join(member.scope.actions, ",")),
                    fmt::to_string(fmt::join(member.scope.events, ",")),
                    fmt::to_string(fmt::join(member.scope.endpoints, ","))});
  }
  std::cout << format_rows(rows).substr(1);
}

console::ApiAccess find_access(const CallArguments& arguments) {
  const std::string token = boost::trim_copy(arguments.token);
  if (!arguments.url.empty()) {
    if (token.empty()) throw std::runtime_error("--url needs --token or NIMBARA_STAFF_TOKEN");
    return {arguments.url, token};
  }
  auto access = console::load_local_access(console::get_console_directory(arguments.directory));
  if (!access) {
    throw std::runtime_error(
        fmt::format("no console runs in {}; start `nimbara up` or `nimbara console`, or pass --url",
                    arguments.directory.string()));
  }
  access->token = token.empty() ? access->token + "." + get_user_name() : token;
  return *access;
}

std::string format_cell(const json& value) {
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_list(const json& elements) {
  std::vector<std::string> columns;
  for (const char* column : {"id", "time", "staff_name", "command", "result", "arguments", "kind",
                             "type", "account", "character", "key", "name", "status", "position"}) {
    const auto has_column = [&](const json& element) { return element.contains(column); };
    if (std::any_of(elements.begin(), elements.end(), has_column)) columns.emplace_back(column);
  }
  std::vector<Row> rows(1);
  for (const std::string& column : columns) rows[0].push_back(boost::to_upper_copy(column));
  for (const json& element : elements) {
    Row& row = rows.emplace_back();
    for (const std::string& name : columns)
      row.push_back(format_cell(element.value(name, json("-"))));
  }
  return elements.empty() ? "None.\n" : format_rows(rows).substr(1);
}

std::string format_operation(const json& operation) {
  if (operation.contains("token")) return format_cell(operation["token"]);
  std::string text = fmt::format("{}: {}", format_cell(operation.at("command")),
                                 format_cell(operation.at("result")));
  // An earlier ban that ends later stays.
  if (operation.contains("until") && operation["result"] == "OK")
    text += ", until at least " + format_cell(operation["until"]);
  if (operation.contains("object")) text += ", object " + format_cell(operation["object"]);
  if (operation.contains("detail")) text += ", " + format_cell(operation["detail"]);
  return make_printable(text);
}

void call_endpoint(const CallArguments& arguments) {
  const Endpoint& endpoint = *arguments.endpoint;
  const auto [status_code, body] = console::call_api(
      find_access(arguments),
      {endpoint.name, endpoint.is_post(), arguments.values, arguments.idempotency_key});
  if (body.contains("error")) throw std::runtime_error(make_printable(format_cell(body["error"])));
  if (!arguments.is_json && endpoint.is_post()) {
    if (status_code == 200) std::cout << format_operation(body) << '\n';
    if (body.contains("preview")) std::cout << format_return_preview(body["preview"]);
  } else if (!arguments.is_json && endpoint.name == "trace") {
    std::cout << format_return_preview(body);
  } else if (!arguments.is_json && body.size() == 1 && body.front().is_array()) {
    std::cout << format_list(body.front());
  } else {
    std::cout << body.dump(2, ' ', /*ensure_ascii=*/true) << '\n';
  }
  if (status_code == 202) {
    throw std::runtime_error(fmt::format(
        "operation {} is saved and still pending; `nimbara staff log` will show its result",
        format_cell(body.at("id"))));
  }
  if (status_code != 200) throw std::runtime_error(format_operation(body));
}

// A first parameter that is required is positional.
void add_parameter_option(CLI::App& parser, const console::Parameter& parameter, bool is_first,
                          json& values) {
  const std::string name = is_first && parameter.is_required
                               ? parameter.name
                               : "--" + boost::replace_all_copy(parameter.name, "_", "-");
  const auto set_value = [&parameter, &values](const std::string& text) {
    try {
      values[parameter.name] = console::parse_argument(parameter, text);
      std::ignore = values.dump();
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError(error.what());
    } catch (const json::type_error&) {
      throw CLI::ValidationError(parameter.name + " is not UTF-8");
    }
  };
  CLI::Option* option =
      parser.add_option_function<std::string>(name, set_value, parameter.description);
  option->required(parameter.is_required)
      ->type_name(boost::to_upper_copy(json(parameter)["type"].get<std::string>()));
  if (!parameter.default_value.is_null()) option->default_str(parameter.default_value.dump());
}

void add_endpoint_command(CLI::App& staff, const Endpoint& endpoint) {
  auto [parser, arguments] = add_command(staff, endpoint.name, endpoint.summary, call_endpoint);
  arguments.endpoint = &endpoint;
  for (const console::Parameter& parameter : endpoint.parameters) {
    add_parameter_option(parser, parameter, &parameter == endpoint.parameters.data(),
                         arguments.values);
  }
  add_directory_argument(parser, arguments.directory);
  parser.add_option("--url", arguments.url, "A console on another machine");
  parser.add_option("--token", arguments.token, "A staff token")->envname("NIMBARA_STAFF_TOKEN");
  if (endpoint.type == Endpoint::Type::action) {
    parser
        .add_option("--idempotency-key", arguments.idempotency_key,
                    "A repeated command with this key takes effect once")
        ->required(endpoint.allows_integration);
  }
  parser.add_flag("--json", arguments.is_json, "Print the API's response");
}

}  // namespace

void add_staff_commands(CLI::App& app) {
  CLI::App& staff =
      *app.add_subcommand("staff", "Manage the staff, and use the console's functions");
  staff.require_subcommand(1, 1);

  const auto add = add_command(staff, "add", "Add a member and print its token", add_member);
  add.parser.add_option("name", add.arguments.name, "The name in the log")->required();
  add_directory_argument(add.parser, add.arguments.directory);
  add.parser.add_option("--role", add.arguments.role, "What the token may do")
      ->required()
      ->check(CLI::IsMember(std::vector<std::string>(console::staff_role_names.begin(),
                                                     console::staff_role_names.end())));
  add_scope_options(add.parser, add.arguments.scope);

  const auto scope = add_command(staff, "scope", "Replace an integration's scope", change_scope);
  scope.parser.add_option("name", scope.arguments.name, "The integration")->required();
  add_directory_argument(scope.parser, scope.arguments.directory);
  add_scope_options(scope.parser, scope.arguments.scope);

  const auto revoke = add_command(staff, "revoke", "Remove a member and its token", revoke_member);
  revoke.parser.add_option("name", revoke.arguments.name, "The member")->required();
  add_directory_argument(revoke.parser, revoke.arguments.directory);

  const auto reissue = add_command(staff, "reissue",
                                   "Replace a member's token and print the new one", reissue_token);
  reissue.parser.add_option("name", reissue.arguments.name, "The member")->required();
  add_directory_argument(reissue.parser, reissue.arguments.directory);

  const auto members = add_command(staff, "members", "List the members", print_members);
  add_directory_argument(members.parser, members.arguments.directory);

  for (const Endpoint& endpoint : console::get_endpoints()) {
    if (endpoint.type != Endpoint::Type::page_data) add_endpoint_command(staff, endpoint);
  }
}

}  // namespace nimbara::cli
