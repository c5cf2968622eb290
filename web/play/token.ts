// How the page gets the player's token. Nothing else depends on the way of logging in.
import type { ConnectionOptions } from "@nimbara/client";
import type { Config } from "./config.js";
import { requestLauncher } from "./launcher.js";

export type Credentials = Pick<ConnectionOptions, "token" | "getToken">;

const TOKEN_STORAGE_KEY = "token";

// Each tab is a player of its own, and keeps it across reloads.
function getGuestName(): string {
  const requested = new URLSearchParams(location.search).get("name");
  if (requested !== null) return requested;
  const name = sessionStorage.getItem("guest") ?? crypto.randomUUID().slice(0, 8);
  sessionStorage.setItem("guest", name);
  return name;
}

// A fragment reaches no server's log. It is removed, so that a copied address has no token.
function takeFragmentToken(): string | null {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) history.replaceState(null, "", location.pathname + location.search);
  return token;
}

/** Leaves the page for `loginUrl` if the player has no token. Throws an Error if there is no such URL. */
export async function createCredentials({ isLocalDevelopment, loginUrl }: Config): Promise<Credentials> {
  const token = takeFragmentToken() ?? sessionStorage.getItem(TOKEN_STORAGE_KEY);
  if (token) {
    sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
    return { token };
  }
  if (isLocalDevelopment) return { token: (await requestLauncher<{ token: string }>("POST", "guest", { name: getGuestName() })).token };
  if (!loginUrl) throw new Error("This city has no login page. Open the link that its website gives you");
  const url = new URL(loginUrl);
  url.searchParams.set("return_to", location.href);
  location.replace(url);
  return new Promise(() => undefined);
}

/** Call it when the city has rejected the token, so that the next load of the page gets another. */
export function discardCredentials(): void {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
}
