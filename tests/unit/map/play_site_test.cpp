#include "operations/map/play_site.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace nimbara {
namespace {

class PlaySiteTest : public testing::Test {
 protected:
  PlaySiteTest() {
    status_.mutable_objects()->add_ids((1ULL << 60U) + 1);
    status_.mutable_objects()->add_sessions(7);
    proto::Status::Node& node = *status_.add_nodes();
    node.set_session(7);
    node.set_node_name("simulation-3");
  }

  HttpResponse post(const std::string& path, const std::string& query) {
    return site_.handle_request({true, path, parse_form(query), {{"origin", "own"}}}, {});
  }

  proto::Status status_;
  std::vector<std::string> killed_nodes_;
  MapSite map_site_{[this] { return status_; }, {}};
  PlaySite site_{{.gateway_addresses = {"ws://127.0.0.1:1"},
                  .issue_token = [](const std::string& account) { return "token of " + account; },
                  .kill_node =
                      [this](const std::string& name) {
                        if (!name.empty()) killed_nodes_.push_back(name);
                        return !name.empty();
                      }},
                 map_site_};
};

TEST(LocalDemoTest, RequiresLoopbackAddresses) {
  const LocalDemo demo{.gateway_addresses = {"ws://localhost:1", "ws://[::1]:2"}};
  EXPECT_TRUE(is_demo_local(demo, "127.0.0.1:3"));
  EXPECT_FALSE(is_demo_local(demo, "0.0.0.0:3"));
  EXPECT_FALSE(is_demo_local({{"ws://localhost:1", "wss://city.example:2"}}, "127.0.0.1:3"));
}

TEST_F(PlaySiteTest, IssuesTokensOnlyForGuestAccounts) {
  EXPECT_EQ(nlohmann::json::parse(post("/play/guest", "name=ada").body)["token"],
            "token of guest:ada");
  EXPECT_EQ(post("/play/guest", "name=").status_code, 400U);
  EXPECT_EQ(post("/play/guest", "name=%FF").status_code, 400U);
}

TEST_F(PlaySiteTest, KillsTheOwnerOfTheCharacter) {
  EXPECT_EQ(post("/play/kill", "character=1152921504606846976").status_code, 409U);
  EXPECT_EQ(post("/play/kill", "character=1152921504606846977").status_code, 200U);
  EXPECT_THAT(killed_nodes_, testing::ElementsAre("simulation-3"));
}

TEST_F(PlaySiteTest, ChangesNothingWithoutPostAndOrigin) {
  for (const char* path : {"/play/kill", "/play/guest"}) {
    const HttpRequest::Values query = parse_form("name=ada&character=1152921504606846977");
    EXPECT_EQ(site_.handle_request({false, path, query}, {}).status_code, 405U);
    EXPECT_EQ(site_.handle_request({true, path, query}, {}).status_code, 403U);
  }
  EXPECT_THAT(killed_nodes_, testing::IsEmpty());
}

}  // namespace
}  // namespace nimbara
