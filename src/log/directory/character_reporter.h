// Answers the CharacterQueries of shard 0 for the characters of this shard, once they have saved
// what the query demands. Any message may be lost, because shard 0 repeats its queries.
// An entry without `user` instead says that this shard has a stored command for the character.
#pragma once

#include <map>

#include "log/directory/user_directory.h"
#include "log/peers/shard_links.h"
#include "log/pipeline/input_router.h"

namespace nimbara::shard {

class CharacterReporter {
 public:
  // `users` is this shard's.
  CharacterReporter(const Authority& authority, ShardLinks& links, InputRouter& router,
                    UserDirectory& users)
      : authority_(authority), links_(links), router_(router), users_(users) {}

  void handle_query(const proto::CharacterQuery& query);
  void handle_applied(const ApplyResult& result);
  // It also advances `users`.
  [[nodiscard]] Instant poll(Instant now);

 private:
  void report_stored_commands(Instant now);
  void examine_character(const proto::CharacterQuery::Entry& entry);

  const Authority& authority_;
  ShardLinks& links_;
  InputRouter& router_;
  UserDirectory& users_;
  std::map<ObjectId, proto::CharacterQuery::Entry> unanswered_entries_;
  proto::CharacterReport report_;
  Instant command_report_time_ = Instant::min();
};

}  // namespace nimbara::shard
