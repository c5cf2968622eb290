// The version of the scripts that a session runs.
#pragma once

#include <deque>
#include <memory>

#include "core/containers.h"
#include "core/process.h"
#include "protocol/peer.pb.h"
#include "script/runtime/runtime.h"

namespace nimbara::simulation {

class ScriptLibrary {
 public:
  // Loads in the background, because a load may take seconds. It replaces an unfinished load.
  void start_load(Environment& environment, const proto::WorldDefinition& definition);
  // Switches to the version of a completed load, and returns its content. The running version stays
  // if the scripts have failed to load.
  [[nodiscard]] std::optional<game::Content> finish_load(Environment& environment);
  [[nodiscard]] bool is_first_load_pending() const { return !has_loaded_ && load_ != nullptr; }
  // Returns the version of the running scripts.
  [[nodiscard]] std::uint64_t get_definition_version() const { return definition_version_; }
  void set_quarantine(const proto::Quarantine& quarantine);

  // Null if the world has no scripts, or if no version has loaded.
  [[nodiscard]] script::Runtime* get_runtime() const { return runtime_.get(); }
  // No version has loaded, so it is unknown what the scripts would refuse.
  [[nodiscard]] bool is_unavailable() const { return !has_loaded_; }

  // Writes to the node's log, at a limited rate.
  void report_error(const std::string& error, Instant now);

  // An entry is right only while that object exists and has the key.
  void remember_key_owner(const std::string& key, ObjectId owner);
  [[nodiscard]] ObjectId get_key_owner(const std::string& key) const;
  // For an object of a loan, whose deletion reaches the directory only after its loan.
  void remember_deletion(ObjectId id);
  [[nodiscard]] bool is_deleted(ObjectId id) const { return deleted_ids_.contains(id); }

 private:
  struct Load {
    std::uint64_t definition_version = 0;
    game::Content content;
    std::unique_ptr<script::Runtime> runtime;  // The background thread's until is_complete.
    bool is_complete = false;
  };

  void apply_quarantine();

  std::shared_ptr<Load> load_;
  std::uint64_t definition_version_ = 0;
  proto::Quarantine quarantine_;
  std::unique_ptr<script::Runtime> runtime_;
  bool has_loaded_ = false;
  Instant report_window_start_;
  int report_count_ = 0;
  HashMap<std::string, ObjectId> key_owners_;
  HashSet<ObjectId> deleted_ids_;
  std::deque<ObjectId> deletion_order_;
};

}  // namespace nimbara::simulation
