// A level has three assets: the packed model for clients, and the collision triangles and the
// navmesh for servers. The definition lists the SHA-256 hash of each asset and of each of its
// chunks. Every transfer below is limited to 16 MiB/s.
//
// 1. `apply` stores the chunks that shard 0 lacks. A shard refuses a definition unless it has every
//    chunk, and an accepted one drops the chunks that it does not name.
// 2. Each other shard's ChunkCopier copies the chunks into its own log, and then the definition.
// 3. Nodes and gateways load their assets here. A node keeps its former terrain and scripts until
//    then, and a new one gets no partition, so a failover loads nothing. A new gateway refuses
//    inspections in an instance until it has the triangles.
#include "level_client/level_loader.h"

#include <spdlog/spdlog.h>

#include "level/level_codec.h"
#include "level/path_finder.h"

namespace nimbara {
namespace {

std::string make_geometry_key(const proto::Level& level) {
  return level.collision().hash() + level.navmesh().hash();
}

std::string make_file_name(const proto::Asset& model) {
  return assets::format_hash(assets::decode_hash(model.hash())) + ".glb";
}

bool are_levels_equal(const proto::Level& first, const proto::Level& second) {
  return first.instance() == second.instance() && first.model().hash() == second.model().hash() &&
         make_geometry_key(first) == make_geometry_key(second);
}

std::map<InstanceId, std::string> collect_collision_hashes(std::span<const proto::Level> levels) {
  std::map<InstanceId, std::string> hashes;
  for (const proto::Level& level : levels)
    hashes[InstanceId{level.instance()}] = level.collision().hash();
  return hashes;
}

level::LoadedLevel decode_geometry(const proto::Level& level, const assets::ChunkMap& chunks) {
  level::LoadedLevel loaded{std::make_shared<level::CollisionMesh>(
      level::decode_triangles(assets::assemble_asset(level.collision(), chunks)))};
  if (!level.has_navmesh()) return loaded;
  try {
    loaded.path_finder = std::make_shared<level::PathFinder>(
        level::decode_navmesh(assets::assemble_asset(level.navmesh(), chunks)), loaded.collision);
  } catch (const std::runtime_error& error) {
    // Only paths need it, so the city continues.
    spdlog::error("instance {} has no paths until `nimbara apply` bakes its navmesh again: {}",
                  level.instance(), error.what());
  }
  return loaded;
}

}  // namespace

// The background thread owns it from start_decoding until is_finished.
struct LevelLoader::DecodeJob {
  [[nodiscard]] std::set<assets::Hash> collect_chunk_hashes() const {
    std::set<assets::Hash> hashes;
    const auto add_asset = [&](const proto::Asset& asset) {
      for (const std::string& hash : asset.chunk_hashes()) hashes.insert(assets::decode_hash(hash));
    };
    for (const auto& [key, level] : geometries) {
      add_asset(level.collision());
      add_asset(level.navmesh());
    }
    if (model) add_asset(*model);
    return hashes;
  }

  void decode_assets() {
    try {
      for (const auto& [key, level] : geometries)
        results.geometries[key] = decode_geometry(level, chunks);
      if (model) {
        results.models[make_file_name(*model)] =
            std::make_shared<std::string>(assets::assemble_asset(*model, chunks));
      }
    } catch (const std::runtime_error& exception) {
      error = exception.what();
    }
    chunks.clear();
  }

  std::map<std::string, proto::Level> geometries;
  std::optional<proto::Asset> model;
  assets::ChunkMap chunks;
  DecodedAssets results;
  std::optional<std::string> error;
  bool is_finished = false;
};

void LevelLoader::request_levels(const proto::WorldDefinition& definition) {
  std::vector<proto::Level> levels(definition.levels().begin(), definition.levels().end());
  for (proto::Level& level : levels)
    role_ == Role::gateway ? level.clear_navmesh() : level.clear_model();
  if (state_ != State::unrequested && state_ != State::failed &&
      std::ranges::equal(levels, requested_levels_, are_levels_equal)) {
    return;
  }
  requested_levels_ = std::move(levels);
  if (!has_installed_geometry_) levels_.clear();
  unused_assets_.models.merge(std::exchange(assets_.models, {}));
  for (const proto::Level& level : requested_levels_) {
    if (!has_installed_geometry_) levels_.try_emplace(InstanceId{level.instance()});
    if (!level.has_model()) continue;
    const std::string name = make_file_name(level.model());
    assets_.models.insert(unused_assets_.models.extract(name));
    assets_.models.try_emplace(name);
  }
  start_next_job();
}

bool LevelLoader::has_requested_collision() const {
  return collision_hashes_ == collect_collision_hashes(requested_levels_);
}

Instant LevelLoader::poll() {
  // Unmapping a large asset takes milliseconds. The callers have dropped their references by now.
  if (!unused_assets_.geometries.empty() || !unused_assets_.models.empty()) {
    environment_.run_in_background(
        WorkQueue::script_loads,
        [owner = std::make_shared<DecodedAssets>(std::exchange(unused_assets_, {}))] {
          *owner = {};
        },
        [] {});
  }
  if (state_ == State::decoding && job_->is_finished) finish_decoding();
  if (state_ == State::fetching && fetcher_.is_complete()) start_decoding();
  return fetcher_.poll();
}

void LevelLoader::start_next_job() {
  job_ = std::make_shared<DecodeJob>();
  for (const proto::Level& level : requested_levels_) {
    const std::string key = make_geometry_key(level);
    if (!assets_.geometries.contains(key)) job_->geometries[key] = level;
  }
  if (job_->geometries.empty()) {
    install_geometry();
    const auto level = std::ranges::find_if(requested_levels_, [&](const proto::Level& candidate) {
      return candidate.has_model() && !assets_.models.at(make_file_name(candidate.model()));
    });
    if (level != requested_levels_.end()) job_->model = level->model();
  }
  fetcher_.request_chunks(job_->collect_chunk_hashes());
  if (job_->geometries.empty() && !job_->model) job_.reset();
  state_ = job_ ? State::fetching : State::complete;
}

void LevelLoader::install_geometry() {
  unused_assets_.geometries.merge(std::exchange(assets_.geometries, {}));
  levels_.clear();
  model_hashes_.clear();
  for (const proto::Level& level : requested_levels_) {
    model_hashes_[InstanceId{level.instance()}] = level.model().hash();
    const std::string key = make_geometry_key(level);
    assets_.geometries.insert(unused_assets_.geometries.extract(key));
    levels_[InstanceId{level.instance()}] = assets_.geometries.at(key);
  }
  collision_hashes_ = collect_collision_hashes(requested_levels_);
  has_installed_geometry_ = true;
}

void LevelLoader::start_decoding() {
  state_ = State::decoding;
  job_->chunks = fetcher_.take_chunks();
  const std::weak_ptr<DecodeJob> reference = job_;
  environment_.run_in_background(
      WorkQueue::script_loads,
      [reference] {
        if (const auto job = reference.lock()) job->decode_assets();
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
  assets_.geometries.merge(job->results.geometries);
  for (auto& [name, contents] : job->results.models) assets_.models[name] = std::move(contents);
  has_changed_ = true;
  start_next_job();
  if (is_complete()) spdlog::info("loaded the levels; their count is {}", levels_.size());
}

}  // namespace nimbara
