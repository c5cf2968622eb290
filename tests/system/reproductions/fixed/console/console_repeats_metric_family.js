// With several shards, the console's metrics repeat HELP lines, which Prometheus's text format forbids and promtool
// refuses. --control has one shard.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, allocateAddress, expectEqual } from "../../harness/index.js";

const address = allocateAddress();
const shardCount = IS_CONTROL ? 1 : 2;
await Cluster.start({ shardCount, hasConsole: true, configureProcesses: (cluster) => cluster.commandLines.get("console").push("--metrics", address) });
const text = await (await fetch(`http://${address}/metrics`)).text();
assert.equal(text.match(/^nimbara_history_lag_entries\{/gm).length, shardCount);
const headers = text.match(/^# HELP \S+/gm);
expectEqual("the repeated HELP lines", headers.filter((header, index) => headers.indexOf(header) !== index), []);
