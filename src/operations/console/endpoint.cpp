#include "operations/console/endpoint.h"

namespace nimbara::console {
namespace {

using nlohmann::json;

HttpResponse describe_session(Backend& backend, const ApiRequest& request) {
  json endpoints = json::object();
  for (const Endpoint& endpoint : get_endpoints()) {
    if (!endpoint.is_allowed(request.member)) continue;
    endpoints[endpoint.name] = {{"method", endpoint.is_post() ? "POST" : "GET"},
                                {"takes_idempotency_key", endpoint.type == Endpoint::Type::action},
                                {"summary", endpoint.summary},
                                {"parameters", endpoint.parameters}};
  }
  return make_json_response({{"name", request.member.name},
                             {"role", get_role_name(request.member.role)},
                             {"service_account", backend.operations.get_service_account()},
                             {"endpoints", endpoints}});
}

std::vector<Endpoint> list_endpoints() {
  std::vector<Endpoint> endpoints{{"session",
                                   Endpoint::Type::page_data,
                                   StaffRole::integration,
                                   "The caller's name and role, and the endpoints that it may use",
                                   {},
                                   describe_session}};
  for (const auto list : {list_city_endpoints, list_history_endpoints, list_action_endpoints,
                          list_administration_endpoints, list_erasure_endpoints}) {
    std::ranges::move(list(), std::back_inserter(endpoints));
  }
  return endpoints;
}

}  // namespace

Operation ApiRequest::make_operation() const {
  return {.staff_name = member.name,
          .command = command,
          .arguments = history::format_json(arguments),
          .idempotency_key = idempotency_key};
}

HttpResponse make_json_response(const json& body, unsigned status_code) {
  return {status_code, "application/json", history::format_json(body) + "\n"};
}

HttpResponse make_operation_response(const Operation& operation) {
  if (operation.result.empty()) return make_json_response(operation, 202);
  return make_json_response(operation, operation.result == success_result ? 200 : 409);
}

const std::vector<Endpoint>& get_endpoints() {
  static const std::vector<Endpoint> endpoints = list_endpoints();
  return endpoints;
}

}  // namespace nimbara::console
