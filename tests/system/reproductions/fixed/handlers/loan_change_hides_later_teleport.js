// An action recalls a car from district 1 to its actor, and the next one sends it to the harbor in district 1. 150 ms after that result,
// the actor's search finds the car beside the actor, and not at the harbor. No fault; the shards are 100 ms apart.
// --control waits for 1 s between the two teleports.
import { IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";
import { getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, setRoundTrips } = await startProxiedCluster({
  shardCount: 2,
  tables: '[types.car]\nkind = "vehicle"',
  script: `
local POSITIONS = {home = {x = 60, y = 50}, harbor = {x = 1400, y = 50}, garage = {x = 1800, y = 50}}
nimbara.define_action("create", function() return nimbara.create_object("car", {position = POSITIONS.garage}) end)
nimbara.define_action("send", function(_, values) nimbara.teleport(values.car, POSITIONS[values.destination]) end)
nimbara.define_action("search", function()
  local names = {}
  for _, name in ipairs({"home", "harbor", "garage"}) do
    if #nimbara.find_nearby(POSITIONS[name], 10, {type = "car"}) > 0 then names[#names + 1] = name end
  end
  return names
end)`,
});
const getShard = (name) => (isReplica(name) ? Math.floor(getProcessIndex(name) / 3) : getProcessIndex(name));
setRoundTrips((source, target) => (!source.startsWith("gateway") && getShard(source) !== getShard(target) ? 100 : 0));
const client = await cluster.connectClient("ada");
const car = await callAction(client, "create");
for (const delayMs of [150, 120, 180, 150, 100, 200]) {
  await callAction(client, "send", { car, destination: "garage" });
  await sleep(1000);
  await callAction(client, "search");
  await callAction(client, "send", { car, destination: "home" });
  await sleep(IS_CONTROL ? 1000 : 0);
  await callAction(client, "send", { car, destination: "harbor" });
  await sleep(delayMs);
  expectEqual(`the car's locations, ${delayMs} ms after its teleport`, await callAction(client, "search"), ["harbor"]);
  await sleep(1000);
}
