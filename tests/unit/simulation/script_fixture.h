// NodeFixture with scripts.
#pragma once

#include <gmock/gmock.h>

#include "tests/unit/script/test_content.h"
#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {

using script::make_script_action;
using testing::ElementsAre;

class ScriptFixture : public NodeFixture {
 protected:
  void start_with_script(const std::string& source) {
    definition_.set_content(script::make_content(source).SerializeAsString());
    start_cluster();
  }

  void reload_script(const std::string& source) {
    definition_.set_version(definition_.version() + 1);
    definition_.set_content(script::make_content(source).SerializeAsString());
    install_definition(definition_);
  }

  void install_definition(const proto::WorldDefinition& definition) {
    definition_ = definition;
    proto::Record record;
    *record.mutable_change_definition()->mutable_definition() = definition_;
    run_on_leader([record](FakeLeader& leader) { leader.propose(record); });
    cluster_.run_for(100ms);
  }

  [[nodiscard]] std::vector<std::string> collect_event_names() const {
    std::vector<std::string> names;
    for (const FakeLeader::SavedRecord& saved : get_leader().get_saved_records()) {
      for (const proto::Transaction& transaction : saved.record.batch().transactions()) {
        for (const proto::Event& event : transaction.events()) names.push_back(event.name());
      }
    }
    return names;
  }

  void log_out(ObjectId character) {
    proto::Input input = make_input(character);
    input.mutable_logout();
    send_input(input);
    cluster_.run_for(100ms);
  }

  void take_over_east() {
    east_host_.kill();
    install_map({{west_partition, get_session("west")}}, get_session("east"));
    cluster_.run_for(200ms);
  }

  const ObjectId alice_ = add_character(485, 100);
  const ObjectId bob_ = add_character(900, 100);
};

}  // namespace nimbara::simulation
