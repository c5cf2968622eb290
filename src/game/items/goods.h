// What a player is shown of an item, and whether the item is still that.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Units of a stack. Only a whole stack brings its contents, cash and unique key.
struct Goods {
  ObjectId item{};
  std::int64_t quantity = 0;
};

// Returns the public state of `goods` and their contents. Throws Refusal if it has more than about
// max_byte_count bytes.
[[nodiscard]] proto::OfferedItem describe_goods(const Transaction& transaction, Goods goods,
                                                std::size_t max_byte_count);
// Removes the fields that `content` does not define as public from `item` and its contents. Returns
// whether there were any.
bool remove_hidden_fields(const Content& content, proto::OfferedItem& item);
// Likewise for one object. `type` is nullptr if the world does not define it.
bool remove_hidden_fields(const proto::TypeDefinition* type, proto::PublicState& state);
// Changes with any state of the goods or their contents, so no client may see it.
[[nodiscard]] std::uint64_t digest_goods(const ObjectStore& store, std::span<const Goods> goods);
// Returns the first 64 bits of the SHA-256 hash.
[[nodiscard]] std::uint64_t digest_bytes(std::string_view bytes);

// Throws Refusal unless `item` has the price and the public fields in `expected`.
void require_terms(const Transaction& transaction, const Object& item,
                   const proto::Action::ItemTerms& expected);

}  // namespace nimbara::game
