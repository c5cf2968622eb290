// While two districts are cut off from each other and a changed loan is on its way back, each search near its root
// times out, also in a third district that reaches both, and for a player who logs in later and reads nothing from the borrower.
// --control changes a server field of the car instead of a public one.
import { IS_CONTROL, callAction, expectEqual, sleep, teleportPlayer } from "../../harness/index.js";
import { cutLinks, getProcessIndex, isReplica, startProxiedCluster } from "../../harness/latency.js";

const { cluster, links, setRoundTrips } = await startProxiedCluster({
  shardCount: 3,
  tables: `[types.car]\nkind = "vehicle"\nfields.color = { type = "text"${IS_CONTROL ? "" : ', visibility = "public"'} }`,
  script: `
local GARAGE = {x = 1950, y = 1950}
nimbara.define_action("create", function() return nimbara.create_object("car", {position = GARAGE}) end)
nimbara.define_action("paint", function(_, car) car.fields.color = "red" end)
nimbara.define_action("search", function() return #nimbara.find_nearby(GARAGE, 100) end)`,
});
const painter = await cluster.connectClient("painter");
await teleportPlayer(painter, 1950, 50);
const car = await callAction(painter, "create");
await sleep(1500);
const getShard = (name) => Math.floor(getProcessIndex(name) / 3);
const isCutLink = (source, target) => isReplica(source) && isReplica(target) && getShard(source) * getShard(target) === 2;
setRoundTrips((source, target) => (isCutLink(source, target) ? 600 : 0));
await callAction(painter, "paint", car);
cutLinks(links.filter(({ source, target }) => isCutLink(source, target)));
await sleep(1000);
const bystander = await cluster.connectClient("bystander");
const startTime = performance.now();
const { code } = await bystander.actions.call("search");
console.log(`${code} after ${Math.round(performance.now() - startTime)} ms`);
expectEqual("the result of the bystander's search", code, "ok");
