// The resources of the live map: the files of web/map, /world, /level and /snapshot.
//
// /world is a WorldDefinition in JSON, with only the bounds, and the footprints and the level's
// collision hash of instance 0. /level is that level in the format of relief.h.
// /snapshot is little-endian:
//
//   u32 json_byte_count (a multiple of 8), u32 object_count
//   the Status in JSON without its objects and with only the version of its definition, padded with
//   spaces columns of object_count values: u64 id, f32 x in meters, f32 y, u32 session, u8 kind
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "core/ids.h"
#include "core/time.h"
#include "http/http_server.h"
#include "protocol/peer.pb.h"

namespace nimbara {

// Prints every field, under its name in the schema.
[[nodiscard]] std::string format_json(const google::protobuf::Message& message);

// Returns the instance and the collision hash of `level`.
[[nodiscard]] proto::Level identify_level(const proto::Level& level);

class MapSite {
 public:
  // Returns the status with its objects, or no value while the log has no leader.
  using StatusSource = std::function<std::optional<proto::Status>()>;

  // Returns the reply of shard 0's leader, or no value without one.
  using RequestSender = std::function<std::optional<proto::FromReplica>(const proto::ToReplica&)>;

  MapSite(StatusSource fetch_status, RequestSender send_request)
      : fetch_status_(std::move(fetch_status)), send_request_(std::move(send_request)) {}

  // Fetches the status only for a request, and shares it among browsers for a short time.
  [[nodiscard]] HttpResponse handle_request(std::string_view path, Instant now);
  [[nodiscard]] const std::optional<proto::Status>& get_status(Instant now);
  // Fetches and renders each level once.
  [[nodiscard]] HttpResponse serve_relief(InstanceId instance, Instant now);

 private:
  StatusSource fetch_status_;
  RequestSender send_request_;
  std::map<std::string, std::string> reliefs_;  // By the hash of the collision triangles.
  Instant expiry_time_ = Instant::min();
  std::optional<proto::Status> status_;
  std::string snapshot_;  // The encoding of status_; empty until it is requested.
};

}  // namespace nimbara
