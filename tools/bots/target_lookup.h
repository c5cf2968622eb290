// Finds a bot's targets: in its view, or with run.light_bots in what the other bots
// publish. Sampled bots then use the latter too, so that their choices don't reveal them.
#pragma once

#include "tools/bots/behavior.h"

namespace nimbara::bench {

// `id` is not a character.
[[nodiscard]] std::optional<Target> find_target(const BotContext& context, ObjectId id);
// Returns the objects of `kind` within the interaction radius, in no order.
[[nodiscard]] std::vector<Target> list_targets_in_range(const BotContext& context,
                                                        proto::Kind kind);

}  // namespace nimbara::bench
