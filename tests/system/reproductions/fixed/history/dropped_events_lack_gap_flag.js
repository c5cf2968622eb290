// An integration's page of `events` omits the events that the history has dropped for their size, and `has_gap` is false.
// --control keeps the default player_event_size.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const ORDER_COUNT = 200;
const cluster = await Cluster.start({ hasConsole: true,
  script: 'nimbara.define_action("order", function(_, number) nimbara.emit_event("order", {number = number, note = string.rep("x", 8000)}) end)',
  configureProcesses(cluster) {
    if (!IS_CONTROL) fs.appendFileSync(`${cluster.directory}/cluster.toml`, '[history]\nplayer_event_size = "1MiB"\n');
  } });
const ada = await cluster.connectClient("ada");
const { next } = await cluster.requireApi("events?after=-1");
await Promise.all(Array.from({ length: ORDER_COUNT }, (_, number) => callAction(ada, "order", number)));
await cluster.waitForHistory(ada);
const { entries, has_gap } = await cluster.requireApi(`events?after=${next}&names=order&limit=1000`);
expectEqual(`has_gap of a page with ${entries.length} of ${ORDER_COUNT} orders`, has_gap, entries.length < ORDER_COUNT);
