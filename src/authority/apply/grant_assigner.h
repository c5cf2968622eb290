// Changes of ownership: handoffs, takeovers, wakes and the partition map.
#pragma once

#include "authority/apply/record_applier.h"

namespace nimbara {

using HandoffGroups = std::vector<std::vector<ObjectId>>;

class GrantAssigner : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void apply_handoff(SessionId session, const proto::Handoff& handoff);
  // Returns the members of each group. `named_ids` collects those of the whole record.
  [[nodiscard]] HandoffGroups check_handoff(SessionId session, const proto::Handoff& handoff,
                                            HashSet<ObjectId>& named_ids) const;
  void move_groups(SessionId session, const proto::Handoff& handoff, const HandoffGroups& groups);
  void apply_takeover(const proto::Takeover& takeover);
  void wake_group(ObjectId id);
  void install_map(const proto::PartitionMap& map, SessionId excluded_session);
  // Grants the group to the partition at its anchor. Returns false if there is none.
  bool grant_at_home(const Object& member);
  void assign_imported_group(ObjectId member, PartitionId requested);
  void list_genesis_session();

 private:
  [[nodiscard]] const Partition* find_home_partition(ObjectId member) const;
  void grant_group(std::span<const ObjectId> members, SessionId session, PartitionId partition);
  [[nodiscard]] const Partition* find_destination(PartitionId requested, ObjectId member) const;
  void assign_root(ObjectId id, SessionId session, PartitionId partition);
};

}  // namespace nimbara
