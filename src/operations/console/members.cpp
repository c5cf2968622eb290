#include "operations/console/members.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "net/openssl.h"
#include "operations/console/api_error.h"
#include "operations/history/database/queries.h"
#include "operations/history/database/time_text.h"

namespace nimbara::console {
namespace {

constexpr std::size_t max_member_name_byte_count = 64;

// A member without a token has its name in token_hash, as text, which equals no blob.
constexpr std::string_view select_members =
    "SELECT name, role, time_us, actions, events, typeof(token_hash) = 'blob', endpoints FROM "
    "members";

std::vector<Member> read_members(history::Statement& rows) {
  std::vector<Member> members;
  while (rows.step()) {
    members.push_back(
        {rows.get_bytes(0),
         parse_role(rows.get_bytes(1)),
         rows.get_integer(2),
         {nlohmann::json::parse(rows.get_bytes(3)), nlohmann::json::parse(rows.get_bytes(4)),
          nlohmann::json::parse(rows.get_bytes(6))},
         rows.get_integer<bool>(5)});
  }
  return members;
}

void check_scope(StaffRole role, const Scope& scope) {
  if ((role == StaffRole::integration) == (scope == Scope())) {
    throw std::invalid_argument(
        role == StaffRole::integration
            ? "an integration needs --actions, --events or --endpoints"
            : "--actions, --events and --endpoints are only for the role integration");
  }
  for (const std::string& name : scope.endpoints) {
    if (std::ranges::count(grantable_endpoints, name) > 0) continue;
    throw std::invalid_argument(fmt::format("--endpoints has \"{}\"; expected names among {}", name,
                                            fmt::join(grantable_endpoints, ", ")));
  }
  if (scope.events.size() > history::max_feed_name_count) {
    throw std::invalid_argument(fmt::format("--events has {} names; the limit is {}",
                                            scope.events.size(), history::max_feed_name_count));
  }
}

}  // namespace

bool is_name_covered(const std::vector<std::string>& granted_names, const std::string& requested) {
  return std::ranges::any_of(granted_names, [&](std::string_view granted) {
    return granted.ends_with('*') ? requested.starts_with(granted.substr(0, granted.size() - 1))
                                  : requested == granted;
  });
}

// Two names or prefixes overlap only if one covers the other.
std::vector<std::string> intersect_names(const std::vector<std::string>& names,
                                         const std::vector<std::string>& limit) {
  std::vector<std::string> intersection;
  for (const std::string& name : names) {
    if (is_name_covered(limit, name)) {
      intersection.push_back(name);
    } else {
      std::ranges::copy_if(limit, std::back_inserter(intersection), [&](const std::string& other) {
        return is_name_covered({name}, other);
      });
    }
  }
  return intersection;
}

void Member::require_scope(std::vector<std::string> Scope::*list,
                           const std::string& requested) const {
  if (role != StaffRole::integration || is_name_covered(scope.*list, requested)) return;
  throw ApiError(
      ErrorStatus::forbidden,
      fmt::format("\"{}\" is not among the {} of {}, [{}]; `nimbara staff scope` changes them",
                  requested,
                  list == &Scope::actions  ? "actions"
                  : list == &Scope::events ? "events"
                                           : "endpoints",
                  name, fmt::join(scope.*list, ", ")));
}

StaffRole parse_role(std::string_view name) {
  const auto* role = std::ranges::find(staff_role_names, name);
  if (role == staff_role_names.end()) {
    throw std::invalid_argument(
        fmt::format("role is \"{}\"; expected one of {}", name, fmt::join(staff_role_names, ", ")));
  }
  return static_cast<StaffRole>(role - staff_role_names.begin());
}

std::string generate_staff_token() { return "nimbara_staff_" + net::draw_random_hex(32); }

// Tokens are random, so they need neither a salt nor a slow hash.
std::string hash_token(std::string_view token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), hash.data());
  return {hash.begin(), hash.end()};
}

bool is_valid_member_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           std::string_view("._-@").find(character) != std::string_view::npos;
  };
  return !name.empty() && name.size() <= max_member_name_byte_count &&
         std::ranges::all_of(name, is_allowed);
}

std::vector<Member> read_member_table(history::Database& database) {
  return read_members(database.prepare(fmt::format("{} ORDER BY name", select_members)).bind());
}

std::string MemberTable::add_member(const std::string& name, StaffRole role, const Scope& scope) {
  check_scope(role, scope);
  if (!is_valid_member_name(name)) {
    throw std::invalid_argument(
        fmt::format("the name must have 1 to {} ASCII letters, digits or characters of \"._-@\"",
                    max_member_name_byte_count));
  }
  std::string token = generate_staff_token();
  const std::lock_guard lock(mutex_);
  database_
      .prepare("INSERT INTO members VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT (name) DO NOTHING")
      .run(name, get_role_name(role), history::Blob{hash_token(token)},
           history::to_time_us(WallTime::clock::now()), history::format_json(scope.actions),
           history::format_json(scope.events), history::format_json(scope.endpoints));
  if (database_.query_integer("SELECT changes()") == 0) {
    throw std::invalid_argument(
        fmt::format("a member is named \"{}\"; `nimbara staff reissue` replaces its token", name));
  }
  return token;
}

void MemberTable::set_scope(const std::string& name, const Scope& scope) {
  check_scope(StaffRole::integration, scope);
  write_scope(name, scope);
}

bool MemberTable::narrow_scope(const Member& member, const Scope& limit) {
  const Scope scope{intersect_names(member.scope.actions, limit.actions),
                    intersect_names(member.scope.events, limit.events),
                    intersect_names(member.scope.endpoints, limit.endpoints)};
  if (scope == member.scope) return false;
  write_scope(member.name, scope);
  return true;
}

void MemberTable::write_scope(const std::string& name, const Scope& scope) {
  const std::lock_guard lock(mutex_);
  database_
      .prepare(
          "UPDATE members SET actions = ?, events = ?, endpoints = ? WHERE name = ? AND role = "
          "'integration'")
      .run(history::format_json(scope.actions), history::format_json(scope.events),
           history::format_json(scope.endpoints), name);
  if (database_.query_integer("SELECT changes()") == 0) {
    throw std::invalid_argument(fmt::format("no integration is named \"{}\"", name));
  }
}

void MemberTable::remove_member(const std::string& name) {
  const std::lock_guard lock(mutex_);
  database_.prepare("DELETE FROM members WHERE name = ?").run(name);
  require_changed_member(name);
}

std::string MemberTable::reissue_token(const std::string& name) {
  std::string token = generate_staff_token();
  const std::lock_guard lock(mutex_);
  database_.prepare("UPDATE members SET token_hash = ? WHERE name = ?")
      .run(history::Blob{hash_token(token)}, name);
  require_changed_member(name);
  return token;
}

void MemberTable::invalidate_tokens() {
  const std::lock_guard lock(mutex_);
  database_.execute("UPDATE members SET token_hash = name");
}

void MemberTable::require_changed_member(const std::string& name) {
  if (database_.query_integer("SELECT changes()") == 0) {
    throw std::invalid_argument(fmt::format("no member is named \"{}\"", name));
  }
}

std::optional<Member> MemberTable::find_member(std::string_view token) {
  const std::string hash = hash_token(token);
  const std::lock_guard lock(mutex_);
  const std::vector<Member> members =
      read_members(database_.prepare(fmt::format("{} WHERE token_hash = ?", select_members))
                       .bind(history::Blob{hash}));
  return members.empty() ? std::nullopt : std::optional(members.front());
}

std::vector<Member> MemberTable::list_members() {
  const std::lock_guard lock(mutex_);
  return read_member_table(database_);
}

}  // namespace nimbara::console
