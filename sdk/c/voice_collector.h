// Converts the voice frames of one poll to the C interface.
#pragma once

#include <vector>

#include "nimbara.h"
#include "voice_client.h"

namespace nimbara::sdk {

class VoiceCollector final : public VoiceObserver {
 public:
  void begin_update() {
    messages_.clear();
    frames_.clear();
    update_.frame_count = 0;
  }

  void finish_update(const VoiceClient& voice) {
    for (const proto::VoiceFrame& frame : messages_) {
      frames_.push_back({frame.speaker(), frame.sequence(),
                         reinterpret_cast<const std::uint8_t*>(frame.opus().data()),
                         frame.opus().size(), frame.channel().c_str(), frame.range_mm() / 1e3});
    }
    server_ = voice.get_server();
    failure_ = voice.get_failure();
    update_ = {frames_.data(), frames_.size(), server_.c_str(), failure_.c_str(),
               voice.get_state().is_muted() ? 1 : 0};
  }

  [[nodiscard]] const nimbara_voice_update& get_update() const { return update_; }

 private:
  void handle_voice_frame(const proto::VoiceFrame& frame) override { messages_.push_back(frame); }

  std::vector<proto::VoiceFrame> messages_;
  std::vector<nimbara_voice_frame> frames_;
  std::string server_;
  std::string failure_;
  nimbara_voice_update update_{.server = "", .failure = ""};
};

}  // namespace nimbara::sdk
