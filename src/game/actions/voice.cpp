#include "game/actions/voice.h"

#include "game/transaction/objects.h"

namespace nimbara::game {

void change_voice_settings(Transaction& transaction, ObjectId character,
                           const std::function<void(proto::VoiceSettings&)>& change) {
  const Object object = transaction.get_object(character);
  require(get_kind(object) == proto::KIND_PLAYER_CHARACTER, proto::RESULT_WRONG_KIND);
  proto::ControllerState state = get_controller_state(*object.data);
  change(*state.mutable_voice());
  if (state.voice().ByteSizeLong() == 0) state.clear_voice();
  transaction.set_state(character, state);
}

}  // namespace nimbara::game
