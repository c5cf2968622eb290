// Usage: c_combat_client GATEWAY TOKEN. Takes a pistol, jumps, and after the landing shoots once to
// the north and once to the east. Prints the jump's height, and the first damaged object's state.
#include <algorithm>
#include <chrono>
#include <iostream>
#include <memory>
#include <span>
#include <string_view>
#include <thread>
#include <utility>

#include "sdk/c/nimbara.h"

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const std::unique_ptr<nimbara_client, void (*)(nimbara_client*)> client(
      nimbara_create_client(&arguments[1], 1, arguments[2]), nimbara_destroy_client);
  std::uint64_t weapon = 0;
  double apex_m = 0;
  while (const nimbara_update* update = nimbara_poll(client.get())) {
    for (const nimbara_event& event : std::span(update->events, update->event_count)) {
      if (event.type == NIMBARA_EVENT_SESSION_ENDED) return 1;
      if (event.type == NIMBARA_EVENT_LOGGED_IN) {
        nimbara_send_action(client.get(), R"({"target": "0", "script": {"name": "take_pistol"}})");
      } else if (event.type == NIMBARA_EVENT_RESULT && event.sequence == 1) {
        const std::string text = event.text;
        weapon = std::stoull(text.substr(text.find_first_of("123456789")));
        if (nimbara_send_jump(client.get()) == 0) return 1;
      } else if (event.type == NIMBARA_EVENT_OBJECT_STATE &&
                 std::string_view(event.text).find("\"damage\":30") != std::string_view::npos) {
        std::cout << event.text << '\n';
        return 0;
      }
    }
    const nimbara_pose pose = update->player.pose;
    apex_m = std::max(apex_m, pose.z);
    if (apex_m > 0 && pose.z == 0) {
      std::cout << "jumped " << std::exchange(apex_m, 0) << '\n';
      for (const nimbara_ray& ray :
           {nimbara_ray{pose.x, pose.y, 1.5, 0, 1, 0}, nimbara_ray{pose.x, pose.y, 1.5, 1, 0, 0}}) {
        if (nimbara_shoot(client.get(), weapon, &ray) == 0) return 1;
      }
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return 1;
}
