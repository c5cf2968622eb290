#include "monitoring/logging.h"

#include <google/protobuf/stubs/logging.h>
#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace nimbara {
namespace {

// Writes the message as a JSON string. It may hold players' text, and invalid UTF-8.
class QuotedMessage final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const nlohmann::json text = std::string(message.payload.begin(), message.payload.end());
    const std::string quoted = text.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    output.append(quoted.data(), quoted.data() + quoted.size());
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<QuotedMessage>();
  }
};

std::string get_log_format() { return spdlog::details::os::getenv("NIMBARA_LOG_FORMAT"); }

// Protobuf reports each text that is not UTF-8 as an error, so a client could flood the log. The
// caller of the parser handles that failure.
void log_protobuf_message(google::protobuf::LogLevel level, const char* /*file*/, int /*line*/,
                          const std::string& message) {
  const auto is_input_error = message.find("invalid UTF-8 data when parsing") != std::string::npos;
  const auto error_level =
      level == google::protobuf::LOGLEVEL_FATAL ? spdlog::level::critical : spdlog::level::warn;
  spdlog::log(is_input_error ? spdlog::level::debug : error_level, "protobuf: {}", message);
}

}  // namespace

void configure_logging() {
  google::protobuf::SetLogHandler(log_protobuf_message);
  spdlog::default_logger()->sinks() = {std::make_shared<spdlog::sinks::stderr_color_sink_mt>()};
  spdlog::cfg::load_env_levels();
  const std::string format = get_log_format();
  if (format.empty() || format == "text") return;
  if (format != "json") {
    throw std::runtime_error(
        fmt::format("NIMBARA_LOG_FORMAT is '{}'; expected text or json", format));
  }
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<QuotedMessage>('*').set_pattern(
      R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","pid":%P,"message":%*})");
  spdlog::set_formatter(std::move(formatter));
}

void log_fatal_error(const char* message) {
  if (get_log_format() == "json") {
    spdlog::set_level(spdlog::level::critical);
    spdlog::critical("{}", message);
  } else {
    std::fprintf(stderr, "nimbara: %s\n", message);
  }
}

}  // namespace nimbara
