// Runs the conversion of the calls that earlier releases saved.
#pragma once

#include "simulation/scripts/handler_source.h"

namespace nimbara::simulation {

class ConversionSource final : public HandlerSource {
 public:
  using HandlerSource::HandlerSource;

  void refresh_root(const Object& root, const RootScriptState& state) override;
  [[nodiscard]] Progress run_next_handler(const RootScriptState& state) override;
};

}  // namespace nimbara::simulation
