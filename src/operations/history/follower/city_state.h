// A reader's copy of the state of every shard.
#pragma once

#include <deque>
#include <set>

#include "authority/apply/authority.h"

namespace nimbara::history {

// The actor of a staff command, and its action sequence.
using CommandId = std::pair<ObjectId, std::uint64_t>;

class CityState {
 public:
  struct Shard {
    Authority authority;
    std::uint64_t log_id = 0;  // 0 until the first element.

    [[nodiscard]] LogIndex get_index() const { return authority.get_metadata().index; }
    // `bytes` is a serialized state. Throws std::runtime_error if it is invalid.
    void install_state(LogIndex index, std::string_view bytes);
    [[nodiscard]] std::string serialize() const;
  };

  // Adds empty shards up to `id`. References stay valid.
  [[nodiscard]] Shard& get_shard(ShardId id);
  [[nodiscard]] const std::deque<Shard>& get_shards() const { return shards_; }
  // Returns shard 0's definition, or null before its first element.
  [[nodiscard]] const proto::WorldDefinition* find_definition() const;

  // Returns the shard whose store has the object. If the state is no consistent cut, and several
  // have it, that is the one with a root's highest epoch, or with the latest world time.
  [[nodiscard]] std::optional<ShardId> locate_object(ObjectId id) const;
  // Returns the groups that are sealed and not yet imported, so that no store has their objects.
  [[nodiscard]] std::vector<const proto::SealedGroup*> list_groups_in_transit() const;
  // For a state that is no consistent cut: call it before `shard` applies `record`. The next two
  // methods have its results.
  void track_transfers(ShardId shard, const proto::Record& record);
  // Returns the groups that their source has released, and whose import this state lacks.
  [[nodiscard]] std::vector<const proto::SealedGroup*> list_released_groups() const;
  // Returns whether `sealed_root` has left its group's destination, by a seal that this state
  // lacks.
  [[nodiscard]] bool has_later_import(const proto::Object& sealed_root) const;
  // Visits each message that awaits its target once, also between two shards.
  void visit_messages(const std::function<void(const proto::Message&)>& visit) const;
  // Returns the staff commands that are accepted and have no outcome yet.
  [[nodiscard]] std::set<CommandId> list_running_commands() const;
  // Returns 0 for an unknown character.
  [[nodiscard]] std::uint64_t get_last_action_sequence(ObjectId character) const;

  // Returns whether the other shards have applied what `record` of `shard` depends on: the seals of
  // an Import, the imports of a Release, or the original of a copied definition or world field.
  // Applying only such records keeps a cut consistent.
  // The records of `ignored_shards` count as applied.
  [[nodiscard]] bool has_dependencies_applied(ShardId shard, const proto::Record& record,
                                              const std::set<ShardId>& ignored_shards = {}) const;
  // Returns the shards that have imported a group or message that `source` has yet to send.
  [[nodiscard]] std::vector<ShardId> list_shards_ahead_of(ShardId source) const;

 private:
  struct ReleasedGroup {
    ShardId source{};
    SealedGroupKey key;
    std::shared_ptr<const proto::SealedGroup> group;
  };

  // `root` is the first object of the group.
  [[nodiscard]] std::optional<ReleasedGroup> find_unimported_group(ShardId source,
                                                                   const proto::Release& release,
                                                                   const proto::Fence& root) const;
  // `sequence` is that of the SealedGroup.
  [[nodiscard]] bool is_group_imported(ShardId source, const SealedGroupKey& key,
                                       std::uint64_t sequence) const;
  [[nodiscard]] Epoch get_recorded_epoch(std::uint32_t shard, std::uint64_t root) const;
  [[nodiscard]] proto::ShardSequences get_sequences(std::uint32_t shard, ShardId other) const;

  std::deque<Shard> shards_;
  std::vector<ReleasedGroup> released_groups_;
  HashMap<ObjectId, Epoch> early_import_epochs_;  // Of the imports that have preceded their seal.
};

}  // namespace nimbara::history
