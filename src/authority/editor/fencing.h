// The checks that refuse a stale writer. They throw Rejection, and are inline for the row loop.
#pragma once

#include "authority/editor/store_editor.h"
#include "core/planted_bugs.h"

namespace nimbara {

[[noreturn]] inline void throw_absent_object(ObjectId id) {
  throw_rejection(proto::VERDICT_STALE_EPOCH, "object {} does not exist", to_number(id));
}

[[nodiscard]] inline const Object& get_fenced_object(const ObjectStore& store, ObjectId id) {
  const Object* object = store.find(id);
  if (object == nullptr) throw_absent_object(id);
  return *object;
}

[[gnu::always_inline]] inline void check_grant(const Object& object, SessionId session,
                                               Epoch epoch) {
  if ((object.session != session || object.epoch != epoch) && !is_bug_planted("no_fencing")) {
    throw_rejection(proto::VERDICT_STALE_EPOCH,
                    "object {} is granted to session {} at epoch {}, not session {} at epoch {}",
                    to_number(object.id), to_number(object.session), to_number(object.epoch),
                    to_number(session), to_number(epoch));
  }
}

[[gnu::always_inline]] inline void check_write(const Object& object, Epoch epoch,
                                               const Writer& writer, Tick tick) {
  check_grant(object, writer.session, epoch);
  if (object.partition != writer.partition && !is_bug_planted("no_fencing")) {
    throw_rejection(proto::VERDICT_STALE_EPOCH, "object {} is in partition {}, not {}",
                    to_number(object.id), to_number(object.partition), to_number(writer.partition));
  }
  if (object.tick >= tick && !is_bug_planted("no_fencing")) {
    throw_rejection(proto::VERDICT_STALE_TICK, "tick {} does not exceed tick {} of object {}",
                    to_number(tick), to_number(object.tick), to_number(object.id));
  }
}

}  // namespace nimbara
