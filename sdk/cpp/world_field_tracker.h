// The world fields of a session. No value returns to an older one when the gateway changes.
#pragma once

#include <map>
#include <string>

#include "protocol/client.pb.h"
#include "protocol/value.pb.h"

namespace nimbara::sdk {

class WorldFieldTracker {
 public:
  // Returns whether the table has changed.
  bool apply_frame(const proto::Frame& frame);
  [[nodiscard]] const proto::Value::Table& get_table() const { return table_; }

 private:
  struct Entry {
    std::pair<std::uint64_t, std::uint64_t> epoch_and_version;
    proto::Field field;
  };

  std::map<std::string, Entry> entries_;  // By name.
  proto::Value::Table table_;
};

}  // namespace nimbara::sdk
