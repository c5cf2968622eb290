// Lets the user choose a character if the world allows several, and starts the login.
import { Client, listCharacters } from "@nimbara/client";
import { chooseCharacter } from "./character_chooser.js";
import type { Config } from "./config.js";
import { setText } from "./dom.js";
import { createCredentials } from "./token.js";

/** The client's login is still in progress, so the caller can listen to its first frame. */
export async function startLogin(config: Config): Promise<Client> {
  const options = { gateways: config.gateways, ...(await createCredentials(config)) };
  const list = await listCharacters(options);
  const client = new Client({
    ...options,
    character: list.maxCharacterCount > 1 || list.characters.length > 1 ? await chooseCharacter(options, list) : undefined,
    onQueue: ({ position, length }) => setText("notice", `The city is full. You are number ${position} of ${length} in the queue.`),
  });
  client.on("connection", ({ type, detail }) => type === "login_waiting" && setText("notice", `The login waits: ${detail}.`));
  return client;
}
