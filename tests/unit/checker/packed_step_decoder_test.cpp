#include "tools/checker/evidence/packed_step_decoder.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/codec/step_encoder.h"

namespace nimbara::bench {
namespace {

std::string draw_movement(StepEncoder& encoder, std::mt19937_64& random) {
  const auto draw_number = [&] {
    const auto shift = random() % 32;
    return static_cast<std::int32_t>(random()) >> shift;
  };
  encoder.start_step(proto::BATCH_STEP, /*sequence=*/0);
  for (std::uint32_t index = 1; index < 30; ++index) {
    if (random() % 10 == 0) continue;
    const Epoch epoch{random() % 20 == 0 ? 2U : 1U};
    encoder.add_row(index, {ObjectId{index}, epoch}, {InstanceId{index % 3}});
    MovementRow row;
    if (random() % 4 != 0) row.velocity_change = {draw_number() % 9, draw_number() % 9, 0};
    if (random() % 9 == 0)
      row = {{}, {}, {draw_number(), 0, draw_number()}, random() % 65'536, random()};
    if (random() % 30 == 0)
      row.posture = Posture{draw_number(), 1, std::string(random() % 17, 'a')};
    encoder.set_changes(index, row);
  }
  return encoder.finish_step();
}

TEST(PackedStepDecoderTest, AgreesWithTheLogOnValidAndDamagedSteps) {
  std::mt19937_64 random(1);
  StepEncoder encoder;
  std::shared_ptr<const SliceList> log_slices;
  std::vector<PackedSliceKeys> checker_slices;
  const auto compare_decoders = [&](const std::string& movement,
                                    std::vector<PackedSliceKeys>& keys) {
    proto::Batch batch;
    batch.set_movement(movement);
    std::shared_ptr<const SliceList> slices = SliceList::read_batch(batch, log_slices.get());
    proto::Batch expected_batch;
    expected_batch.add_slices();
    if (slices) slices->write_expanded_slices(expected_batch);
    expand_packed_step(keys, batch);
    EXPECT_EQ(batch.SerializeAsString(), expected_batch.SerializeAsString());
    return slices;
  };
  int malformed_count = 0;
  for (int step = 0; step < 3'000 && !HasFailure(); ++step) {
    const std::string movement = draw_movement(encoder, random);
    std::string damaged_movement = movement;
    char& byte = damaged_movement[random() % movement.size()];
    byte = static_cast<char>(byte ^ 1 << random() % 8);
    std::vector<PackedSliceKeys> copied_slices = checker_slices;
    malformed_count += compare_decoders(damaged_movement, copied_slices) ? 0 : 1;
    log_slices = compare_decoders(movement, checker_slices);
    ASSERT_NE(log_slices, nullptr);
  }
  EXPECT_GT(malformed_count, 300);
  EXPECT_LT(malformed_count, 2'700);
}

}  // namespace
}  // namespace nimbara::bench
