#include "level_client/level_loader.h"

#include <spdlog/spdlog.h>

#include "level/level_codec.h"
#include "level/path_finder.h"

namespace nimbara {
namespace {

std::string make_cache_key(const proto::Level& level) {
  return level.model().hash() + level.collision().hash() + level.navmesh().hash();
}

bool are_levels_equal(const proto::Level& first, const proto::Level& second) {
  return first.instance() == second.instance() && make_cache_key(first) == make_cache_key(second);
}

std::string make_file_name(const proto::Level& level) {
  return assets::format_hash(assets::decode_hash(level.model().hash())) + ".glb";
}

level::LoadedLevel decode_level(const proto::Level& level, const assets::ChunkMap& chunks) {
  level::LoadedLevel loaded{std::make_shared<level::CollisionMesh>(
      level::decode_triangles(assets::assemble_asset(level.collision(), chunks)))};
  if (level.has_model()) {
    loaded.model = std::make_shared<std::string>(assets::assemble_asset(level.model(), chunks));
  }
  if (level.has_navmesh()) {
    loaded.path_finder = std::make_shared<level::PathFinder>(
        level::decode_navmesh(assets::assemble_asset(level.navmesh(), chunks)), loaded.collision);
  }
  return loaded;
}

}  // namespace

// The background thread owns it until is_finished.
struct LevelLoader::DecodeJob {
  void decode_levels() {
    try {
      for (const proto::Level& level : levels) {
        const auto [entry, is_new] = results.try_emplace(make_cache_key(level));
        if (is_new) entry->second = decode_level(level, chunks);
      }
    } catch (const std::runtime_error& exception) {
      error = exception.what();
    }
    chunks.clear();
  }

  std::vector<proto::Level> levels;
  assets::ChunkMap chunks;
  LevelCache results;
  std::optional<std::string> error;
  bool is_finished = false;
};

void LevelLoader::request_levels(const proto::WorldDefinition& definition) {
  std::vector<proto::Level> levels(definition.levels().begin(), definition.levels().end());
  for (proto::Level& level : levels)
    role_ == Role::gateway ? level.clear_navmesh() : level.clear_model();
  const bool is_first_request = is_complete() && !installed_levels_;
  if (!is_first_request && state_ != State::failed &&
      std::ranges::equal(levels, requested_levels_, are_levels_equal)) {
    return;
  }
  requested_levels_ = std::move(levels);
  job_.reset();
  if (!installed_levels_) levels_.clear();
  const std::vector<proto::Level> missing_levels = list_missing_levels();
  std::set<assets::Hash> hashes;
  for (const proto::Level& level : missing_levels) {
    if (!installed_levels_) levels_.try_emplace(InstanceId{level.instance()});
    for (const proto::Asset* asset : {&level.collision(), &level.model(), &level.navmesh()}) {
      for (const std::string& hash : asset->chunk_hashes())
        hashes.insert(assets::decode_hash(hash));
    }
  }
  fetcher_.request_chunks(hashes);
  state_ = State::fetching;
  if (missing_levels.empty()) install_levels({});
}

LevelCatalog::Files LevelLoader::list_model_files() const {
  LevelCatalog::Files files;
  for (const proto::Level& level : requested_levels_) files.try_emplace(make_file_name(level));
  if (!installed_levels_) return files;
  for (const proto::Level& level : *installed_levels_)
    files[make_file_name(level)] = cache_.at(make_cache_key(level)).model;
  return files;
}

Instant LevelLoader::poll() {
  // Unmapping a large level takes milliseconds. The callers have dropped their references by now.
  if (!unused_levels_.empty()) {
    environment_.run_in_background(
        WorkQueue::script_loads,
        [levels = std::make_shared<LevelCache>(std::exchange(unused_levels_, {}))] {
          levels->clear();
        },
        [] {});
  }
  if (state_ == State::fetching && fetcher_.is_complete()) start_decoding();
  if (state_ == State::decoding && job_->is_finished) finish_decoding();
  return fetcher_.poll();
}

std::vector<proto::Level> LevelLoader::list_missing_levels() const {
  std::vector<proto::Level> levels;
  std::ranges::copy_if(requested_levels_, std::back_inserter(levels),
                       [&](const auto& level) { return !cache_.contains(make_cache_key(level)); });
  return levels;
}

void LevelLoader::start_decoding() {
  state_ = State::decoding;
  job_ = std::make_shared<DecodeJob>(DecodeJob{list_missing_levels(), fetcher_.take_chunks()});
  const std::weak_ptr<DecodeJob> reference = job_;
  environment_.run_in_background(
      WorkQueue::script_loads,
      [reference] {
        if (const auto job = reference.lock()) job->decode_levels();
      },
      [reference] {
        if (const auto job = reference.lock()) job->is_finished = true;
      });
}

void LevelLoader::finish_decoding() {
  const std::shared_ptr<DecodeJob> job = std::exchange(job_, nullptr);
  if (job->error) {
    spdlog::error("cannot load the levels: {}", *job->error);
    state_ = State::failed;
    return;
  }
  spdlog::info("loaded new levels: {}", job->results.size());
  install_levels(std::move(job->results));
}

void LevelLoader::install_levels(LevelCache new_levels) {
  unused_levels_.merge(new_levels);
  unused_levels_.merge(cache_);
  cache_.clear();
  levels_.clear();
  for (const proto::Level& level : requested_levels_) {
    const std::string key = make_cache_key(level);
    cache_.insert(unused_levels_.extract(key));
    levels_[InstanceId{level.instance()}] = cache_.at(key);
  }
  installed_levels_ = requested_levels_;
  state_ = State::complete;
}

}  // namespace nimbara
