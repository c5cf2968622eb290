// The units and the cash of one item at one time, without its contents.
#pragma once

#include <string>

#include "core/ids.h"

namespace nimbara::proto {
class ObjectData;
}

namespace nimbara::history {

struct ItemGoods {
  ObjectId id{};
  std::string name;  // Its own, or else its type's.
  std::string type;  // Empty for a built-in item, and in entries before schema version 4.
  std::int64_t unit_count = 0;
  std::int64_t balance = 0;

  bool operator==(const ItemGoods&) const = default;
};

// An item of quantity 0 has one unit.
[[nodiscard]] ItemGoods make_item_goods(ObjectId id, const proto::ObjectData& data);
// Compares the names if either lacks its type.
[[nodiscard]] bool have_same_type(const ItemGoods& first, const ItemGoods& second);

}  // namespace nimbara::history
