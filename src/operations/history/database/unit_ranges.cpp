#include "operations/history/database/unit_ranges.h"

#include <algorithm>

namespace nimbara::history {

std::int64_t count_units(const Ranges& ranges) {
  std::int64_t count = 0;
  for (const UnitRange& range : ranges) count += range.end - range.begin;
  return count;
}

Ranges get_complement(Ranges ranges) {
  std::ranges::sort(ranges, {}, &UnitRange::begin);
  Ranges complement{{0, max_index}};
  for (const UnitRange& range : ranges) {
    complement.back().end = range.begin;
    complement.push_back({range.end, max_index});
  }
  return complement;
}

Ranges get_first_units(const Ranges& ranges, std::int64_t count) {
  Ranges first;
  for (const UnitRange& range : ranges) {
    const std::int64_t size = std::min(count, range.end - range.begin);
    if (size > 0) first.push_back({range.begin, range.begin + size});
    count -= size;
  }
  return first;
}

Ranges renumber_units(const Ranges& traced, const Ranges& selected, std::int64_t offset) {
  Ranges result;
  for (const UnitRange& selection : selected) {
    for (const UnitRange& range : traced) {
      const std::int64_t begin = std::max(range.begin, selection.begin) - selection.begin;
      const std::int64_t end = std::min(range.end, selection.end) - selection.begin;
      if (begin < end) result.push_back({offset + begin, offset + end});
    }
    offset += selection.end - selection.begin;
  }
  return result;
}

void append_units(Ranges& ranges, const Ranges& added) {
  ranges.insert(ranges.end(), added.begin(), added.end());
}

}  // namespace nimbara::history
