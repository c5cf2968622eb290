// The phone of scripts/phone.lua, phone_history.lua and dispatch.lua: a window with two screens that follows events.
import { handleForm } from "./lib/forms.js";

/** @typedef {{from: number, text: string}} Text */

const MAX_CONTACT_COUNT = 30;

/** @param {import("@nimbara/client/game").Game} game */
export default function addPhone(game) {
  const h = game.createElement;
  // The numbers stay in this browser; the texts are the city's.
  const storageKey = `contacts ${game.client.self.id}`;
  /** @type {number[]} */
  let contacts = JSON.parse(localStorage.getItem(storageKey) ?? "[]");
  /** @type {Map<number, string>} The latest unread text of each contact. */
  const unreadTexts = new Map();
  /** @type {{number: number, texts: Text[], next?: string} | undefined} Its texts are newest first. */
  let conversation;
  let hasNewTexts = false;
  let isReadingInbox = false;

  /** @param {number} number */
  function addContact(number) {
    contacts = [number, ...contacts.filter((other) => other !== number)].slice(0, MAX_CONTACT_COUNT);
    localStorage.setItem(storageKey, JSON.stringify(contacts));
  }

  // Reading empties the inbox. An empty Lua table is no list.
  async function readInbox() {
    [hasNewTexts, isReadingInbox] = [false, true];
    const entries = /** @type {Text[]} */ (await game.callAction("inbox").finally(() => (isReadingInbox = false)));
    for (const entry of Object.values(entries)) {
      addContact(entry.from);
      if (entry.from === conversation?.number) conversation.texts.unshift(entry);
      else unreadTexts.set(entry.from, entry.text);
    }
  }

  /**
   * @param {number} number
   * @param {string} [after] Continues with older texts.
   */
  async function openConversation(number, after) {
    const page = /** @type {{entries: Text[], next?: string}} */ (await game.callAction("history", { with: number, ...(after && { after }) }));
    conversation = { number, next: page.next, texts: [...(after ? (conversation?.texts ?? []) : []), ...Object.values(page.entries)] };
    unreadTexts.delete(number);
  }

  const startConversation = handleForm(({ number }) => openConversation(Number(number)));
  const callPolice = handleForm(({ text = "" }) => game.callAction("911", { text }).then(() => game.showToast("The police have your call", "good")));
  const sendText = handleForm(async ({ text = "" }) => {
    if (!conversation) return;
    const { number, texts } = conversation;
    await game.callAction("text", { to: number, text });
    texts.unshift({ from: Number(game.fields.phone_number), text });
    addContact(number);
  });

  const renderContacts = () => [
    h("ul", { class: "items" }, contacts.map((number) =>
      h("li", { key: number },
        h("span", { class: "name" }, number, h("small", { class: "good" }, unreadTexts.get(number))),
        h("button", { onClick: () => openConversation(number) }, "Open")))),
    h("form", { key: "number", class: "row", onSubmit: startConversation },
      h("input", { name: "number", inputmode: "numeric", pattern: "[1-9][0-9]{6}", required: true, autocomplete: "off", placeholder: "Number, 7 digits", "aria-label": "Number" }),
      h("button", { class: "primary" }, "New text")),
    h("form", { key: "911", class: "row", onSubmit: callPolice },
      h("input", { name: "text", maxlength: 160, required: true, autocomplete: "off", placeholder: "What has happened?", "aria-label": "Emergency" }),
      h("button", { class: "danger" }, "Call 911")),
  ];

  /** @param {NonNullable<typeof conversation>} conversation */
  const renderConversation = ({ number, texts, next }) => [
    h("div", { class: "row" }, h("button", { onClick: () => (conversation = undefined) }, "Back"), h("b", null, number)),
    h("ol", { class: "texts" },
      texts.map(({ from, text }) => h("li", { class: from === number ? "received" : "sent" }, text)),
      next && h("button", { onClick: () => openConversation(number, next) }, "Older")),
    h("form", { key: "text", class: "row", onSubmit: sendText },
      h("input", { name: "text", maxlength: 160, required: true, autocomplete: "off", placeholder: "Text", "aria-label": "Text" }),
      h("button", { class: "primary" }, "Send")),
  ];

  game.onEvent("notice", (/** @type {{text: string}} */ { text }) => (hasNewTexts ||= /^Texts? (from|in) /.test(text)));
  game.addInteraction({
    id: "phone",
    key: "P",
    allowsIncapacitated: true,
    findOffer: () => ({ label: hasNewTexts ? "Phone: new texts" : "Phone", run: () => game.openPanel("phone") }),
  });
  game.addPanel({
    id: "phone",
    title: () => `Phone ${Number(game.fields.phone_number) || ""}`,
    onOpen: () => (hasNewTexts = true),
    render() {
      if (hasNewTexts && !isReadingInbox) void readInbox();
      return conversation ? renderConversation(conversation) : renderContacts();
    },
  });
}
