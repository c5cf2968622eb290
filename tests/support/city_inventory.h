// Counts the objects and the money in a cut through the states of all shards.
#pragma once

#include <algorithm>
#include <map>
#include <span>

#include "protocol/record.pb.h"

namespace nimbara {

// An outbox entry counts until its destination has imported it.
class CityInventory {
 public:
  // states[N] is shard N's. The cut must have the seal of each import.
  explicit CityInventory(std::span<const proto::ShardState> states) {
    for (const proto::ShardState& state : states) {
      for (const proto::Object& object : state.objects()) add_object(object);
      for (const proto::Message& message : state.messages()) add_message(message);
      for (const proto::SealedGroup& group : state.sealed_groups()) {
        if (has_imported(states[group.destination_shard()], state.definition().shard(), group))
          continue;
        for (const proto::Object& object : group.objects()) add_object(object);
      }
      for (const proto::ForwardedMessage& forwarded : state.forwarded_messages()) {
        const std::uint64_t last_imported =
            get_sequences(states[forwarded.destination_shard()], state.definition().shard())
                .last_imported();
        if (forwarded.sequence() > last_imported) add_message(forwarded.message());
      }
    }
  }

  bool operator==(const CityInventory&) const = default;

  std::map<std::uint64_t, int> copy_counts;  // By object id.
  std::int64_t balance = 0;

 private:
  static bool has_imported(const proto::ShardState& state, std::uint32_t source,
                           const proto::SealedGroup& group) {
    if (group.sequence() != 0) {
      const proto::ShardSequences sequences = get_sequences(state, source);
      return group.sequence() <= sequences.last_imported_group() ||
             std::ranges::count(sequences.later_imported_groups(), group.sequence()) > 0;
    }
    const proto::Object& root = group.objects(0);
    for (const proto::Object& object : state.objects()) {
      if (object.id() == root.id()) return object.epoch() >= root.epoch();
    }
    for (const proto::Tombstone& tombstone : state.tombstones()) {
      if (tombstone.object() == root.id()) return tombstone.epoch() >= root.epoch();
    }
    return false;
  }

  static proto::ShardSequences get_sequences(const proto::ShardState& state, std::uint32_t source) {
    for (const proto::ShardSequences& sequences : state.shard_sequences()) {
      if (sequences.shard() == source) return sequences;
    }
    return {};
  }

  void add_object(const proto::Object& object) {
    ++copy_counts[object.id()];
    balance += object.data().balance();
  }

  void add_message(const proto::Message& message) {
    balance += message.amount();
    for (const proto::Object& item : message.items()) add_object(item);
  }
};

}  // namespace nimbara
