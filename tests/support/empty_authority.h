// An Authority for fixtures that have no leader to activate the rules.
#pragma once

#include "authority/apply/authority.h"

namespace nimbara {

// Returns an Authority with the newest rules and no world.
inline Authority make_empty_authority() {
  proto::ShardState state;
  state.set_rules_version(newest_rules_version);
  return Authority(state);
}

}  // namespace nimbara
