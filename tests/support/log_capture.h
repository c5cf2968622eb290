#pragma once

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>
#include <string_view>

namespace nimbara {

// Replaces the default logger for its lifetime.
class LogCapture {
 public:
  LogCapture() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "capture", std::make_shared<spdlog::sinks::ostream_sink_mt>(stream_)));
    spdlog::set_level(spdlog::level::info);
  }
  LogCapture(const LogCapture&) = delete;
  LogCapture& operator=(const LogCapture&) = delete;
  ~LogCapture() {
    spdlog::set_default_logger(previous_logger_);
    spdlog::set_level(previous_level_);
  }

  [[nodiscard]] bool contains_text(std::string_view text) const { return count_text(text) > 0; }
  [[nodiscard]] std::size_t count_text(std::string_view text) const {
    const std::string_view output = stream_.view();
    std::size_t count = 0;
    for (std::size_t offset = output.find(text); offset != std::string_view::npos;
         offset = output.find(text, offset + text.size()))
      ++count;
    return count;
  }

 private:
  std::ostringstream stream_;
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
  spdlog::level::level_enum previous_level_ = spdlog::get_level();
};

}  // namespace nimbara
