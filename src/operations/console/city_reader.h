// The saved state of the city, from the history service's copy. It is milliseconds behind the log.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "objects/object.h"
#include "operations/console/state_barrier.h"
#include "operations/history/service/service.h"

namespace nimbara::console {

struct UserCharacter {
  ObjectId id{};
  std::uint32_t number = 0;
  bool is_deleted = false;
  bool is_online = false;
};

// Which character an account's name means.
enum class CharacterChoice : std::uint8_t {
  undeleted,
  online,
  deleted,
  shown,  // For a query: an online character, or else the oldest that is not deleted.
};

// Thread-safe. A method that does not find its object throws ApiError.
class CityReader {
 public:
  explicit CityReader(const history::HistoryService& service) : service_(&service) {}

  // Returns 0 for an account that is not registered.
  [[nodiscard]] ObjectId find_account(const std::string& account,
                                      std::uint32_t character_number = 1) const;
  // Ascending by number. A district that is down has its last known state.
  [[nodiscard]] std::vector<UserCharacter> list_characters(const std::string& account) const;
  // Returns the user's oldest character, which may be deleted, for a command to the whole user.
  [[nodiscard]] ObjectId resolve_account(const std::string& account) const;
  // Returns 0 for an account that is not registered. Throws std::invalid_argument if several
  // characters match `choice`.
  [[nodiscard]] ObjectId choose_character(const std::string& account, CharacterChoice choice) const;
  // Replaces a character's copy of its user's row, which may be outdated.
  [[nodiscard]] proto::Object add_user_state(proto::Object object) const;
  // As HistoryReader::resolve_object. The object may have been deleted.
  [[nodiscard]] ObjectId resolve_object(const std::string& text,
                                        CharacterChoice choice = CharacterChoice::undeleted) const;
  [[nodiscard]] history::ObjectState get_object(
      const std::string& text, CharacterChoice choice = CharacterChoice::undeleted) const;
  // While the copy of a shard is behind, its objects are outdated, and an absent one may exist.
  void require_current_shard(ShardId shard) const;
  [[nodiscard]] proto::WorldDefinition get_definition() const;
  // By shard, with those that the console was started with.
  [[nodiscard]] std::vector<std::vector<std::string>> list_replica_addresses() const;
  // For an unreachable shard, it lists the last known ones, or none if the console has started
  // since.
  [[nodiscard]] std::vector<Object> list_online_players() const;
  // Returns the visible roots within `radius_m` of `center`.
  [[nodiscard]] std::vector<Object> list_nearby_objects(const Pose& center, double radius_m) const;
  // Returns up to `limit` objects of the type whose name is `text` in any letter case: those in its
  // first index, or without one those that a bounded scan finds.
  [[nodiscard]] std::vector<ObjectId> list_objects_of_type(const std::string& text,
                                                           std::size_t limit) const;
  // Requires that the history has caught up in every shard.
  void require_current_state() const;
  // Likewise in every reachable shard, which then depends on no unread record of another.
  void require_current_history() const;
  // Requires that the lists of objects omit no shard.
  void require_complete_state() const;
  // Requires that the leader of some shard answers, and that some shard's copy is not outdated.
  void require_reachable_city() const;
  // Waits while the shard that may have `id` is unreachable or has no node, unless every shard is
  // in that state. `probe_shard` returns whether a shard that the console can't reach serves the
  // gateways. Throws ApiError at `deadline`.
  void await_object_shard(ObjectId id, Instant deadline,
                          const std::function<bool(ShardId)>& probe_shard) const;
  // Likewise for the district of `position`.
  void await_district(Vector3 position, Instant deadline,
                      const std::function<bool(ShardId)>& probe_shard) const;
  [[nodiscard]] bool has_applied_action(ObjectId actor, std::uint64_t action_sequence) const;
  // Makes get_object wait until the state has that action, whose result the caller reports.
  void expect_action(ObjectId actor, std::uint64_t action_sequence) const;
  // Makes await_object_shard wait for `index`, at which the caller reports that `shard` has no
  // node.
  void expect_node_outage(ShardId shard, LogIndex index) const;

 private:
  // Returns nothing if any shard may be the one.
  using ShardLocator = std::function<std::optional<ShardId>(const history::CityState&)>;

  void await_shard(const ShardLocator& locate_shard, Instant deadline,
                   const std::function<bool(ShardId)>& probe_shard) const;
  // Both return the located shard, if it is in that state and another shard is not.
  [[nodiscard]] std::optional<ShardId> find_unreachable_shard(
      const ShardLocator& locate_shard) const;
  [[nodiscard]] std::optional<ShardId> find_shard_without_node(
      const ShardLocator& locate_shard) const;
  // While only shard 0 is down, no user changes, so its last known state suffices.
  void require_recent_users() const;
  [[nodiscard]] ObjectId find_key_owner(const std::string& key) const;
  [[nodiscard]] std::vector<Object> select_objects(
      const std::function<bool(const Object&)>& is_selected) const;

  const history::HistoryService* service_;
  mutable StateBarrier action_barrier_;
  mutable StateBarrier outage_barrier_;
};

// Returns "player", "vehicle", "door" and so on.
[[nodiscard]] std::string get_kind_name(std::uint32_t kind);
// Returns the id, kind, key, name, type and position.
[[nodiscard]] nlohmann::json summarize_object(const proto::Object& object);
// Also returns the money, units, custom fields and a character's status.
[[nodiscard]] nlohmann::json describe_object(const proto::Object& object);

}  // namespace nimbara::console
