// What a handler needs from outside its partition. A lookup without an answer starts a request; the
// handler is then undone, and run again when the answer has arrived.
#pragma once

#include <optional>
#include <string>

#include "core/time.h"
#include "objects/object_store.h"
#include "protocol/index.pb.h"

namespace nimbara::script {

class Host {
 public:
  virtual ~Host() = default;

  // Returns whether a root of the store must be requested like an absent one.
  [[nodiscard]] virtual bool is_locked(const Object& root) const { return root.is_lent(); }
  // Returns false if the log has answered that `id` is not a root.
  [[nodiscard]] virtual bool request_object(ObjectId id) = 0;
  // Returns id 0 for a free key.
  [[nodiscard]] virtual std::optional<ObjectId> request_key_owner(const std::string& key) = 0;
  // `handler` is Transaction.handler. Returns nullptr until the page has arrived.
  [[nodiscard]] virtual const proto::IndexPage* request_page(const std::string& handler,
                                                             const proto::IndexQuery& query) = 0;
  // Returns saved copies of at least the visible objects within `radius`, or nullptr.
  [[nodiscard]] virtual const ObjectStore* request_ghosts(const Pose& center,
                                                          std::int32_t radius) = 0;

  // An object was saved under a later definition than the one of the running scripts.
  virtual void request_later_definition() = 0;
  // Returns whether the transaction of the previous run was refused after the handler had ended.
  [[nodiscard]] virtual bool has_commit_failed() const { return false; }

  [[nodiscard]] virtual WallTime get_wall_time() = 0;
  // Equal for the reruns of a handler, so that it asks for the same objects again.
  [[nodiscard]] virtual std::uint64_t get_random_seed() = 0;
};

}  // namespace nimbara::script
