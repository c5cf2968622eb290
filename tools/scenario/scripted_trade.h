// The actions of examples/city/scripts/trade.lua, which Scenario::uses_scripted_trades selects.
#pragma once

#include <optional>
#include <vector>

#include "protocol/game.pb.h"

namespace nimbara::bench {

inline constexpr double scripted_trade_radius_m = 10;

// `offer` is an offer_trade of an item for cash.
[[nodiscard]] proto::Action make_scripted_offer(const proto::Action& offer);
[[nodiscard]] proto::Action make_scripted_acceptance(std::int64_t offer_number);

// The inverses. They return nothing for any other action.
[[nodiscard]] std::optional<proto::Action> parse_scripted_offer(const proto::Action& action);
[[nodiscard]] std::optional<std::int64_t> parse_scripted_acceptance(const proto::Action& action);

// Returns the numbers of the offers that a character can accept.
[[nodiscard]] std::vector<std::int64_t> list_scripted_offers(const proto::ControllerState& state);

// Built-in or scripted.
[[nodiscard]] bool is_trade_offer(const proto::Action& action);

}  // namespace nimbara::bench
