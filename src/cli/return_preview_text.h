// The preview of a return, for a terminal.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace nimbara::cli {

// `preview` is the response of the endpoint `trace`. Each source ends with the options of
// `nimbara staff return` that confirm it.
[[nodiscard]] std::string format_return_preview(const nlohmann::json& preview);

}  // namespace nimbara::cli
