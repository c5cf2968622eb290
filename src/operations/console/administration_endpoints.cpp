// The endpoints for the machines and for player tokens.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <future>

#include "auth/token.h"
#include "operations/console/api_error.h"
#include "operations/console/endpoint.h"
#include "operations/console/gateway_probe.h"
#include "operations/console/leader_problems.h"
#include "operations/console/operation_gaps.h"
#include "operations/history/database/time_text.h"
#include "operations/history/follower/city_state.h"
#include "protocol/codec/backup_status.h"
#include "protocol/codec/replica_state.h"

namespace nimbara::console {
namespace {

using nlohmann::json;

constexpr std::uint64_t max_replica_lag_entry_count = 1'000;
constexpr Duration max_history_age = 30s;
constexpr Duration result_save_timeout = 2s;
constexpr std::uint32_t min_clock_rate_permille = 950;
constexpr std::uint32_t max_log_silence_ms = 1'000;

std::string describe_replica(const proto::ReplicaStatus& replica, const proto::Status& status) {
  const std::string state = describe_replica_state(replica);
  const bool is_behind =
      replica.match_index() + max_replica_lag_entry_count < status.applied_index();
  return state == "follower" && is_behind ? "behind" : state;
}

json describe_node(const proto::Status::Node& node, const proto::Status& status) {
  std::uint32_t player_count = 0;
  std::uint32_t clock_rate_permille = 1'000;
  for (const proto::Status::Partition& partition : status.partitions()) {
    if (partition.partition().session() != node.session()) continue;
    player_count += partition.player_count();
    const std::uint32_t rate = partition.load().clock_rate_permille();
    if (rate != 0) clock_rate_permille = std::min(clock_rate_permille, rate);
  }
  const char* state = clock_rate_permille < min_clock_rate_permille ? "overloaded" : "running";
  return {{"name", node.node_name()},
          {"state", node.is_draining() ? "draining" : state},
          {"object_count", node.object_count()},
          {"player_count", player_count},
          {"clock_rate", clock_rate_permille / 1'000.0},
          {"round_trip_us", node.round_trip_us()}};
}

json describe_shard(std::size_t shard, const std::optional<proto::Status>& status, json& problems) {
  json description{{"shard", shard},
                   {"has_leader", status.has_value()},
                   {"replicas", json::array()},
                   {"nodes", json::array()}};
  if (!status) {
    problems.push_back(fmt::format("shard {} has no reachable leader", shard));
    return description;
  }
  description.update({{"term", status->term()},
                      {"applied_index", status->applied_index()},
                      {"object_count", status->object_count()}});
  if (status->has_backup()) {
    description["backup"] = {{"age_s", status->backup().age_ms() / 1'000},
                             {"description", describe_backup(status->backup())}};
  }
  for (const proto::ReplicaStatus& replica : status->replicas()) {
    const std::string state = describe_replica(replica, *status);
    description["replicas"].push_back({{"address", replica.address()}, {"state", state}});
    if (state == "leader" || state == "follower") continue;
    problems.push_back(fmt::format("replica {}: {}", replica.address(), state));
  }
  for (const proto::Status::Node& node : status->nodes()) {
    if (node.is_closed()) continue;
    description["nodes"].push_back(describe_node(node, *status));
    if (description["nodes"].back()["state"] != "overloaded") continue;
    problems.push_back(fmt::format("node {} is overloaded", node.node_name()));
  }
  if (description["nodes"].empty()) {
    problems.push_back(fmt::format("shard {} has no simulation node", shard));
  } else if (std::ranges::all_of(status->nodes(), [](const auto& node) {
               return node.is_closed() || node.is_draining();
             })) {
    problems.push_back(fmt::format("every node of shard {} is draining; start another", shard));
  }
  for (const std::string& problem : list_leader_problems(shard, *status)) {
    problems.push_back(problem);
  }
  return description;
}

std::string get_gateway_state(const GatewayStatus& gateway) {
  if (!gateway.heartbeat) return gateway.error;
  if (gateway.heartbeat->log_silence_ms() > max_log_silence_ms) return "cut off from the log";
  return gateway.heartbeat->is_lagging() ? "overloaded" : "running";
}

json describe_gateways(const std::vector<GatewayStatus>& gateways, json& problems) {
  json description = json::array();
  for (const GatewayStatus& gateway : gateways) {
    const std::string state = get_gateway_state(gateway);
    description.push_back({{"address", gateway.address}, {"state", state}});
    if (gateway.heartbeat) description.back()["session_count"] = gateway.heartbeat->session_count();
    if (state != "running")
      problems.push_back(fmt::format("gateway {}: {}", gateway.address, state));
  }
  if (gateways.empty())
    problems.push_back("the console knows no gateway; start it with --gateways");
  return description;
}

json describe_history(const history::HistoryService& service, json& problems) {
  const history::ServiceStatus status = service.get_status();
  json description{{"shards", json::array()},
                   {"webhooks", json::array()},
                   {"gaps", service.get_reader().read_gaps()}};
  for (const history::ShardProgress& shard : service.get_reader().read_progress()) {
    const std::size_t index = to_number(shard.shard);
    const std::string time = history::format_time(shard.time_us);
    description["shards"].push_back({{"shard", index}, {"recorded_until", time}});
    // An idle shard has no new records, and is not behind.
    if (index >= status.shards.size()) continue;
    if (status.shards[index].applied_age >= history::max_ready_state_age ||
        ((status.is_stalled || to_number(status.shards[index].replica_index) >
                                   to_number(shard.log_index) + max_replica_lag_entry_count) &&
         shard.time_us < history::to_time_us(WallTime::clock::now() - max_history_age))) {
      problems.push_back(fmt::format("the history of shard {} ends at {}", index, time));
    }
  }
  for (const history::WebhookStatus& webhook : status.webhooks) {
    description["webhooks"].push_back({{"name", webhook.name},
                                       {"delivered_sequence", webhook.delivered_sequence},
                                       {"error", webhook.last_error}});
    if (webhook.last_error.empty()) continue;
    problems.push_back(fmt::format("webhook {}: {}", webhook.name, webhook.last_error));
  }
  return description;
}

// A `dismiss` operation has the element as its detail, so it does not cover a later failure.
json list_failed_nodes(const Backend& backend) {
  json nodes = json::array();
  const std::int64_t now_us = history::to_time_us(WallTime::clock::now());
  for (const history::KnownNode& node : backend.history.get_reader().read_failed_nodes(now_us)) {
    json failure{{"name", node.name}, {"time", history::format_time(node.time_us)}};
    if (node.state == history::KnownNode::State::left_in_gap) failure["is_in_gap"] = true;
    if (!backend.operations.has_outcome("dismiss", history::format_json(failure))) {
      nodes.push_back(failure);
    }
  }
  return nodes;
}

HttpResponse report_status(Backend& backend, const ApiRequest& /*request*/) {
  auto probe = std::async(std::launch::async, probe_gateways, backend.gateway_addresses,
                          backend.read_token_secret());
  json problems = json::array();
  json shards = json::array();
  const CityStatus statuses = backend.administrator.fetch_statuses();
  for (const std::optional<proto::Status>& status : statuses) {
    if (status && std::ranges::all_of(status->nodes(), &proto::Status::Node::is_closed)) {
      backend.city.expect_node_outage(static_cast<ShardId>(shards.size()),
                                      LogIndex{status->applied_index()});
    }
    shards.push_back(describe_shard(shards.size(), status, problems));
  }
  const json failed_nodes = list_failed_nodes(backend);
  for (const json& node : failed_nodes) {
    problems.push_back(
        fmt::format("node {} has failed{}, and has not returned", node["name"].get<std::string>(),
                    node.contains("is_in_gap") ? " or left during a gap of the history" : ""));
  }
  json operation_gaps = json::array();
  for (const OperationGap& gap : list_operation_gaps(backend)) {
    operation_gaps.push_back({{"id", gap.id}, {"action_count", gap.action_count}});
    problems.push_back(describe_gap(gap));
  }
  const json history = describe_history(backend.history, problems);
  const json gateways = describe_gateways(probe.get(), problems);
  json console{{"role", backend.operations.get_term() != 0 ? "primary" : "starting"}};
  if (const std::string primary = backend.operations.get_other_primary(); !primary.empty())
    console = {{"role", "standby"}, {"primary", primary}};
  return make_json_response({{"problems", problems},
                             {"console", console},
                             {"shards", shards},
                             {"gateways", gateways},
                             {"history", history},
                             {"failed_nodes", failed_nodes},
                             {"operation_gaps", operation_gaps}});
}

// Saves an operation that needs no request to the city.
Operation save_success(Backend& backend, const ApiRequest& request,
                       const std::string& detail = {}) {
  Operation operation = request.make_operation();
  operation.result = success_result;
  operation.detail = detail;
  return backend.operations.wait_for_result(backend.operations.insert_operation(operation),
                                            request.deadline);
}

HttpResponse dismiss_failure(Backend& backend, const ApiRequest& request) {
  const std::string name = request.arguments["node"];
  for (const json& node : list_failed_nodes(backend)) {
    if (node["name"] != name) continue;
    return make_operation_response(save_success(backend, request, history::format_json(node)));
  }
  throw ApiError(ErrorStatus::not_found, fmt::format("no failed node is named \"{}\"", name));
}

HttpResponse acknowledge_gap(Backend& backend, const ApiRequest& request) {
  const std::int64_t id = request.arguments["gap"];
  if (std::ranges::count(list_operation_gaps(backend), id, &OperationGap::id) == 0) {
    throw ApiError(ErrorStatus::not_found, fmt::format("no unacknowledged gap has the id {}", id));
  }
  return make_operation_response(save_success(backend, request));
}

// The operation is logged before it is requested, so that a crash can't hide it.
HttpResponse drain_node(Backend& backend, const ApiRequest& request) {
  std::ignore = backend.city.get_definition();  // Throws while the shards are unknown.
  const std::int64_t id = backend.operations.insert_operation(request.make_operation());
  const auto reply = backend.administrator.drain_node(request.arguments["node"]);
  if (!reply) {
    backend.operations.finish_operation(id, unknown_result,
                                        R"("a log leader or the node did not answer")");
  } else if (!reply->refusal().empty()) {
    backend.operations.finish_operation(id, get_result_name(proto::RESULT_REFUSED),
                                        history::format_json(reply->refusal()));
  } else if (!reply->node_name().empty()) {
    backend.operations.finish_operation(id, success_result);
  } else {
    backend.operations.finish_operation(id, get_result_name(proto::RESULT_UNKNOWN_TARGET),
                                        R"("no log leader has such a node")");
  }
  try {
    std::ignore = backend.operations.wait_for_result(
        id, std::min(request.deadline, Instant::clock::now() + result_save_timeout));
  } catch (const ApiError&) {
    // Another district's node drains while shard 0 is down. The log gets the entry afterwards.
    spdlog::warn("shard 0 has yet to save the drain in the staff log");
  }
  return make_operation_response(backend.operations.get_operation(id));
}

// The log omits the token.
HttpResponse issue_token(Backend& backend, const ApiRequest& request) {
  const json& arguments = request.arguments;
  const std::chrono::seconds lifetime{arguments["lifetime_s"].get<std::int64_t>()};
  const std::string token =
      sign_token({arguments["account"], WallTime::clock::now() + lifetime, arguments["privileged"]},
                 backend.read_token_secret());
  json body = save_success(backend, request);
  body["token"] = token;
  return make_json_response(body);
}

}  // namespace

std::vector<Endpoint> list_administration_endpoints() {
  using enum Endpoint::Type;
  using enum StaffRole;
  constexpr double max_lifetime_s = 3'650.0 * 86'400;
  return {
      {"status",
       query,
       viewer,
       "Show the health of shards, nodes, gateways and history",
       {},
       report_status},
      {"drain",
       operation,
       administrator,
       "Make a simulation node hand off its objects and exit",
       {make_text("node", "The node's name", 256)},
       drain_node},
      {"dismiss",
       operation,
       administrator,
       "Stop reporting a failed simulation node that will not be replaced",
       {make_text("node", "The node's name", 256)},
       dismiss_failure},
      {"acknowledge",
       operation,
       administrator,
       "Accept new idempotency keys again; a repeated request whose key was lost then applies "
       "twice",
       {make_sequence("gap", "The gap's id in the status")},
       acknowledge_gap},
      {"token",
       operation,
       administrator,
       "Issue a player token",
       {make_account_name(),
        make_integer("lifetime_s", "Seconds until it expires", 1, max_lifetime_s)
            .make_optional(86'400),
        make_boolean("privileged", "Permit the privileged actions", false)},
       issue_token},
  };
}

}  // namespace nimbara::console
