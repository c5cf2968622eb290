// Kicks and bans. Each is a staff command, so it needs no access to its target.
#include "game/actions/staff.h"
#include "game/transaction/constants.h"
#include "script/bindings/api.h"

namespace nimbara::script {
namespace {

constexpr double max_ban_duration_s = 100 * 365.25 * 86'400;

int send_command(lua_State* state, Invocation& invocation, proto::StaffCommand command) {
  const ObjectId target = read_object_id(state, 1);
  command.set_reason(read_text(state, 2, game::max_chat_byte_count));
  game::issue_script_command(invocation.get_transaction(), std::move(command), target);
  return 0;
}

int kick_character(lua_State* state, Invocation& invocation) {
  proto::StaffCommand command;
  command.mutable_kick();
  return send_command(state, invocation, std::move(command));
}

int ban_user(lua_State* state, Invocation& invocation) {
  const double duration_s = lua_isnoneornil(state, 3)
                                ? max_ban_duration_s
                                : read_number(state, 3, "duration_s", 1, max_ban_duration_s);
  proto::StaffCommand command;
  command.mutable_ban()->set_expiry_wall_time_us(to_microseconds(
      invocation.get_host().get_wall_time().time_since_epoch() + from_seconds(duration_s)));
  return send_command(state, invocation, std::move(command));
}

int unban_user(lua_State* state, Invocation& invocation) {
  proto::StaffCommand command;
  command.mutable_unban();
  return send_command(state, invocation, std::move(command));
}

}  // namespace

void open_access_functions(lua_State* state) {
  const luaL_Reg functions[] = {
      {"kick_character", bind<kick_character>},
      {"ban_user", bind<ban_user>},
      {"unban_user", bind<unban_user>},
      {},
  };
  luaL_setfuncs(state, functions, 0);
}

}  // namespace nimbara::script
