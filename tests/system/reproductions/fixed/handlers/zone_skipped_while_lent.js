// A character that crosses a zone while it is lent gets no zone handler. The borrower's shard has
// delayed links, so each loan outlasts a zone. --control puts the reader in the driver's district.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, pollCondition, requireOk, teleportPlayer } from "../../harness/index.js";

const zones = Array.from({ length: 30 }, (_, index) => ({ name: `gate_${index}`, minX: 70 + 16 * index }));
const cluster = await Cluster.start({ shardCount: 2, async configureProcesses(cluster) {
  for (const name of cluster.listReplicaNames(1)) (await cluster.addProxies(name, 0)).setDelay(100);
}, tables: `
${zones.map(({ name, minX }) => `[zones.${name}]\narea_m = [${minX}, 0, ${minX + 3}, 200]`).join("\n")}
[types.character.fields]
entered = { type = "table" }
[placements.car]
type = "vehicle"
position_m = [51, 50]`, script: `
${zones.map(({ name }) => `nimbara.on_zone_enter("${name}", function(player, zone) player.fields.entered[zone] = true end)`).join("\n")}
nimbara.define_action("get_entered", function(player) return player.fields.entered end)
nimbara.define_action("read_balance", function(_, other) return other.balance end)` });
const [driver, reader] = await cluster.connectClients("driver", "reader");
await teleportPlayer(reader, IS_CONTROL ? 700 : 1900, 1900);
await requireOk(driver.actions.mount(await findObject(driver, "player_vehicle")));
driver.move({ x: 50, y: 0 }); // 2.5 m per step, so a step ends in each zone.
while (driver.location.x < zones.at(-1).minX + 15) await callAction(reader, "read_balance", driver.self.id);
driver.move({ x: 0, y: 0 });
await pollCondition(async () => Object.keys(await callAction(driver, "get_entered")).length === zones.length, 30_000);
const entered = await callAction(driver, "get_entered");
expectEqual("the list of zones without on_zone_enter", zones.map(({ name }) => name).filter((name) => !entered[name]), []);
