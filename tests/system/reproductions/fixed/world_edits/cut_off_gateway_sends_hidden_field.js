// `apply` makes a field server-only while a gateway is cut off from the object's district. A player who arrives afterwards gets the
// value from the gateway's copy. --control omits the cut.
import { Cluster, IS_CONTROL, expectEqual, findObject, makeWorldFile, pollCondition, teleportPlayer } from "../../harness/index.js";

const makeTables = (visibility) => `[types.safe]\nkind = "container"\nfields.code = { type = "text", visibility = "${visibility}" }
[placements.vault]\ntype = "safe"\nposition_m = [1030, 500]\nfields.code = "4711"`;
let proxies;
const configureProcesses = async (cluster) => (proxies = await cluster.addProxies("gateway-0", 1));
const cluster = await Cluster.start({ shardCount: 2, tables: makeTables("public"), configureProcesses });
await cluster.waitForObjects(1);
const [guard, visitor] = await cluster.connectClients("ada", "bob");
await teleportPlayer(guard, 990, 500);
await teleportPlayer(visitor, 915, 500);
await findObject(guard, "container");

if (!IS_CONTROL) proxies.stallTraffic();
await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables("server")) });
await teleportPlayer(visitor, 990, 500);
const getFields = async (client) => (await findObject(client, "container")).fields;
expectEqual("the vault's fields in the visitor's view", await getFields(visitor), {});

await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables("public")) });
await pollCondition(async () => (await getFields(visitor)).code, 10_000);
for (const client of [visitor, guard]) expectEqual("the vault's fields after the edit is undone", await getFields(client), { code: "4711" });
