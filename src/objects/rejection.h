// The reason why a record or an operation is refused.
#pragma once

#include <fmt/core.h>

#include <optional>
#include <string>
#include <utility>

#include "protocol/record.pb.h"

namespace nimbara {

struct Rejection {
  proto::Verdict verdict = proto::VERDICT_MALFORMED;
  std::string detail;
  std::optional<int> transaction_index;  // In its batch, if one of its operations is the cause.
};

// Unwinds to Authority::apply or StoreEditor::apply, which return the Rejection as a value.
template <typename... Arguments>
[[noreturn, gnu::cold, gnu::noinline]] void throw_rejection(proto::Verdict verdict,
                                                            fmt::format_string<Arguments...> format,
                                                            Arguments&&... arguments) {
  throw Rejection{verdict, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace nimbara
