// A map from object ids whose copy takes constant time, so that it adds no pause to a checkpoint.
#pragma once

#include <algorithm>
#include <bitset>
#include <memory>
#include <vector>

#include "core/containers.h"
#include "core/ids.h"

namespace nimbara {

// Copies share the buckets, and each clones a bucket before its first change of it. One thread at
// a time may use or copy a map; different copies need no synchronization.
template <typename Value>
class SharedIdMap {
 public:
  SharedIdMap() = default;
  SharedIdMap(const SharedIdMap& other) : buckets_(other.buckets_) { other.is_private_.reset(); }
  SharedIdMap(SharedIdMap&&) noexcept = default;
  SharedIdMap& operator=(const SharedIdMap& other) { return *this = SharedIdMap(other); }
  SharedIdMap& operator=(SharedIdMap&&) noexcept = default;
  ~SharedIdMap() = default;

  [[nodiscard]] const Value* find(ObjectId id) const {
    const Bucket* bucket = buckets_.empty() ? nullptr : buckets_[get_bucket_index(id)].get();
    if (bucket == nullptr) return nullptr;
    const auto entry = bucket->find(id);
    return entry == bucket->end() ? nullptr : &entry->second;
  }

  void put(ObjectId id, Value value) { edit_bucket(id)[id] = std::move(value); }
  void erase(ObjectId id) {
    if (find(id) != nullptr) edit_bucket(id).erase(id);
  }

  [[nodiscard]] std::vector<ObjectId> collect_sorted_ids() const {
    std::vector<ObjectId> ids;
    for (const std::shared_ptr<Bucket>& bucket : buckets_) {
      if (!bucket) continue;
      for (const auto& entry : *bucket) ids.push_back(entry.first);
    }
    std::ranges::sort(ids);
    return ids;
  }

 private:
  using Bucket = HashMap<ObjectId, Value>;
  static constexpr std::size_t bucket_count = 4'093;  // A prime, so that every bit of an id counts.

  [[nodiscard]] static std::size_t get_bucket_index(ObjectId id) {
    return to_number(id) % bucket_count;
  }

  Bucket& edit_bucket(ObjectId id) {
    buckets_.resize(bucket_count);
    const std::size_t index = get_bucket_index(id);
    std::shared_ptr<Bucket>& bucket = buckets_[index];
    if (!bucket || !is_private_[index]) {
      bucket = bucket ? std::make_shared<Bucket>(*bucket) : std::make_shared<Bucket>();
      is_private_.set(index);
    }
    return *bucket;
  }

  std::vector<std::shared_ptr<Bucket>> buckets_;  // Empty until the first put.
  mutable std::bitset<bucket_count> is_private_;  // No copy has seen the bucket.
};

}  // namespace nimbara
