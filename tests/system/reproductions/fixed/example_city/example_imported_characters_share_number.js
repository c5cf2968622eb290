// In the example city, every imported character without a phone number has the number 0, so /history shows it a
// stranger's texts.
import { Cluster, awaitResultCode, callAction, expectEqual, pollCondition, readExampleCity, requireCommand, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ files: readExampleCity() });
cluster.writeFiles({ "characters.csv": "type,account\ncharacter,ada\ncharacter,bob\n" });
await requireCommand("import", cluster.directory, `${cluster.directory}/characters.csv`);
const [ada, bob, cyd] = await cluster.connectClients("ada", "bob", "cyd");
const getNumber = (client) => client.privateState.fields.phone_number;
const to = await waitUntil("cyd has a phone number", () => getNumber(cyd));
await pollCondition(() => getNumber(ada) && getNumber(bob), 20_000);
await awaitResultCode(ada.actions.call("text", { to, text: "secret" }));
await waitUntil("the text has arrived", async () => (await callAction(cyd, "inbox")).length > 0);
expectEqual("the texts between bob and cyd", (await callAction(bob, "history", { with: to })).entries, []);
expectEqual("the count of distinct phone numbers", new Set([ada, bob, cyd].map(getNumber).filter(Boolean)).size, 3);
