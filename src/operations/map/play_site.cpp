#include "operations/map/play_site.h"

#include <fmt/core.h>

#include <cctype>
#include <charconv>
#include <nlohmann/json.hpp>

#include "core/geometry.h"
#include "net/address.h"
#include "operations/map/assets.h"
#include "operations/map/game_page.h"
#include "protocol/codec/accounts.h"

namespace nimbara {
namespace {

constexpr std::string_view page_prefix = "/play";
constexpr std::size_t max_guest_name_byte_count = 64;

HttpResponse make_json_response(const nlohmann::json& value) {
  return {200, "application/json",
          value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

std::string find_node_name(const proto::Status& status, std::uint32_t session) {
  const auto node = std::ranges::find(status.nodes(), session, &proto::Status::Node::session);
  return node == status.nodes().end() || node->is_closed() ? "" : node->node_name();
}

// Returns "" unless the character is online and has a live owner.
std::string find_owner(const proto::Status& status, const HttpRequest& request) {
  const std::string text = get_value(request.query, "character");
  std::uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id);
  const auto& ids = status.objects().ids();
  const auto index = static_cast<int>(std::ranges::find(ids, id) - ids.begin());
  return index == ids.size() ? "" : find_node_name(status, status.objects().sessions(index));
}

HttpResponse describe_ownership(const proto::Status& status, const std::string& owner) {
  nlohmann::json partitions = nlohmann::json::array();
  for (const proto::Status::Partition& entry : status.partitions()) {
    if (entry.partition().first_instance() != 0) continue;  // It covers no part of the city.
    const proto::Rectangle& area = entry.partition().area();
    partitions.push_back({{"node", find_node_name(status, entry.partition().session())},
                          {"area",
                           {{"minX", to_meters(area.min_x())},
                            {"minY", to_meters(area.min_y())},
                            {"maxX", to_meters(area.max_x())},
                            {"maxY", to_meters(area.max_y())}}}});
  }
  return make_json_response({{"owner", owner}, {"partitions", partitions}});
}

std::string encode_query_component(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    encoded += std::isalnum(byte) != 0 ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

// Returns "?NAME=VALUE&...", or "" if `query` is empty.
std::string format_query(const HttpRequest::Values& query) {
  std::string text;
  for (const auto& [name, value] : query) {
    text += text.empty() ? '?' : '&';
    text += encode_query_component(name) + '=' + encode_query_component(value);
  }
  return text;
}

}  // namespace

bool is_demo_local(const LocalDemo& demo, const std::string& listen_address) {
  const auto is_loopback = [](const std::string& address) {
    return net::is_loopback(net::parse_address(address));
  };
  return !demo.gateway_addresses.empty() && is_loopback(listen_address) &&
         std::ranges::all_of(demo.gateway_addresses, is_loopback);
}

HttpResponse PlaySite::handle_request(const HttpRequest& request, Instant now) {
  const std::string path = request.path.substr(page_prefix.size());
  if (path.empty()) {
    return {.status_code = 308, .headers = {{"Location", "/play/" + format_query(request.query)}}};
  }
  if (request.is_post != (path == "/guest" || path == "/kill")) {
    return {.status_code = 405, .body = request.is_post ? "expected GET\n" : "expected POST\n"};
  }
  // The server has checked that an Origin is its own.
  if (request.is_post && !request.headers.contains("origin")) {
    return {.status_code = 403, .body = "the request has no Origin header\n"};
  }
  if (path == "/guest") return admit_guest(get_value(request.query, "name"));
  if (path == "/owner" || path == "/kill") {
    const std::optional<proto::Status>& status = map_site_->get_status(now);
    if (!status) return {.status_code = 503, .body = "the log has no reachable leader\n"};
    const std::string owner = find_owner(*status, request);
    return request.is_post ? kill_node(owner) : describe_ownership(*status, owner);
  }
  if (path == "/config.json") {
    return {200, "application/json",
            format_game_page_options({.gateway_addresses = demo_.gateway_addresses,
                                      .is_local_development = true,
                                      .voice_addresses = demo_.voice_addresses})};
  }
  HttpResponse response = serve_asset("play", path);
  response.headers = {{"Content-Security-Policy", std::string(game_page_security_policy)}};
  return response;
}

HttpResponse PlaySite::admit_guest(const std::string& name) const {
  const auto is_allowed = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '_' || byte == '-';
  };
  if (name.empty() || name.size() > max_guest_name_byte_count ||
      !std::ranges::all_of(name, is_allowed)) {
    return {.status_code = 400,
            .body = "name must have 1 to 64 ASCII letters, digits, underscores or hyphens\n"};
  }
  return make_json_response(
      {{"gateways", demo_.gateway_addresses},
       {"token", demo_.issue_token(std::string{guest_account_prefix} + name)}});
}

HttpResponse PlaySite::kill_node(const std::string& node_name) const {
  if (demo_.kill_node(node_name)) return make_json_response({{"node", node_name}});
  return {.status_code = 409, .body = "no node of this launcher owns the character\n"};
}

}  // namespace nimbara
