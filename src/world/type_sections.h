// The tables [types.NAME] of all files. One defines a type, and others add fields and indexes.
#pragma once

#include <deque>

#include "world/section.h"

namespace nimbara::world {

// The tables of one type, never empty. The first is its definition, if it has one.
using TypeSections = std::deque<Section>;

// Reports each type, field and index that two files define, and omits the later table. The caller
// reports the unknown keys of the results.
[[nodiscard]] std::deque<TypeSections> collect_type_sections(std::deque<Section>& roots);

}  // namespace nimbara::world
