// Steps the wall clocks of a cluster's processes, through the library of tools/interposer.
import fs from "node:fs";
import path from "node:path";

const LIBRARY = path.resolve(process.env.NIMBARA_INTERPOSER ?? "build/release/tools/interposer/libnimbara_interposer.so");
// The layout of Controls in tools/interposer/shared_state.h.
const CONTROLS_BYTE_COUNT = 24;
const CLOCK_OFFSET_POSITION = 16;

// Call it in `configureProcesses`.
export function preloadClockLibrary(cluster) {
  cluster.writeFiles({ "clock/controls": Buffer.alloc(CONTROLS_BYTE_COUNT) });
  for (const name of cluster.commandLines.keys()) {
    cluster.environments.set(name, { LD_PRELOAD: LIBRARY, NIMBARA_FAULT_STATE_DIRECTORY: `${cluster.directory}/clock` });
  }
}

export function setClockOffset(cluster, offsetMs) {
  const file = fs.openSync(`${cluster.directory}/clock/controls`, "r+");
  fs.writeSync(file, BigInt64Array.of(BigInt(offsetMs) * 1_000_000n), { position: CLOCK_OFFSET_POSITION });
  fs.closeSync(file);
}
