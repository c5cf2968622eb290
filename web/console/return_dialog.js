// Undoes a transfer of the history. The dialog names each holder before anything is taken.

import { fetchJson, postOperation, session } from "./api.js";
import { createButton, createElement, showToast } from "./dom.js";
import { getAccountName } from "./format.js";
import { openOperationDialog } from "./operations.js";

const returnableNames = new Set(["transfer.move", "transfer.units", "transfer.cash", "transfer.deliver"]);

// Returns the accounts that lost goods. Storing goods loses none, and taking them out does.
function listVictims({ name, source_root, destination_root, depositors, payload }) {
  if (!returnableNames.has(name) || !source_root || !destination_root || payload?.returned_transfer) return [];
  const owners = depositors?.filter(({ id }) => id !== source_root.id) ?? [source_root];
  return owners.filter(({ id }) => id !== destination_root.id).map(getAccountName).filter(Boolean);
}

function describeTrace({ lost_count, returned_count, sources }) {
  const missingCount = sources.reduce((count, source) => count - (source.quantity ?? source.amount), lost_count - returned_count);
  return createElement("div",
    sources.map(({ description }) => createElement("p", "Takes ", createElement("b", createElement("bdi", description)))),
    returned_count > 0 && createElement("p.muted", `Returned earlier: ${returned_count} of ${lost_count}`),
    missingCount > 0 && createElement("p.warning", `Used up, in a message or given back: ${missingCount} of ${lost_count}`));
}

// Each request names what the dialog has shown, so it fails if the goods have moved on since. A
// source that is done leaves `sources`, so that a second attempt continues with the others.
async function postReturns(sources, values, key) {
  const operations = [];
  for (; sources.length > 0; sources.shift()) {
    const { from, item, quantity, amount } = sources[0];
    const selection = { from: `id:${from.id}`, item: item && `id:${item.id}`, quantity, amount };
    const operation = await postOperation("return", { ...values, ...selection }, `${key}-${sources.length}`);
    if (operation.result !== "OK" && operation.result !== "PENDING") return operation;
    operations.push(operation);
  }
  const isPending = operations.some(({ result }) => result === "PENDING");
  return { result: isPending ? "PENDING" : "OK", detail: operations.map(({ detail }) => detail.replace(/; \d+ of \d+ not returned$/, "")).join(", ") };
}

async function openReturnDialog(account, transfer) {
  const trace = await fetchJson("trace", { account, transfer });
  if (trace.sources.length === 0) {
    throw new Error(trace.returned_count >= trace.lost_count
      ? "These goods have been returned already."
      : "No other holder has these goods: they are used up, in a message, or were given back.");
  }
  const fixed = { account, transfer, from: null, item: null, quantity: null, amount: null };
  openOperationDialog("return", `Return to ${account}`, fixed, {}, {
    description: describeTrace(trace),
    post: (_endpoint, values, key) => postReturns(trace.sources, values, key),
  });
}

export function createReturnButtons(entry) {
  const accounts = "return" in session.endpoints ? listVictims(entry) : [];
  return accounts.map((account) => createButton(accounts.length > 1 ? `Return to ${account}…` : "Return…",
    () => openReturnDialog(account, entry.sequence).catch((error) => showToast(error.message, "failure"))));
}
