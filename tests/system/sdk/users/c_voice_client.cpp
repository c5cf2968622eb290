// Usage: c_voice_client GATEWAY TOKEN VOICE_SERVER. Shouts back each frame that it hears, and
// prints the first. It logs out at the first game event.
#include <chrono>
#include <iostream>
#include <memory>
#include <span>
#include <thread>
#include <utility>

#include "sdk/c/nimbara.h"

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  const std::unique_ptr<nimbara_client, void (*)(nimbara_client*)> client(
      nimbara_create_client(&arguments[1], 1, arguments[2]), nimbara_destroy_client);
  bool has_printed = false;
  while (const nimbara_update* update = nimbara_poll(client.get())) {
    for (const nimbara_event& event : std::span(update->events, update->event_count)) {
      if (event.type == NIMBARA_EVENT_SESSION_ENDED) return 0;
      if (event.type == NIMBARA_EVENT_GAME) nimbara_logout(client.get());
      if (event.type == NIMBARA_EVENT_LOGGED_IN &&
          nimbara_start_voice(client.get(), &arguments[3], 1) == 0) {
        return 1;
      }
    }
    if (const nimbara_voice_update* voice = nimbara_get_voice_update(client.get())) {
      for (const nimbara_voice_frame& frame : std::span(voice->frames, voice->frame_count)) {
        if (!std::exchange(has_printed, true))
          std::cout << frame.speaker << " '" << frame.channel << "' " << frame.range << '\n';
        nimbara_send_voice_frame(client.get(), frame.opus, frame.opus_byte_count, frame.sequence,
                                 NIMBARA_VOICE_SHOUT, nullptr);
      }
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return 1;
}
