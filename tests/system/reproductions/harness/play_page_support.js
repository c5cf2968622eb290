// The play page's level parser, which needs no browser for a level without images.
import { buildSync } from "esbuild";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { Cluster, requireCommand } from "./index.js";

const bundlePath = fileURLToPath(new URL(`play_level_${process.pid}.mjs`, import.meta.url));
buildSync({ entryPoints: ["web/play/level.ts"], bundle: true, format: "esm", outfile: bundlePath, logLevel: "error" });
const { parseLevel } = await import(bundlePath);
fs.rmSync(bundlePath);

// Returns { output, level }: what `nimbara level` prints for `file`, and what the page derives from the packed level.
export async function parsePackedLevel(file) {
  const packedFile = `${new Cluster().directory}/packed.glb`;
  const output = await requireCommand("level", file, "--output", packedFile);
  return { output, level: await parseLevel(Uint8Array.from(fs.readFileSync(packedFile)).buffer) };
}
