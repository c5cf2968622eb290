// The manual's `ip route` command for older kernels fails if the route has a metric, and leaves delayed ACKs enabled.
// --control checks only the setup's routes. The commands run in a network namespace of their own.
// Needs root.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { IS_CONTROL, expectEqual } from "../../harness/index.js";

const manual = fs.readFileSync(new URL("../../../../../docs/operations/deployment.md", import.meta.url), "utf8");
const advice = IS_CONTROL ? "" : manual.match(/```sh\n([^`]*rto_min[^`]*)```/)[1];
const { stdout, stderr } = spawnSync("unshare", ["--net", "sh", "-c", `
ip link add eth0 type veth peer name eth1 && ip link set eth0 up && ip link set eth1 up
ip address add 10.0.0.10/24 dev eth0 metric 1024
ip route add default via 10.0.0.1 metric 1024
${advice}
${advice}
for address in 10.0.0.11 10.0.1.12 10.0.0.99; do ip -oneline route get $address; done`], { encoding: "utf8" });
const routes = stdout.trim().split("\n");
assert.equal(routes.length, 3, stderr);
expectEqual("the commands' errors", stderr, "");
expectEqual("whether the routes to a neighbour, a routed server and a player have both options",
  routes.map((route) => /rto_min.* 8ms.*quickack 1/.test(route)), [!IS_CONTROL, !IS_CONTROL, false]);
expectEqual("whether the routed server keeps its next hop", routes[1].includes("via 10.0.0.1"), true);
