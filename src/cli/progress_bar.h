// One line of standard error that shows the progress of a command, if that is a terminal.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

namespace nimbara::cli {

class ProgressBar {
 public:
  ProgressBar() = default;
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { show_line(""); }

  void show_progress(std::string_view phase, std::size_t finished_count, std::size_t total_count) {
    constexpr std::size_t width = 30;
    const std::size_t percent =
        total_count == 0 ? 100 : 100 * std::min(finished_count, total_count) / total_count;
    show_line(fmt::format("[{:<{}}] {:3}% {:.40}", std::string(percent * width / 100, '#'), width,
                          percent, phase));
  }

 private:
  void show_line(const std::string& line) {
    if (is_terminal_ && line != line_) std::cerr << "\r\x1b[K" << (line_ = line) << std::flush;
  }

  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  std::string line_;
};

}  // namespace nimbara::cli
