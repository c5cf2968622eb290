// Times import, export, indexes, queries, erasure, backup and restore. Usage: node bench/features/data.js [SCALE]
import assert from "node:assert/strict";
import { Random } from "../../tests/audit/support.js";
import { Cluster, callAction, makeWorldFile, runCommand, waitUntil } from "../../tests/system/reproductions/harness/index.js";
import { SCALE, makeArray, measureCommand, measureOperation } from "./measurement.js";

const CHARACTER_COUNT = 2000 * SCALE;
const TEXT_COUNT = 10 * CHARACTER_COUNT;
const TABLES = `
[players]
max_character_count = 3
[types.character.fields]
notes = { type = "table", is_personal = true }
[types.ore]
kind = "item"
max_stack_size = 50
[types.car]
kind = "vehicle"
fields.owner = { type = "object" }
[types.text]
kind = "record"
fields.sender = { type = "object" }
fields.time = { type = "integer" }
fields.body = { type = "text", personal_to = "sender" }
indexes.by_time = { fields = ["time"] }`;
const SCRIPT = `
nimbara.define_action("read_page", function(_, request)
  local entries, cursor = nimbara.query_index("text", request.index, {limit = 100, cursor = request.cursor})
  return {count = #entries, cursor = cursor}
end)`;

const random = new Random(SCALE);
// A few characters have most of the items and texts.
const drawCharacter = () => Math.floor(CHARACTER_COUNT * random.drawFraction() ** 2);
const joinJsonLines = (rows) => rows.map((row) => `${JSON.stringify(row)}\n`).join("");
const texts = makeArray(TEXT_COUNT, (id) =>
  ({ type: "text", id, fields: { sender: id % 40 === 0 ? 0 : 2 + drawCharacter() % (CHARACTER_COUNT - 2), time: id, body: `Meet me at ${random.drawFraction()}` } }));
const cluster = await Cluster.start({ shardCount: Number(process.env.SHARD_COUNT ?? 1), hasConsole: true, tables: TABLES, script: SCRIPT });
const getPath = (name) => `${cluster.directory}/${name}`;
cluster.writeFiles({
  "characters.csv": `type,id,account,name,balance,x_m,y_m,fields.notes\n${makeArray(CHARACTER_COUNT, (index) =>
    `character,${index},user${index >> 1},Player ${index},${index},${random.drawInteger(0, 2000)},${random.drawInteger(0, 2000)},"[${index}]"\n`).join("")}`,
  "items.csv": `type,holder,quantity\n${makeArray(5 * CHARACTER_COUNT, () => `ore,${drawCharacter()},${random.drawInteger(1, 50)}\n`).join("")}`,
  "other.jsonl": joinJsonLines([
    ...texts,
    ...makeArray(CHARACTER_COUNT / 2, (id) =>
      ({ type: "car", id, position_m: [random.drawInteger(0, 2000), random.drawInteger(0, 2000)], fields: { owner: drawCharacter() } })),
  ]),
});

const csvFiles = ["characters.csv", "items.csv"].map(getPath);
await measureCommand(cluster, `import --dry-run, ${6 * CHARACTER_COUNT} CSV rows`, "import", cluster.directory, ...csvFiles, "--dry-run");
await measureCommand(cluster, `import, ${6 * CHARACTER_COUNT} CSV rows`, "import", cluster.directory, ...csvFiles);
await measureCommand(cluster, `import --dry-run, ${10.5 * CHARACTER_COUNT} JSON lines`, "import", cluster.directory, getPath("other.jsonl"), "--dry-run");
await measureCommand(cluster, `import, ${10.5 * CHARACTER_COUNT} JSON lines`, "import", cluster.directory, getPath("other.jsonl"));
await measureCommand(cluster, "import, repetition of all", "import", cluster.directory, ...csvFiles, getPath("other.jsonl"));
const ada = await measureOperation(cluster, "login, until the console has it", () => cluster.connectClient("ada"));
await measureOperation(cluster, "history, until it has the import", () => cluster.waitForHistory(ada));
await measureCommand(cluster, "export", "export", cluster.directory, "-o", getPath("city.sqlite"));

await measureOperation(cluster, "query_index, 50 pages of 100", async () => {
  for (let count = 0, page = {}; count < 50; ++count) {
    page = await callAction(ada, "read_page", { index: "by_time", cursor: page.cursor });
    assert.equal(page.count, 100);
  }
});
await measureOperation(cluster, `new index of ${TEXT_COUNT} records, until its first page`, async () => {
  await cluster.applyFiles({ "world.toml": makeWorldFile(`${TABLES}\nindexes.by_body = { fields = ["body", "time"] }`) });
  await waitUntil("the index answers", async () => (await ada.actions.call("read_page", { index: "by_body" })).isOk, 600_000);
});
for (const text of ["user77", "text"]) await measureOperation(cluster, `GET search?text=${text}`, () => cluster.requireApi(`search?text=${text}`));
await measureOperation(cluster, "GET characters", () => cluster.requireApi("characters?account=user0"));
await measureCommand(cluster, "staff object", "staff", "object", "user0", cluster.directory);
await measureCommand(cluster, "backup", "backup", cluster.directory, "-o", getPath("city.backup"));

const waitForErasures = (count) =>
  waitUntil("the erasure is complete", async () => (await cluster.requireApi("log?command=erased")).operations.length === count, 600_000);
await measureOperation(cluster, "POST erase, a user with about 20 texts", async () => {
  await cluster.callApi("erase", { account: `user${CHARACTER_COUNT / 8}` });
  await waitForErasures(1);
});
await measureOperation(cluster, `staff erase, a user with ${texts.filter(({ fields }) => fields.sender < 2).length} texts`, async () => {
  await runCommand("staff", "erase", "user0", cluster.directory); // It fails if the erasure is pending after 10 s.
  await waitForErasures(2);
});

await cluster.stopAllProcesses();
const erasureOptions = ["--erasures", getPath("erasures.txt")];
await measureCommand(undefined, "restore", "restore", getPath("city.backup"), getPath("same"), ...erasureOptions);
await measureCommand(undefined, "restore --shard-count 4", "restore", getPath("city.backup"), getPath("four"), "--shard-count", 4, ...erasureOptions);
await measureCommand(undefined, "restore --from-replicas", "restore", "--from-replicas", cluster.directory, getPath("repaired"));
process.exit(0);
