#include "log/feed/topic_copier.h"

#include <algorithm>

#include "objects/data_prefetch.h"

namespace nimbara::shard {
namespace {

// A request of this size, such as a gateway's probe or a login's holder, never waits for others.
constexpr std::size_t max_overtaking_element_count = 16;

std::size_t count_members(const TopicIndex& index, const std::vector<Topic>& topics) {
  std::size_t object_count = 0;
  for (const Topic& topic : topics) object_count += index.count_cell_members(topic);
  return object_count;
}

// Separate loops keep several cache misses in flight.
std::vector<Object> copy_objects(const ObjectStore& store, const std::vector<ObjectId>& ids) {
  for (const ObjectIndex index : store.prefetch_objects(ids)) {
    if (index != absent_object_index) prefetch_data_copy(store.get_stale_element(index));
  }
  std::vector<Object> objects;
  objects.reserve(ids.size());
  for (const ObjectId id : ids) objects.push_back(store.get(id));
  return objects;
}

}  // namespace

std::optional<TopicContents> TopicCopier::copy_small_topics(ConnectionId connection,
                                                            std::vector<Topic> topics) {
  const std::size_t element_count = topics.size() + count_members(index_, topics);
  const bool has_waiting_job = is_window_full() || std::ranges::any_of(jobs_, [](const Job& job) {
                                 return !job.unadmitted_object_count;
                               });
  if (element_count > (has_waiting_job ? max_overtaking_element_count : copy_part_element_count))
    return std::nullopt;
  Job job{connection, std::move(topics)};
  return copy_part(job);
}

void TopicCopier::add_request(const CopyRequest& request) {
  const auto job = std::ranges::find(jobs_, request.connection, &Job::connection);
  if (job != jobs_.end()) {
    job->topics.insert(job->topics.end(), request.topics.begin(), request.topics.end());
    return;
  }
  if (request.is_continuation) {
    jobs_.push_back({request.connection, request.topics, std::nullopt, /*has_started=*/true});
    return;
  }
  jobs_.push_back({request.connection, request.topics});
  if (request.is_reset)
    jobs_.back().unadmitted_object_count = count_members(index_, request.topics);
}

void TopicCopier::cancel_request(ConnectionId connection) {
  std::erase_if(jobs_, [&](const Job& job) { return job.connection == connection; });
  pacer_.cancel_reset(connection);
}

void TopicCopier::handle_receipt(const CopyReceipt& receipt) {
  NIMBARA_CHECK(receipt.object_count <= unconfirmed_object_count_,
                "the feed has confirmed {} of {} copied objects", receipt.object_count,
                unconfirmed_object_count_);
  unconfirmed_object_count_ -= receipt.object_count;
}

std::optional<TopicContents> TopicCopier::copy_next_part() {
  auto job = std::ranges::find_if(jobs_, &Job::has_started);
  if (job == jobs_.end() && !is_window_full()) {
    job = std::ranges::find_if(jobs_, [&](const Job& candidate) {
      return !candidate.unadmitted_object_count ||
             pacer_.admit_reset(candidate.connection, *candidate.unadmitted_object_count);
    });
  }
  if (job == jobs_.end()) return std::nullopt;
  job->has_started = true;
  job->unadmitted_object_count.reset();
  TopicContents contents = copy_part(*job);
  if (job->topics.empty()) jobs_.erase(job);
  return contents;
}

TopicContents TopicCopier::copy_part(Job& job) {
  TopicContents contents{job.connection};
  std::vector<ObjectId> ids;
  while (!job.topics.empty() && contents.topics.size() + ids.size() < copy_part_element_count) {
    index_.append_members(contents.topics.emplace_back(job.topics.back()), ids);
    job.topics.pop_back();
  }
  std::ranges::sort(ids);  // This is about the order of the store.
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  contents.objects = copy_objects(authority_.get_store(), ids);
  unconfirmed_object_count_ += contents.objects.size();
  if (job.topics.empty()) {
    const ShardMetadata& metadata = authority_.get_metadata();
    contents.context = {list_imported_groups(metadata.transfers), metadata.definition};
  }
  return contents;
}

}  // namespace nimbara::shard
