// Gets a guest's token, lets the guest choose a character if the world allows several, and starts the login.
import { type CharacterList, Client, type ConnectionOptions, createCharacter, listCharacters, type ObjectId, type SessionEndedError } from "@nimbara/client";
import { formatCash } from "./appearance.js";
import { createButton, createElement, getElement, setText } from "./dom.js";
import { requestLauncher } from "./launcher.js";

// Each tab is a player of its own, and keeps it across reloads.
function getGuestName(): string {
  const requested = new URLSearchParams(location.search).get("name");
  if (requested !== null) return requested;
  const name = sessionStorage.getItem("guest") ?? crypto.randomUUID().slice(0, 8);
  sessionStorage.setItem("guest", name);
  return name;
}

function chooseCharacter(guest: ConnectionOptions, { characters, maxCharacterCount }: CharacterList): Promise<ObjectId> {
  const card = getElement("character-card");
  const form = getElement("character-form");
  setText("notice", "");
  card.hidden = false;
  form.hidden = characters.length >= maxCharacterCount;
  return new Promise<ObjectId>((resolve) => {
    const rows = characters.map(({ id, number, name, balance, isOnline, isUnavailable }) => {
      const status = isUnavailable ? "unavailable" : formatCash(balance) + (isOnline ? ", online" : "");
      const label = createElement("span", "name", name || `Character ${number}`);
      return createElement("li", "", label, createElement("span", "muted", status), createButton("Play", id, () => resolve(id)));
    });
    getElement("characters").replaceChildren(...rows);
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      if (form.inert) return;
      form.inert = true;
      createCharacter(guest, getElement<HTMLInputElement>("character-name").value.trim()).then(
        ({ id }) => resolve(id),
        ({ detail, message }: SessionEndedError) => {
          setText("character-error", detail || message);
          form.inert = false;
        },
      );
    });
  }).finally(() => {
    card.hidden = true;
    setText("notice", "Connecting…");
  });
}

/** The client's login is still in progress, so the caller can listen to its first frame. */
export async function startLogin(): Promise<Client> {
  const guest = await requestLauncher<ConnectionOptions>("POST", "guest", { name: getGuestName() });
  const list = await listCharacters(guest);
  const client = new Client({
    ...guest,
    character: list.maxCharacterCount > 1 || list.characters.length > 1 ? await chooseCharacter(guest, list) : undefined,
    onQueue: ({ position, length }) => setText("notice", `The city is full. You are number ${position} of ${length} in the queue.`),
  });
  client.on("connection", ({ type, detail }) => type === "login_waiting" && setText("notice", `The login waits: ${detail}.`));
  return client;
}
