// Predicts where players will log in, from the saved positions of a sample of the characters.
#pragma once

#include <map>
#include <optional>

#include "authority/apply/authority.h"
#include "placement/controller.h"

namespace nimbara::shard {

class CharacterSampler final : public placement::CityModel {
 public:
  explicit CharacterSampler(const Authority& authority) : authority_(authority) {}

  // Reads the next few characters after a call of predict_loads, because each may need unpacking.
  // Returns its next deadline.
  [[nodiscard]] Instant poll(Instant now);

  [[nodiscard]] bool has_districts() const override;
  [[nodiscard]] std::size_t count_characters() override;
  [[nodiscard]] const placement::LoadMap* predict_loads() override;

 private:
  void finish_sample();

  const Authority& authority_;
  std::optional<std::vector<ObjectId>> ids_;
  std::size_t read_count_ = 0;
  Instant read_time_ = Instant::max();
  std::map<std::uint64_t, double> character_counts_;  // By area cell, in the shard's own district.
  std::optional<placement::LoadMap> loads_;
};

}  // namespace nimbara::shard
