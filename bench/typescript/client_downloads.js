// Usage: node bench/typescript/client_downloads.js
// Applies 2,000 small and 4 large client files to a city of two districts, and restarts a gateway. It then compares a
// player's waits for an action's result without downloads, and beside 32 that saturate the gateway's --download-mbps.
import { spawn } from "node:child_process";
import { createHash, randomBytes } from "node:crypto";
import { Cluster, sleep, waitUntil } from "../../tests/system/reproductions/harness/index.js";

const ACTION_COUNT = 200;
const files = Object.fromEntries([
  ...Array.from({ length: 2000 }, (_, index) => [`client/icons/${index}.png`, randomBytes(4000)]),
  ...Array.from({ length: 4 }, (_, index) => [`client/models/${index}.bin`, randomBytes(8 << 20).toString("hex")]),
]);

async function printDuration(description, run) {
  const startTime = performance.now();
  await run();
  console.log(`${description}: ${((performance.now() - startTime) / 1000).toFixed(1)} s`);
}

const cluster = await Cluster.start({ shardCount: 2 });
const getUrl = (path) => `${cluster.gateways[0].replace("ws", "http")}/play/files/${createHash("sha256").update(files[path]).digest("hex")}/${path}`;
const waitForFile = (path) => waitUntil(`the gateway serves ${path}`, async () => (await fetch(getUrl(path), { method: "HEAD" }).catch(() => ({}))).ok, 300_000);
await printDuration("the first apply", () => cluster.applyFiles(files));
files["client/main.js"] = "export default () => {};";
await printDuration("an edit of one script, until it is served", () => cluster.applyFiles({ "client/main.js": files["client/main.js"] }).then(() => waitForFile("client/main.js")));
await cluster.stopProcesses("gateway-0");
cluster.startProcesses("gateway-0");
await printDuration("a new gateway serves the script after", () => waitForFile("client/main.js"));
await printDuration("and every file after a further", () => Promise.all([0, 1, 2, 3].map((index) => waitForFile(`client/models/${index}.bin`))));

const client = await cluster.connectClient("ada");
for (const downloadCount of [0, 32, 0, 32, 0, 32]) {
  const url = `${getUrl("client/models/0.bin")}?[1-9999]`;
  const downloads = Array.from({ length: downloadCount }, () => spawn("curl", ["--silent", "--noproxy", "*", url], { stdio: "ignore" }));
  const waits = [];
  while (waits.length < ACTION_COUNT) {
    await sleep(50 * Math.random());
    const startTime = performance.now();
    await client.actions.call("ping");
    waits.push(performance.now() - startTime);
  }
  for (const download of downloads) download.kill();
  const formatPercentile = (fraction) => waits.sort((first, second) => first - second)[Math.floor(fraction * ACTION_COUNT)].toFixed(0);
  console.log(`${downloadCount} downloads: p50 ${formatPercentile(0.5)} ms, p99 ${formatPercentile(0.99)} ms`);
}
client.abortSession();
await cluster.stopAllProcesses();
