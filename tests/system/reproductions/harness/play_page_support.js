// The play page's modules that need no browser, such as its parser for a level without images.
import { buildSync } from "esbuild";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { Cluster, requireCommand } from "./index.js";

// `path` is relative to web/play.
export async function importPageModule(path) {
  const bundlePath = fileURLToPath(new URL(`play_module_${process.pid}.mjs`, import.meta.url));
  buildSync({ entryPoints: [`web/play/${path}`], bundle: true, format: "esm", outfile: bundlePath, logLevel: "error" });
  return import(bundlePath).finally(() => fs.rmSync(bundlePath));
}

// Returns { output, level }: what `nimbara level` prints for `file`, and what the page derives from the packed level.
export async function parsePackedLevel(file) {
  const { parseLevel } = await importPageModule("level.ts");
  const packedFile = `${new Cluster().directory}/packed.glb`;
  const output = await requireCommand("level", file, "--output", packedFile);
  return { output, level: await parseLevel(Uint8Array.from(fs.readFileSync(packedFile)).buffer) };
}
