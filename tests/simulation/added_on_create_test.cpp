// Each on_create handler runs once per object, whichever edit has added it.
#include "game/content.h"
#include "script/create_generations.h"
#include "tests/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

class AddedOnCreateTest : public ScriptFixture {
 protected:
  AddedOnCreateTest() { start_with_script(""); }

  // `handlers` has the body of one on_create handler by script name. Returns alice's new events.
  std::vector<std::string> apply_handlers(const std::map<std::string, std::string>& handlers) {
    proto::Content content = script::make_content("");
    for (const auto& [name, body] : handlers) {
      proto::Script& added = *content.add_scripts();
      added.set_name(name);
      added.set_source(
          "local emit = nimbara.emit_event\n"
          "nimbara.on_create('character', function(player) if player.id ~= 1 then return end\n" +
          body + "\nend)");
    }
    script::inherit_create_generations(game::Content(definition_).get_message(), content);
    const auto previous_count = std::ssize(collect_event_names());
    definition_.set_version(definition_.version() + 1);
    definition_.set_content(content.SerializeAsString());
    install_definition(definition_);
    cluster_.run_for(100ms);
    const std::vector<std::string> names = collect_event_names();
    return {names.begin() + previous_count, names.end()};
  }
};

TEST_F(AddedOnCreateTest, OnlyAddedHandlersRun) {
  EXPECT_THAT(apply_handlers({{"m", "emit('cash')"}}), ElementsAre("cash"));
  EXPECT_THAT(apply_handlers({{"a", "emit('phone')"}, {"m", "emit('cash')"}}),
              ElementsAre("phone"));
  EXPECT_THAT(
      apply_handlers({{"b", "emit('car')"}, {"c", "emit('cash', 2)"}, {"z", "emit('phone')"}}),
      ElementsAre("car"));
  EXPECT_THAT(apply_handlers({}), ElementsAre());
  EXPECT_THAT(apply_handlers({{"a", "emit('house')"}, {"c", "emit('cash', 2)"}}),
              ElementsAre("house"));
}

TEST_F(AddedOnCreateTest, CorrectedHandlerRunsWithoutTheCompletedOnes) {
  apply_handlers({{"m", "emit('cash')"}});
  EXPECT_THAT(apply_handlers({{"a", "error('phone')"}, {"m", "emit('cash')"}}),
              ElementsAre("script_error"));
  EXPECT_THAT(apply_handlers({{"a", "emit('phone')"}, {"b", "emit('car')"}, {"m", "emit('cash')"}}),
              ElementsAre("phone", "car"));
}

}  // namespace
}  // namespace nimbara::simulation
