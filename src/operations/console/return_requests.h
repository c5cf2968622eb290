// Connects the endpoints `trace` and `return` to the planner. The functions throw as it does.
#pragma once

#include "operations/console/endpoint.h"
#include "operations/console/return_planner.h"

namespace nimbara::console {

[[nodiscard]] HttpResponse show_trace(Backend& backend, const ApiRequest& request);

// As plan_return.
void plan_requested_return(Backend& backend, const ApiRequest& request, Operation& operation);

// Returns status 409 with a refusal and the current preview.
[[nodiscard]] HttpResponse make_conflict_response(Backend& backend, const ApiRequest& request,
                                                  const ReturnConflict& conflict);

}  // namespace nimbara::console
