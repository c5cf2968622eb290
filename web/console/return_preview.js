// The response of the endpoint `trace`, as the content of a dialog.

import { createElement } from "./dom.js";
import { createTime, formatCash } from "./format.js";
import { describeStashTotals, describeTransfer, formatGoods } from "./transfers.js";

/**
 * @typedef {import("./transfers.js").Transfer} Transfer
 * @typedef {object} Source
 * @property {{ id: string }} from
 * @property {{ id: string }} [item]
 * @property {number} [quantity]
 * @property {number} [amount]
 * @property {boolean} [has_contents]
 * @property {string} description
 * @property {string} [digest]
 * @property {number} traced_count
 * @property {number} suggested_count
 * @property {string[]} missing_goods
 * @property {{ entry: Transfer, payments: Transfer[] }[]} arrivals
 * @property {import("./transfers.js").StashTotal[]} stash_totals
 * @typedef {object} Preview
 * @property {number} as_of_sequence
 * @property {Transfer} [transfer]
 * @property {{ item_name?: string, lost_count: number, returned_count: number }[]} losses
 * @property {Transfer[]} receipts
 * @property {Source[]} sources
 * @property {string[]} warnings
 */

/** @type {(preview: Preview) => unknown[]} */
export function describeFacts({ transfer, losses, receipts, warnings }) {
  return [
    transfer && createElement("p", createTime(transfer.time), " ", describeTransfer(transfer)),
    losses.filter(({ returned_count }) => returned_count > 0).map(({ item_name, lost_count, returned_count }) =>
      createElement("p.muted", "Returned earlier: ", item_name === undefined
        ? `${formatCash(returned_count)} of ${formatCash(lost_count)}`
        : [`${returned_count} of ${lost_count} × `, createElement("bdi", item_name)])),
    warnings.map((text) => createElement("p.warning", `${text[0].toUpperCase()}${text.slice(1)}.`)),
    receipts.length > 0 && [
      createElement("h3", "Received since, and not deducted"),
      createElement("div.receipts", receipts.map((entry) =>
        createElement("p", createTime(entry.time), " ", describeTransfer(entry)))),
    ],
  ];
}

/** @type {(preview: Preview) => string} */
export function describeMissingSource({ transfer, losses }) {
  if (losses.every(({ lost_count, returned_count }) => returned_count >= lost_count)) return "Staff have returned all of these goods.";
  return transfer.item
    ? "No holder has these goods: they are used up, in a message, or were given back."
    : "The receiver has no cash left. Cash is not traced, so see the receiver's history for where it went.";
}

/** @type {(source: Source, preview: Preview) => HTMLElement} */
export function describeSource({ description, quantity, traced_count, missing_goods, arrivals, stash_totals }, { transfer }) {
  return createElement("div",
    createElement("b", createElement("bdi", description)),
    transfer && traced_count < quantity && createElement("p.muted", `${traced_count || "None"} of these traced from the transfer`),
    describeStashTotals(stash_totals),
    missing_goods.length > 0 && createElement("p.warning", "No longer contains ", createElement("bdi", missing_goods.join(", "))),
    arrivals.map(({ entry, payments }) => [
      entry.sequence !== transfer.sequence && createElement("p", createTime(entry.time), " ", describeTransfer(entry)),
      payments.length > 0 && createElement("p.warning",
        "The holder paid ", createElement("bdi", payments.map(formatGoods).join(", ")), " in that transaction. A return refunds nothing."),
    ]));
}
