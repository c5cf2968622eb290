// Runs the section "As separate processes" of docs/operations/deployment.md in one shell.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { Client } from "@nimbara/client";
import { waitUntil } from "../../audit/support.js";
import { EXECUTABLE, ProcessGroup, requireCommand } from "../support/process_group.js";
import { ROOT, listCodeBlocks } from "./pages.js";

// Uses the module of docs/guides/users.md, which reads the secret from its working directory.
function signToken(credentialsDirectory) {
  const [source] = listCodeBlocks(fs.readFileSync(`${ROOT}/docs/guides/users.md`, "utf8"), "js");
  return execFileSync(process.execPath, ["--input-type=module", "--eval", `${source}process.stdout.write(signPlayerToken("ada"));`],
    { cwd: credentialsDirectory, encoding: "utf8" });
}

await test("the roles start by hand, survive a killed node, and stop", async () => {
  const { directory } = new ProcessGroup();
  await requireCommand("init", `${directory}/city`);
  const section = fs.readFileSync(`${ROOT}/docs/operations/deployment.md`, "utf8").match(/^## As separate processes\n[^]*?^## /m)[0];
  // The manual's ports stay, but on a loopback address that only this process uses.
  const host = `127.${1 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
  const blocks = listCodeBlocks(section.replaceAll("127.0.0.1", host), "sh");
  const stopCommands = blocks.pop();

  const env = { ...process.env, PATH: `${path.dirname(path.resolve(EXECUTABLE))}:${process.env.PATH}` };
  const shell = spawn("bash", ["-e"], { cwd: directory, env, detached: true });
  const exit = once(shell, "close");
  let output = "";
  for (const stream of [shell.stdout, shell.stderr]) stream.on("data", (text) => (output += text));
  try {
    shell.stdin.write(`${blocks.join("")}echo "jobs:" $(jobs -p)\n`);
    await waitUntil("the commands have ended", () => shell.exitCode !== null || /jobs:.*\n/.test(output));
    assert.match(output, /is in effect everywhere[^]*leader[^]*jobs:/);

    const token = signToken(`${directory}/staging/credentials/administrator`);
    const client = await Client.connect({ gateways: [7201, 7202].map((port) => `ws://${host}:${port}`), token });
    const firstNodeId = Number(output.match(/jobs: (.*)/)[1].split(" ")[3]);
    process.kill(firstNodeId, "SIGKILL");
    const machine = [...client.objects.values()].find(({ typeName }) => typeName === "coffee_machine");
    assert.equal((await client.actions.call("buy_coffee", {}, machine)).code, "ok");
    await client.logout();

    shell.stdin.end(`set +e\n${stopCommands}`);
    await exit; // Each server has the shell's stdout, so all have exited.
  } catch (error) {
    process.kill(-shell.pid, "SIGKILL");
    throw error;
  }
});
