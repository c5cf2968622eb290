// What a session's frames have shown, for the gateway that takes over.
#pragma once

#include <map>

#include "protocol/client.pb.h"

namespace nimbara {

class ResumePoint {
 public:
  ResumePoint() = default;
  explicit ResumePoint(const proto::ToGateway::Activate& activate)
      : index_(activate.minimum_index()) {
    record_positions(activate);
  }

  void record_frame(const proto::Frame& frame) {
    index_ = frame.index();
    record_positions(frame);
  }

  void write_positions(proto::ToGateway::Activate& activate) const {
    activate.set_minimum_index(index_);
    for (const auto& [shard, position] : positions_) *activate.add_positions() = position;
    for (const auto& [stream, position] : event_positions_) {
      *activate.add_event_positions() = position;
    }
    for (const auto& [shard, term] : terms_) *activate.add_shard_terms() = term;
  }

  [[nodiscard]] std::uint64_t get_index(std::uint32_t shard) const {
    if (shard == 0) return index_;
    const auto position = positions_.find(shard);
    return position == positions_.end() ? 0 : position->second.index();
  }

 private:
  template <typename Message>
  void record_positions(const Message& message) {
    for (const proto::ShardPosition& position : message.positions()) {
      proto::ShardPosition& highest = positions_[position.shard()];
      if (position.index() >= highest.index()) highest = position;
    }
    for (const proto::ShardPosition& position : message.event_positions()) {
      event_positions_[position.shard()] = position;
    }
    for (const proto::ShardTerm& term : message.shard_terms()) terms_[term.shard()] = term;
  }

  std::uint64_t index_ = 0;
  std::map<std::uint32_t, proto::ShardPosition> positions_;        // By shard.
  std::map<std::uint32_t, proto::ShardPosition> event_positions_;  // By stream.
  std::map<std::uint32_t, proto::ShardTerm> terms_;                // By shard.
};

}  // namespace nimbara
