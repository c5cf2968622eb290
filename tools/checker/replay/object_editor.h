// Changes objects, and checks that each change is fenced and conserves amounts and items.
#pragma once

#include "tools/checker/replay/fence_checker.h"
#include "tools/checker/replay/replay_state.h"
#include "tools/checker/replay/tombstone_tracker.h"
#include "tools/checker/replay/version_recorder.h"

namespace nimbara::bench {

class ObjectEditor {
 public:
  ObjectEditor(ReplayState& state, VersionRecorder& versions, FenceChecker& fences,
               TombstoneTracker& tombstones)
      : state_(state), versions_(versions), fences_(fences), tombstones_(tombstones) {}

  ObjectNumber load_object(const proto::Object& message);
  void load_initial_objects(const google::protobuf::RepeatedPtrField<proto::Object>& objects);
  SavedDetails& edit_object(std::uint64_t id);
  SavedDetails& touch_object(std::uint64_t id);
  void claim_id(std::uint64_t id);
  void create_object(const proto::Object& message);
  void delete_object(std::uint64_t id, bool is_claiming_key);
  void add_amounts(std::uint64_t id, std::int64_t balance, std::int64_t quantity);
  void detach_item(std::uint64_t item, std::uint64_t source);
  void attach_item(std::uint64_t item, std::uint64_t destination);
  void pack_object(std::uint64_t id, proto::Message& message);

 private:
  ReplayState& state_;
  VersionRecorder& versions_;
  FenceChecker& fences_;
  TombstoneTracker& tombstones_;
};

}  // namespace nimbara::bench
