// Usage: install_test.js BUILD_DIRECTORY [SANITIZERS]
// Installs the component "sdk", and builds and runs the examples of the manuals outside the tree.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { LocalCity } from "../typescript/local_city.js";

const [buildDirectory, sanitizers] = process.argv.slice(2);
const city = new LocalCity();
const prefix = path.join(city.directory, "prefix");

function runProgram(program, ...commandLine) {
  return execFileSync(program, commandLine, { encoding: "utf8", timeout: 600_000 });
}

// Returns the path of the executable.
function buildExample(language) {
  const manual = fs.readFileSync(
    new URL(`../../../docs/guides/${language}-client.md`, import.meta.url),
    "utf8",
  );
  const project = path.join(city.directory, language);
  fs.mkdirSync(project);
  for (const [name, fence] of [
    ["CMakeLists.txt", "cmake"],
    [`player.${language}`, language],
  ]) {
    fs.writeFileSync(
      path.join(project, name),
      manual.match(new RegExp(`\`\`\`${fence}\n(.*?)\`\`\``, "s"))[1],
    );
  }
  const flags = `-Wall -Werror ${sanitizers ? `-fsanitize=${sanitizers}` : ""}`;
  runProgram(
    "cmake",
    "-GNinja",
    "-S",
    project,
    "-B",
    `${project}/build`,
    `-DCMAKE_PREFIX_PATH=${prefix}`,
    `-DCMAKE_C_FLAGS=${flags}`,
    `-DCMAKE_CXX_FLAGS=${flags}`,
  );
  runProgram("cmake", "--build", `${project}/build`);
  return `${project}/build/player`;
}

await test("the installed package", async (context) => {
  try {
    await city.start({ initOptions: ["--simulation-node-count", "1"] });
    runProgram("cmake", "--install", buildDirectory, "--component", "sdk", "--prefix", prefix);

    await context.test("exports only the C functions", () => {
      const symbols = runProgram("nm", "-D", "--defined-only", "-j", `${prefix}/lib/libnimbara.so`);
      const header = fs.readFileSync(`${prefix}/include/nimbara/nimbara.h`, "utf8");
      assert.deepEqual(
        symbols.trim().split("\n").sort(),
        header.match(/nimbara_\w+(?=\()/g).sort(),
      );
    });

    await context.test("runs the C example", async () => {
      const player = buildExample("c");
      const output = runProgram(player, await city.createToken("c"), ...city.gateways);
      assert.match(output, /"name":"Coffee machine"/);
      assert.match(output, /chat: .*Good morning/);
      assert.match(output, /action 1: result 0\n(.*\n)*logged_out/);
      assert.match(runProgram(player, "invalid", ...city.gateways), /token_rejected/);
      assert.match(spawnSync(player, ["token", "localhost:1"]).stderr.toString(), /is not ws:/);
    });

    await context.test("runs the C++ example", async () => {
      const output = runProgram(
        buildExample("cpp"),
        await city.createToken("cpp"),
        ...city.gateways,
      );
      assert.match(output, /walked 2 m, \d+ objects in view\nlogged_out/);
    });
  } finally {
    await city.stop();
  }
});
