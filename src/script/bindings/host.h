// What a handler needs from outside its partition. A lookup without an answer starts a request; the
// handler is then undone, and run again when the answer has arrived.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "core/time.h"
#include "objects/object_store.h"
#include "protocol/index.pb.h"
#include "script/bindings/read_scope.h"

namespace nimbara::script {

// What a run has done before a query. An answer is valid only for a run with the same `digest`,
// since any other has read something that may be newer than that answer.
struct RunPrefix {
  std::uint64_t digest = 0;  // As ReadDigest::get_value.
  bool has_new_ids = false;
};

// An input that changes by itself: the time, a pose, a world field or the result of a search.
using HeldValue = std::variant<WallTime, Pose, proto::Value, std::vector<Object>>;

class Host {
 public:
  virtual ~Host() = default;

  // Returns whether a root of the store must be requested like an absent one.
  [[nodiscard]] virtual bool is_locked(const Object& root) const { return root.is_lent(); }
  // Returns false if the log has answered that `id` is not a root.
  [[nodiscard]] virtual bool request_object(ObjectId id) = 0;
  // Returns id 0 for a free key.
  [[nodiscard]] virtual std::optional<ObjectId> request_key_owner(const std::string& key,
                                                                  const RunPrefix& prefix) = 0;
  // Returns nullptr until the page has arrived.
  [[nodiscard]] virtual const proto::IndexPage* request_page(const proto::IndexQuery& query,
                                                             const RunPrefix& prefix) = 0;
  // Returns copies of the objects of other partitions that `search` finds, and possibly of this
  // one's. They are no older than the `parties` and the pages that the run has read.
  [[nodiscard]] virtual std::optional<std::vector<Object>> request_ghosts(
      const Search& search, std::span<const ObjectId> parties) = 0;
  // The next run waits until the object, or its ghost, has another state_version or is gone.
  virtual void request_migration(ObjectId /*id*/, std::uint32_t /*state_version*/) {}
  // Returns the version for the handler's assignments of world fields. The default is for a host
  // whose transactions no log saves.
  [[nodiscard]] virtual std::optional<std::uint64_t> request_world_field_version() { return 1; }

  // The next run waits until the node's game::InstanceTable has this many changes.
  virtual void request_instance_changes(std::uint64_t /*change_count*/) {}

  // An object was saved under a later definition than the one of the running scripts.
  virtual void request_later_definition() = 0;
  // Returns whether the transaction of the previous run was refused after the handler had ended.
  [[nodiscard]] virtual bool has_commit_failed() const { return false; }

  [[nodiscard]] virtual WallTime get_wall_time() = 0;
  // Equal for the reruns of a handler, so that it asks for the same objects again.
  [[nodiscard]] virtual std::uint64_t get_random_seed() = 0;
  // Returns the result of `read`, or the value that an earlier run got for the same `key` before a
  // query. The key identifies the input and everything that the run has read before it. A value
  // is read again once another handler of the partition has changed its `scope`.
  [[nodiscard]] virtual HeldValue hold_input(std::uint64_t /*key*/,
                                             const std::function<HeldValue()>& read,
                                             const std::optional<ReadScope>& /*scope*/) {
    return read();
  }
  // Changes whenever the root's pose changes other than by its movement.
  [[nodiscard]] virtual std::uint64_t get_pose_version(ObjectId /*root*/) const { return 0; }
};

}  // namespace nimbara::script
