#include "log_store/dump_json.h"

#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>

#include "protocol/codec/movement.h"

namespace nimbara {
namespace {

using Json = nlohmann::ordered_json;

// 64-bit integers are strings, as in the Protobuf mapping.
Json format_row(const MovementRow& row) {
  Json json{{"object", std::to_string(to_number(row.id))},
            {"epoch", std::to_string(to_number(row.epoch))}};
  if (const Vector3 change = row.velocity_change; change != Vector3{}) {
    json["velocity_change"] = {{"x", change.x}, {"y", change.y}, {"z", change.z}};
  }
  if (row.heading) json["heading"] = *row.heading;
  if (row.move_sequence_increase != 0) {
    json["move_sequence_increase"] = std::to_string(row.move_sequence_increase);
  }
  return json;
}

// Malformed rows, which only a rejected record has, stay in base64. A slice that still omits its
// keys belongs to a record that was not accepted, and gets no rows.
void decode_slices(const proto::Batch& batch, Json& slices) {
  for (int index = 0; index < batch.slices_size(); ++index) {
    std::vector<MovementRow> rows;
    const proto::MovementSlice& slice = batch.slices(index);
    if (!slice.has_changes() && !decode_movement(slice.rows(), rows)) continue;
    Json& decoded_rows = slices[index]["rows"] = Json::array();
    for (const MovementRow& row : rows) decoded_rows.push_back(format_row(row));
  }
}

}  // namespace

std::string format_dump_entry(const proto::DumpEntry& entry) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string text;
  if (const auto status = google::protobuf::util::MessageToJsonString(entry, &text, options);
      !status.ok()) {
    throw std::runtime_error(
        fmt::format("entry {} has no JSON form: {}", entry.index(), status.ToString()));
  }
  if (!entry.has_record()) return text;

  Json json = Json::parse(text);
  json["verdict"] = proto::Verdict_Name(entry.verdict());
  json["is_rejected"] = entry.verdict() > proto::VERDICT_DUPLICATE;
  if (const proto::Batch& batch = entry.record().session_record().batch();
      batch.slices_size() > 0) {
    decode_slices(batch, json["record"]["session_record"]["batch"]["slices"]);
  }
  return json.dump();
}

}  // namespace nimbara
