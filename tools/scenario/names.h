// The spellings of enumerators in scenario files and reports.
#pragma once

#include <span>
#include <string_view>

#include "tools/scenario/scenario.h"

namespace nimbara::bench {

// Each overload returns the names of one enumeration, indexed by value.
[[nodiscard]] std::span<const std::string_view> get_names(proto::Kind);
[[nodiscard]] std::span<const std::string_view> get_names(MovementPattern);
[[nodiscard]] std::span<const std::string_view> get_names(ActionKind);
[[nodiscard]] std::span<const std::string_view> get_names(ScriptPartner);
[[nodiscard]] std::span<const std::string_view> get_names(BurstPattern);
[[nodiscard]] std::span<const std::string_view> get_names(GroupPattern);
[[nodiscard]] std::span<const std::string_view> get_names(FaultAction);
[[nodiscard]] std::span<const std::string_view> get_names(TargetSelector);
[[nodiscard]] std::span<const std::string_view> get_names(TriggerKind);
[[nodiscard]] std::span<const std::string_view> get_names(PartitionPeers);
[[nodiscard]] std::span<const std::string_view> get_names(PartitionDirection);
[[nodiscard]] std::span<const std::string_view> get_names(CriterionLevel);
[[nodiscard]] std::span<const std::string_view> get_names(Scope);

template <typename Enumeration>
[[nodiscard]] std::string_view get_name(Enumeration value) {
  return get_names(value)[static_cast<std::size_t>(value)];
}

}  // namespace nimbara::bench
