// The functions of the HTTP API, each at /api/NAME. docs/reference/http-api.md is the reference.
#pragma once

#include "operations/console/action_sender.h"
#include "operations/console/log_administrator.h"
#include "operations/console/members.h"
#include "operations/console/parameters.h"

namespace nimbara::console {

// All of its parts are thread-safe.
struct Backend {
  const history::HistoryService& history;
  const CityReader& city;
  LogAdministrator& administrator;
  OperationLog& operations;
  ActionSender& sender;
  std::function<std::string()> read_token_secret;
  std::vector<std::string> gateway_addresses;
  std::timed_mutex return_mutex;  // Held from the plan of a return until its operation is saved.
};

struct ApiRequest {
  // Returns an operation with this request's member, command, arguments and key.
  [[nodiscard]] Operation make_operation() const;

  Member member;
  std::string command;
  nlohmann::json arguments;  // Checked, with the defaults.
  std::optional<std::string> idempotency_key;
  Instant deadline;  // The deadline of all waits of an action together.
};

struct Endpoint {
  enum class Type : std::uint8_t {
    query,      // GET.
    page_data,  // GET, in a form for the browser; the CLI omits it.
    operation,  // POST; logged.
    action,     // An operation that changes the world, and takes an idempotency key.
  };

  [[nodiscard]] bool is_post() const { return type == Type::operation || type == Type::action; }
  [[nodiscard]] bool is_allowed(const Member& member) const {
    return member.role >= minimum_role ||
           (member.role == StaffRole::integration &&
            (allows_integration || is_name_covered(member.scope.endpoints, name)));
  }

  std::string name;
  Type type = Type::query;
  StaffRole minimum_role = StaffRole::administrator;
  std::string summary;
  std::vector<Parameter> parameters;
  // Throws ApiError or std::invalid_argument.
  std::function<HttpResponse(Backend&, const ApiRequest&)> handle_request;
  bool allows_integration = false;
};

[[nodiscard]] HttpResponse make_json_response(const nlohmann::json& body,
                                              unsigned status_code = 200);
// The status is 200 for success, 202 while it is pending, and 409 for a refusal.
[[nodiscard]] HttpResponse make_operation_response(const Operation& operation);

[[nodiscard]] std::vector<Endpoint> list_city_endpoints();
[[nodiscard]] std::vector<Endpoint> list_history_endpoints();
[[nodiscard]] std::vector<Endpoint> list_action_endpoints();
[[nodiscard]] std::vector<Endpoint> list_administration_endpoints();
[[nodiscard]] std::vector<Endpoint> list_erasure_endpoints();
// Returns those lists, and `session`.
[[nodiscard]] const std::vector<Endpoint>& get_endpoints();

}  // namespace nimbara::console
