#include "script/bindings/value_checks.h"

#include <algorithm>
#include <cmath>

#include "script/sandbox/limits.h"

namespace nimbara::script {

bool is_utf8(std::string_view text) {
  return google::protobuf::internal::IsStructurallyValidUTF8(text.data(),
                                                             static_cast<int>(text.size()));
}

bool is_acceptable(const proto::Value& value, int depth) {
  if (depth == 0 && value.ByteSizeLong() > max_value_byte_count) return false;
  if (!value.has_list() && !value.has_table()) return std::isfinite(value.number());
  const auto is_element_acceptable = [&](const proto::Value& element) {
    return is_acceptable(element, depth + 1);
  };
  return depth < max_value_depth &&
         std::ranges::all_of(value.list().elements(), is_element_acceptable) &&
         std::ranges::all_of(value.table().fields(), is_element_acceptable, &proto::Field::value);
}

}  // namespace nimbara::script
