// Undoes a transfer of the history. The dialog names each holder before anything is taken.

import { ApiError, fetchJson, postOperation, session } from "./api.js";
import { createButton, createElement, setChildren, showToast } from "./dom.js";
import { getAccountName } from "./format.js";
import { openOperationDialog } from "./operations.js";

const returnableNames = new Set(["transfer.move", "transfer.units", "transfer.cash", "transfer.deliver"]);

// Returns the accounts that lost goods. Storing goods loses none, and taking them out does.
function listVictims({ name, source_root, destination_root, depositors, payload }) {
  if (!returnableNames.has(name) || !source_root || !destination_root || payload?.returned_transfer) return [];
  const owners = depositors?.filter(({ id }) => id !== source_root.id) ?? [source_root];
  return owners.filter(({ id }) => id !== destination_root.id).map(getAccountName).filter(Boolean);
}

function showSource({ row, description }, label) {
  setChildren(row, label, createElement("b", createElement("bdi", description)));
}

function describeTrace({ lost_count, returned_count, passed_count, repaid_count, is_incomplete }, sources, isUnpaid) {
  const unpaidCount = is_incomplete && !isUnpaid ? 0 : lost_count - returned_count - (isUnpaid ? 0 : repaid_count);
  const missingCount = sources.reduce((count, source) => count - (source.quantity ?? source.amount), unpaidCount);
  for (const source of sources) {
    source.row = createElement("p");
    showSource(source, "Takes ");
  }
  return createElement("div",
    sources.map(({ row }) => row),
    returned_count > 0 && createElement("p.muted", `Returned earlier: ${returned_count} of ${lost_count}`),
    missingCount > 0 && createElement("p.warning", `Used up, in a message or given back: ${missingCount} of ${lost_count}`),
    is_incomplete && createElement("p.warning", "The search for repayments exceeds its limits. Check the player's history for one."),
    passed_count > repaid_count && createElement("p.warning",
      `Passed by the receiver in a trade, with other fields or for another transfer, and not deducted: ${passed_count - repaid_count}`),
    repaid_count > 0 && createElement("p.warning",
      `Passed back by the receiver since: ${repaid_count} of ${lost_count}. The history can't tell a repayment from an unrelated payment.`));
}

// Each request names what the dialog has shown, so it fails if the goods have moved on since. A
// source that is done leaves `sources`, so that a second attempt continues with the others.
async function postReturns(sources, operations, values, key) {
  const describeGoods = ({ detail }) => detail.replace(/; \d+ of \d+ not returned$/, "");
  const describeProgress = () => operations.map((operation) => `${operation.result === "OK" ? "Returned" : "Pending"}: ${describeGoods(operation)}`).join(". ");
  for (; sources.length > 0; sources.shift()) {
    const { from, item, quantity, amount, description } = sources[0];
    const selection = { from: `id:${from.id}`, item: item && `id:${item.id}`, quantity, amount };
    const operation = await postOperation("return", { ...values, ...selection }, `${key}-${sources.length}`).catch((error) => {
      if (operations.length === 0) throw error;
      const message = `${description}: ${error.message}. ${describeProgress()}`;
      throw error instanceof ApiError ? new ApiError(error.status, message) : new Error(message);
    });
    if (operation.result !== "OK" && operation.result !== "PENDING") {
      return operations.length === 0 ? operation : { ...operation, detail: `${description}. ${describeProgress()}` };
    }
    showSource(sources[0], operation.result === "OK" ? "Returned " : "Pending: ");
    operations.push(operation);
  }
  const isPending = operations.some(({ result }) => result === "PENDING");
  return { result: isPending ? "PENDING" : "OK", detail: operations.map(describeGoods).join(", ") };
}

async function openReturnDialog(account, transfer) {
  const trace = await fetchJson("trace", { account, transfer });
  if (trace.sources_if_unpaid.length === 0) {
    if (trace.repaid_count > 0) throw new Error(`Nothing to take: the receiver has since passed back ${trace.repaid_count} of ${trace.lost_count}.`);
    throw new Error(trace.returned_count >= trace.lost_count
      ? "These goods have been returned already."
      : "No other holder has these goods: they are used up, in a message, or were given back.");
  }
  const operations = [];
  const summary = createElement("div");
  const unpaidInput = createElement("input", { type: "checkbox", onchange: showTrace });
  const getSources = () => (unpaidInput.checked ? trace.sources_if_unpaid : trace.sources);
  function showTrace() {
    setChildren(summary, describeTrace(trace, getSources(), unpaidInput.checked));
  }
  async function confirmReturn(_endpoint, values, key) {
    if (!unpaidInput.disabled && getSources().length === 0) {
      throw new ApiError(400, `Nothing to take, unless ${trace.is_incomplete ? "nothing was repaid" : "the payment was unrelated"}.`);
    }
    // `ignore_repayments` would also override a repayment that the dialog has not shown.
    if (unpaidInput.checked && (await fetchJson("trace", { account, transfer })).passed_count > trace.passed_count) {
      throw new ApiError(400, "The receiver has just passed goods back. Open this dialog again.");
    }
    unpaidInput.disabled = true; // A retry must repeat the same requests.
    return postReturns(getSources(), operations, { ...values, ignore_repayments: unpaidInput.checked || null }, key);
  }
  showTrace();
  const fixed = { account, transfer, from: null, item: null, quantity: null, amount: null, ignore_repayments: null };
  openOperationDialog("return", `Return to ${account}`, fixed, {}, {
    description: createElement("div", summary,
      (trace.repaid_count > 0 || trace.is_incomplete) &&
        createElement("label", trace.is_incomplete ? "Nothing was repaid" : "It was unrelated: don't deduct it", unpaidInput)),
    post: confirmReturn,
  });
}

export function createReturnButtons(entry) {
  const accounts = "return" in session.endpoints ? listVictims(entry) : [];
  return accounts.map((account) => createButton(accounts.length > 1 ? `Return to ${account}…` : "Return…",
    () => openReturnDialog(account, entry.sequence).catch((error) => showToast(error.message, "failure"))));
}
