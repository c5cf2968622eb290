// An edit gives a type its first on_create. After `apply`, an action writes to an offline character of that type, whose on_create
// then overwrites the confirmed value. With --account the object is a script's dormant account.
// --control reads the object first.
// Variants: --account
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[types.character]
fields.job = { type = "text" }
[types.record]
kind = "account"
fields.job = { type = "text" }`, script: `
nimbara.define_action("create_record", function() return nimbara.create_object("record") end)
nimbara.define_action("hire", function(_, object) object.fields.job = "police" end)
nimbara.define_action("get_job", function(_, object) return object.fields.job end)` });
const [chief, applicant] = await cluster.connectClients("ada", "bob");
const objectId = hasOption("--account") ? await callAction(applicant, "create_record") : applicant.self.id;
await applicant.logout();
await waitUntil("the object is dormant", async () => (await cluster.fetchStatus()).nodes[0].object_count === 1);
await cluster.applyFiles({ "scripts/jobs.lua": `
nimbara.on_create("${hasOption("--account") ? "record" : "character"}", function(object) object.fields.job = "unemployed" end)` });

if (IS_CONTROL) await waitUntil("on_create has run", async () => (await callAction(chief, "get_job", objectId)) === "unemployed");
await callAction(chief, "hire", objectId);
await sleep(500);
expectEqual("the job", await callAction(chief, "get_job", objectId), "police");
