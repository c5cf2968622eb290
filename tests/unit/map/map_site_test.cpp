#include "operations/map/map_site.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "assets/asset.h"
#include "core/geometry.h"
#include "level/level_codec.h"

namespace nimbara {
namespace {

template <typename Number>
Number take_number(std::string_view& bytes) {
  Number number{};
  bytes.copy(reinterpret_cast<char*>(&number), sizeof number);
  bytes = bytes.substr(sizeof number);
  return number;
}

class MapSiteTest : public testing::Test {
 protected:
  std::optional<proto::Status> status_ = proto::Status{};
  int fetch_count_ = 0;
  assets::ChunkMap chunks_;
  MapSite site_{[this] {
                  ++fetch_count_;
                  return status_;
                },
                [this](const proto::ToReplica& request) {
                  proto::FromReplica reply;
                  const auto chunk =
                      chunks_.find(assets::decode_hash(request.chunk_request().hash()));
                  if (chunk != chunks_.end()) reply.mutable_chunk_reply()->set_data(*chunk->second);
                  return reply;
                }};
  Instant now_;
};

TEST_F(MapSiteTest, ServesEmbeddedFilesWithoutQueryingTheLog) {
  EXPECT_THAT(site_.handle_request("/", now_).body, testing::StartsWith("<!doctype html>"));
  EXPECT_THAT(site_.handle_request("/main.js", now_).content_type,
              testing::StartsWith("text/javascript"));
  EXPECT_EQ(site_.handle_request("/../cluster.toml", now_).status_code, 404U);
  EXPECT_EQ(fetch_count_, 0);
}

TEST_F(MapSiteTest, SharesOneStatusAmongRequestsUntilItExpires) {
  EXPECT_EQ(site_.handle_request("/snapshot", now_).status_code, 200U);
  EXPECT_EQ(site_.handle_request("/world", now_ + 10ms).status_code, 200U);
  EXPECT_EQ(fetch_count_, 1);
  status_.reset();
  EXPECT_EQ(site_.handle_request("/snapshot", now_ + 1s).status_code, 503U);
}

TEST_F(MapSiteTest, ServesOnlyTheDrawnFieldsOfTheWorld) {
  proto::WorldDefinition& definition = *status_->mutable_definition();
  definition.mutable_bounds()->set_max_x(900);
  definition.add_buildings()->mutable_footprint()->set_max_y(70);
  const std::string expected_json = format_json(definition);
  definition.set_content("scripts and server fields");
  definition.mutable_new_character()->set_server_state("secret");
  definition.add_spawn_points();
  definition.add_districts()->add_replica_addresses("replica:1");
  definition.add_buildings()->set_instance(2);

  EXPECT_EQ(site_.handle_request("/world", now_).body, expected_json);
}

TEST_F(MapSiteTest, RendersEachLevelOnceWithItsHigherSurfacesBrighter) {
  EXPECT_EQ(site_.handle_request("/level", now_).status_code, 404U);
  constexpr std::int32_t meter = quanta_per_meter;
  // The ground covers the south half, and a tower the north-west quarter.
  std::vector<level::Triangle> triangles;
  level::append_box_triangles({{0, 0, -meter}, {8 * meter, 4 * meter, 0}}, triangles);
  level::append_box_triangles({{0, 4 * meter, 0}, {4 * meter, 8 * meter, 9 * meter}}, triangles);
  assets::ChunkMap chunks;
  *status_->mutable_definition()->add_levels()->mutable_collision() =
      assets::split_asset(level::encode_triangles(triangles), chunks);
  EXPECT_EQ(site_.handle_request("/level", now_ + 1s).status_code, 503U);
  chunks_ = chunks;
  const std::string image = site_.handle_request("/level", now_ + 1s).body;
  chunks_.clear();
  EXPECT_EQ(site_.handle_request("/level", now_ + 2s).body, image);

  std::string_view bytes = image;
  for (const std::int32_t expected : {0, 0, 8 * meter, 8 * meter, 64, 64})
    EXPECT_EQ(take_number<std::int32_t>(bytes), expected);
  ASSERT_EQ(bytes.size(), 64U * 64);
  const auto get_brightness = [&](std::size_t column, std::size_t row) {
    return static_cast<std::uint8_t>(bytes[64 * row + column]);
  };
  EXPECT_EQ(get_brightness(48, 16), 0);
  EXPECT_GT(get_brightness(16, 48), 0);
  EXPECT_GT(get_brightness(16, 16), get_brightness(16, 48));
}

TEST_F(MapSiteTest, EncodesStatusAndColumns) {
  const std::string node_name = "<b>\"node\"</b>";
  status_->add_nodes()->set_node_name(node_name);
  status_->mutable_definition()->set_version(4);
  status_->mutable_definition()->add_buildings();
  proto::Status::Objects& objects = *status_->mutable_objects();
  objects.add_ids((1ULL << 60U) + 1);
  objects.add_x(to_quanta(1.5));
  objects.add_y(to_quanta(-2));
  objects.add_sessions(7);
  objects.add_kinds(3);

  const std::string body = site_.handle_request("/snapshot", now_).body;

  std::string_view bytes = body;
  const auto json_byte_count = take_number<std::uint32_t>(bytes);
  EXPECT_EQ(json_byte_count % 8, 0U);
  EXPECT_EQ(take_number<std::uint32_t>(bytes), 1U);
  const nlohmann::json json = nlohmann::json::parse(bytes.substr(0, json_byte_count));
  EXPECT_EQ(json["nodes"][0]["node_name"], node_name);
  EXPECT_EQ(json["definition"]["version"], "4");
  EXPECT_TRUE(json["definition"]["buildings"].empty());
  bytes.remove_prefix(json_byte_count);
  EXPECT_EQ(take_number<std::uint64_t>(bytes), (1ULL << 60U) + 1);
  EXPECT_EQ(take_number<float>(bytes), 1.5F);
  EXPECT_EQ(take_number<float>(bytes), -2.0F);
  EXPECT_EQ(take_number<std::uint32_t>(bytes), 7U);
  EXPECT_EQ(bytes, "\3");
}

}  // namespace
}  // namespace nimbara
