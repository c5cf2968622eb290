// Predicts where players will log in, from the saved positions of a sample of the characters.
#pragma once

#include <optional>

#include "authority/apply/authority.h"
#include "coordinator/area_planner.h"

namespace nimbara::shard {

class CharacterSampler {
 public:
  explicit CharacterSampler(const Authority& authority) : authority_(authority) {}

  // Reads the next few characters, because each may need unpacking.
  void advance_sample();
  [[nodiscard]] bool is_complete() const { return unread_ids_ && unread_ids_->empty(); }
  // Counts the sampled characters in the shard's own district. Empty until the sample is complete.
  [[nodiscard]] const coordinator::TileSessionCounts& get_counts() const { return counts_; }

 private:
  const Authority& authority_;
  std::optional<std::vector<ObjectId>> unread_ids_;
  coordinator::TileSessionCounts partial_counts_;
  coordinator::TileSessionCounts counts_;
};

}  // namespace nimbara::shard
