// Stalls the syncs or the reads of one process, as a hung disk or network mount does.
import { execFileSync } from "node:child_process";
import fs from "node:fs";

const LIBRARY_SOURCE = `
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall_call(int descriptor) {
  char link_path[64], path[4096] = {0};
  sprintf(link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, getenv("STALLED_DIRECTORY"))) {
    for (long remaining_ms = atol(getenv("MAX_STALL_MS")); remaining_ms > 0 && access(getenv("STALL_TRIGGER"), F_OK) == 0; remaining_ms -= 50) {
      mkdir(getenv("STALL_MARKER"), 0700);
      usleep(50000);
    }
  }
}`;
const SYNC_FUNCTIONS = `
int fsync(int descriptor) { stall_call(descriptor); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { stall_call(descriptor); return syscall(SYS_fdatasync, descriptor); }`;
const READ_FUNCTIONS = `
ssize_t pread64(int descriptor, void* buffer, size_t byte_count, off_t offset) {
  stall_call(descriptor);
  return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}`;

// Call it before the processes `names` start. Only files under `subdirectory` of the cluster can stall,
// for up to `maxStallMs` per call.
function prepareStalls(functionSource, cluster, names, subdirectory, maxStallMs = 3_600_000) {
  const library = `${cluster.directory}/stall.so`;
  execFileSync("cc", ["-shared", "-fPIC", "-xc", "-", "-o", library], { input: LIBRARY_SOURCE + functionSource });
  for (const name of names) {
    const prefix = `${cluster.directory}/${name}`;
    cluster.environments.set(name, {
      LD_PRELOAD: library, STALLED_DIRECTORY: `${cluster.directory}/${subdirectory}`, STALL_TRIGGER: `${prefix}.stall`, STALL_MARKER: `${prefix}.stalled`,
      MAX_STALL_MS: maxStallMs,
    });
  }
}

export const prepareSyncStalls = prepareStalls.bind(null, SYNC_FUNCTIONS);
export const prepareReadStalls = prepareStalls.bind(null, READ_FUNCTIONS);
export const startStall = (cluster, name) => cluster.writeFiles({ [`${name}.stall`]: "" });
export const hasStalledCall = (cluster, name) => fs.existsSync(`${cluster.directory}/${name}.stalled`);
