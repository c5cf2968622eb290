// Completes new indexes, by naming their objects in FillIndexes records.
#pragma once

#include "log/pipeline/record_proposer.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

// Apply indexes every object that changes or arrives after an index is declared. So it suffices to
// name the objects that the shard has at one later time: the construction of this scan.
class IndexScan {
 public:
  explicit IndexScan(const AuthorityState& state);

  [[nodiscard]] proto::FillIndexes examine_slice();
  // Stays below 100.
  [[nodiscard]] std::uint32_t get_examined_percent() const;

 private:
  const ObjectStore& store_;
  std::uint64_t definition_version_;
  std::set<std::string, std::less<>> type_names_;  // The types of the incomplete indexes.
  std::vector<ObjectId> remaining_live_ids_;
  PackedGroupList groups_;
  std::vector<std::string_view> remaining_groups_ = groups_.collect_groups();
  RecordTable records_;
  ObjectId next_record_id_{};
  // The number of the roots, each dormant group counting as one.
  std::size_t total_count_ = 0;
  std::size_t examined_record_count_ = 0;
};

// Lives for one leadership. The next leader starts anew.
class IndexFiller {
 public:
  IndexFiller(const Authority& authority, RecordProposer& proposer)
      : authority_(authority), proposer_(proposer) {}

  void handle_applied(const proto::Record& record);
  [[nodiscard]] Instant poll(Instant now);
  void describe_pending_indexes(proto::Status& status) const;

 private:
  const Authority& authority_;
  RecordProposer& proposer_;
  std::optional<std::uint64_t> definition_version_;  // At the last poll.
  std::optional<IndexScan> scan_;
  int unapplied_record_count_ = 0;
  Instant next_slice_time_;
};

}  // namespace nimbara::shard
