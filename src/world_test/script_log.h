// Captures what the roles log about scripts.
#pragma once

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace nimbara::world_test {

// Replaces the process's logger for its lifetime.
class ScriptLog final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  ScriptLog() {
    const spdlog::sink_ptr unowned_sink(spdlog::sink_ptr(), this);
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", unowned_sink));
    spdlog::default_logger()->set_level(spdlog::level::trace);
  }
  ~ScriptLog() override { spdlog::set_default_logger(previous_logger_); }

  std::vector<std::string> printed_lines;
  std::vector<std::string> errors;  // The errors of handlers.

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    constexpr std::string_view marker = "[script] ";
    const std::string_view text(message.payload.data(), message.payload.size());
    if (!text.starts_with(marker)) return;
    // The errors beyond a node's rate limit have the level `trace`.
    (message.level == spdlog::level::info ? printed_lines : errors)
        .emplace_back(text.substr(marker.size()));
  }
  void flush_() override {}

  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
};

}  // namespace nimbara::world_test
