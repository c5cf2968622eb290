// An immutable packed level, named by its hash.
#pragma once

#include <memory>

#include "assets/hash.h"

namespace nimbara::level {

// Copies share the bytes, and any thread may read them.
class Level {
 public:
  // Does not validate `packed_bytes`; derive_geometry does.
  explicit Level(std::string packed_bytes)
      : bytes_(std::make_shared<const std::string>(std::move(packed_bytes))),
        hash_(assets::compute_hash(*bytes_)) {}

  [[nodiscard]] std::string_view get_bytes() const { return *bytes_; }
  [[nodiscard]] const assets::Hash& get_hash() const { return hash_; }

 private:
  std::shared_ptr<const std::string> bytes_;
  assets::Hash hash_;
};

}  // namespace nimbara::level
