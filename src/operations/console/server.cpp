#include "operations/console/server.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>

#include "operations/console/api_client.h"
#include "operations/console/api_error.h"
#include "operations/console/endpoint.h"
#include "operations/console/eraser.h"
#include "operations/console/outcome_reader.h"
#include "operations/console/replicator.h"
#include "operations/console/request_limiter.h"
#include "operations/launcher/token_secret_check.h"
#include "operations/map/assets.h"

namespace nimbara::console {
namespace {

using nlohmann::json;

constexpr std::string_view api_prefix = "/api/";
constexpr std::size_t worker_count = 4 * max_concurrent_request_count;
constexpr Duration request_timeout = 10s;
constexpr Duration member_load_timeout = 3s;
constexpr Duration list_retry_delay = 10s;
constexpr std::size_t max_idempotency_key_byte_count = 256;

const Endpoint& find_endpoint(const HttpRequest& request, const Member& member) {
  const std::string name = request.path.substr(api_prefix.size());
  const auto endpoint = std::ranges::find(get_endpoints(), name, &Endpoint::name);
  if (endpoint == get_endpoints().end()) {
    throw ApiError(ErrorStatus::not_found, "no such endpoint; /api/session lists them");
  }
  if (endpoint->is_post() != request.is_post) {
    throw ApiError(ErrorStatus::wrong_method, request.is_post ? "expected GET" : "expected POST");
  }
  if (std::ranges::count(grantable_endpoints, name) > 0)
    member.require_scope(&Scope::endpoints, name);
  if (!endpoint->is_allowed(member)) {
    throw ApiError(ErrorStatus::forbidden, fmt::format("{} needs the role {}; {} has the role {}",
                                                       name, get_role_name(endpoint->minimum_role),
                                                       member.name, get_role_name(member.role)));
  }
  return *endpoint;
}

json read_arguments(const HttpRequest& request, const Endpoint& endpoint) {
  if (request.is_post && !request.query.empty()) {
    throw std::invalid_argument("a POST takes its arguments as JSON in the body, not in the query");
  }
  json arguments = request.is_post ? parse_json(request.body, "the body") : json::object();
  for (const auto& [name, text] : request.query) {
    arguments[name] = parse_argument(get_parameter(endpoint.parameters, name), text);
  }
  return check_arguments(endpoint.parameters, arguments);
}

std::optional<std::string> read_idempotency_key(const HttpRequest& request,
                                                const Endpoint& endpoint) {
  const auto key = request.headers.find("idempotency-key");
  if (key == request.headers.end() || endpoint.type != Endpoint::Type::action) return std::nullopt;
  if (key->second.empty() || key->second.size() > max_idempotency_key_byte_count) {
    throw std::invalid_argument(
        fmt::format("Idempotency-Key must have 1 to {} bytes", max_idempotency_key_byte_count));
  }
  return key->second;
}

HttpResponse make_error_response(unsigned status_code, const std::exception& error) {
  HttpResponse response = make_json_response({{"error", error.what()}}, status_code);
  if (status_code == 401) response.headers = {{"WWW-Authenticate", "Bearer"}};
  if (status_code == 429 || status_code == 503) response.headers = {{"Retry-After", "1"}};
  return response;
}

// Call it before the read, so that a shard that catches up meanwhile is still named.
json describe_outdated_shards(const history::ServiceStatus& status) {
  json shards = json::array();
  for (std::size_t shard = 0; shard < status.shards.size(); ++shard) {
    const Duration age = status.shards[shard].applied_age;
    if (age >= history::max_state_age) shards.push_back({{"shard", shard}, {"age_s", age / 1s}});
  }
  return shards;
}

HttpResponse add_outdated_shards(HttpResponse response, const json& shards) {
  if (shards.empty() || response.content_type != "application/json") return response;
  json body = json::parse(response.body);
  body["outdated_shards"] = shards;
  response.body = make_json_response(body).body;
  return response;
}

}  // namespace

class Server::Implementation {
 public:
  Implementation(const ServerOptions& options, const history::HistoryService& history)
      : directory_(options.directory),
        members_(directory_),
        operations_(directory_, /*has_replicator=*/true),
        city_(history),
        administrator_(options.credentials, city_),
        sender_(options.gateway_addresses, options.read_token_secret, operations_),
        backend_{history,
                 city_,
                 administrator_,
                 operations_,
                 sender_,
                 options.read_token_secret,
                 options.gateway_addresses},
        erasure_list_(history::get_erasure_file(directory_.parent_path()), history, operations_),
        announcer_(options.credentials, options.read_token_secret,
                   [this] { return city_.list_replica_addresses().at(0); }),
        server_(options.listen_address,
                [this](const HttpRequest& request) { return route_request(request); },
                {.accepts_any_host = true,
                 .worker_count = worker_count,
                 .certificate = options.certificate}),
        url_(fmt::format("{}://{}/", options.certificate.chain_file.empty() ? "http" : "https",
                         server_.get_address())),
        chain_file_(options.certificate.chain_file),
        replicator_(directory_, url_, options.credentials, history, operations_) {
    publish_local_access();
  }

  ~Implementation() {
    std::error_code ignored_error;
    std::filesystem::remove(get_local_access_file(directory_), ignored_error);
    operations_.stop_waiting();
    try {
      webhooks_.save_cursors();
    } catch (const std::runtime_error& error) {
      spdlog::warn("the webhooks' last cursors are not saved: {}", error.what());
    }
  }

 private:
  friend class Server;

  void publish_local_access() const {
    save_local_access(directory_, {url_, local_token_, chain_file_});
  }

  [[nodiscard]] HttpResponse route_request(const HttpRequest& request) {
    constexpr std::string_view map_prefix = "/map/";
    if (request.path.starts_with(api_prefix)) return serve_api(request);
    if (request.is_post) return {.status_code = 405, .body = "expected GET\n"};
    if (!request.path.starts_with(map_prefix)) return serve_asset("console", request.path);
    return serve_asset("map", request.path.substr(map_prefix.size() - 1));
  }

  [[nodiscard]] HttpResponse serve_api(const HttpRequest& request) {
    try {
      const Instant deadline = Instant::clock::now() + request_timeout;
      const Member member = authenticate_request(request);
      const auto admission = limiter_.admit_request(member.name, Instant::clock::now());
      const Endpoint& endpoint = find_endpoint(request, member);
      const json outdated_shards =
          request.is_post ? json() : describe_outdated_shards(backend_.history.get_status());
      const ApiRequest checked{member, endpoint.name, read_arguments(request, endpoint),
                               read_idempotency_key(request, endpoint), deadline};
      return request.is_post
                 ? run_operation(endpoint, checked)
                 : add_outdated_shards(endpoint.handle_request(backend_, checked), outdated_shards);
    } catch (const ApiError& error) {
      return make_error_response(error.get_status_code(), error);
    } catch (const std::invalid_argument& error) {
      return make_error_response(400, error);
    } catch (const std::exception& error) {
      spdlog::error("an API request failed: {}", error.what());
      return make_error_response(500, error);
    }
  }

  // After a term, the ids of its unsaved operations belong to those of another console.
  [[nodiscard]] HttpResponse run_operation(const Endpoint& endpoint, const ApiRequest& request) {
    const std::uint64_t term = operations_.await_term(request.deadline);
    try {
      HttpResponse response = endpoint.handle_request(backend_, request);
      if (operations_.get_term() == term) return response;
    } catch (const std::exception&) {
      if (operations_.get_term() == term) throw;
    }
    throw ApiError(ErrorStatus::unknown_outcome,
                   "another console has taken over during the request; repeat it there");
  }

  void poll() {
    replicator_.check_running();
    sender_.check_running();
    if (const std::uint64_t term = operations_.get_term(); std::exchange(term_, term) != term) {
      outcomes_ = OutcomeReader(backend_.history, operations_);
      next_list_time_ = {};
    }
    if (Instant::clock::now() >= next_list_time_) synchronize_erasure_list();
    webhooks_.poll(term_, Instant::clock::now());
    if (term_ != 0) outcomes_.finish_commands();
  }

  void synchronize_erasure_list() try {
    erasure_list_.synchronize_list();
  } catch (const std::runtime_error& error) {
    spdlog::error("the erasure list and the log's copy differ: {}", error.what());
    next_list_time_ = Instant::clock::now() + list_retry_delay;
  }

  // The local token is followed by a dot and the name of the operating system's user.
  [[nodiscard]] Member authenticate_request(const HttpRequest& request) {
    constexpr std::string_view scheme = "Bearer ";
    const std::string header = get_value(request.headers, "authorization");
    if (!boost::istarts_with(header, scheme)) {
      throw ApiError(ErrorStatus::unauthenticated, "expected Authorization: Bearer TOKEN");
    }
    const std::string token = header.substr(scheme.size());
    if (std::optional<Member> member = members_.find_member(token)) return std::move(*member);
    const std::size_t dot = token.find('.');
    if (dot != std::string::npos && hash_token(token.substr(0, dot)) == hash_token(local_token_) &&
        is_valid_member_name(token.substr(dot + 1))) {
      return {"local:" + token.substr(dot + 1), StaffRole::administrator};
    }
    // While the log is down, a database that has had the log's members decides.
    if (!operations_.await_role(Instant::clock::now() + member_load_timeout)) {
      bool has_loaded_members = false;
      operations_.read_database([&](history::Database& database) {
        has_loaded_members = !read_version(database).lineage.empty();
      });
      if (!has_loaded_members || backend_.history.get_status().shards.at(0).is_reachable)
        throw ApiError(ErrorStatus::unavailable, "the console is starting, and may lack the token");
    }
    if (std::optional<Member> member = members_.find_member(token)) return std::move(*member);
    throw ApiError(ErrorStatus::unauthenticated, "the token is unknown or revoked");
  }

  std::filesystem::path directory_;
  std::string local_token_ = generate_staff_token();
  MemberTable members_;
  OperationLog operations_;
  CityReader city_;
  LogAdministrator administrator_;
  ActionSender sender_;
  Backend backend_;
  ErasureMirror erasure_list_;
  Instant next_list_time_;
  std::uint64_t term_ = 0;  // As of the last poll.
  OutcomeReader outcomes_{backend_.history, operations_};
  WebhookSupervisor webhooks_{backend_.history, operations_};
  Eraser eraser_{backend_.history, city_, operations_, sender_, erasure_list_};
  TokenSecretAnnouncer announcer_;
  RequestLimiter limiter_;
  HttpServer server_;
  std::string url_;
  std::filesystem::path chain_file_;
  Replicator replicator_;
};

Server::Server(const ServerOptions& options, const history::HistoryService& history)
    : implementation_(std::make_unique<Implementation>(options, history)) {}

Server::~Server() = default;

std::string Server::get_url() const { return implementation_->url_; }

bool Server::is_primary() const { return implementation_->operations_.get_term() != 0; }

void Server::reload_certificate() {
  if (implementation_->server_.reload_certificate()) implementation_->publish_local_access();
}

std::optional<std::chrono::sys_seconds> Server::get_certificate_expiry_time() const {
  return implementation_->server_.get_certificate_expiry_time();
}

void Server::poll() { implementation_->poll(); }

}  // namespace nimbara::console
