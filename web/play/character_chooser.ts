// The card on which a user plays, creates or deletes a character.
import { type CharacterList, type CharacterSummary, type ConnectionOptions, createCharacter, deleteCharacter, listCharacters, type ObjectId, type SessionEndedError } from "@nimbara/client";
import { h, render } from "preact";
import { formatCash } from "./appearance.js";
import { getElement, setText } from "./dom.js";

function getCharacterName({ name, number }: CharacterSummary): string {
  return name || `Character ${number}`;
}

export async function chooseCharacter(options: ConnectionOptions, initialList: CharacterList): Promise<ObjectId> {
  const card = getElement("character-card");
  let list = initialList;
  let deletionCandidate: CharacterSummary | undefined;
  let error = "";
  let selectCharacter: (id: ObjectId) => void;

  const runRequest = async (sendRequest: () => Promise<void>) => {
    if (card.inert) return;
    card.inert = true;
    error = await sendRequest().then(() => "", ({ detail, message }: SessionEndedError) => detail || message);
    card.inert = false;
    renderCard();
  };
  const setDeletionCandidate = (character?: CharacterSummary) => {
    deletionCandidate = character;
    renderCard();
  };
  const submitName = () => runRequest(async () => selectCharacter((await createCharacter(options, getElement<HTMLInputElement>("character-name").value.trim())).id));
  const confirmDeletion = ({ id }: CharacterSummary) =>
    runRequest(async () => {
      deletionCandidate = undefined;
      await deleteCharacter(options, id);
      list = await listCharacters(options);
    });

  const renderRow = (character: CharacterSummary) => {
    const { id, balance, isOnline, isUnavailable } = character;
    return h("li", { key: id },
      h("span", { class: "name" }, getCharacterName(character)),
      h("span", { class: "muted" }, isUnavailable ? "unavailable" : formatCash(balance) + (isOnline ? ", online" : "")),
      list.characters.length > 1 && h("button", { onClick: () => setDeletionCandidate(character) }, "Delete"),
      h("button", { class: "primary", onClick: () => selectCharacter(id) }, "Play"));
  };
  const renderConfirmation = (character: CharacterSummary) =>
    h("div", { id: "character-deletion", class: "row" },
      h("p", null, `Delete ${getCharacterName(character)}? Only staff can undo that, and it may count toward your limit for a while.`),
      h("button", { onClick: () => setDeletionCandidate() }, "Keep"),
      h("button", { class: "danger", onClick: () => void confirmDeletion(character) }, "Delete for good"));
  const renderCard = () =>
    render([
      h("h1", null, "Choose a character"),
      h("ul", { id: "characters", class: "items" }, list.characters.map(renderRow)),
      deletionCandidate && renderConfirmation(deletionCandidate),
      h("form", { id: "character-form", class: "row", hidden: list.characters.length >= list.maxCharacterCount, onSubmit: () => void submitName() },
        h("input", { id: "character-name", required: true, autocomplete: "off", "aria-label": "Name of a new character", placeholder: "Name of a new character" }),
        h("button", null, "Create")),
      h("p", { id: "character-error", class: "failure", role: "alert" }, error),
    ], card);

  setText("notice", "");
  card.hidden = false;
  renderCard();
  const id = await new Promise<ObjectId>((resolve) => (selectCharacter = resolve));
  card.hidden = true;
  setText("notice", "Connecting…");
  return id;
}
