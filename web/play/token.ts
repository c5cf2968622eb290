// How the page gets the player's token. Nothing else depends on the way of logging in.
import type { ConnectionOptions } from "@nimbara/client";
import type { Config } from "./config.js";
import { requestLauncher } from "./launcher.js";

export type Credentials = Pick<ConnectionOptions, "token" | "getToken">;

// A community's own service sends a token. `nimbara login` sends a credential, for which it issues tokens.
const SECRET_NAMES = ["token", "credential"] as const;
// A renewal tells another instance of the service about this player, so that it checks the player's roles.
const RENEWAL_INTERVAL_MS = 20_000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_ATTEMPT_COUNT = 5;

class LoginRefusal extends Error {}

// Each tab is a player of its own, and keeps it across reloads.
function getGuestName(): string {
  const requested = new URLSearchParams(location.search).get("name");
  if (requested !== null) return requested;
  const name = sessionStorage.getItem("guest") ?? crypto.randomUUID().slice(0, 8);
  sessionStorage.setItem("guest", name);
  return name;
}

// A fragment reaches no server's log. It is removed, so that a copied address has no secret.
function storeFragmentSecret(): boolean {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const name = SECRET_NAMES.find((candidate) => fragment.has(candidate));
  if (name === undefined) return false;
  discardCredentials();
  sessionStorage.setItem(name, fragment.get(name) ?? "");
  history.replaceState(null, "", location.pathname + location.search);
  return true;
}

async function requestToken(loginUrl: string): Promise<string> {
  const response = await fetch(`${loginUrl.replace(/\/$/, "")}/token`, {
    method: "POST",
    body: new URLSearchParams({ credential: sessionStorage.getItem("credential") ?? "" }),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401 || response.status === 403) {
    discardCredentials();
    throw new LoginRefusal(`The login was refused: ${((await response.json()) as { error: string }).error}`);
  }
  if (!response.ok) throw new Error(`it answered with the status ${response.status}`);
  const { token, credential } = (await response.json()) as { token: string; credential: string };
  sessionStorage.setItem("credential", credential);
  return token;
}

// A repetition outlasts the restart of an instance, or reaches another one.
async function fetchToken(loginUrl: string): Promise<string> {
  for (let attempt = 1; ; ++attempt) {
    try {
      return await requestToken(loginUrl);
    } catch (error) {
      if (error instanceof LoginRefusal) throw error;
      if (attempt === MAX_ATTEMPT_COUNT) throw new Error(`The login service is unavailable (${(error as Error).message})`);
      await new Promise((resolve) => setTimeout(resolve, 250 * 2 ** attempt * (0.5 + Math.random())));
    }
  }
}

function leaveForLogin(loginUrl: string): Promise<never> {
  const url = new URL(loginUrl);
  url.searchParams.set("return_to", location.href);
  location.replace(url);
  return new Promise(() => undefined);
}

/** Leaves the page for `loginUrl` if the player has no token. Throws an Error if there is no such URL. */
export async function createCredentials({ isLocalDevelopment, loginUrl }: Config): Promise<Credentials> {
  const hasJustLoggedIn = storeFragmentSecret();
  const token = sessionStorage.getItem("token");
  if (token) return { token };
  if (isLocalDevelopment) return { token: (await requestLauncher<{ token: string }>("POST", "guest", { name: getGuestName() })).token };
  if (!loginUrl) throw new Error("This city has no login page. Open the link that its website gives you");
  if (!sessionStorage.getItem("credential")) return leaveForLogin(loginUrl);
  try {
    const firstToken = await fetchToken(loginUrl);
    // A failed renewal ends no session.
    setInterval(() => sessionStorage.getItem("credential") && void requestToken(loginUrl).catch(() => undefined), RENEWAL_INTERVAL_MS);
    return { token: firstToken, getToken: () => fetchToken(loginUrl) };
  } catch (error) {
    // After a fresh credential, another redirect would loop.
    if (error instanceof LoginRefusal && !hasJustLoggedIn) return leaveForLogin(loginUrl);
    throw error;
  }
}

/** Call it when the city has rejected the token, so that the next load of the page gets another. */
export function discardCredentials(): void {
  for (const name of SECRET_NAMES) sessionStorage.removeItem(name);
}
