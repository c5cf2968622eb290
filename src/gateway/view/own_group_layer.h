// The viewer's coupled group, which a client gets at every step and at any distance. Its rows lead
// from the previous frame and need no tile, so a client may decode them alone.
#pragma once

#include <boost/container/small_vector.hpp>

#include "gateway/view/base_layer.h"

namespace nimbara::gateway {

class OwnGroupLayer {
 public:
  // Writes at most one section. Returns whether the members have changed; the former ones become
  // loose objects of `base_layer`.
  bool write_section(const FrameScope& scope, BaseLayer& base_layer);
  // Returns whether the latest section has a member that the group of `viewer` has lost since.
  [[nodiscard]] bool has_former_member(const WorldProxy& world, const Object& viewer) const;

 private:
  struct Member {
    RecordHeader header;
    ElementState state{};
    std::shared_ptr<const proto::ObjectData> details;
  };
  using MemberVector = boost::container::small_vector<Member, 1>;

  // Writes the row of a lone viewer whose details are unchanged. Returns false for any other group.
  [[nodiscard]] bool try_write_step(const FrameScope& scope);
  // Returns the members that the client may show, in the states that it may show.
  [[nodiscard]] MemberVector collect_members(const FrameScope& scope,
                                             const BaseLayer& base_layer) const;
  [[nodiscard]] const Member* find_member(ObjectId id) const;
  void write_rows(const MemberVector& members, ByteBuffer& output) const;

  MemberVector members_;  // As the client has them. Ascending ids.
};

}  // namespace nimbara::gateway
