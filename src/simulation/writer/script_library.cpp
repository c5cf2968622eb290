#include "simulation/writer/script_library.h"

#include <spdlog/spdlog.h>

namespace nimbara::simulation {
namespace {

constexpr int max_report_count_per_second = 10;
constexpr std::size_t max_remembered_key_count = 65'536;

}  // namespace

void ScriptLibrary::start_load(Environment& environment, const proto::WorldDefinition& definition) {
  load_ = std::make_shared<Load>(Load{definition.version(), game::Content(definition)});
  load_->is_complete = load_->content.get_message().scripts().empty();
  if (load_->is_complete) return;
  const std::weak_ptr<Load> reference = load_;
  environment.run_in_background(
      WorkQueue::script_loads,
      [reference] {
        if (const auto load = reference.lock())
          load->runtime =
              std::make_unique<script::Runtime>(load->content, load->definition_version);
      },
      [reference] {
        if (const auto load = reference.lock()) load->is_complete = true;
      });
}

std::optional<game::Content> ScriptLibrary::finish_load(Environment& environment) {
  if (load_ == nullptr || !load_->is_complete) return std::nullopt;
  const std::shared_ptr<Load> load = std::exchange(load_, nullptr);
  std::optional<game::Content> content;
  if (load->runtime == nullptr || load->runtime->get_load_errors().empty()) {
    content = std::move(load->content);
    std::swap(runtime_, load->runtime);
    definition_version_ = load->definition_version;
    has_loaded_ = true;
    apply_quarantine();
  } else {
    for (const script::LoadError& error : load->runtime->get_load_errors()) {
      spdlog::error("[script] {}:{}: {}; {}", error.file, error.line, error.message,
                    has_loaded_ ? "the previous version keeps running" : "every action is refused");
    }
  }
  // Closing a Lua state frees each of its objects.
  if (load->runtime != nullptr)
    environment.run_in_background(
        WorkQueue::script_loads, [load] { load->runtime.reset(); }, [] {});
  return content;
}

void ScriptLibrary::set_quarantine(const proto::Quarantine& quarantine) {
  quarantine_ = quarantine;
  apply_quarantine();
}

void ScriptLibrary::apply_quarantine() {
  if (runtime_ == nullptr || definition_version_ > quarantine_.definition_version()) return;
  for (const proto::Quarantine::Entry& entry : quarantine_.entries())
    runtime_->quarantine_handler(entry.handler(), entry.rejection_detail());
}

void ScriptLibrary::report_error(const std::string& error, Instant now) {
  if (now - report_window_start_ >= 1s) {
    report_window_start_ = now;
    report_count_ = 0;
  }
  if (++report_count_ <= max_report_count_per_second) {
    spdlog::warn("[script] {}", error);
  } else {
    spdlog::trace("[script] {}", error);  // For `nimbara test`.
  }
}

void ScriptLibrary::remember_key_owner(const std::string& key, ObjectId owner) {
  if (key_owners_.size() >= max_remembered_key_count) key_owners_.clear();
  key_owners_[key] = owner;
}

void ScriptLibrary::remember_deletion(ObjectId id) {
  deleted_ids_.insert(id);
  deletion_order_.push_back(id);
  if (deletion_order_.size() <= max_remembered_key_count) return;
  deleted_ids_.erase(deletion_order_.front());
  deletion_order_.pop_front();
}

ObjectId ScriptLibrary::get_key_owner(const std::string& key) const {
  const auto entry = key_owners_.find(key);
  return entry == key_owners_.end() ? ObjectId{} : entry->second;
}

}  // namespace nimbara::simulation
