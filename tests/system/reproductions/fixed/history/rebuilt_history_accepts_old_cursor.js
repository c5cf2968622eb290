// A rebuilt history accepts a cursor of the former one, although it has merged the shards in another order, so the reader
// misses events. With --copy, an older copy replaces the history instead. --control keeps the history.
// Variants: --copy
import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, hasConsole: true, script: `
nimbara.define_action("order", function(_, name) nimbara.emit_event("order", name) end)` });
const [ada, bob] = await cluster.connectClients("ada", "bob");
await teleportPlayer(ada, 100, 500);
await teleportPlayer(bob, 1900, 500);
const [directory, copy] = ["history", "history_copy"].map((name) => `${cluster.directory}/${name}`);
async function restartConsole(runWhileStopped) {
  await cluster.restartConsole(runWhileStopped);
  for (const client of [ada, bob]) await cluster.waitForHistory(client);
}
await restartConsole(() => fs.cpSync(directory, copy, { recursive: true }));
await Promise.all([ada, bob].map(async (client, shard) => {
  for (let index = 0; index < 20; ++index) await callAction(client, "order", `${shard}-${index}`);
}));
for (const client of [ada, bob]) await cluster.waitForHistory(client);
const { entries } = await cluster.requireApi("events?names=order");
assert.equal(entries.length, 40);
await restartConsole(() => {
  if (IS_CONTROL) return;
  fs.rmSync(directory, { recursive: true });
  if (hasOption("--copy")) fs.cpSync(copy, directory, { recursive: true });
});
for (const [index, { sequence }] of entries.entries()) {
  const { body } = await cluster.callApi(`events?names=order&after=${sequence}`);
  const page = await cluster.requireApi(`events?names=order&after=${/rebuilt/.test(body.error) ? 0 : sequence}`);
  const skipped = entries.slice(index + 1).filter(({ id }) => !page.entries.some((entry) => entry.id === id));
  expectEqual(`the events that cursor ${sequence} skips`, skipped.map(({ payload }) => payload), []);
}
