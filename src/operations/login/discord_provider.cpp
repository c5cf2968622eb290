// Discord. A login reads the user's roles with its own access token, which is then dropped. Later
// checks read the server's member list with the bot's token, at 1,000 members per request.
#include <fmt/core.h>

#include <charconv>

#include "operations/login/background_work.h"
#include "operations/login/login_error.h"
#include "operations/login/provider.h"

namespace nimbara::login {
namespace {

constexpr std::size_t member_page_size = 1'000;
constexpr std::size_t max_member_page_byte_count = std::size_t{4} << 20U;
constexpr std::size_t max_member_page_count = 500;

std::uint64_t read_user_id(const nlohmann::json& user) {
  const std::string text = get_json_text(user, "id");
  std::uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id);
  if (id != 0 && std::to_string(id) == text) return id;
  throw LoginError(LoginError::Status::invalid_response, "a user of Discord has no valid id");
}

class DiscordProvider final : public Provider {
 public:
  using Provider::Provider;

  // With prompt=none, Discord asks only a user who has not authorized these scopes yet.
  std::string make_authorization_url(const LoginAttempt& attempt) override {
    FormFields fields = make_authorization_fields(
        attempt, get_settings().guild_id.empty() ? "identify" : "identify guilds.members.read");
    fields.emplace_back("prompt", "none");
    return append_query(get_settings().url + "/oauth2/authorize", fields);
  }

  Identity exchange_code(const std::string& code, const LoginAttempt& attempt) override {
    const nlohmann::json tokens =
        redeem_code(make_request("/oauth2/token", ""), code, attempt, /*uses_basic_scheme=*/true);
    const std::string authorization = "Bearer " + get_json_text(tokens, "access_token");
    const ProviderResponse user = send_provider_request(make_request("/users/@me", authorization));
    user.require_success();
    Identity identity{std::to_string(read_user_id(user.body)),
                      get_json_text(user.body, "global_name"),
                      {RoleNames(), WallTime::clock::now()}};
    if (identity.name.empty()) identity.name = get_json_text(user.body, "username");
    if (get_settings().guild_id.empty()) return identity;
    const ProviderResponse member = send_provider_request(make_request(
        fmt::format("/users/@me/guilds/{}/member", get_settings().guild_id), authorization));
    if (member.status_code == 404) {
      identity.observation.roles.reset();
    } else {
      member.require_success();
      identity.observation.roles = read_roles(member.body);
    }
    return identity;
  }

  void check_roles(const std::vector<std::string>& /*online_subjects*/,
                   const std::stop_token& stop_token) override {
    const WallTime start_time = WallTime::clock::now();
    std::uint64_t last_id = 0;
    for (std::size_t page_count = 0; page_count < max_member_page_count;) {
      if (!sleep_unless_stopped(stop_token, next_page_time_ - Instant::clock::now())) return;
      ProviderRequest request =
          make_request(fmt::format("/guilds/{}/members?limit={}&after={}", get_settings().guild_id,
                                   member_page_size, last_id),
                       "Bot " + get_settings().bot_token);
      request.max_body_byte_count = max_member_page_byte_count;
      const WallTime request_time = WallTime::clock::now();
      const ProviderResponse page = send_provider_request(request);
      next_page_time_ = Instant::clock::now() + page.get_retry_delay();
      if (page.status_code == 429) continue;
      page.require_success(nlohmann::json::value_t::array);
      last_id = merge_members(page.body, last_id, request_time);
      if (page.body.size() < member_page_size)
        return get_role_table().finish_complete_list(start_time, WallTime::clock::now());
      ++page_count;
    }
    throw LoginError(LoginError::Status::invalid_response,
                     fmt::format("the Discord server has at least {} members, which is the limit",
                                 max_member_page_count * member_page_size));
  }

 private:
  [[nodiscard]] ProviderRequest make_request(const std::string& path,
                                             const std::string& authorization) const {
    return {
        .url = get_settings().url + "/api/v10" + path,
        .authorization = authorization,
        .user_agent = fmt::format("DiscordBot ({}, {})", get_configuration().url, NIMBARA_VERSION)};
  }

  // The list omits the role @everyone, whose id is the server's.
  [[nodiscard]] RoleNames read_roles(const nlohmann::json& member) const {
    const auto ids = member.find("roles");
    if (ids == member.end() || !ids->is_array())
      throw LoginError(LoginError::Status::invalid_response, "a member has no array `roles`");
    RoleNames names = get_settings().find_role_names(*ids);
    names.merge(get_settings().find_role_names(get_settings().guild_id));
    return names;
  }

  // Returns the highest id.
  std::uint64_t merge_members(const nlohmann::json& members, std::uint64_t after_id,
                              WallTime request_time) {
    // The bot is a member, so an empty list is an error, and must not end every session.
    if ((members.empty() && after_id == 0) || members.size() > member_page_size) {
      throw LoginError(LoginError::Status::invalid_response,
                       fmt::format("a page of the member list has {} entries", members.size()));
    }
    std::uint64_t last_id = after_id;
    for (const nlohmann::json& member : members) {
      const std::uint64_t id = read_user_id(member.contains("user") ? member["user"] : member);
      if (id <= after_id)
        throw LoginError(LoginError::Status::invalid_response, "the member list repeats a page");
      last_id = std::max(last_id, id);
      get_role_table().merge_observation(std::to_string(id), {read_roles(member), request_time},
                                         WallTime::clock::now());
    }
    return last_id;
  }

  Instant next_page_time_ = Instant::clock::now();  // Only check_roles uses it.
};

}  // namespace

std::unique_ptr<Provider> make_discord_provider(const Configuration& configuration,
                                                const ProviderSettings& settings) {
  return std::make_unique<DiscordProvider>(configuration, settings);
}

}  // namespace nimbara::login
