// A gateway ends a level download over TLS without close_notify, which RFC 8446, section 6.1, and RFC 9112, section
// 9.8, require. The response has "Connection: close", and a client of OpenSSL 3 that reads to the end of the stream
// reports a truncation. The console's server sends the alert for that reason.
// --control omits the gateway: the request goes to the console, with the same certificate.
import { execFileSync, spawnSync } from "node:child_process";
import assert from "node:assert/strict";
import { COMMON_SCRIPT, Cluster, IS_CONTROL, allocateAddress, expectEqual, waitUntil } from "../../harness/index.js";
import { makeBoxLevel } from "../../harness/box_level.js";

const cluster = await Cluster.start({
  files: {
    "world.toml": 'bounds_m = [-50, -50, 50, 50]\nlevel = "city.gltf"\n[[spawn_points]]\nposition_m = [0, 0]\n',
    "city.gltf": makeBoxLevel([]),
    "scripts/common.lua": COMMON_SCRIPT,
  },
});
const { hash } = (await cluster.connectClient("ada")).world.levels.get(0);
const [certificateFile, keyFile] = ["certificate", "key"].map((name) => `${cluster.directory}/${name}.pem`);
execFileSync("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test", "-out", certificateFile, "-keyout", keyFile], { stdio: "ignore" });
const address = allocateAddress();
cluster.commandLines.set("server", [
  ...(IS_CONTROL ? ["console", cluster.directory, "--listen", address] : ["gateway", "--listen", `wss://${address}`, ...cluster.getAccessOptions(0, "gateway")]),
  "--tls-certificate", certificateFile, "--tls-key", keyFile]);
cluster.startProcesses("server");

const request = `GET ${IS_CONTROL ? "/" : `/levels/${hash}.glb`} HTTP/1.1\r\nHost: ${address}\r\nConnection: close\r\n\r\n`;
const { stderr, status } = await waitUntil("the server answers with status 200", () => {
  const result = spawnSync("openssl", ["s_client", "-quiet", "-connect", address], { input: request, encoding: "latin1", timeout: 20_000 });
  return result.stdout.startsWith("HTTP/1.1 200") && result;
});
assert.notEqual(status, null);
expectEqual("the client's TLS errors", stderr.match(/unexpected eof[a-z ]*/g) ?? [], []);
