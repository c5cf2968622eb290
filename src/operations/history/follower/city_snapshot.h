// The objects of a consistent cut, each once and in its present state.
#pragma once

#include "operations/history/follower/city_state.h"

namespace nimbara::history {

// It shares the packed objects with the CityState, and another thread may read it.
class CitySnapshot {
 public:
  struct Location {
    ObjectId root{};               // The outermost holder, or the object itself; 0 in a message.
    MessageId message{};           // That carries the item.
    std::optional<ShardId> shard;  // That has the root, or is going to import it.
  };
  using Visitor = std::function<void(const Object&, const Location&)>;

  explicit CitySnapshot(const CityState& state);

  [[nodiscard]] const std::vector<AuthoritySnapshot>& get_shards() const { return shards_; }
  // Without the loans.
  [[nodiscard]] const std::vector<proto::Message>& get_messages() const { return messages_; }
  void visit_objects(const Visitor& visit) const;

 private:
  std::vector<AuthoritySnapshot> shards_;
  std::vector<proto::SealedGroup> sealed_groups_;
  std::vector<proto::Message> messages_;
  std::vector<proto::Message> loans_;
};

}  // namespace nimbara::history
