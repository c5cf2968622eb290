// The HTTP API, with the staff member's token.

const tokenKey = "nimbara-staff-token";
const requestTimeoutMs = 30_000;
const statusTimeoutMs = 6000;
// The token that `session` describes. Another tab may have replaced the saved one.
let sessionToken = null;

// The answers of /api/session and /api/world.
export const session = { name: "", role: "", service_account: "", endpoints: {}, world: null };

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

// Makes requests use the saved token. Returns whether there is one.
export function loadToken() {
  sessionToken = localStorage.getItem(tokenKey);
  return sessionToken !== null;
}

export function isTokenReplaced() {
  return localStorage.getItem(tokenKey) !== sessionToken;
}

export function saveToken(token) {
  localStorage.setItem(tokenKey, token.trim());
}

export function removeToken() {
  localStorage.removeItem(tokenKey);
}

// A browser's own text for a network error, such as "Failed to fetch", names no cause.
function throwNetworkError({ name }) {
  throw new Error(name === "TimeoutError" ? "the console's server did not answer in time" : "the console's server is unreachable");
}

// Status 409 is no error here: it is an operation whose result is a refusal.
async function sendRequest(path, { timeoutMs = requestTimeoutMs, ...options } = {}) {
  const token = sessionToken;
  const headers = { Authorization: `Bearer ${token}`, ...options.headers };
  const response = await fetch(`api/${path}`, { ...options, headers, signal: AbortSignal.timeout(timeoutMs) }).catch(throwNetworkError);
  if (response.ok || response.status === 409) return response;
  const isJson = response.headers.get("Content-Type") === "application/json";
  const error = new ApiError(response.status, isJson ? (await response.json()).error : await response.text());
  if (response.status === 401 && token === localStorage.getItem(tokenKey)) dispatchEvent(new CustomEvent("unauthenticated", { detail: error }));
  throw error;
}

/**
 * Keeps the digits of an integer above 2^53, which a JavaScript number would round.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 * @returns {unknown}
 */
function reviveLargeInteger(_key, value, context) {
  if (!Number.isInteger(value) || Number.isSafeInteger(value) || !JSON.rawJSON) return value;
  return Object.assign(Object(value), { toJSON: () => JSON.rawJSON(context.source), toString: () => context.source });
}

/**
 * @param {Response} response
 * @returns {Promise<any>}
 */
async function readJson(response) {
  const text = await response.text().catch(throwNetworkError);
  // A reviver is slow, and few responses need it.
  return JSON.parse(text, /[:,[]-?(9|\d\d)\d{15}/.test(text) ? reviveLargeInteger : undefined);
}

export async function fetchJson(endpoint, values = {}) {
  const query = new URLSearchParams(Object.entries(values).filter(([, value]) => (value ?? "") !== ""));
  return readJson(await sendRequest(`${endpoint}?${query}`));
}

// Without an answer, an earlier status must not stay on the page.
export async function fetchStatus() {
  try {
    return await readJson(await sendRequest("status", { timeoutMs: statusTimeoutMs }));
  } catch (error) {
    return { isUnknown: true, problems: [`The city's state is unknown: ${error.message}.`] };
  }
}

export async function fetchSnapshot() {
  return (await sendRequest("snapshot")).arrayBuffer().catch(throwNetworkError);
}

/**
 * @param {number} instance
 * @returns {Promise<ArrayBuffer>}
 */
export async function fetchRelief(instance) {
  return (await sendRequest(`level?instance=${instance}`)).arrayBuffer().catch(throwNetworkError);
}

export async function postOperation(endpoint, values, idempotencyKey) {
  const headers = { "Content-Type": "application/json", "Idempotency-Key": idempotencyKey };
  return readJson(await sendRequest(endpoint, { method: "POST", headers, body: JSON.stringify(values) }));
}

// Calls `update` now, and then while the page is visible until `signal` aborts. Shows its errors.
export async function pollServer(signal, intervalMs, update) {
  const notice = document.getElementById("notice");
  let shownText = null;
  const clearNotice = () => notice.textContent === shownText && notice.replaceChildren();
  signal.addEventListener("abort", clearNotice);
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    const delay = new Promise((resolve) => setTimeout(resolve, intervalMs));
    try {
      if (isFirst || !document.hidden) await update();
      clearNotice();
    } catch (error) {
      if (!signal.aborted) notice.textContent = shownText = error.message;
    }
    await delay;
  }
}

export function animateFrames(signal, drawFrame) {
  requestAnimationFrame((now) => {
    if (signal.aborted) return;
    animateFrames(signal, drawFrame);
    drawFrame(now);
  });
}
