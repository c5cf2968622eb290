// The tarball of `npm pack`, in a project outside the repository.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { LocalCity } from "./local_city.js";

const ROOT = fileURLToPath(new URL("../../..", import.meta.url));

test("the example of the manual compiles and runs", async () => {
  const city = new LocalCity();
  try {
    await city.start({ initOptions: ["--simulation-node-count", "1"] });
    const project = path.join(city.directory, "project");
    const run = (program, ...commandLine) =>
      execFileSync(program, commandLine, { cwd: project, encoding: "utf8" });
    // A copy, because packing rebuilds dist/, which other tests are reading.
    const copy = path.join(city.directory, "checkout");
    for (const directory of ["sdk/typescript", "src/protocol"]) {
      fs.cpSync(path.join(ROOT, directory), path.join(copy, directory), {
        recursive: true,
        filter: (file) => !/typescript\/(dist|src\/generated)$/.test(file),
      });
    }
    fs.symlinkSync(path.join(ROOT, "node_modules"), path.join(copy, "node_modules"));
    fs.mkdirSync(project);
    const tarball = run("npm", "pack", "--silent", path.join(copy, "sdk/typescript")).trim();
    fs.writeFileSync(path.join(project, "package.json"), '{"type": "module"}');
    run("npm", "install", "--silent", "--prefer-offline", "--no-audit", `./${tarball}`);

    const manual = fs.readFileSync(path.join(ROOT, "docs/guides/typescript-client.md"), "utf8");
    fs.writeFileSync(path.join(project, "player.ts"), manual.match(/```ts\n(.*?)```/s)[1]);
    const typeOptions = ["--typeRoots", path.join(ROOT, "node_modules/@types"), "--types", "node"];
    run(
      path.join(ROOT, "node_modules/.bin/tsc"),
      "--strict",
      "--module",
      "nodenext",
      ...typeOptions,
      "player.ts",
    );
    const output = run("node", "player.js", await city.createToken("ada"), ...city.gateways);

    assert.match(output, /Coffee machine is in view/);
    assert.match(output, /cup 1: \$498, Coffee/);
    assert.match(output, /chat: Good morning/);
  } finally {
    await city.stop();
  }
});
