// Totals over the live objects of a store. They follow the applied records, so that no reader has
// to scan the store.
#pragma once

#include <optional>
#include <vector>

#include "objects/object_store.h"

namespace nimbara {

struct ApplyResult;

[[nodiscard]] inline bool is_online_player(const Object& object) {
  // The layer test avoids a cache miss on `data` for nearly every object.
  return (object.layers & proto::LAYER_COARSE) != 0 && object.data->input().login_nonce() != 0;
}

class LiveObjectIndex {
 public:
  struct SessionTotals {
    std::size_t object_count = 0;  // Roots and their contents.
    std::size_t root_count = 0;
  };
  struct PartitionTotals {
    std::size_t root_count = 0;
    std::size_t player_count = 0;
  };

  LiveObjectIndex() = default;
  explicit LiveObjectIndex(const ObjectStore& store);

  // Call it after each record but CreateWorld, once the dormant groups are packed.
  void count_changes(const ObjectStore& store, const ApplyResult& result);

  [[nodiscard]] SessionTotals get_totals(SessionId session) const;
  [[nodiscard]] PartitionTotals get_totals(PartitionId partition) const;
  // Returns the sum of estimate_byte_count.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] const HashSet<ObjectId>& get_online_players() const { return online_players_; }
  // Returns 0 unless `id` is an owned root. It reads far less memory than a lookup in the store.
  [[nodiscard]] SessionId find_owner(ObjectId id) const {
    const ObjectIndex index = indexes_.find(id);
    return index != absent_object_index && entries_[index].is_root ? entries_[index].session
                                                                   : SessionId{};
  }

 private:
  // What one object has added to the totals.
  struct Entry {
    SessionId session{};  // The session of its root.
    PartitionId partition{};
    std::uint32_t byte_count = 0;
    bool is_root = false;
    bool is_player = false;
  };

  void count_object(const ObjectStore& store, const Object& object);
  void discount_object(ObjectId id);
  // Also recounts the contents, if their owner has changed.
  void recount_object(const ObjectStore& store, ObjectId id);
  [[nodiscard]] std::optional<SessionId> find_counted_session(ObjectId id) const;

  IdIndex indexes_;  // Into entries_.
  std::vector<Entry> entries_;
  std::vector<ObjectIndex> unused_indexes_;
  HashMap<SessionId, SessionTotals> sessions_;
  HashMap<PartitionId, PartitionTotals> partitions_;
  HashSet<ObjectId> online_players_;
  std::size_t byte_count_ = 0;
};

}  // namespace nimbara
