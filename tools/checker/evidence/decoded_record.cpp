#include "tools/checker/evidence/decoded_record.h"

namespace nimbara::bench {
namespace {

// Neighbouring objects share a lane, so that two lanes seldom write one cache line.
constexpr std::size_t objects_per_stripe = 64;

}  // namespace

void decode_record(const proto::Record& record, std::span<const InitialObject> initial_objects,
                   DecodedRecord& decoded) {
  const auto& slices = record.session_record().batch().slices();
  std::size_t row_count = 0;
  for (const proto::MovementSlice& slice : slices) row_count += count_slice_rows(slice.rows());
  const bool is_parallel = row_count >= min_parallel_row_count;
  decoded.lanes.resize(is_parallel ? replay_lane_count : 1);
  for (std::vector<LocatedRow>& lane : decoded.lanes) {
    lane.reserve(is_parallel ? row_count / replay_lane_count * 5 / 4 : row_count);
  }
  std::vector<DecodedRow> rows;
  for (const proto::MovementSlice& slice : slices) {
    rows.clear();
    const bool is_malformed = !append_slice_rows(slice.rows(), rows);
    for (const DecodedRow& row : rows) {
      const ObjectNumber number = find_initial_object(initial_objects, row.id);
      const std::size_t lane = is_parallel ? number / objects_per_stripe % replay_lane_count : 0;
      decoded.lanes[lane].push_back(
          {row, number, static_cast<std::uint32_t>(decoded.slices.size())});
    }
    decoded.slices.push_back(
        {{InstanceId{slice.instance()}, slice.cell_x(), slice.cell_y()}, is_malformed});
  }
}

}  // namespace nimbara::bench
