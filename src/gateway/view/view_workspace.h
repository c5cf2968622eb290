// What the views of one worker share during a round, and the memory that they use in turn.
#pragma once

#include "gateway/view/divided_groups.h"
#include "gateway/view/near_selector.h"
#include "gateway/view/posture_table.h"
#include "gateway/view/tile_encoder.h"

namespace nimbara::gateway {

struct ViewWorkspace {
  explicit ViewWorkspace(WorldProxy& mirrored_world) : world(mirrored_world), encoder(world) {}

  // A round without `round` sends only first frames.
  void begin_round(const std::optional<Round>& round) {
    const WorldVersion& version = world.get_version();
    period = version.period;
    const bool is_notice = round && round->type == Round::Type::notice;
    encoder.begin_round(/*has_few_views=*/is_notice);
    if (round)
      near_selector.begin_round(world.get_tiles(), round->slot, period,
                                /*omits_early_steps=*/is_notice);
    postures.begin_round();
    group_frame_numbers.resize(world.get_groups().get_number_limit());
  }

  WorldProxy& world;
  TileEncoder encoder;
  NearSelector near_selector;
  PostureTable postures{world};
  std::uint32_t period = 0;  // The period of the latest changes.

  // The number of the frame that is being written.
  std::uint64_t frame_number = 0;
  // The number of the latest frame that has each group.
  std::vector<std::uint64_t> group_frame_numbers;
  ByteBuffer output;
  std::vector<Tile*> tiles;
  std::vector<std::uint32_t> tile_numbers;
  std::vector<TileUpdate> updates;
};

}  // namespace nimbara::gateway
