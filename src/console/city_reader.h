// The saved state of the city, from the history service's copy. It is milliseconds behind the log.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "authority/object.h"
#include "history/service.h"

namespace nimbara::console {

// Thread-safe. A method that does not find its object throws ApiError.
class CityReader {
 public:
  explicit CityReader(const history::HistoryService& service) : service_(&service) {}

  // Returns 0 for an account that is not registered.
  [[nodiscard]] ObjectId find_account(const std::string& account) const;
  [[nodiscard]] ObjectId resolve_account(const std::string& account) const;
  // As HistoryReader::resolve_object. The object may have been deleted.
  [[nodiscard]] ObjectId resolve_object(const std::string& text) const;
  [[nodiscard]] history::ObjectState get_object(const std::string& text) const;
  [[nodiscard]] proto::WorldDefinition get_definition() const;
  // By shard, with former members.
  [[nodiscard]] std::vector<std::vector<std::string>> list_replica_addresses() const;
  // Of an unreachable shard, it lists the last known ones.
  [[nodiscard]] std::vector<Object> list_online_players() const;
  // Returns the visible roots within `radius_m` of `center`.
  [[nodiscard]] std::vector<Object> list_nearby_objects(const Pose& center, double radius_m) const;
  // Requires that the history has caught up in every shard.
  void require_current_state() const;
  // Requires that the leader of some shard answers.
  void require_reachable_city() const;
  // Waits while the shard that may have `id` is unreachable and another shard is reachable. Throws
  // ApiError at `deadline`.
  void await_object_shard(ObjectId id, Instant deadline) const;

 private:
  // While the copy of a shard is behind, its objects are outdated, and an absent one may exist.
  void require_current_shard(ShardId shard) const;
  [[nodiscard]] ObjectId find_key_owner(const std::string& key) const;
  [[nodiscard]] std::vector<Object> select_objects(
      const std::function<bool(const Object&)>& is_selected) const;

  const history::HistoryService* service_;
};

// Returns "player", "vehicle", "door" and so on.
[[nodiscard]] std::string get_kind_name(std::uint32_t kind);
// Returns the id, kind, key, name, type and position.
[[nodiscard]] nlohmann::json summarize_object(const proto::Object& object);
// Also returns the money, units, custom fields and a character's status.
[[nodiscard]] nlohmann::json describe_object(const proto::Object& object);

}  // namespace nimbara::console
