// Times the creation, the entry and the deletion of instances. Usage: [SHARD_COUNT=4] node bench/features/instances.js [SCALE]
import { toBinary } from "@bufbuild/protobuf";
import { WorldDefinitionSchema } from "@nimbara/client/protocol";
import { Cluster, callAction, teleportPlayer, waitUntil } from "../../tests/system/reproductions/harness/index.js";
import { SCALE, makeArray, measureOperation } from "./measurement.js";

const PLAYER_COUNT = 20;
const COPY_COUNT_PER_PLAYER = 250 * SCALE;
const COPY_COUNT = PLAYER_COUNT * COPY_COUNT_PER_PLAYER;
const TABLES = "[instances.flat]\nid = 1\nis_template = true\nexit = { position_m = [60, 60] }";
const SCRIPT = `
nimbara.define_action("create", function()
  local instance = nimbara.create_instance("flat")
  for index = 1, 10 do nimbara.create_object("prop", {position = {x = 200 + index, y = 200, instance = instance}}) end
  return instance
end)
nimbara.define_action("delete", function(_, instance) assert(nimbara.delete_instance(instance)) end)`;

const shardCount = Number(process.env.SHARD_COUNT ?? 1);
const cluster = await Cluster.start({ shardCount, nodeCount: 4, tables: TABLES, script: SCRIPT });
const clients = await Promise.all(makeArray(PLAYER_COUNT, (index) => cluster.connectClient(`player${index}`, { claims: { privileged: true } })));
await Promise.all(clients.map((client, index) => teleportPlayer(client, 500 + 1000 * (index % 2), 500 + 1000 * (index >> 1 & 1))));
const countRoots = async () => (await cluster.fetchStatuses()).flatMap(({ partitions }) => partitions).reduce((sum, { root_count = 0 }) => sum + root_count, 0);

const [first] = clients;
const instance = await measureOperation(cluster, "create one instance", () => callAction(first, "create"));
await callAction(first, "travel", { x: 200, y: 200, instance });
await measureOperation(cluster, "delete it, until its player is outside", async () => {
  await callAction(first, "delete", instance);
  await waitUntil("the player is evicted", () => first.location.instance === 0);
});
const instanceLists = await measureOperation(cluster, `create ${COPY_COUNT} instances with 10 props each`, () =>
  Promise.all(clients.map((client) => Promise.all(makeArray(COPY_COUNT_PER_PLAYER, () => callAction(client, "create"))))));
const { world } = await cluster.connectClient("latecomer");
console.log(`a login gets a definition of ${toBinary(WorldDefinitionSchema, world.definition).length} bytes`);
await measureOperation(cluster, "delete them, until their props are gone", async () => {
  await Promise.all(clients.flatMap((client, index) => instanceLists[index].map((id) => callAction(client, "delete", id))));
  await waitUntil("the props are deleted", async () => (await countRoots()) <= PLAYER_COUNT + 2);
});
process.exit(0);
