#include "tools/checker/distributed/log_outline.h"

#include "tools/checker/evidence/saved_log.h"
#include "tools/history/field_codec.h"

namespace nimbara::bench {
namespace {

void reduce_to_outline(proto::DumpEntry& entry) {
  if (entry.has_checkpoint()) return entry.mutable_checkpoint()->Clear();
  if (entry.record().has_create_world()) {
    proto::CreateWorld& world = *entry.mutable_record()->mutable_create_world();
    world.clear_objects();
    world.clear_dormant_groups();
    world.clear_asset_chunks();
  }
  if (!entry.record().session_record().has_batch()) return;
  proto::Batch& batch = *entry.mutable_record()->mutable_session_record()->mutable_batch();
  batch.clear_slices();
  batch.clear_movement();
  batch.clear_motion_states();
}

}  // namespace

std::string make_log_outline(std::vector<DumpStream> dumps) {
  Findings ignored_findings;
  SavedLog log(std::move(dumps), ignored_findings);
  FieldWriter writer;
  while (std::optional<proto::DumpEntry> entry = log.read_entry()) {
    reduce_to_outline(*entry);
    writer.write_value(*entry);
  }
  return writer.take_bytes();
}

DumpStream open_log_outline(std::string outline) {
  const auto bytes = std::make_shared<const std::string>(std::move(outline));
  return [bytes, reader = FieldReader(*bytes)]() mutable -> std::optional<proto::DumpEntry> {
    if (reader.is_at_end()) return std::nullopt;
    return reader.read_value<proto::DumpEntry>();
  };
}

}  // namespace nimbara::bench
