// The dialog of an operation. Its fields come from the endpoint's parameters.

import { ApiError, postOperation, session } from "./api.js";
import { createBadge, createButton, createElement, setChildren, showToast } from "./dom.js";
import { forgetNames, formatValue } from "./format.js";
import { describeResult } from "./results.js";

const dangerousEndpoints = new Set(["ban", "kick", "delete", "drain", "acknowledge", "erase"]);
const inputTypes = { text: "text", json: "text", integer: "number", number: "number", boolean: "checkbox" };

export function createResultBadge(result) {
  return createBadge(result, { OK: "good", PENDING: "warning" }[result] ?? "failure");
}

function createInput({ name, type, description, is_required, default: defaultValue }, value = defaultValue) {
  const input = createElement("input", { name, type: inputTypes[type], required: is_required, placeholder: description });
  if (type === "boolean") input.checked = value;
  else input.value = type === "json" ? JSON.stringify(value) : (value ?? "");
  if (type === "number") input.step = "any";
  if (name === "type") input.setAttribute("list", "type-names");
  return input;
}

// A JavaScript number would round an integer above 2^53.
function preserveInteger(_key, value, context) {
  if (!Number.isInteger(value) || Number.isSafeInteger(value)) return value;
  if (!JSON.rawJSON) throw new SyntaxError("This browser can't send an integer above 2^53 exactly. Use `nimbara staff invoke`.");
  return JSON.rawJSON(context.source);
}

function readInput({ type }, input) {
  if (type === "boolean") return input.checked;
  if (input.value === "") return undefined;
  return type === "text" ? input.value : type === "json" ? JSON.parse(input.value, preserveInteger) : input.valueAsNumber;
}

// crypto.randomUUID is missing on a private network's plain HTTP.
function generateKey() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

// `fixed` has arguments without a field, and `initial` has the first values of fields. `description`
// replaces the endpoint's summary, and `post` sends the operation.
export function openOperationDialog(endpoint, title, fixed = {}, initial = {}, { description, post = postOperation } = {}) {
  const { summary, parameters } = session.endpoints[endpoint];
  const fields = parameters.filter(({ name }) => !(name in fixed))
    .map((parameter) => [parameter, createInput(parameter, initial[parameter.name])]);
  const message = createElement("p.failure", { role: "alert" });
  const submitButton = createElement(dangerousEndpoints.has(endpoint) ? "button.danger" : "button.primary", "Confirm");
  const cancelButton = createButton("Cancel", () => dialog.close());
  // A retry after a lost answer repeats the key, so it takes effect once.
  let key = generateKey();

  async function submitForm(event) {
    event.preventDefault();
    submitButton.disabled = cancelButton.disabled = true; // A sent operation can't be cancelled.
    try {
      const values = Object.fromEntries(fields.map(([parameter, input]) => [parameter.name, readInput(parameter, input)]));
      showOperation(await post(endpoint, { ...fixed, ...values }, key));
    } catch (error) {
      const isUnanswered = !(error instanceof ApiError || error instanceof SyntaxError);
      const isUncertain = isUnanswered || (error.status >= 500 && error.status !== 503);
      message.textContent = isUncertain ? `No answer (${error.message}), so it may still apply. It is safe to confirm again.` : error.message;
      if (isUncertain) cancelButton.textContent = "Close";
    }
    submitButton.disabled = cancelButton.disabled = false;
  }

  function showOperation({ result, detail, token }) {
    key = generateKey();
    if (endpoint === "erase") forgetNames();
    const detailText = detail === undefined ? "" : `: ${formatValue(detail)}`;
    if (token) {
      setChildren(form, createElement("h2", title), createElement("code.token", token),
        createElement("div.buttons", createButton("Close", () => dialog.close())));
    } else if (result === "OK" || result === "PENDING") {
      showToast(`${title}: ${result === "OK" ? `done${detailText}` : "pending; the staff log will show its result"}`,
        result === "OK" ? "good" : "warning");
      dialog.close();
    } else if (result === "UNKNOWN") {
      message.textContent = `Not known whether it was applied${detailText}`;
      cancelButton.textContent = "Close";
    } else {
      message.textContent = `Refused${result === "REFUSED" ? "" : `: ${describeResult(result)}`}${detailText}`;
    }
  }

  const form = createElement("form", { onsubmit: submitForm },
    createElement("h2", title),
    description ?? createElement("p.muted", summary),
    fields.map(([{ name, is_required }, input]) =>
      createElement("label", createElement("span", name.replace("_", " "), is_required && " *"), input)),
    createElement("datalist", { id: "type-names" }, session.world.types
      .filter(({ kind }) => kind !== "player" && (kind === "item") === (endpoint === "mint"))
      .map(({ name }) => createElement("option", { value: name }))),
    message,
    createElement("div.buttons", cancelButton, submitButton));
  // A browser closes a dialog at the second Escape, even if its `cancel` event is prevented.
  const dialog = createElement("dialog", { onclose: () => (cancelButton.disabled ? dialog.showModal() : dialog.remove()) }, form);
  document.body.append(dialog);
  dialog.showModal();
}

// Returns false if the member's role may not use the endpoint.
export function createOperationButton(label, endpoint, { subject = "", fixed, initial } = {}) {
  const openDialog = () => openOperationDialog(endpoint, `${label.replace("…", "")} ${subject}`.trim(), fixed, initial);
  return endpoint in session.endpoints && createButton(label, openDialog, dangerousEndpoints.has(endpoint) ? "caution" : "plain");
}
