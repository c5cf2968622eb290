// The partition of RulesFixture with scripts, and a Host whose answers the test sets.
#pragma once

#include <gmock/gmock.h>

#include <set>

#include "script/runtime/runtime.h"
#include "tests/unit/game/rules_fixture.h"
#include "tests/unit/script/test_content.h"

namespace nimbara::script {

using game::alice;
using game::bob;
using testing::HasSubstr;

class RuntimeFixture : public game::RulesFixture, public Host {
 protected:
  bool request_object(ObjectId id) override { return remote_ids_.contains(id); }
  std::optional<ObjectId> request_key_owner(const std::string& key,
                                            const RunPrefix& /*prefix*/) override {
    return key == "pending" ? std::nullopt : std::optional{key == "shop" ? game::shop : ObjectId{}};
  }
  std::optional<std::vector<Object>> request_ghosts(
      const Search& search, std::span<const ObjectId> /*parties*/) override {
    std::vector<Object> objects;
    std::ranges::copy_if(ghosts_.get_elements(), std::back_inserter(objects),
                         std::bind_front(&Search::finds_object, search));
    return objects;
  }
  const proto::IndexPage* request_page(const proto::IndexQuery& /*query*/,
                                       const RunPrefix& /*prefix*/) override {
    return nullptr;
  }
  void request_later_definition() override {}
  WallTime get_wall_time() override { return WallTime{1'000s}; }
  std::uint64_t get_random_seed() override { return 1; }

  void load_content(const proto::Content& content) {
    content_ = game::Content(content);
    runtime_ = std::make_unique<Runtime>(content_);
    for (const LoadError& error : runtime_->get_load_errors())
      throw std::runtime_error(error.message);
  }
  void load_script(const std::string& source) { load_content(make_content(source)); }

  Outcome perform_action(const proto::Action& action, bool is_privileged = false) {
    game::ParsedAction parsed =
        game::parse_action(alice, action.SerializeAsString(), is_privileged);
    runtime_->prepare_action(alice, is_privileged, parsed);
    game::Transaction transaction = begin_transaction(alice);
    if (obstacles_ != nullptr) transaction.set_obstacles(*obstacles_);
    Outcome outcome = runtime_->run_action(transaction, *this, parsed, is_privileged);
    writer_.last_counter = transaction.get_editor().get_last_counter();
    record_ = transaction.get_record();
    if (outcome.must_rerun || outcome.result.code() != proto::RESULT_OK) {
      EXPECT_TRUE(record_.operations().empty());
    }
    return outcome;
  }

  // Runs `body` as an action of alice. `bob`, `shop` and `door` are locals.
  Outcome run_lua(const std::string& body, const std::string& prelude = "") {
    load_script(prelude +
                " nimbara.define_action('test', function(alice, arguments) "
                "local bob, door, shop = nimbara.get_object(2), nimbara.get_object(6), "
                "nimbara.get_object(7) " +
                body + " end)");
    return perform_action(make_script_action("test"));
  }

  // Returns the error, or else the name of the result code.
  std::string describe_run(const std::string& body, const std::string& prelude = "") {
    const Outcome outcome = run_lua(body, prelude);
    return outcome.error.empty() ? proto::ResultCode_Name(outcome.result.code()) : outcome.error;
  }

  std::set<ObjectId> remote_ids_;
  ObjectStore ghosts_;
  const game::ObstacleMap* obstacles_ = nullptr;
  std::unique_ptr<Runtime> runtime_;
  proto::Transaction record_;  // The latest.
};

}  // namespace nimbara::script
