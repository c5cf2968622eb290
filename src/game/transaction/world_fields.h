// The world fields, as a transaction reads and assigns them.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Returns the transaction's latest assignment, or else the saved one; null if there is neither.
[[nodiscard]] const proto::WorldField* find_world_field(const Transaction& transaction,
                                                        const std::string& name);
// `value` has at most max_world_field_byte_count bytes. Throws Refusal.
void assign_world_field(Transaction& transaction, const std::string& name, std::string value,
                        std::uint64_t version);

[[nodiscard]] proto::Value get_world_field(const Transaction& transaction,
                                           const proto::FieldDefinition& field);
// `value` has the field's type, or is nil for its default. Throws Refusal.
void set_world_field(Transaction& transaction, const proto::FieldDefinition& field,
                     const proto::Value& value, std::uint64_t version);
[[nodiscard]] bool has_assigned_world_field(const Transaction& transaction,
                                            const std::string& name);
// Call it once the transaction is final. It keeps the last assignment of each field, and gives all
// of them one version and `writer`, so that another transaction precedes either all or none.
void order_world_fields(Transaction& transaction, std::uint64_t writer);

}  // namespace nimbara::game
