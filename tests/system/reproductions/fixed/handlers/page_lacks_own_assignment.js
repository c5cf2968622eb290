// Two players call one action, which sets a field of one cab and then queries the cabs. The second handler's rerun finds the field
// already set by the first, so its assignment is no difference, and its older page shows the former value.
// The round trip to the log is 200 ms. --control runs the two actions in turn.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, sleep } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({
  tables: `
[types.cab]
kind = "prop"
fields.fleet = { type = "integer" }
fields.state = { type = "text", default = "idle" }
indexes.by_fleet = { fields = ["fleet"] }
[placements]
cab = { type = "cab", position_m = [52, 52] }`,
  script: `
nimbara.define_action("reset", function(_, cab) cab.fields.state = "idle" end)
nimbara.define_action("dispatch", function(_, cab)
  cab.fields.state = "busy"
  local entries = nimbara.query_index("cab", "by_fleet")
  return entries[1].fields.state
end)`,
  configureProcesses: async (city) => (proxies = await city.addProxies("node-0", 0)),
});
const [ada, bob] = await cluster.connectClients("ada", "bob");
const cab = await findObject(ada, "prop");
proxies.setDelay(100);
for (let round = 0; round < 3; ++round) {
  await callAction(ada, "reset", cab.id);
  const firstResult = callAction(ada, "dispatch", cab.id);
  await (IS_CONTROL ? firstResult : sleep(80));
  const states = await Promise.all([firstResult, callAction(bob, "dispatch", cab.id)]);
  expectEqual("the cab's state in the two handlers' pages", states, ["busy", "busy"]);
}
