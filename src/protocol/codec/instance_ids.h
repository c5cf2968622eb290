// The ids of the copies that scripts create of an InstanceTemplate.
#pragma once

#include "core/ids.h"
#include "protocol/object.pb.h"

namespace nimbara {

inline constexpr std::uint32_t max_template_id = 127;
// The id of a copy is that of its template times this count, plus a serial number.
inline constexpr std::uint32_t max_copy_count = 1U << 24U;

// Returns the template in whose range of copies `instance` lies, whether or not the world has that
// template. Returns instance 0 for an id outside every range.
[[nodiscard]] constexpr InstanceId get_range_template(InstanceId instance) {
  const std::uint32_t id = to_number(instance) / max_copy_count;
  return InstanceId{id <= max_template_id ? id : 0};
}

// Returns null unless `instance` is in the range of copies of one of the definition's templates.
[[nodiscard]] const proto::InstanceTemplate* find_template_of_copy(
    const proto::WorldDefinition& definition, InstanceId instance);

// Returns the instance whose level, buildings and zones apply in `instance`: the template of a
// copy, and otherwise `instance` itself.
[[nodiscard]] InstanceId get_defined_instance(const proto::WorldDefinition& definition,
                                              InstanceId instance);

}  // namespace nimbara
