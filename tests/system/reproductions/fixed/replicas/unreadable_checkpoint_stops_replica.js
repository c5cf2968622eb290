// A bad sector makes the reads of a follower's checkpoint fail with EIO. The replica exits at every start, instead of loading the older
// checkpoint or rejoining like a damaged one. In --control the sector has wrong bytes instead.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const LIBRARY_SOURCE = `
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void* buffer, size_t byte_count, off_t offset) {
  char link_path[64], path[4096] = {0};
  sprintf(link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) > 0 && strcmp(path, getenv("UNREADABLE_FILE")) == 0) return errno = EIO, -1;
  return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
ssize_t pread(int descriptor, void* buffer, size_t byte_count, off_t offset) { return pread64(descriptor, buffer, byte_count, offset); }`;

const cluster = await Cluster.start();
await cluster.connectClient("ada");
await cluster.waitForVoters(0, 3);
const leaderName = await cluster.findLeaderName();
const name = cluster.listReplicaNames(0).find((candidate) => candidate !== leaderName);
await cluster.stopProcesses(name, "SIGTERM");
const directory = fs.realpathSync(`${cluster.directory}/data/${name}`);
const file = `${directory}/${fs.readdirSync(directory).filter((fileName) => fileName.endsWith(".checkpoint")).sort().at(-1)}`;
if (IS_CONTROL) {
  fs.writeFileSync(file, fs.readFileSync(file).fill(0, 40, 80));
} else {
  execFileSync("cc", ["-shared", "-fPIC", "-xc", "-", "-o", `${cluster.directory}/fault.so`], { input: LIBRARY_SOURCE });
  cluster.environments.set(name, { LD_PRELOAD: `${cluster.directory}/fault.so`, UNREADABLE_FILE: file });
}
for (let startCount = 0; startCount < 3 && !cluster.isRunning(name); ++startCount) {
  cluster.startProcesses(name);
  await sleep(1500);
}
console.log(cluster.readLog(name).split("\n").at(-2));
expectEqual("whether the replica runs after 3 starts", cluster.isRunning(name), true);
