#include "tools/checker/distributed/run_codec.h"

namespace nimbara::bench {
namespace {

constexpr std::uint64_t movement_row_flag = 1;
constexpr std::uint64_t public_change_flag = 2;
constexpr std::uint64_t teleport_flag = 4;
constexpr std::uint64_t steering_flag = 8;

constexpr std::array<std::int32_t Vector3::*, 3> axes{&Vector3::x, &Vector3::y, &Vector3::z};

// A player that sends moves has one run in each step.
std::int64_t predict_batch(const Timeline& timeline, const VersionRun& previous) {
  const BatchNumber next_step = timeline.batches[previous.last_batch].next_step;
  return next_step == no_batch ? previous.last_batch : next_step;
}

}  // namespace

void write_runs(const Timeline& timeline, std::span<const VersionRun> runs, FieldWriter& writer) {
  writer.write_number(runs.size());
  VersionRun previous;
  for (const VersionRun& run : runs) {
    writer.write_number((run.has_movement_row ? movement_row_flag : 0) |
                        (run.is_public_change ? public_change_flag : 0) |
                        (run.is_teleport ? teleport_flag : 0) |
                        (run.later_velocities != nullptr ? steering_flag : 0));
    writer.write_difference(run.first_batch - predict_batch(timeline, previous));
    writer.write_number(run.last_batch - run.first_batch);
    for (const auto axis : axes) {
      writer.write_difference(std::int64_t{run.velocity.*axis} - previous.velocity.*axis);
      writer.write_difference(std::int64_t{run.position.*axis} - previous.position.*axis -
                              run.velocity.*axis);
    }
    writer.write_difference(
        static_cast<std::int64_t>(run.last_move_sequence - previous.last_move_sequence));
    previous = run;
    if (run.later_velocities == nullptr) continue;
    HorizontalVelocity last_velocity;
    for (const HorizontalVelocity& velocity : *run.later_velocities) {
      writer.write_difference(velocity.x - last_velocity.x);
      writer.write_difference(velocity.y - last_velocity.y);
      last_velocity = velocity;
    }
  }
}

std::vector<VersionRun> read_runs(Timeline& timeline, FieldReader& reader) {
  std::vector<VersionRun> runs(reader.read_number());
  VersionRun previous;
  for (VersionRun& run : runs) {
    const std::uint64_t flags = reader.read_number();
    run.has_movement_row = (flags & movement_row_flag) != 0;
    run.is_public_change = (flags & public_change_flag) != 0;
    run.is_teleport = (flags & teleport_flag) != 0;
    run.first_batch = predict_batch(timeline, previous) + reader.read_difference();
    run.last_batch = run.first_batch + reader.read_number();
    FieldReader::require(run.first_batch <= run.last_batch &&
                         run.last_batch < timeline.batches.size());
    for (const auto axis : axes) {
      run.velocity.*axis =
          static_cast<std::int32_t>(previous.velocity.*axis + reader.read_difference());
      run.position.*axis = static_cast<std::int32_t>(reader.read_difference() +
                                                     previous.position.*axis + run.velocity.*axis);
    }
    run.last_move_sequence = previous.last_move_sequence + reader.read_difference();
    previous = run;
    if ((flags & steering_flag) == 0) continue;
    VelocityBlock& velocities = timeline.velocity_blocks.front().allocate_block();
    HorizontalVelocity last_velocity;
    for (HorizontalVelocity& velocity : velocities) {
      velocity.x = static_cast<std::int16_t>(last_velocity.x + reader.read_difference());
      velocity.y = static_cast<std::int16_t>(last_velocity.y + reader.read_difference());
      last_velocity = velocity;
    }
    run.later_velocities = &velocities;
  }
  return runs;
}

}  // namespace nimbara::bench
