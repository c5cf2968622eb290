// Usage: c_character_client GATEWAY TOKEN. Creates a character, logs it in, and prints the events.
#include <chrono>
#include <iostream>
#include <memory>
#include <span>
#include <thread>

#include "sdk/c/nimbara.h"

namespace {

// Returns the created character, or the logged-in one once its action has changed a world field.
// Returns 0 after a failure.
std::uint64_t run_client(const nimbara_options& options) {
  const std::unique_ptr<nimbara_client, void (*)(nimbara_client*)> client(
      nimbara_create_client_with_options(&options), nimbara_destroy_client);
  int world_field_event_count = 0;
  while (const nimbara_update* update = nimbara_poll(client.get())) {
    for (const nimbara_event& event : std::span(update->events, update->event_count)) {
      if (event.type == NIMBARA_EVENT_QUEUE)
        std::cout << "position " << event.code << " of " << event.sequence << '\n' << std::flush;
      if (event.type == NIMBARA_EVENT_LOGGED_IN &&
          nimbara_send_action(client.get(), R"({"script": {"name": "start_rain"}})") == 0)
        return 0;
      if (event.type == NIMBARA_EVENT_WORLD_FIELDS) {
        std::cout << event.text << '\n';
        if (++world_field_event_count == 2) return update->player.character;
      }
      if (event.type != NIMBARA_EVENT_CHARACTERS && event.type != NIMBARA_EVENT_SESSION_ENDED)
        continue;
      std::cout << event.text << '\n';
      return event.object;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return 0;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  nimbara_options options{.size = sizeof(nimbara_options),
                          .gateways = &arguments[1],
                          .gateway_count = 1,
                          .get_token = [](void* token) { return static_cast<const char*>(token); },
                          .user_data = arguments[2],
                          .character_request_json = R"({"create": {"name": "Kim"}})"};
  options.character = run_client(options);
  options.character_request_json = nullptr;
  return options.character != 0 && run_client(options) == options.character ? 0 : 1;
}
