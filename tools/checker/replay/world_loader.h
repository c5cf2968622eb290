// Replays the creation of the world and the changes of its definition.
#pragma once

#include "tools/checker/replay/district_checker.h"
#include "tools/checker/replay/grant_checker.h"
#include "tools/checker/replay/object_editor.h"
#include "tools/checker/replay/replay_state.h"
#include "tools/checker/replay/version_recorder.h"

namespace nimbara::bench {

class WorldLoader {
 public:
  WorldLoader(ReplayState& state, VersionRecorder& versions, ObjectEditor& editor,
              GrantChecker& grants, DistrictChecker& districts)
      : state_(state),
        versions_(versions),
        editor_(editor),
        grants_(grants),
        districts_(districts) {}

  void declare_initial_objects();
  void create_world(const proto::CreateWorld& world);
  void change_definition(const proto::DumpEntry& entry);
  void reserve_rows(const proto::ReserveRows& record);
  void create_rows(const proto::DumpEntry& entry);

 private:
  void load_new_objects(const proto::DumpEntry& entry,
                        const google::protobuf::RepeatedPtrField<proto::Object>& objects);
  void install_definition(const proto::WorldDefinition& definition);

  ReplayState& state_;
  VersionRecorder& versions_;
  ObjectEditor& editor_;
  GrantChecker& grants_;
  DistrictChecker& districts_;
  HashMap<std::string, ObjectId> reserved_ids_;  // By row key; 0 once the row is created.
};

}  // namespace nimbara::bench
