// A log leader and a simulation node in one process, with only what a gateway can observe. Objects
// move at their velocity, and every action succeeds without an effect.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "log_client/feed_mirror.h"
#include "placement/controller.h"
#include "protocol/game.pb.h"

namespace nimbara {

inline constexpr Duration fake_slot_duration = 50ms;

[[nodiscard]] Pose make_pose(double x_m, double y_m, double east_speed_mps = 0,
                             double north_speed_mps = 0);

// A group on its way to another shard.
struct FakeTransit {
  ShardId destination{};
  std::vector<Object> objects;
  ShardId source{};
  std::uint64_t sequence = 0;
};

class FakeLog final : public Process, private placement::CityModel {
 public:
  explicit FakeLog(Environment& environment);

  ObjectId add_object(proto::Kind kind, const Pose& pose);
  ObjectId add_item(ObjectId holder, const std::string& name);
  ObjectId add_account(const std::string& account, const Pose& pose);
  // These are saved with the next step.
  void edit_object(ObjectId id, const std::function<void(Object&, proto::ObjectData&)>& edit);
  void link_objects(ObjectId first, ObjectId second);
  void remove_tombstone(ObjectId id) {
    tombstones_.erase(id);
    outbox_.erase(id);
  }
  void delete_object(ObjectId id) { objects_.erase(id); }
  // Both are saved at once. `root` has no links but to the other roots of its group.
  [[nodiscard]] FakeTransit seal_group(ObjectId root, ShardId destination,
                                       proto::FeedUpdate update = {});
  void import_group(const FakeTransit& transit);
  // Until then, snapshots include the sealed group.
  void release_group(const FakeTransit& transit);
  // Moves the group `ids` and seals it, in one record.
  FakeTransit teleport_group(const std::vector<ObjectId>& ids, const Pose& pose,
                             ShardId destination);
  // Adds the changes since the previous update, without a step.
  void broadcast_update(const proto::FeedUpdate& update);
  // Sends it to every gateway with the next version, and stops the placement controller.
  void send_table(proto::PlacementTable table);
  void broadcast_message(const proto::FromReplica& message);
  // Reports a new term, as a new leader would; subscriptions end.
  void start_term();
  // Like start_term, after a forced recovery that has kept the records up to `surviving_index`.
  // The objects and the index stay as they are.
  void start_recovered_term(LogIndex surviving_index);

  [[nodiscard]] const std::map<ObjectId, Object>& get_objects() const { return objects_; }
  [[nodiscard]] LogIndex get_index() const { return LogIndex{slot_ + extra_index_}; }
  [[nodiscard]] std::size_t get_connection_count() const { return subscribers_.size(); }
  [[nodiscard]] std::size_t count_cell_topics() const;
  [[nodiscard]] const Object& get_object(ObjectId id) const { return objects_.at(id); }

  void handle_connect(ConnectionId /*connection*/, const PeerIdentity& /*peer*/) override {}
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  void handle_disconnect(ConnectionId connection) override { subscribers_.erase(connection); }
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  proto::WorldDefinition definition;
  std::uint64_t tick_lead = 0;  // The lead of each step's tick over its slot.
  bool drops_inputs = false;
  std::map<proto::ToReplica::TypeCase, std::size_t> message_counts;
  bool sends_move_deadlines = false;
  std::vector<proto::Input> received_inputs;
  std::size_t locate_request_count = 0;
  std::size_t holder_search_count = 0;
  // Returns the shards that answer a HolderSearch, including this one.
  std::function<std::vector<const FakeLog*>()> list_running_shards;
  std::function<void(Tick)> on_step;  // Runs after each step.

 private:
  enum class Access : std::uint8_t { none, cell, holder };
  struct Subscriber {
    std::uint64_t request = 0;  // 0 before the first Subscribe of the term.
    std::set<Topic> topics;
    std::vector<Access> accesses;  // By object id, at the latest update.
  };

  // The city has no ranges unless a test sends them.
  [[nodiscard]] bool has_districts() const override { return false; }
  [[nodiscard]] std::size_t count_characters() override { return 0; }
  [[nodiscard]] const placement::LoadMap* predict_loads() override { return &predicted_loads_; }
  void handle_gateway_report(ConnectionId connection, const std::string& bytes);

  ObjectId insert_object(Object object);
  void send_status(ConnectionId connection);
  void handle_subscribe(ConnectionId connection, const proto::Subscribe& subscribe);
  void handle_locate_request(ConnectionId connection, ObjectId id);
  void handle_holder_search(ConnectionId connection, const proto::HolderSearch& search);
  void apply_input(const proto::Input& input);
  void step_objects();
  void send_update(ConnectionId connection, proto::FeedUpdate update);

  Environment& environment_;
  std::map<ObjectId, Object> objects_;
  std::map<ObjectId, proto::Departure> tombstones_;
  std::map<ObjectId, Object> outbox_;  // The sealed roots, with their last epoch in this shard.
  proto::ImportedGroups imported_groups_;
  std::uint64_t last_sealed_group_ = 0;
  std::map<std::string, ObjectId> accounts_;
  std::map<ConnectionId, Subscriber> subscribers_;
  std::vector<proto::Input> pending_inputs_;
  std::vector<std::function<void()>> pending_edits_;
  std::set<ObjectId> edited_ids_;        // By the current step.
  HashMap<ObjectId, MovementRow> rows_;  // The rows of the current step.
  std::uint64_t last_id_ = 0;
  std::uint64_t term_ = 1;
  google::protobuf::RepeatedPtrField<proto::LogLineage::Recovery> recoveries_;
  std::uint64_t slot_ = 1'000;     // Also the tick.
  std::uint64_t extra_index_ = 0;  // The log index is slot_ plus the number of seals and imports.
  Instant step_time_;
  placement::LoadMap predicted_loads_;
  std::optional<placement::Controller> placement_;  // Starts with the first report of a term.
  std::uint64_t sent_table_version_ = 0;
};

}  // namespace nimbara
