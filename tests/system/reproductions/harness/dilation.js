// Overloads a partition with the privileged action set_script_cost.
import { requireOk } from "./index.js";

// With 1,000 ms, the partition of `target` runs at its floor of one step per 9 slots.
export function setScriptCost(operator, target, costMs) {
  return requireOk(operator.sendAction({ target, type: { case: "setScriptCost", value: { costUs: costMs * 1000 } } }));
}
