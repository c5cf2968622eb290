#include "operations/history/database/item_goods.h"

#include "protocol/game.pb.h"

namespace nimbara::history {

ItemGoods make_item_goods(ObjectId id, const proto::ObjectData& data) {
  proto::PublicState state;
  if (!state.ParseFromString(data.public_state())) state.Clear();
  return {id, state.name().empty() ? state.type_name() : state.name(), state.type_name(),
          std::max<std::int64_t>(data.quantity(), 1), data.balance()};
}

bool have_same_type(const ItemGoods& first, const ItemGoods& second) {
  if (first.id == second.id) return true;
  return first.type.empty() || second.type.empty() ? first.name == second.name
                                                   : first.type == second.type;
}

}  // namespace nimbara::history
