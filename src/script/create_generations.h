// Decides which on_create handlers an edit adds, so that only those run for existing objects.
#pragma once

#include "protocol/content.pb.h"

namespace nimbara::script {

// Sets edited.create_handlers. Handlers have no names, so each one of `current` continues as the
// most similar one of its type in `edited`. Only the surplus is new.
void inherit_create_generations(const proto::Content& current, proto::Content& edited);

}  // namespace nimbara::script
