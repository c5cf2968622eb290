// Transfers of the history as sentences with links.

import { createBadge, createElement } from "./dom.js";
import { createObjectLink, formatCash, formatNumber, getObjectName } from "./format.js";

/**
 * @typedef {{ id: string, key?: string }} Party
 * @typedef {{ player: Party, stored_count: number, taken_count: number, returned_count: number }} StashTotal
 * @typedef {object} Transfer An entry of docs/operations/history.md.
 * @property {string} name
 * @property {number} sequence
 * @property {string} time
 * @property {number} quantity
 * @property {number} balance
 * @property {Party} [item]
 * @property {string} [item_name]
 * @property {Party} [source_root]
 * @property {Party} [destination_root]
 * @property {{ id: string, name: string, quantity: number, balance: number }[]} [contents]
 * @property {StashTotal[]} [stash_totals]
 * @property {"partial" | "complete"} [return_state]
 * @property {{ returned_transfer?: object }} [payload]
 */

const transferVerbs = { send: "sent", deliver: "delivered", refuse: "refused", return: "returned", create: "created", delete: "deleted", mint: "minted" };
const maxListedContentCount = 10;

/** @type {(goods: Pick<Transfer, "item" | "item_name" | "quantity" | "balance">) => string} */
export function formatGoods({ item, item_name, quantity, balance }) {
  const name = item && `${quantity > 1 ? `${quantity} × ` : ""}${item_name || getObjectName(item)}`;
  return [name, balance !== 0 && formatCash(balance)].filter(Boolean).join(" with ") || "nothing";
}

/** @type {(contents: Transfer["contents"]) => string} */
function formatContents(contents) {
  const goods = contents.slice(0, maxListedContentCount).map((item) => formatGoods({ ...item, item, item_name: item.name }));
  if (contents.length > goods.length) goods.push(`${contents.length - goods.length} more`);
  return goods.join(", ");
}

/** @type {(totals: StashTotal[]) => HTMLElement | false} */
export function describeStashTotals(totals) {
  return totals.length > 0 && createElement("small.stash-totals", totals.map(({ player, stored_count, taken_count, returned_count }) =>
    createElement(taken_count + returned_count === stored_count ? "span.muted" : "span.warning",
      createElement("bdi", getObjectName(player)), ` stored ${formatNumber(stored_count)}, took ${formatNumber(taken_count)}`,
      returned_count > 0 && `, got ${formatNumber(returned_count)} from staff`)));
}

/** @type {(entry: Transfer) => unknown[]} */
export function describeTransfer(entry) {
  const { name, item, source_root, destination_root, contents, stash_totals = [], return_state, payload } = entry;
  const goods = item ? createObjectLink(item, formatGoods(entry)) : createElement("b", formatGoods(entry));
  if (name === "transfer.split") return [goods, " split into a new stack of ", createObjectLink(destination_root)];
  if (name === "transfer.merge") return [goods, " of ", createObjectLink(source_root), " merged into another stack"];
  const verb = transferVerbs[name.slice("transfer.".length)];
  const isInternal = !verb && source_root?.id === destination_root?.id;
  return [
    goods,
    contents && [" containing ", createElement("bdi", formatContents(contents))],
    verb && ` ${verb}`,
    source_root && [isInternal ? " moved within " : " from ", createObjectLink(source_root)],
    destination_root && !isInternal && [verb === "created" || verb === "minted" ? " for " : " to ", createObjectLink(destination_root)],
    source_root && payload?.returned_transfer && [" ", createBadge("staff return", "warning")],
    return_state && [" ", createBadge(return_state === "complete" ? "returned" : "partly returned", "good")],
    describeStashTotals(stash_totals),
  ];
}
