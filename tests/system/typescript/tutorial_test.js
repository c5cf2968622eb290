// Follows docs/guides/tutorial.md in an empty directory, with the tarball of `make package`. The sentence
// before each fenced block says what to do with it.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { EXECUTABLE, waitUntil } from "./local_city.js";

const ROOT = fileURLToPath(new URL("../../..", import.meta.url));

// Returns the directory of the unpacked binary.
function unpackPackage(directory) {
  execFileSync(path.join(ROOT, "packaging/build_packages.sh"), [EXECUTABLE, directory]);
  execFileSync("bash", ["-c", "tar --extract --strip-components=1 --file nimbara-*.tar.gz"], {
    cwd: directory,
  });
  return path.join(directory, "bin");
}

function listSteps() {
  const page = fs.readFileSync(path.join(ROOT, "docs/guides/tutorial.md"), "utf8");
  const matches = [...page.matchAll(/((?:.+\n)+)\n```\w+\n([^]*?)```/g)];
  assert.equal(matches.length, page.match(/^```\w/gm).length);
  return matches.map(([, paragraph, block]) => [paragraph.replaceAll("\n", " "), block]);
}

test("the tutorial works word for word", async () => {
  const directory = fs.mkdtempSync(path.join(os.tmpdir(), "nimbara-tutorial-"));
  let firstTerminal, firstExit;
  let [firstOutput, secondOutput] = ["", ""];
  try {
    const binDirectory = unpackPackage(path.join(directory, "package"));
    const options = {
      cwd: path.join(directory, "empty"),
      env: {
        ...process.env,
        PATH: `${binDirectory}:${process.env.PATH}`,
        npm_config_prefer_offline: "true",
        npm_config_audit: "false",
      },
      encoding: "utf8",
    };
    fs.mkdirSync(options.cwd);

    for (const [paragraph, block] of listSteps()) {
      const file = paragraph.match(/Save this as `(.*)`: $/)?.[1];
      if (file) {
        fs.writeFileSync(path.join(options.cwd, file), block);
      } else if (paragraph.endsWith("In the first terminal: ")) {
        // In a process group of its own, as in a terminal.
        firstTerminal = spawn("bash", ["-ec", block], { ...options, detached: true });
        firstExit = once(firstTerminal, "close");
        firstTerminal.stdout.on("data", (text) => (firstOutput += text));
        firstTerminal.stderr.on("data", (text) => (firstOutput += text));
      } else if (paragraph.endsWith("In the second terminal: ")) {
        secondOutput = execFileSync("bash", ["-ec", block], { ...options, timeout: 300_000 });
      } else if (paragraph.includes("The first terminal shows")) {
        await waitUntil(`the first terminal shows ${block}`, () => {
          assert.equal(firstTerminal.exitCode, null, firstOutput);
          return firstOutput.includes(block.trim());
        });
      } else {
        assert.match(paragraph, /The second terminal shows/);
        assert.equal(secondOutput, block);
      }
    }
  } finally {
    if (firstTerminal?.exitCode === null) process.kill(-firstTerminal.pid, "SIGINT");
    await firstExit;
    fs.rmSync(directory, { recursive: true });
  }
  assert.match(firstOutput, /Stopped. The world is saved/);
});
