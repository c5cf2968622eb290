// Runs migrations in the steps in which edits raised the type's version, each with the fields that
// the type had then. An object that was dormant therefore ends like one that stayed live.
#pragma once

#include "game/transaction/transaction.h"
#include "script/bindings/handler_table.h"

namespace nimbara::script {

// Takes object `id`, whose version is below that of `type`, to the type's next version.
// `migrations` are all those of the type. Raises Lua errors, and throws game::Refusal.
void run_migration_step(lua_State* state, game::Transaction& transaction, ObjectId id,
                        const proto::TypeDefinition& type, std::span<const Handler> migrations);

}  // namespace nimbara::script
