#include "operations/map/map_site.h"

#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <bit>

#include "assets/asset.h"
#include "core/geometry.h"
#include "level/level_codec.h"
#include "operations/map/assets.h"
#include "operations/map/relief.h"

namespace nimbara {
namespace {

constexpr Duration status_lifetime = 200ms;

template <typename Number>
void append_number(std::string& bytes, Number number) {
  static_assert(std::endian::native == std::endian::little);
  bytes.append(reinterpret_cast<const char*>(&number), sizeof number);
}

std::string encode_snapshot(proto::Status status) {
  const proto::Status::Objects objects = std::move(*status.mutable_objects());
  status.clear_objects();
  const std::uint64_t version = status.definition().version();
  status.clear_definition();
  status.mutable_definition()->set_version(version);
  std::string json = format_json(status);
  json.resize((json.size() + 7) / 8 * 8, ' ');

  std::string bytes;
  append_number<std::uint32_t>(bytes, json.size());
  append_number<std::uint32_t>(bytes, objects.ids_size());
  bytes += json;
  for (const auto id : objects.ids()) append_number<std::uint64_t>(bytes, id);
  for (const auto x : objects.x()) append_number(bytes, static_cast<float>(to_meters(x)));
  for (const auto y : objects.y()) append_number(bytes, static_cast<float>(to_meters(y)));
  for (const auto session : objects.sessions()) append_number<std::uint32_t>(bytes, session);
  for (const auto kind : objects.kinds()) append_number<std::uint8_t>(bytes, kind);
  return bytes;
}

// The map has no login, so it gets only the fields that it draws.
proto::WorldDefinition extract_drawn_fields(const proto::WorldDefinition& definition) {
  proto::WorldDefinition drawn;
  *drawn.mutable_bounds() = definition.bounds();
  for (const proto::Building& building : definition.buildings()) {
    if (building.instance() == 0)
      *drawn.add_buildings()->mutable_footprint() = building.footprint();
  }
  for (const proto::Level& level : definition.levels()) {
    if (level.instance() == 0) *drawn.add_levels() = identify_level(level);
  }
  return drawn;
}

}  // namespace

std::string format_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string json;
  const auto result = google::protobuf::util::MessageToJsonString(message, &json, options);
  if (!result.ok()) throw std::runtime_error("cannot format JSON: " + result.ToString());
  return json;
}

proto::Level identify_level(const proto::Level& level) {
  proto::Level identity;
  identity.set_instance(level.instance());
  identity.mutable_collision()->set_hash(level.collision().hash());
  return identity;
}

const std::optional<proto::Status>& MapSite::get_status(Instant now) {
  if (now >= expiry_time_) {
    expiry_time_ = now + status_lifetime;
    status_ = fetch_status_();
    snapshot_.clear();
  }
  return status_;
}

HttpResponse MapSite::serve_relief(InstanceId instance, Instant now) {
  const std::optional<proto::Status>& status = get_status(now);
  if (!status) return {.status_code = 503, .body = "the log has no reachable leader\n"};
  const auto& levels = status->definition().levels();
  std::erase_if(reliefs_, [&](const auto& entry) {
    return std::ranges::none_of(
        levels, [&](const proto::Level& level) { return level.collision().hash() == entry.first; });
  });
  const auto level = std::ranges::find(levels, to_number(instance), &proto::Level::instance);
  if (level == levels.end()) return {.status_code = 404, .body = "the instance has no level\n"};
  const proto::Asset& asset = level->collision();
  if (!reliefs_.contains(asset.hash())) {
    assets::ChunkMap chunks;
    for (const std::string& hash : asset.chunk_hashes()) {
      proto::ToReplica request;
      request.mutable_chunk_request()->set_hash(hash);
      const std::optional<proto::FromReplica> reply = send_request_(request);
      if (!reply || reply->chunk_reply().data().empty())
        return {.status_code = 503, .body = "shard 0 has not sent the level\n"};
      assets::insert_chunk(reply->chunk_reply().data(), chunks);
    }
    reliefs_[asset.hash()] =
        render_relief(level::decode_triangles(assets::assemble_asset(asset, chunks)));
  }
  return {200, "application/octet-stream", reliefs_[asset.hash()]};
}

HttpResponse MapSite::handle_request(std::string_view path, Instant now) {
  if (path == "/level") return serve_relief(InstanceId{}, now);
  if (path != "/snapshot" && path != "/world") return serve_asset("map", path);
  const std::optional<proto::Status>& status = get_status(now);
  if (!status) return {.status_code = 503, .body = "the log has no reachable leader\n"};
  if (path == "/world")
    return {200, "application/json", format_json(extract_drawn_fields(status->definition()))};
  if (snapshot_.empty()) snapshot_ = encode_snapshot(*status);
  return {200, "application/octet-stream", snapshot_};
}

}  // namespace nimbara
