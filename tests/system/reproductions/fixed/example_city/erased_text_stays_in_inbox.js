// In the example city, an erased user's unread text stays in its recipient's inbox. In --control it was read before.
import { Cluster, IS_CONTROL, callAction, expectEqual, readExampleCity, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, files: readExampleCity() });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const to = await waitUntil("bob has a phone number", () => callAction(bob, "phone"));
let hasArrived = false;
bob.onEvent("notice", ({ text }) => (hasArrived ||= text.startsWith("Text from")));
await callAction(ada, "text", { to, text: "12 Elm Street" });
await waitUntil("the text has arrived", () => hasArrived);
if (IS_CONTROL) await callAction(bob, "inbox");
await cluster.waitForHistory(bob);
await cluster.requireApi("erase", { account: "ada" });
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log?command=erased")).operations.length > 0);
expectEqual("whether the inbox has the text", JSON.stringify(await callAction(bob, "inbox")).includes("Elm Street"), false);
