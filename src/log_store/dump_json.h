// The JSON form of a dump element.
#pragma once

#include <string>

#include "protocol/record.pb.h"

namespace nimbara {

// Returns one line: the Protobuf JSON mapping with the schema's field names, each slice's `rows` as
// an array of objects, and `is_rejected` on each record.
[[nodiscard]] std::string format_dump_entry(const proto::DumpEntry& entry);

}  // namespace nimbara
