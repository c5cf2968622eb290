// A world may allow a user 16 online characters, but a gateway allows an account 8 connections. With 10 permitted
// sessions, the gateways keep closing the connections of the characters with the fewest logins, whose actions get no result.
// --control uses 8 characters.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2, tables: "[players]\nmax_character_count = 16\nmax_online_character_count = 16" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const ids = [];
for (let index = 0; index < (IS_CONTROL ? 8 : 10); ++index) ids.push((await createCharacter(options, `Character ${index}`)).id);
const clients = [];
let closeCount = 0;
for (const id of ids) {
  clients.push(await cluster.connectClient("ada", { character: id }));
  clients.at(-1).on("connection", ({ type }) => (closeCount += type === "active_closed" ? 1 : 0));
}
await sleep(10_000);
console.log(await Promise.all(clients.map((client) => awaitResultCode(client.actions.call("ping"), 5000))));
expectEqual("the count of active connections that the gateways closed without a fault", closeCount, 0);
