// A user with two characters in a city of two districts.
import { createCharacter } from "@nimbara/client";
import { Cluster, sleep, teleportPlayer } from "./index.js";

// The first character is in district 1, and its client `firstClient` is online. The second is in district 0.
export async function startUserWithTwoCharacters({ hasPlayedSecond }) {
  const cluster = await Cluster.start({ shardCount: 2, tables: "[players]\nmax_character_count = 2" });
  const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
  const firstId = (await createCharacter(options, "First")).id;
  const secondId = (await createCharacter(options, "Second")).id;
  if (hasPlayedSecond) await (await cluster.connectClient("ada", { character: secondId })).logout();
  const firstClient = await cluster.connectClient("ada", { character: firstId });
  await teleportPlayer(firstClient, 1900, 1900);
  await sleep(1000);
  return { cluster, options, firstId, secondId, firstClient };
}

// Returns the character's id, the end reason, or "no_login" after 15 s.
export function awaitLogin(client) {
  return Promise.race([client.ready.then(() => client.self.id, ({ reason }) => reason), sleep(15_000, "no_login")]);
}
