// The replicated state machine of a shard: objects, grants, sessions and messages.
#pragma once

#include "authority/apply/live_object_index.h"
#include "authority/apply/record_applier.h"
#include "protocol/codec/rules_version.h"

namespace nimbara {

// It keeps the sessions, and passes the rest of each record to a RecordApplier.
class Authority {
 public:
  Authority() = default;
  // Throws std::runtime_error if `state` is inconsistent or needs newer rules.
  explicit Authority(const proto::ShardState& state, GroupCheck check = GroupCheck::contents)
      : state_(load_authority_state(state, check)), live_objects_(state_.store) {}

  // Deterministic. A rejected record changes only the index and the world time, and closes the
  // session of a SessionRecord. Throws std::runtime_error if the record activates newer rules.
  ApplyResult apply(LogIndex index, const proto::Record& record);
  // Advances over an entry of Raft itself.
  void skip_entry(LogIndex index) { state_.metadata.index = index; }
  void set_operation_observer(OperationObserver observer) { observer_ = std::move(observer); }

  [[nodiscard]] const ShardMetadata& get_metadata() const { return state_.metadata; }
  [[nodiscard]] const ObjectStore& get_store() const { return state_.store; }
  [[nodiscard]] const proto::Session* find_open_session(SessionId id) const {
    return state_.find_open_session(id);
  }
  // Returns 0 if no object has the key.
  [[nodiscard]] ObjectId find_key_owner(const std::string& key) const {
    return state_.keys.find_owner(key);
  }
  [[nodiscard]] ObjectLocation locate_object(ObjectId id) const { return state_.locate_object(id); }
  [[nodiscard]] std::optional<ShardId> find_foreign_district(const Object& root) const {
    return state_.find_foreign_district(root);
  }
  [[nodiscard]] const AuthorityState& get_state() const { return state_; }
  [[nodiscard]] const LiveObjectIndex& get_live_objects() const { return live_objects_; }
  [[nodiscard]] AuthoritySnapshot take_snapshot() const;
  // `objects` is the caller's copy of the store's elements.
  [[nodiscard]] AuthoritySnapshot take_snapshot(std::vector<Object> objects) const;

 private:
  // These throw Rejection before they change anything; apply catches it.
  void dispatch(const proto::Record& record, ApplyResult& result);
  void open_session(const proto::OpenSession& open, ApplyResult& result);
  void apply_session_record(const proto::SessionRecord& record, ApplyResult& result);

  AuthorityState state_;
  LiveObjectIndex live_objects_;
  OperationObserver observer_;
  std::vector<ApplyResult::Change> planted_last_changes_;  // See core/planted_bugs.h.
};

}  // namespace nimbara
