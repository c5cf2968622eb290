// Ada paints a distant car red. Bob, who stands beside it, paints it blue 1.5 s later. After 1.5 s more, ada's action only reads the car's
// color, which is blue. Her next search has it red again. With --teleport the two actions move the car, and the search finds it at the
// former position. No fault; the shards are 100 ms apart. With --control bob also does the first change.
// Variants: --teleport
import { IS_CONTROL, callAction, expectEqual, hasOption, sleep, teleportPlayer } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 2,
  tables: '[types.car]\nkind = "vehicle"\nfields.color = { type = "text", visibility = "public", default = "white" }',
  script: `
local GARAGE = {x = 1800, y = 50}
nimbara.define_action("create", function() return nimbara.create_object("car", {position = GARAGE}) end)
nimbara.define_action("change", function(_, change)
  if ${hasOption("--teleport")} then nimbara.teleport(change.car, {x = change.x, y = 50}) else change.car.fields.color = change.color end
end)
nimbara.define_action("read", function(_, car) return {color = car.fields.color, x = car.position.x} end)
nimbara.define_action("search", function()
  local entry = nimbara.find_nearby(GARAGE, 50, {type = "car"})[1]
  return {color = entry.fields.color, x = entry.position.x}
end)`,
});
const getShard = (name) => (isReplica(name) ? Math.floor(getProcessIndex(name) / 3) : getProcessIndex(name));
setRoundTrips((source, target) => (!source.startsWith("gateway") && getShard(source) !== getShard(target) ? 100 : 0));
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(bob, 1802, 50);
const car = await callAction(bob, "create");
await sleep(1500);
// The search has to run before the feed reports the return of the second loan.
for (const delayMs of [0, 30, 60, 100, 150]) {
  await callAction(IS_CONTROL ? bob : ada, "change", { car, color: "red", x: 1770 });
  await sleep(1500);
  await callAction(bob, "change", { car, color: "blue", x: 1830 });
  await sleep(1500);
  const readState = await callAction(ada, "read", car);
  await sleep(delayMs);
  expectEqual(`the car in the search, ${delayMs} ms after the read`, await callAction(ada, "search"), readState);
  await sleep(1000);
}
