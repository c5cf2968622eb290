#include "operations/console/log_administrator.h"

#include <future>
#include <thread>

#include "operations/console/api_error.h"

namespace nimbara::console {
namespace {

constexpr Duration status_timeout = 1s;
constexpr Duration status_lifetime = 200ms;
constexpr Duration node_search_timeout = 3s;
constexpr Duration request_timeout = 5s;
constexpr Duration erasure_attempt_timeout = 3s;

// Returns the first shard with a serving node of that name.
std::optional<ShardId> find_node_shard(const CityStatus& statuses, const std::string& node_name) {
  const auto is_named_node = [&](const proto::Status::Node& node) {
    return node.node_name() == node_name && !node.is_closed() && !node.is_draining();
  };
  for (std::uint32_t shard = 0; const auto& status : statuses) {
    if (status && std::ranges::any_of(status->nodes(), is_named_node)) return ShardId{shard};
    ++shard;
  }
  return std::nullopt;
}

}  // namespace

LogAdministrator::LogAdministrator(net::Credentials credentials, const CityReader& city)
    : credentials_(std::move(credentials)),
      city_(&city),
      map_site_(
          [this] {
            return merge_statuses(send_status_request(map_connection_, /*includes_objects=*/true));
          },
          [this](const proto::ToReplica& request) {
            return map_connection_.client->get_client(ShardId{}).send_request(request,
                                                                              status_timeout);
          }) {}

CityStatus LogAdministrator::send_status_request(Connection& connection,
                                                 bool includes_objects) const {
  ShardAddresses addresses = city_->list_replica_addresses();
  if (!connection.client || addresses != connection.addresses) {
    connection.addresses = std::move(addresses);
    connection.client.emplace(connection.addresses, credentials_);
  }
  proto::StatusRequest request;
  request.set_includes_objects(includes_objects);
  return connection.client->fetch_statuses(request, status_timeout);
}

CityStatus LogAdministrator::fetch_statuses() {
  const Instant request_time = Instant::clock::now();
  const std::lock_guard lock(status_connection_.mutex);
  if (request_time >= status_expiry_time_) {
    statuses_ = send_status_request(status_connection_, /*includes_objects=*/false);
    status_expiry_time_ = Instant::clock::now() + status_lifetime;
  }
  return statuses_;
}

HttpResponse LogAdministrator::fetch_map_snapshot() {
  const Instant request_time = Instant::clock::now();
  const std::lock_guard lock(map_connection_.mutex);
  HttpResponse response = map_site_.handle_request("/snapshot", request_time);
  if (response.status_code != HttpResponse().status_code) {
    throw ApiError(ErrorStatus::unavailable, "the log has no reachable leader");
  }
  return response;
}

HttpResponse LogAdministrator::fetch_relief(InstanceId instance) {
  const Instant request_time = Instant::clock::now();
  const std::lock_guard lock(map_connection_.mutex);
  HttpResponse response = map_site_.serve_relief(instance, request_time);
  if (response.status_code != HttpResponse().status_code) {
    throw ApiError(response.status_code == 404 ? ErrorStatus::not_found : ErrorStatus::unavailable,
                   response.body.substr(0, response.body.find('\n')));
  }
  return response;
}

std::optional<proto::DrainNode> LogAdministrator::drain_node(const std::string& node_name) {
  std::optional<ShardId> node_shard;
  for (const Instant deadline = Instant::clock::now() + node_search_timeout;;
       std::this_thread::sleep_for(status_lifetime)) {
    const CityStatus statuses = fetch_statuses();
    node_shard = find_node_shard(statuses, node_name);
    if (node_shard ||
        std::ranges::all_of(statuses, [](const auto& status) { return status.has_value(); }))
      break;
    if (Instant::clock::now() >= deadline) return std::nullopt;
  }
  const auto drain_in_shard = [&](const std::vector<std::string>& addresses, ShardId shard) {
    StatusClient client(addresses, credentials_, shard);
    auto reply = client.drain_node(node_name, request_timeout);
    if (reply && !reply->node_name().empty()) {
      const bool is_final =
          !reply->refusal().empty() || client.wait_for_drain_start(request_timeout);
      return is_final ? reply : std::nullopt;
    }
    return reply;
  };
  std::vector<std::future<std::optional<proto::DrainNode>>> replies;
  for (std::uint32_t shard = 0; const auto& addresses : city_->list_replica_addresses()) {
    if (const ShardId id{shard++}; node_shard.value_or(id) == id) {
      replies.push_back(std::async(std::launch::async, drain_in_shard, addresses, id));
    }
  }
  bool has_every_answer = true;
  for (auto& future : replies) {
    auto reply = future.get();
    if (reply && !reply->node_name().empty()) return reply;
    has_every_answer = has_every_answer && reply.has_value();
  }
  return has_every_answer ? std::optional(proto::DrainNode()) : std::nullopt;
}

// The leader drops a request that has waited, so each attempt needs a new client.
std::optional<proto::AccountReply> LogAdministrator::mark_erasure(const std::string& account,
                                                                  bool ends_ban, Instant deadline) {
  proto::ToReplica request;
  request.mutable_erasure_request()->set_account(account);
  request.mutable_erasure_request()->mutable_erasure()->set_ends_ban(ends_ban);
  do {
    StatusClient client(city_->list_replica_addresses().at(0), credentials_, ShardId{});
    const auto reply = client.send_request(request, erasure_attempt_timeout);
    if (reply && reply->has_account_reply()) return reply->account_reply();
  } while (Instant::clock::now() < deadline);
  return std::nullopt;
}

}  // namespace nimbara::console
