// The bytes of a checkpoint file.
#pragma once

#include "storage/log_scan.h"

namespace nimbara::storage {

// Both byte strings are opaque to storage.
struct CheckpointView {
  LogPosition position;
  std::string_view metadata;
  std::string_view state;
};

[[nodiscard]] std::string encode_checkpoint(const CheckpointView& checkpoint);
// Returns the bytes of encode_checkpoint before and after checkpoint.state.
[[nodiscard]] EnvelopeFraming frame_checkpoint(const CheckpointView& checkpoint);
// The result points into `bytes`. Throws as decode_envelope does.
[[nodiscard]] CheckpointView decode_checkpoint(std::string_view bytes,
                                               std::string_view source_name);

}  // namespace nimbara::storage
