// The handlers that may refuse a login or a character's deletion.
#include "script/bindings/api.h"
#include "script/runtime/runtime.h"

namespace nimbara::script {

Outcome Runtime::run_login_hooks(game::Transaction& transaction, Host& host, HandlerType type,
                                 const proto::Value& claims) {
  return invoke(transaction, &host, type, "",
                [&](lua_State* state, Invocation& invocation, proto::ActionResult& /*result*/) {
                  push_object(state, transaction.get_actor_id());
                  push_value(state, claims);
                  invocation.call_handlers(handlers_.find(type), 2);
                });
}

}  // namespace nimbara::script
