// The staff members and integrations that may use the console. Only their tokens' hashes are saved.
#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "operations/console/database.h"

namespace nimbara::console {

// From viewer on, each role has the rights of those before it.
enum class StaffRole : std::uint8_t { integration, viewer, moderator, administrator };

inline constexpr std::array staff_role_names{"integration", "viewer", "moderator", "administrator"};

[[nodiscard]] inline std::string get_role_name(StaffRole role) {
  return staff_role_names.at(static_cast<std::size_t>(role));
}
// Throws std::invalid_argument for an unknown name.
[[nodiscard]] StaffRole parse_role(std::string_view name);

// None of them shows private text, or creates goods or tokens.
inline constexpr std::array grantable_endpoints{"status", "players", "characters", "allowlist",
                                                "kick",   "ban",     "unban"};

// What an integration may use: names, or prefixes that end with '*'.
struct Scope {
  std::vector<std::string> actions;
  std::vector<std::string> events;
  std::vector<std::string> endpoints{};  // Whole names of grantable_endpoints.
  bool operator==(const Scope&) const = default;
};

// Both take the names or prefixes of one list of a Scope.
[[nodiscard]] bool is_name_covered(const std::vector<std::string>& granted_names,
                                   const std::string& requested);
[[nodiscard]] std::vector<std::string> intersect_names(const std::vector<std::string>& names,
                                                       const std::vector<std::string>& limit);

struct Member {
  // Throws ApiError for an integration whose `list` does not cover the name or prefix `requested`.
  void require_scope(std::vector<std::string> Scope::*list, const std::string& requested) const;

  std::string name;
  StaffRole role = StaffRole::integration;
  std::int64_t creation_time_us = 0;
  Scope scope;
  bool has_token = true;  // False after a restore, until reissue_token.
};

// Returns 256 random bits in hexadecimal, after a prefix that secret scanners can match.
[[nodiscard]] std::string generate_staff_token();
[[nodiscard]] std::string hash_token(std::string_view token);
// Returns whether `name` has 1 to 64 ASCII letters, digits or characters of "._-@".
[[nodiscard]] bool is_valid_member_name(std::string_view name);

// Returns the members by name.
[[nodiscard]] std::vector<Member> read_member_table(history::Database& database);

// Thread-safe. A change by another process takes effect at once.
class MemberTable {
 public:
  explicit MemberTable(const std::filesystem::path& directory)
      : database_(open_database(directory)) {}

  // Returns the new token. Throws std::invalid_argument if the name is malformed or in use,
  // or unless exactly an integration has a scope.
  [[nodiscard]] std::string add_member(const std::string& name, StaffRole role, const Scope& scope);
  // Throws std::invalid_argument if no integration has the name.
  void set_scope(const std::string& name, const Scope& scope);
  // Keeps only the part of the member's scope that `limit` covers. Returns whether it had more.
  [[nodiscard]] bool narrow_scope(const Member& member, const Scope& limit);
  // Both throw std::invalid_argument if no member has the name.
  void remove_member(const std::string& name);
  [[nodiscard]] std::string reissue_token(const std::string& name);
  void invalidate_tokens();
  [[nodiscard]] std::optional<Member> find_member(std::string_view token);
  [[nodiscard]] std::vector<Member> list_members();

 private:
  void write_scope(const std::string& name, const Scope& scope);
  void require_changed_member(const std::string& name);

  std::mutex mutex_;
  history::Database database_;
};

}  // namespace nimbara::console
