// Loads the TOML, Lua, JSON, SQL and TypeScript blocks of the users' pages with the programs that they are for.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { waitUntil } from "../../audit/support.js";
import { makeWardrobeFiles } from "../play/generated_assets.js";
import { ProcessGroup, requireCommand } from "../support/process_group.js";
import { ROOT, listCodeBlocks, listPages } from "./pages.js";

const pages = ["guides", "operations", "reference"].flatMap((name) => listPages(path.join(ROOT, "docs", name)));
const isClusterConfiguration = (block) => /^\[+(history|webhooks)\]/m.test(block);
const isLoginConfiguration = (block) => /^\[providers\./m.test(block);

// Returns [page name, block] for the blocks that satisfy `predicate`.
function findBlocks(language, predicate = () => true) {
  const blocks = pages.flatMap((page) =>
    listCodeBlocks(fs.readFileSync(page, "utf8"), language).filter(predicate).map((block) => [path.basename(page), block]));
  assert.notEqual(blocks.length, 0);
  return blocks;
}

async function createStarterWorld(files) {
  const world = new ProcessGroup();
  await requireCommand("init", world.directory);
  world.writeFiles(files);
  return world;
}

await test("every block of world files is valid", async () => {
  const world = await createStarterWorld({});
  const settings = fs.readFileSync(`${world.directory}/world.toml`, "utf8").replace(/^\[players\]\n(.+\n)*/m, "");
  fs.mkdirSync(`${world.directory}/map`);
  for (const name of ["city", "casino", "studio"]) fs.copyFileSync(`${ROOT}/tests/system/play/terrace.glb`, `${world.directory}/map/${name}.glb`);
  world.writeFiles(Object.fromEntries(Object.entries(makeWardrobeFiles()).filter(([name]) => name.startsWith("client/"))));
  // blender.md has a whole world.toml, which tests/system/play/level_test.js runs.
  for (const [page, block] of findBlocks("toml", (text) => !isClusterConfiguration(text) && !isLoginConfiguration(text) && !text.includes("bounds_m"))) {
    world.writeFiles({ "world.toml": `${settings}\n${block}` });
    await assert.doesNotReject(requireCommand("validate", world.directory), page);
  }
});

await test("the console accepts every block of cluster.toml, and its history every query", async () => {
  const world = await createStarterWorld({ "credentials/staff-log.secret": "0123456789abcdef".repeat(4) });
  // The city has no replica, so the console has no entry to post.
  fs.appendFileSync(`${world.directory}/cluster.toml`, findBlocks("toml", isClusterConfiguration).map(([, block]) => `\n${block}`).join(""));
  world.commandLines.set("console", ["console", world.directory]);
  world.startProcesses("console");
  await waitUntil("the console serves or exits", () => !world.isRunning("console") || fs.existsSync(`${world.directory}/console/local.json`));
  assert.ok(world.isRunning("console"), world.readLog("console"));
  await world.stopAllProcesses();
  for (const [, query] of findBlocks("sql")) {
    execFileSync("python3", ["-c", "import sqlite3, sys; sqlite3.connect(sys.argv[1]).execute(sys.argv[2])", `${world.directory}/history/history.sqlite`, query]);
  }
});

// The service reads its keys after login.toml, and contacts no provider without them.
await test("the login service accepts every block of login.toml", async () => {
  const settings = findBlocks("toml", isLoginConfiguration).map(([, block]) => block).join("\n").replace(/^url = "https:\/\/[^/"]*/gm, 'url = "https://127.0.0.1:1');
  const secretFiles = [...settings.matchAll(/_file = "(.*)"/g)].map(([, name]) => [name, "secret"]);
  const world = await createStarterWorld({ "login.toml": settings, ...Object.fromEntries(secretFiles) });
  await assert.rejects(requireCommand("login", world.directory), /sealing_key does not exist/);
});

await test("every script loads, and calls only declared functions", async () => {
  const declarations = fs.readFileSync(`${ROOT}/sdk/lua/nimbara.lua`, "utf8");
  const world = await createStarterWorld({ "world/studio.toml": "instances.studio = { id = 2, is_template = true, exit = { position_m = [1, 1] } }" });
  const types = fs.readFileSync(`${world.directory}/world/types.toml`, "utf8");
  for (const [page, block] of findBlocks("lua", (text) => !text.includes("test.define"))) {
    const version = block.match(/define_migration\("character", (\d+)/)?.[1] ?? 1;
    world.writeFiles({ "scripts/example.lua": block, "world/types.toml": `[types.character]\nversion = ${version}\n${types}` });
    await assert.doesNotReject(requireCommand("validate", world.directory), page);
    assert.deepEqual(block.match(/nimbara\.\w+/g).filter((name) => !declarations.includes(`function ${name}(`)), [], page);
  }
});

await test("every script test passes in the starter world", async () => {
  const blocks = findBlocks("lua", (text) => text.includes("test.define"));
  const world = await createStarterWorld(Object.fromEntries(blocks.map(([, block], index) => [`tests/example_${index}.lua`, block])));
  await requireCommand("test", world.directory, "--filter", "tests/example_");
});

await test("every JSON block parses", () => {
  for (const [page, block] of findBlocks("json")) assert.doesNotThrow(() => JSON.parse(block), page);
});

await test("every TypeScript block and client script has no type error", () => {
  const project = new ProcessGroup();
  project.writeFiles({
    ...Object.fromEntries(findBlocks("ts").map(([page, block], index) => [`${page}-${index}.mts`, block])),
    ...Object.fromEntries(findBlocks("js", (text) => text.includes("@nimbara/client/game")).map(([page, block], index) => [`${page}-${index}.mjs`, block])),
    // What the excerpts leave out.
    "context.d.mts": `import * as library from "@nimbara/client";
      declare global {
        const Client: typeof library.Client, listCharacters: typeof library.listCharacters, createCharacter: typeof library.createCharacter;
        const client: library.Client, gateways: string[], characterId: bigint;
      }`,
  });
  fs.symlinkSync(`${ROOT}/node_modules`, `${project.directory}/node_modules`);
  const files = fs.readdirSync(project.directory).filter((name) => /\.m[jt]s$/.test(name));
  const { status, stdout } = spawnSync(`${ROOT}/node_modules/.bin/tsc`, ["--strict", "--checkJs", "--noEmit", "--skipLibCheck", "--module", "nodenext", "--types", "node", ...files],
    { cwd: project.directory, encoding: "utf8" });
  assert.equal(status, 0, stdout);
});
