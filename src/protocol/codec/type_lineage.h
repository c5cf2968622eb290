// Compares the type histories of two definitions. Shard 0 orders all edits, but a forced recovery
// can lose some under which other shards have already saved objects.
#pragma once

#include <map>
#include <vector>

#include "protocol/content.pb.h"
#include "protocol/object.pb.h"

namespace nimbara {

using TypesByName = std::map<std::string, proto::TypeDefinition>;

// Both include the retired ones.
[[nodiscard]] TypesByName read_all_types(const proto::WorldDefinition& definition);
[[nodiscard]] std::vector<proto::TypeDefinition::RetiredField> list_all_fields(
    const proto::TypeDefinition& type);

// Both describe a part of the history of `current` that `replacement` lacks. They return "" if it
// lacks none, as every descendant of `current` does.
[[nodiscard]] std::string find_missing_history(const proto::TypeDefinition& current,
                                               const proto::TypeDefinition& replacement);
[[nodiscard]] std::string find_missing_history(const proto::WorldDefinition& current,
                                               const proto::WorldDefinition& replacement);

}  // namespace nimbara
