// Without a fault, players create records while an edit raises their type's version, and the node's link has a round trip
// of 60 ms. A record of the old version becomes dormant just after the leader's pass, so every query of that type waits
// 5 s for the next pass, although fewer than 200 records exist. --control stops the creations before each edit.
import { Cluster, IS_CONTROL, callAction, expectAtMost, makeWorldFile, sleep } from "../../harness/index.js";

const makeFiles = (version) => ({
  "world.toml": makeWorldFile(`[types.note]\nkind = "record"\nversion = ${version}\nfields.count = { type = "integer" }\nindexes.by_count = { fields = ["count"] }`),
  "scripts/main.lua": `
nimbara.define_action("create_note", function() return nimbara.create_object("note") end)
nimbara.define_action("delete_note", function(_, note) nimbara.delete_object(note) end)
nimbara.define_action("count_notes", function() return #nimbara.query_index("note", "by_count") end)
for version = 2, ${version} do nimbara.define_migration("note", version, function() end) end` });
const cluster = await Cluster.start({ files: makeFiles(1), configureProcesses: async (city) => (await city.addProxies("node-0", 0)).setDelay(30) });
const [reader, ...writers] = await cluster.connectClients("reader", ...Array.from({ length: 10 }, (_, index) => `writer${index}`));
for (let version = 2; version <= 16; ++version) {
  const notes = [];
  let isWriting = true;
  const writes = Promise.all(writers.map(async (writer, index) => {
    for (await sleep(10 * index); isWriting; ) notes.push(await callAction(writer, "create_note"));
  }));
  await sleep(100);
  if (IS_CONTROL) isWriting = false;
  if (IS_CONTROL) await writes.then(() => sleep(300));
  await cluster.applyFiles(makeFiles(version));
  isWriting = false;
  const startTime = performance.now();
  await callAction(reader, "count_notes");
  expectAtMost(`the query's duration in ms after the edit to version ${version}`, Math.round(performance.now() - startTime), 3000);
  await writes;
  await Promise.all(writers.flatMap((writer, index) => notes.filter((_, rank) => rank % writers.length === index).map((note) => callAction(writer, "delete_note", note))));
}
