#pragma once

#include "tests/unit/districts/district_city.h"

namespace nimbara {

// Proposes the next world definition with `content`, and runs `city` for 2 s.
inline void reload_content(DistrictCity& city, const proto::Content& content) {
  proto::Record record;
  proto::WorldDefinition& definition = *record.mutable_change_definition()->mutable_definition();
  definition = *city.find_authority(0)->get_metadata().definition;
  definition.set_version(definition.version() + 1);
  definition.set_content(content.SerializeAsString());
  SimulatedHost& host = *city.find_leader(0)->host;
  host.post([&] { host.get_process<ReplicaProcess>()->propose(record.SerializeAsString()); });
  city.cluster.run_for(2s);
}

}  // namespace nimbara
