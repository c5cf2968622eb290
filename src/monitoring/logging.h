// The format of diagnostics.
#pragma once

namespace nimbara {

// Sends spdlog's messages to stderr, at the level in SPDLOG_LEVEL and in the format in
// NIMBARA_LOG_FORMAT: "text", the default, or "json". Throws std::runtime_error for another format.
void configure_logging();

// Writes the cause of the program's exit to stderr in the configured format, at any SPDLOG_LEVEL.
void log_fatal_error(const char* message);

}  // namespace nimbara
