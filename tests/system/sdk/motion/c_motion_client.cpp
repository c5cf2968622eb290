// Usage: c_motion_client GATEWAY TOKEN. Reports an unreachable pose, and prints its correction.
// Then it walks east until the displayed pose advances between two frames, and prints its posture.
#include <chrono>
#include <iostream>
#include <memory>
#include <span>
#include <thread>

#include "sdk/c/nimbara.h"

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const std::unique_ptr<nimbara_client, void (*)(nimbara_client*)> client(
      nimbara_create_client(&arguments[1], 1, arguments[2]), nimbara_destroy_client);
  double previous_saved_x = 0;
  double previous_x = 0;
  double previous_slot = 0;
  while (const nimbara_update* update = nimbara_poll(client.get())) {
    const nimbara_pose saved = update->player.pose;
    for (const nimbara_event& event : std::span(update->events, update->event_count)) {
      if (event.type == NIMBARA_EVENT_SESSION_ENDED) return 1;
      const nimbara_pose unreachable{saved.x + 50, saved.y, 0, 0};
      if (event.type == NIMBARA_EVENT_LOGGED_IN) nimbara_report_pose(client.get(), &unreachable, 0);
      if (event.type != NIMBARA_EVENT_CORRECTION) continue;
      std::cout << "corrected to " << saved.x << ", " << saved.y << '\n';
      const nimbara_posture posture{-0.5, 0.25, {7, 9}, 2};
      nimbara_set_posture(client.get(), &posture);
      nimbara_send_move(client.get(), 5, 0, 0, 0);
    }
    nimbara_pose pose{};
    double slot = 0;
    if (nimbara_get_displayed_pose(client.get(), update->player.character, &pose, &slot) != 0 &&
        saved.x == previous_saved_x && pose.x > previous_x && slot > previous_slot) {
      std::cout << "interpolated\n";
      nimbara_posture posture{};
      nimbara_get_posture(client.get(), update->player.character, &posture);
      std::cout.precision(2);
      std::cout << "posture " << posture.pitch << ' ' << posture.roll << ' '
                << posture.animation_byte_count << ' ' << int{posture.animation_state[1]} << '\n';
      return nimbara_get_displayed_pose(client.get(), 0, &pose, nullptr);
    }
    previous_saved_x = saved.x;
    previous_x = pose.x;
    previous_slot = slot;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return 1;
}
