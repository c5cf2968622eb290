// The replicas of one of four shards are paused for 90 s. Their peers keep dialling, and abandon about 13 connections per
// second in each accept queue. After the pause each replica first serves all of them, so input waits over 5 s.
// --control kills the replicas and starts them after the same 90 s.
// Takes about 110 s.
// Needs an idle machine.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectAtMost, sleep, teleportPlayer } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 4, nodeCount: 8, gatewayCount: 3 });
const clients = await cluster.connectClients(...Array.from({ length: 12 }, (_, index) => `player${index}`));
await Promise.all(clients.map((client, index) => teleportPlayer(client, index & 1 ? 1030 : 970, index & 2 ? 1030 : 970)));
await sleep(2000);
const names = cluster.listReplicaNames(3);
// The cost is CPU time, which three idle CPUs would hide.
const cpu = fs.readFileSync("/proc/self/status", "utf8").match(/Cpus_allowed_list:\s*(\d+)/)[1];
for (const name of names) execFileSync("taskset", ["--all-tasks", "--cpu-list", "--pid", cpu, String(cluster.getProcessId(name))]);
await (IS_CONTROL ? cluster.stopProcesses(names) : cluster.sendSignal(names, "SIGSTOP"));
await sleep(90_000);
IS_CONTROL ? cluster.startProcesses(names) : cluster.sendSignal(names, "SIGCONT");
const endTime = performance.now();
await callAction(clients[3], "ping");
const waitMs = Math.round(performance.now() - endTime);
console.log({ waitMs });
expectAtMost("the wait in ms of an action after the outage", waitMs, 5000);
