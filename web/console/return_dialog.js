// The dialogs of a return. Each request confirms the preview that its dialog shows.

import { ApiError, fetchJson, postOperation, session } from "./api.js";
import { createButton, createElement, setChildren, showToast } from "./dom.js";
import { getObjectName, parseAccountKey } from "./format.js";
import { openOperationDialog } from "./operations.js";
import { describeFacts, describeMissingSource, describeSource } from "./return_preview.js";

/**
 * @typedef {import("./transfers.js").Transfer} Transfer
 * @typedef {import("./return_preview.js").Preview} Preview
 * @typedef {import("./return_preview.js").Source} Source
 */

const returnableNames = new Set(["transfer.move", "transfer.units", "transfer.cash", "transfer.deliver"]);

/**
 * Returns the accounts that may have lost the goods: their source, or those that have stored such
 * goods in that stash. The page of one of them, `objectId`, offers only that one.
 * @type {(entry: Transfer, objectId?: string) => string[]}
 */
function listRecipients({ name, source_root, destination_root, stash_totals, return_state, payload }, objectId) {
  if (!returnableNames.has(name) || !source_root || !destination_root || payload?.returned_transfer || return_state === "complete") return [];
  const players = (stash_totals?.filter(({ stored_count }) => stored_count > 0).map(({ player }) => player) ?? [source_root])
    .filter(({ id }) => id !== destination_root.id);
  const shownPlayer = players.find(({ id }) => id === objectId);
  return (shownPlayer ? [shownPlayer] : players).map(parseAccountKey).filter(Boolean);
}

// The choice of one source of a preview, and of how much to take from it.
class SourceSelector {
  element = createElement("div.preview");
  #countInput = createElement("input", { type: "number", name: "count", min: 1, required: true });
  #countTitle = createElement("span", "Units *");
  #contentsInput = createElement("input", { type: "checkbox", name: "with_contents", checked: true });
  #contentsRow = createElement("div");
  /** @type {Preview} */
  #preview;
  /** @type {Source | undefined} */
  #source;

  /** @param {Preview} preview */
  showPreview(preview) {
    this.#preview = preview;
    this.#source = undefined;
    const rows = preview.sources.map((source) => createElement("label.source",
      createElement("input", { type: "radio", name: "source", required: true, onchange: () => this.#selectSource(source) }),
      describeSource(source, preview)));
    setChildren(this.element, describeFacts(preview), rows.length === 0
      ? createElement("p", describeMissingSource(preview))
      : [createElement("h3", "Take at most"), rows, createElement("label", this.#countTitle, this.#countInput), this.#contentsRow]);
  }

  // Staff must choose any other holder themselves, and a receiver that took no more than it had stored.
  selectReceiver() {
    const { transfer, sources: [source] } = this.#preview;
    const receiverId = transfer.destination_root.id;
    if (source?.from.id !== receiverId || source.traced_count === 0) return;
    if (transfer.stash_totals?.some(({ player, stored_count, taken_count }) => player.id === receiverId && taken_count <= stored_count)) return;
    this.element.querySelector("[name=source]").checked = true;
    this.#selectSource(source);
  }

  /** @returns {object} The arguments of `return` that confirm the choice. */
  getArguments() {
    if (!this.#source) throw new ApiError(400, "No source is selected.");
    const { from, item, has_contents } = this.#source;
    return {
      as_of_sequence: this.#preview.as_of_sequence,
      from: `id:${from.id}`,
      item: item && `id:${item.id}`,
      [item ? "quantity" : "amount"]: this.#countInput.valueAsNumber,
      with_contents: has_contents ? this.#contentsInput.checked : null,
    };
  }

  /** @param {Source} source */
  #selectSource(source) {
    this.#source = source;
    this.#countTitle.textContent = source.item ? "Units *" : "Cash *";
    this.#countInput.max = source.quantity ?? source.amount;
    this.#countInput.value = source.suggested_count || "";
    setChildren(this.#contentsRow, source.has_contents && createElement("label.inline", this.#contentsInput, "With the listed contents"));
  }
}

/** @type {(recipient: {account: string, character: number}, transfer: number) => Promise<void>} */
async function openTransferDialog(recipient, transfer) {
  const selector = new SourceSelector();
  selector.showPreview(await fetchJson("trace", { ...recipient, transfer }));
  selector.selectReceiver();
  async function postReturn(endpoint, values, key) {
    const operation = await postOperation(endpoint, { ...values, ...selector.getArguments() }, key);
    if (operation.preview) selector.showPreview(operation.preview);
    return operation;
  }
  const fixed = { ...recipient, transfer, from: null, item: null, quantity: null, amount: null, as_of_sequence: null, digest: null, with_contents: null };
  openOperationDialog("return", `Return to ${getObjectName(recipient)}`, fixed, {}, { description: selector.element, post: postReturn });
}

/**
 * If the goods need a confirmation, the dialog shows their preview, and the next request for the
 * same `item` and `from` confirms it.
 * @type {(title: string, fixed: object) => void}
 */
function openNamedGoodsDialog(title, fixed) {
  const description = createElement("div", createElement("p.muted", session.endpoints.return.summary));
  let shown = {};
  async function postReturn(endpoint, values, key) {
    const isShown = shown.preview && shown.item === values.item && shown.from === values.from;
    const source = shown.preview?.sources[0];
    const confirmation = isShown && { as_of_sequence: shown.preview.as_of_sequence, digest: source.digest, from: `id:${source.from.id}` };
    const operation = await postOperation(endpoint, { ...values, ...confirmation }, key);
    const { preview } = operation;
    if (!preview) return operation;
    shown = { preview, item: values.item, from: values.from };
    setChildren(description, createElement("div.preview", createElement("h3", "Available"), describeSource(preview.sources[0], preview),
      createElement("p", "Check these totals, and confirm again to take the quantity or amount below.")));
    return operation;
  }
  openOperationDialog("return", title, { transfer: null, as_of_sequence: null, digest: null, with_contents: null, ...fixed }, {}, { description, post: postReturn });
}

/** @type {(entry: Transfer, objectId?: string) => HTMLElement[]} */
export function createReturnButtons(entry, objectId) {
  const recipients = "return" in session.endpoints ? listRecipients(entry, objectId) : [];
  return recipients.map((recipient) => createButton(recipients.length > 1 ? `Return to ${getObjectName(recipient)}…` : "Return…",
    () => openTransferDialog(recipient, entry.sequence).catch((error) => showToast(error.message, "failure"))));
}

/**
 * For a return without a transfer. Returns false if the member's role may not return goods.
 * @type {(label: string, subject: string, fixed: object) => HTMLElement | false}
 */
export function createNamedReturnButton(label, subject, fixed) {
  return "return" in session.endpoints && createButton(`${label}…`, () => openNamedGoodsDialog(`${label} ${subject}`, fixed));
}
