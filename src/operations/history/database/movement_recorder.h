// Samples the poses of one shard's players and their vehicles into protocol/history.proto.
#pragma once

#include <array>
#include <map>

#include "authority/apply/authority.h"
#include "protocol/history.pb.h"

namespace nimbara::history {

inline constexpr std::int64_t sample_interval_us = 200'000;
inline constexpr std::int64_t movement_window_us = 5'000'000;
inline constexpr int sample_position_shift = 7;  // From quanta to 1/32 m.
inline constexpr int sample_heading_shift = 8;

class MovementRecorder {
 public:
  struct Window {
    std::int64_t start_us = 0;
    std::map<Cell, proto::MovementWindow> cells;
  };

  // Call one of these after each change of `store`.
  void handle_state(const ObjectStore& store);
  void handle_applied(const ObjectStore& store, const ApplyResult& result);

  // Returns whether take_window must precede a sample at `time_us`.
  [[nodiscard]] bool is_window_complete(std::int64_t time_us) const;
  // Does nothing within sample_interval_us of the previous sample.
  void sample_poses(const ObjectStore& store, std::int64_t time_us);
  [[nodiscard]] Window take_window();

 private:
  using Sample = std::array<std::int32_t, 4>;  // x, y, z and heading, as stored.
  struct OpenTrack {
    proto::MovementWindow::Track* track = nullptr;  // Null if it has no sample in this window.
    Cell cell;
    Sample sample{};
    std::int32_t stored_time_ms = 0;
    std::int32_t seen_time_ms = 0;
  };

  void track_object(const Object* object);
  void add_sample(const Object& object, std::int32_t time_ms, OpenTrack& open);
  static void append_sample(std::int32_t time_ms, const Sample& sample, OpenTrack& open);
  // Stores that the pose was unchanged up to the latest time at which it was seen.
  static void append_held_sample(OpenTrack& open);

  std::map<ObjectId, OpenTrack> tracks_;
  Window window_;
  std::optional<std::int64_t> sample_time_us_;  // The latest in this window.
};

}  // namespace nimbara::history
