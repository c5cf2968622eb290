#include "operations/import/row_set.h"

#include "assets/hash.h"

namespace nimbara::data_import {

std::string make_row_key(std::string_view type_name, std::string_view id) {
  const assets::Hash hash = assets::compute_hash(std::string(type_name).append(":").append(id));
  return {hash.begin(), hash.begin() + row_key_byte_count};
}

}  // namespace nimbara::data_import
