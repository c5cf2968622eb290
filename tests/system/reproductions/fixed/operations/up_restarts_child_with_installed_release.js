// After another release was installed, `up` restarted a crashed gateway with it, which the other processes refused.
import { spawn } from "node:child_process";
import fs from "node:fs";
import { cleanupCallbacks } from "../../harness/cleanup.js";
import { Cluster, EXECUTABLE, allocateAddress, awaitResultCode, callAction, expectEqual, requireCommand } from "../../harness/index.js";
import { COMMON_SCRIPT, makeWorldFile } from "../../harness/worlds.js";

const city = new Cluster();
const installedPath = `${city.directory}/nimbara`;
fs.copyFileSync(EXECUTABLE, installedPath);
city.gateways = [`ws://${allocateAddress()}`];
city.writeFiles({ "world.toml": makeWorldFile(), "scripts/common.lua": COMMON_SCRIPT });
await requireCommand("init", city.directory, "--replicas", [0, 1, 2].map(allocateAddress), "--gateways", city.gateways, "--simulation-node-count", 1);
const launcher = spawn(installedPath, ["up", city.directory], { stdio: "ignore" });
const exit = new Promise((resolve) => launcher.on("exit", resolve));
cleanupCallbacks.push(() => (launcher.kill("SIGTERM"), exit));
const client = await city.connectClient("ada");
await callAction(client, "ping");

// Like dpkg, it renames the new file over the old one. This program joins no city.
fs.writeFileSync(`${installedPath}.new`, "#!/bin/sh\nexit 1\n", { mode: 0o755 });
fs.renameSync(`${installedPath}.new`, installedPath);
const tasks = `/proc/${launcher.pid}/task`;
const childIds = fs.readdirSync(tasks).flatMap((task) => fs.readFileSync(`${tasks}/${task}/children`, "utf8").split(" ").filter(Boolean));
process.kill(Number(childIds.find((id) => fs.readFileSync(`/proc/${id}/cmdline`, "utf8").split("\0")[1] === "gateway")), "SIGKILL");
expectEqual("the result of an action after the gateway's crash", await awaitResultCode(client.actions.call("ping"), 30_000), "ok");
