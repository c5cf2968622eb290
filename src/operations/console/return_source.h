// The goods that one staff command takes from one holder.
#pragma once

#include <map>

#include "operations/history/service/service.h"
#include "protocol/game.pb.h"

namespace nimbara::console {

struct ReturnSource {
  using MovedGoods = std::map<ObjectId, history::ItemGoods>;

  proto::Object root;
  std::optional<proto::Object> item;    // Absent for cash.
  std::vector<proto::Object> contents;  // The contents of the item.
  std::int64_t count = 0;               // Units or cash.
  // What moves of the item and its contents; the rest stays with `root`. If absent, all moves.
  std::optional<MovedGoods> moved_goods;
  std::optional<proto::Object> cash_holder;  // The item of `root` that has the cash, if any.
  // The transfer has not recorded the contents, so those that were added since are left out.
  bool has_inferred_contents = false;

  // Returns the object that a request names as `from`.
  [[nodiscard]] const proto::Object& get_holder() const {
    return cash_holder ? *cash_holder : root;
  }
};

[[nodiscard]] history::ItemGoods get_item_goods(const proto::Object& item);
[[nodiscard]] std::string get_object_name(const proto::Object& object);

// Returns all units of the item. Throws std::invalid_argument if it is a root.
[[nodiscard]] ReturnSource make_item_source(const history::ObjectState& item);
// Returns all cash of `holder`, a root or an item.
[[nodiscard]] ReturnSource make_cash_source(const history::ObjectState& holder);
// Sets source.moved_goods to what source.count units of its item contain now, so that the command
// moves nothing that is added later.
void select_present_goods(ReturnSource& source);

// Returns 16 hexadecimal digits that change with the ids, units and cash of source.item and of its
// contents, and with their root.
[[nodiscard]] std::string digest_source(const ReturnSource& source);

// Returns a text like "1 x Bag (with 5 cash) (without 1 x Ring) from ada".
[[nodiscard]] std::string describe_source(const ReturnSource& source);
// Returns the goods of source.item and its contents that move, or else those that stay.
[[nodiscard]] std::vector<std::string> describe_contents(const ReturnSource& source,
                                                         bool are_moved);
// Returns "2 x NAME", or without `item` "2 cash".
[[nodiscard]] std::string describe_goods(const std::optional<history::ItemGoods>& item,
                                         std::int64_t count);
// Joins the first ten with commas, and counts the others.
[[nodiscard]] std::string join_goods(std::vector<std::string> goods);

// Sets the item, the quantity and the contents, or the amount. Throws std::invalid_argument if a
// list of the contents is necessary and too long.
void set_restored_goods(const ReturnSource& source, proto::StaffCommand::Restore& restore);

}  // namespace nimbara::console
