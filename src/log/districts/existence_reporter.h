// This shard's answers to the searches of ObjectSearcher.
#pragma once

#include <deque>
#include <map>

#include "log/pipeline/record_proposer.h"
#include "protocol/shard.pb.h"

namespace nimbara::shard {

class ExistenceReporter {
 public:
  ExistenceReporter(const Authority& authority, const RecordProposer& proposer)
      : authority_(authority), proposer_(proposer) {}

  // Returns nothing if the object is lent or in the outbox: another shard may have deleted it.
  [[nodiscard]] std::optional<proto::ExistenceAnswer> answer_query(
      const proto::ExistenceQuery& query);
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  // Forgets the absences that no query has asked for since the previous call.
  void erase_unused_absences();

 private:
  struct Absence {
    std::int64_t start_time_us = 0;
    bool is_used = true;
  };

  [[nodiscard]] std::optional<ObjectId> find_root_in_messages(ObjectId id) const;
  [[nodiscard]] bool is_in_outbox(ObjectId id) const;
  void end_absences(const google::protobuf::RepeatedPtrField<proto::Object>& objects);
  void remember_deletion(ObjectId id);

  const Authority& authority_;
  const RecordProposer& proposer_;
  std::map<ObjectId, Absence> absences_;
  // The latest deletions of this leadership. A search for one of them needs no other shard.
  HashSet<ObjectId> deleted_ids_;
  std::deque<ObjectId> deletion_order_;
};

}  // namespace nimbara::shard
