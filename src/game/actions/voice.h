// A character's mutes and voice ranges, which voice servers read from its saved state.
#pragma once

#include <functional>

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Throws Refusal unless `character` is a player's character.
void change_voice_settings(Transaction& transaction, ObjectId character,
                           const std::function<void(proto::VoiceSettings&)>& change);

}  // namespace nimbara::game
