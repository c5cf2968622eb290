// Usage: c_echo_client GATEWAY TOKEN COUNT. Calls the action `echo` with each previous result.
#include <chrono>
#include <iostream>
#include <memory>
#include <span>
#include <string>
#include <thread>

#include "sdk/c/nimbara.h"

namespace {

int report_failure(const char* cause) {
  std::cerr << cause << '\n';
  return 1;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return report_failure("expected GATEWAY TOKEN COUNT");
  const std::unique_ptr<nimbara_client, void (*)(nimbara_client*)> client(
      nimbara_create_client(&arguments[1], 1, arguments[2]), nimbara_destroy_client);
  int result_count = 0;
  while (const nimbara_update* update = nimbara_poll(client.get())) {
    for (const nimbara_event& event : std::span(update->events, update->event_count)) {
      const bool is_result = event.type == NIMBARA_EVENT_RESULT;
      if (event.type == NIMBARA_EVENT_SESSION_ENDED || (is_result && event.code != 0))
        return report_failure(event.text);
      if (!is_result && event.type != NIMBARA_EVENT_LOGGED_IN) continue;
      if (is_result && std::to_string(++result_count) == arguments[3]) {
        std::cout << result_count << " results\n";
        return 0;
      }
      const std::string value = is_result ? event.text : "{}";
      const std::string action = R"({"script": {"name": "echo", "arguments": )" + value + "}}";
      if (nimbara_send_action(client.get(), action.c_str()) == 0)
        return report_failure(nimbara_get_last_error());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return report_failure(nimbara_get_last_error());
}
