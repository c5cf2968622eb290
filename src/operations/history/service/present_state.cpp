#include "operations/history/service/present_state.h"

#include "operations/history/service/entry_extractor.h"
#include "operations/history/service/provisional_history.h"

namespace nimbara::history {

PresentState::PresentState(Environment& environment, const CityFollower& ordered_follower,
                           const CityState& ordered_state)
    : state_(ordered_state),
      follower_(environment, ordered_follower.get_replica_addresses({}), state_, *this,
                StreamStart::current_state) {
  follower_.ignore_silent_shards(ordered_follower);
}

void PresentState::start_indexer(storage::FileSystem& file_system,
                                 const std::filesystem::path& history_directory,
                                 const Retention& retention) {
  create_provisional_database(history_directory);
  indexer_.emplace(file_system, get_provisional_directory(history_directory), retention, state_);
  indexer_->adopt_state();
  indexer_->redirect_entries([this](const Entry& entry) {
    note_entry(entry);
    indexer_->get_writer().add_entry(entry);
  });
}

void PresentState::note_entry(const Entry& entry) {
  if (entry.name == "staff_outcome") staff_outcomes_.push_back(entry);
}

std::vector<Entry> PresentState::take_staff_outcomes() {
  return std::exchange(staff_outcomes_, {});
}

void PresentState::consume_state(ShardId shard, const StreamElement& element) {
  state_.get_shard(shard).install_state(element.index, element.bytes);
  if (indexer_) indexer_->adopt_state();
}

void PresentState::consume_entry(ShardId shard, const StreamElement& element,
                                 const proto::Record& record) {
  state_.track_transfers(shard, record);
  if (indexer_) return indexer_->consume_entry(shard, element, record);
  Authority& authority = state_.get_shard(shard).authority;
  if (authority.apply(element.index, record).verdict != proto::VERDICT_ACCEPTED) return;
  for (const Entry& entry :
       EntryExtractor().take_entries(record.session_record().batch(), authority.get_store())) {
    note_entry(entry);
  }
}

}  // namespace nimbara::history
