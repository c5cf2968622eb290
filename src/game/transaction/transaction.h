// The only interface through which game rules read and change the world.
#pragma once

#include <fmt/core.h>

#include <map>
#include <memory>
#include <set>

#include "authority/editor/store_editor.h"
#include "game/transaction/content.h"
#include "game/transaction/growth_guard.h"

namespace nimbara {
class ObservationTracker;
class WorldFieldMap;
}  // namespace nimbara

namespace nimbara::game {

class ObstacleMap;

// Keeps a batch below max_session_record_byte_count, above which the log would never take it.
inline constexpr std::size_t max_transaction_byte_count = std::size_t{2} << 20U;

// Thrown by a rule or a Transaction method; Transaction::attempt catches it.
struct Refusal {
  proto::ResultCode code = proto::RESULT_MALFORMED;
  std::string cause{};  // With RESULT_LIMIT_EXCEEDED: the limit, for the author of a script.
};

inline void require(bool condition, proto::ResultCode code) {
  if (!condition) throw Refusal{code};
}

template <typename... Arguments>
void require_within_limit(bool condition, fmt::format_string<Arguments...> cause,
                          Arguments&&... arguments) {
  if (condition) return;
  throw Refusal{proto::RESULT_LIMIT_EXCEEDED,
                fmt::format(cause, std::forward<Arguments>(arguments)...)};
}

// Applies each change to the store at once and records it as a proto::Operation. A change that the
// log would reject, or that GrowthGuard does not admit, throws Refusal with RESULT_LIMIT_EXCEEDED,
// and leaves the store as it was.
class Transaction {
 public:
  Transaction(ObjectStore& store, const Writer& writer, const proto::WorldDefinition& definition,
              const Content& content, std::int64_t world_time_us, ObjectId actor);

  void set_restrictions(const proto::GrowthRestrictions& restrictions) {
    growth_guard_.set_restrictions(restrictions);
  }

  // Without obstacles, nothing blocks an action's reach.
  void set_obstacles(const ObstacleMap& obstacles) { obstacles_ = &obstacles; }
  [[nodiscard]] const ObstacleMap* get_obstacles() const { return obstacles_; }

  // Without them, every world field has its default.
  void set_world_fields(const WorldFieldMap& fields) { world_fields_ = &fields; }
  [[nodiscard]] const WorldFieldMap* get_world_fields() const { return world_fields_; }

  // Without them, no forced recovery is known.
  void set_observations(const ObservationTracker& observations) { observations_ = &observations; }
  [[nodiscard]] const ObservationTracker* get_observations() const { return observations_; }

  // Sets the MembershipVersion.barrier_indexes of its changes of channel memberships.
  void set_barrier_indexes(std::span<const std::uint64_t> indexes) { barrier_indexes_ = indexes; }
  // Returns whether it should run again with barrier indexes. If it is saved without them, the
  // concurrent events of other shards raise the gap flag.
  [[nodiscard]] bool lacks_barrier_indexes() const {
    return !record_.membership_changes().empty() && barrier_indexes_.empty() &&
           definition_.districts_size() > 1;
  }

  // A rule has assigned a membership of `character`, perhaps with the value that it already had.
  void record_membership_assignment(ObjectId character) { member_ids_.insert(character); }
  [[nodiscard]] const std::set<ObjectId>& get_member_ids() const { return member_ids_; }

  struct Savepoint {
    int operation_count = 0;
    int event_count = 0;
    int world_field_count = 0;
    int membership_change_count = 0;

    bool operator==(const Savepoint&) const = default;
  };
  [[nodiscard]] Savepoint get_savepoint() const {
    return {record_.operations_size(), record_.events_size(), record_.world_fields_size(),
            record_.membership_changes_size()};
  }
  // Undoes the operations and events after `savepoint`, in time linear in all operations.
  void roll_back(Savepoint savepoint);
  // No id that has been assigned so far is assigned again after a rollback.
  void reserve_used_ids() { reserved_counter_ = get_last_counter(); }
  // New ids get higher counters than `counter`. Call it before the first operation.
  void skip_ids(std::uint32_t counter) { reserved_counter_ = counter; }
  [[nodiscard]] std::uint32_t get_last_counter() const;
  // Returns whether the transaction has assigned an id, and whether it may have assigned `id`.
  [[nodiscard]] bool has_new_ids() const {
    return editor_->get_last_counter() > writer_.last_counter;
  }
  [[nodiscard]] bool is_new_id(ObjectId id) const {
    return id > make_object_id(writer_.shard, writer_.session, writer_.last_counter) &&
           id <= make_object_id(writer_.shard, writer_.session, get_last_counter());
  }

  // Runs `rule`. If it throws Refusal, undoes the whole transaction and returns the code.
  template <typename Rule>
  [[nodiscard]] proto::ResultCode try_apply_rule(const Rule& rule) {
    try {
      rule();
      require(record_.ByteSizeLong() <= max_transaction_byte_count, proto::RESULT_LIMIT_EXCEEDED);
      return proto::RESULT_OK;
    } catch (const Refusal& refusal) {
      roll_back({});
      return refusal.code;
    }
  }

  [[nodiscard]] const ObjectStore& get_store() const { return store_; }
  [[nodiscard]] const proto::WorldDefinition& get_definition() const { return definition_; }
  [[nodiscard]] const Content& get_content() const { return content_; }
  [[nodiscard]] std::int64_t get_world_time_us() const { return world_time_us_; }
  [[nodiscard]] ObjectId get_actor_id() const { return ObjectId{record_.actor()}; }
  // Both return a copy, which later changes do not affect.
  [[nodiscard]] Object get_object(ObjectId id) const;
  [[nodiscard]] Object get_actor() const { return get_object(get_actor_id()); }
  // A script has read the root's pose, and may derive a teleport's destination from it.
  void record_pose_read(ObjectId root) { read_pose_ids_.insert(root); }
  [[nodiscard]] bool has_read_pose(ObjectId root) const { return read_pose_ids_.contains(root); }
  // A rule has assigned the root's location or route, perhaps with the value that it already had.
  void record_teleport(ObjectId root) { teleports_.try_emplace(root, record_.operations_size()); }
  [[nodiscard]] bool has_teleported(ObjectId root) const { return teleports_.contains(root); }
  void record_route_assignment(ObjectId npc) {
    routes_.try_emplace(npc, record_.operations_size());
  }
  [[nodiscard]] bool has_assigned_route(ObjectId npc) const { return routes_.contains(npc); }

  // Damage has left `target` without health. The payload of that event describes the hit.
  struct Incapacitation {
    ObjectId target{};
    int event_index = 0;
  };
  // Call it after emitting the damage event.
  void record_incapacitation(ObjectId target) {
    incapacitations_.push_back({target, record_.events_size() - 1});
  }
  [[nodiscard]] const std::vector<Incapacitation>& get_incapacitations() const {
    return incapacitations_;
  }

  // Assigns a new id to `object` and returns it. With `is_sent` it needs no room in its holder, and
  // the caller must send it.
  ObjectId create_object(proto::Object object, bool is_sent = false);
  void delete_with_contents(ObjectId id);
  // Rules call it through game/motion.h, which derives `motion_state`.
  void set_pose(ObjectId id, const Pose& pose, MotionState motion_state);
  void set_layers(ObjectId id, std::uint8_t layers);
  void set_state(ObjectId id, const proto::PublicState& state);
  void set_state(ObjectId id, const proto::ControllerState& state);
  void set_state(ObjectId id, const proto::ServerState& state);
  // Replaces state sections between which bytes have only moved, whatever GrowthGuard would admit.
  void rearrange_state(ObjectId id, proto::Operation::Update update);
  void set_state_version(ObjectId id, std::uint32_t version);
  void transfer_cash(ObjectId source, ObjectId destination, std::int64_t amount);
  void transfer_quantity(ObjectId source, ObjectId destination, std::int64_t quantity);
  // A negative amount burns.
  void mint(ObjectId id, std::int64_t balance, std::int64_t quantity);
  // With `is_exchange` the caller checks the number of objects that `destination` finally holds.
  void move_item(ObjectId item, ObjectId source, ObjectId destination, bool is_exchange = false);
  void link_objects(ObjectId first, ObjectId second);
  void unlink_objects(ObjectId first, ObjectId second);
  // Sends from the actor; `item` may be 0.
  void send_message(ObjectId target, std::int64_t amount, ObjectId item);
  // `sender` is a root that holds `items` directly.
  void send_message(ObjectId sender, ObjectId target, std::int64_t amount,
                    std::span<const ObjectId> items, const proto::MessagePayload& payload);
  void begin_key_claim(ObjectId id, const std::string& key);
  // Ends the object's oldest claim.
  void finish_key_claim(ObjectId id, bool is_granted);
  void release_key(ObjectId id);
  void emit_event(proto::Event event);
  // Returns the successor of `previous_version`, which the caller saves in the character.
  [[nodiscard]] proto::MembershipVersion record_membership_change(
      ObjectId character, const std::string& channel, bool is_member,
      const proto::MembershipVersion& previous_version);
  void consume_message(MessageId id, bool is_refused);
  // Lends the group of the actor.
  void lend_group(ObjectId borrower, ShardId borrower_shard);
  void change_login(std::uint64_t nonce, std::uint64_t ticket = 0);
  void record_result(const proto::ActionResult& result, std::uint64_t acknowledged_sequence);

  [[nodiscard]] proto::Transaction& get_record() { return record_; }
  [[nodiscard]] const proto::Transaction& get_record() const { return record_; }
  [[nodiscard]] const StoreEditor& get_editor() const { return *editor_; }

 private:
  void apply_operation(proto::Operation operation);
  void apply_admitted_operation(proto::Operation operation);
  void apply_update(ObjectId id, proto::Operation::Update update);
  [[nodiscard]] ObjectId get_next_id() const;

  ObjectStore& store_;
  Writer writer_;
  const proto::WorldDefinition& definition_;
  const Content& content_;
  const ObstacleMap* obstacles_ = nullptr;
  const ObservationTracker* observations_ = nullptr;
  const WorldFieldMap* world_fields_ = nullptr;
  std::span<const std::uint64_t> barrier_indexes_;
  std::int64_t world_time_us_;
  std::unique_ptr<StoreEditor> editor_;
  GrowthGuard growth_guard_{store_};
  std::uint32_t reserved_counter_ = 0;
  proto::Transaction record_;
  std::set<ObjectId> read_pose_ids_;
  std::set<ObjectId> member_ids_;
  // Both have the operation count after the first assignment, so that roll_back can remove it.
  std::map<ObjectId, int> teleports_;
  std::map<ObjectId, int> routes_;
  std::vector<Incapacitation> incapacitations_;
};

}  // namespace nimbara::game
