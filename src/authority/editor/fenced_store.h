// One writer's access to a store. Each change needs the writer's grant, and can be undone.
#pragma once

#include "authority/editor/undo_log.h"
#include "protocol/codec/rules_version.h"

namespace nimbara {

// Who edits. Every changed object must have a root that is granted to this session and partition.
struct Writer {
  ShardId shard{};
  SessionId session{};
  PartitionId partition{};
  std::uint32_t last_counter = 0;       // New object and message ids must have a higher counter.
  bool is_group_width_limited = false;  // To max_group_width, as in a city with districts.
  std::uint32_t rules_version = newest_rules_version;
};

// The functions throw Rejection.
class FencedStore {
 public:
  FencedStore(ObjectStore& store, const Writer& writer)
      : store_(store), writer_(writer), undo_log_(store) {}

  // These three check the grant of the object's root, and add both to the undo log.
  Object& touch_object(ObjectId id);
  Object& touch_possibly_lent_object(ObjectId id);
  proto::ObjectData& edit_data(ObjectId id);
  // Requires that `id` is a new object or message id of the writer's session.
  void claim_id(std::uint64_t id);
  // Checks the limits on the holder's object count and on the nesting depth.
  void check_containment(ObjectId id, bool is_exchange = false) const;
  // These two move held objects between the store and `message`.
  void pack_contents(ObjectId holder, proto::Message& message);
  void unpack_contents(const proto::Message& message);

  // A caller that changes an object or a message here must have added it to the undo log.
  [[nodiscard]] ObjectStore& get_objects() { return store_; }
  [[nodiscard]] const Writer& get_writer() const { return writer_; }
  [[nodiscard]] UndoLog& get_undo_log() { return undo_log_; }
  [[nodiscard]] const UndoLog& get_undo_log() const { return undo_log_; }

 private:
  ObjectStore& store_;
  Writer writer_;
  UndoLog undo_log_;
};

}  // namespace nimbara
