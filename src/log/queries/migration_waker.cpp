#include "log/queries/migration_waker.h"

namespace nimbara::shard {
namespace {

constexpr int max_slice_key_count = 64;
constexpr Duration slice_interval = 20ms;
// An object whose migration has failed is woken again in the next pass.
constexpr Duration pass_interval = 5s;
// A slice waits while the log has this many unapplied records.
constexpr std::size_t max_unapplied_record_count = 256;

}  // namespace

Instant MigrationWaker::poll(Instant now) {
  if (authority_.get_state().indexes.get_indexes().empty()) return Instant::max();
  const std::uint64_t version = authority_.get_metadata().definition->version();
  if (std::exchange(definition_version_, version) == version && now < next_slice_time_)
    return next_slice_time_;
  next_slice_time_ = now + slice_interval;
  if (proposer_.get_unapplied_record_count() < max_unapplied_record_count && !continue_pass()) {
    next_keys_.clear();
    if (authority_.get_state().indexes.is_complete()) next_slice_time_ = now + pass_interval;
  }
  return next_slice_time_;
}

bool MigrationWaker::continue_pass() {
  std::vector<ObjectId> ids;
  for (const auto& [encoding, index] : authority_.get_state().indexes.get_indexes()) {
    if (!index.is_complete || !ids.empty()) continue;
    std::string& next_key =
        next_keys_.try_emplace(index.schema.type_name(), outdated_key_prefix).first->second;
    index.keys.visit_keys(std::string(next_key), make_prefix_end(outdated_key_prefix),
                          /*is_descending=*/false, [&](const std::string& key) {
                            ids.push_back(read_key_id(key));
                            next_key = key + '\0';
                            return ids.size() < max_slice_key_count;
                          });
  }
  for (const ObjectId id : ids) waker_.wake_if_dormant(authority_.get_store().get(id));
  return !ids.empty();
}

}  // namespace nimbara::shard
