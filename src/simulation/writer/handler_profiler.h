// The totals of each script handler in a session, which its heartbeats report.
#pragma once

#include <map>

#include "protocol/peer.pb.h"
#include "script/runtime/runtime.h"

namespace nimbara::simulation {

class HandlerProfiler {
 public:
  void record_run(const std::string& handler, Duration duration, const script::Outcome& outcome);
  void add_changed_profiles(proto::Heartbeat& heartbeat);
  // For a new leader.
  void repeat_profiles();

 private:
  struct Entry {
    proto::HandlerProfile profile;
    bool is_reported = false;
  };

  std::map<std::string, Entry> entries_;
};

}  // namespace nimbara::simulation
