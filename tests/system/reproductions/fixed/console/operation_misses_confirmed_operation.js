// The console resolves a request in a copy of the state that may lack an operation that it has just answered with
// status 200. `teleport --to` a car then moves the player to the car's former position, also with status 200.
// With --spawn, a teleport to a spawned object gets status 404. --control waits until `object` shows the first operation.
// Variants: --spawn
import { Cluster, IS_CONTROL, expectEqual, hasOption, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[placements.car]\ntype = "vehicle"\nunique_key = "plate:1"\nposition_m = [60, 60]' });
await cluster.connectClient("ada");
const fetchX = async (object) => (await cluster.callApi(`object?object=${object}`)).body.position?.x;

for (let x = 100; x < 1900; x += 60) {
  const object = hasOption("--spawn") ? `id:${(await cluster.requireApi("spawn", { type: "vehicle", x, y: 100 })).object}` : "plate:1";
  if (!hasOption("--spawn")) await cluster.requireApi("teleport", { object, x, y: 100 });
  if (IS_CONTROL) await waitUntil(`${object} has x = ${x}`, async () => (await fetchX(object)) === x);
  const { status, body } = await cluster.callApi("teleport", { object: "ada", to: object });
  expectEqual(`the response to the teleport to ${object} at x = ${x}`, [status, body.result ?? body.error], [200, "OK"]);
  expectEqual(`x of ada after its teleport to ${object}`, await fetchX("ada"), x);
}
