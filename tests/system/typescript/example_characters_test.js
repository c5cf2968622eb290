// The choice of character in examples/city, on real processes, with the simulation nodes killed.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, createCharacter, deleteCharacter, listCharacters } from "@nimbara/client";
import { requireCommand, runCommand } from "../support/process_group.js";
import { EXAMPLE } from "./example_player.js";
import { LocalCity, waitUntil } from "./local_city.js";

// With four shards, these are in different districts.
const STATION = { x: 178, y: 179 };
const VILLA_GARDEN = { x: 50, y: 50 };

for (const shardCount of [1, 4]) {
  test(`the example city's characters with shard count ${shardCount}`, async () => {
    const city = new LocalCity();
    const clients = [];
    const getOptions = (account, claims = {}) =>
      ({ gateways: city.gateways, getToken: () => city.createToken(account, "--privileged", "--claims", JSON.stringify(claims)) });
    const logIn = async (options, character) => {
      clients.push(await Client.connect({ ...options, character: character?.id }));
      return clients.at(-1);
    };
    const runStaffCommand = (name, ...options) => requireCommand("staff", name, "ada", city.directory, ...options);
    try {
      const counts = ["--shard-count", `${shardCount}`, "--replica-count", "1", "--simulation-node-count", `${shardCount + 1}`];
      await city.start({ worldDirectory: EXAMPLE, initOptions: counts });
      const ada = getOptions("ada");
      assert.deepEqual(await listCharacters(ada), { characters: [], maxCharacterCount: 3 });
      const officer = await createCharacter(ada, "Officer Kim");
      const thief = await createCharacter(ada, "Zoë");
      const firstClient = await logIn(ada, officer);
      await firstClient.actions.teleport(STATION);

      const secondLogin = logIn(ada, thief);
      city.killNodes();
      const secondClient = await secondLogin;
      assert.equal((await firstClient.ended).reason, "replaced");
      await secondClient.actions.teleport(VILLA_GARDEN);
      const { characters } = await listCharacters(ada);
      assert.deepEqual(characters.map(({ name, isOnline }) => [name, isOnline]), [["Officer Kim", false], ["Zoë", true]]);

      await waitUntil("the console answers", async () => (await runCommand("staff", "characters", "ada", city.directory)).stdout.includes("Zoë"));
      await assert.rejects(runStaffCommand("mint", "--amount", 7, "--reason", "a test"), /several characters/);
      await runStaffCommand("mint", "--character", 2, "--amount", 7, "--reason", "a test");
      await waitUntil("the second character has the cash", () => secondClient.privateState.balance === 507);

      await assert.rejects(deleteCharacter(ada, thief.id), { reason: "refused", detail: /online/ });
      await deleteCharacter(ada, officer.id);
      await assert.rejects(logIn(ada, officer), { reason: "refused", detail: /deleted/ });
      await waitUntil("the console shows the deletion", async () => /Officer Kim +deleted[^]*Zoë +online/.test(await runStaffCommand("characters")));
      await runStaffCommand("undelete");
      await runStaffCommand("kick", "--reason", "a test");
      assert.equal((await secondClient.ended).reason, "kicked");

      await assert.rejects(logIn(getOptions("ada", { is_verified: false })), { reason: "refused", detail: /verify your account/ });
      const thirdClient = await logIn(ada, thief);
      const moderator = await logIn(getOptions("sam", { is_moderator: true }));
      assert.equal((await moderator.actions.call("ban", { account: "ada", reason: "spam", hours: 1 })).code, "ok");
      assert.equal((await thirdClient.ended).reason, "banned");
      await assert.rejects(logIn(ada, officer), { reason: "banned", detail: /spam/ });
      assert.doesNotMatch(city.output, /\[script\]/);
    } finally {
      for (const client of clients) client.abortSession();
      await city.stop();
    }
  });
}
