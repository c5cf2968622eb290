// Conversions between geometry types and their Protobuf messages.
#pragma once

#include "core/geometry.h"
#include "protocol/object.pb.h"

namespace nimbara {

[[nodiscard]] Vector3 from_proto(const proto::Vector3& vector);
[[nodiscard]] Pose from_proto(const proto::Pose& pose);
[[nodiscard]] Rectangle from_proto(const proto::Rectangle& rectangle);

[[nodiscard]] proto::Vector3 to_proto(Vector3 vector);
[[nodiscard]] proto::Pose to_proto(const Pose& pose);
[[nodiscard]] proto::Rectangle to_proto(const Rectangle& rectangle);

}  // namespace nimbara
