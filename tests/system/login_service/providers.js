// Identity providers on loopback. Each has `users`, whose values are arrays of role ids, and logs in the user that the
// cookie `user` names.
import { createHash, generateKeyPairSync, randomBytes, sign } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import { text as readText } from "node:stream/consumers";
import Provider from "oidc-provider";

export const CLIENT_ID = "4711";
export const CLIENT_SECRET = "s3cret:+/%";
export const BOT_TOKEN = "bot.token";
export const GUILD_ID = "900";

export const encodeJson = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
const readUserCookie = (request) => request.headers.cookie?.match(/(?:^|; )user=([^;]*)/)?.[1];

export function sendJson(response, statusCode, body, headers = {}) {
  response.writeHead(statusCode, { "Content-Type": "application/json", ...headers }).end(JSON.stringify(body));
}

class MockServer {
  users = new Map();
  /** While it is set, it answers the requests for which it returns true. */
  interceptRequest;

  async start() {
    this.server = http.createServer(async (request, response) => {
      const url = new URL(request.url, this.url);
      if (!(await this.interceptRequest?.(url, response, request))) await this.handleRequest(url, response, request);
    });
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    this.server.unref();
    this.url = `http://127.0.0.1:${this.server.address().port}`;
    return this;
  }

  stop() {
    this.server.close();
    this.server.closeAllConnections();
  }
}

// The authorization code flow of RFC 6749 with the PKCE of RFC 7636.
class OAuthMock extends MockServer {
  #grants = new Map();

  authorizeUser(url, response, request) {
    const query = Object.fromEntries(url.searchParams);
    if (query.client_id !== CLIENT_ID || query.response_type !== "code" || query.code_challenge_method !== "S256") {
      return sendJson(response, 400, { error: "invalid_request" });
    }
    const code = randomBytes(15).toString("hex");
    this.#grants.set(code, { ...query, user: readUserCookie(request) });
    response.writeHead(302, { Location: `${query.redirect_uri}?${new URLSearchParams({ code, state: query.state })}` }).end();
  }

  // Returns the grant, or answers with an error.
  async redeemCode(response, request) {
    const form = new URLSearchParams(await readText(request));
    const [id, secret] = Buffer.from(request.headers.authorization?.replace("Basic ", "") ?? "", "base64").toString().split(":").map(decodeURIComponent);
    if (id !== CLIENT_ID || secret !== CLIENT_SECRET) return sendJson(response, 401, { error: "invalid_client" });
    if (request.headers["content-type"] !== "application/x-www-form-urlencoded") return sendJson(response, 400, { error: "invalid_request" });
    const grant = this.#grants.get(form.get("code"));
    this.#grants.delete(form.get("code"));
    const challenge = createHash("sha256").update(form.get("code_verifier") ?? "").digest("base64url");
    if (grant?.redirect_uri === form.get("redirect_uri") && grant.code_challenge === challenge) return grant;
    return sendJson(response, 400, { error: "invalid_grant" });
  }
}

// Follows Discord's pages on OAuth2, users, guilds and rate limits. `users` has the server's members.
export class DiscordMock extends OAuthMock {
  users = new Map([["1", []]]); // The bot.
  bucket = { limit: 10, windowMs: 1000, usedCount: 0, resetTime: 0 };
  pageCount = 0;
  listCount = 0; // Complete lists.
  limitedCount = 0; // Responses with status 429.
  #accessTokens = new Map();

  async handleRequest(url, response, request) {
    if (url.pathname === "/oauth2/authorize") return this.authorizeUser(url, response, request);
    if (!/^DiscordBot \(.+, .+\)/.test(request.headers["user-agent"])) return sendJson(response, 403, { message: "invalid user agent" });
    const path = url.pathname.replace(/^\/api\/v10/, "");
    if (path === "/oauth2/token") {
      const grant = await this.redeemCode(response, request);
      const token = randomBytes(15).toString("hex");
      this.#accessTokens.set(`Bearer ${token}`, grant);
      return grant && sendJson(response, 200, { access_token: token, token_type: "Bearer", expires_in: 604_800, refresh_token: "unused", scope: grant.scope });
    }
    if (path === `/guilds/${GUILD_ID}/members` && request.headers.authorization === `Bot ${BOT_TOKEN}`) return this.#listMembers(url, response);
    const { user, scope = "" } = this.#accessTokens.get(request.headers.authorization) ?? {};
    if (path === "/users/@me" && scope.includes("identify")) return sendJson(response, 200, this.#describeMember(user).user);
    if (path !== `/users/@me/guilds/${GUILD_ID}/member` || !scope.includes("guilds.members.read")) {
      return sendJson(response, 401, { message: "401: Unauthorized", code: 0 });
    }
    if (!this.users.has(user)) return sendJson(response, 404, { message: "Unknown Guild", code: 10_004 });
    sendJson(response, 200, this.#describeMember(user));
  }

  #describeMember(id) {
    return { user: { id, username: `user${id}`, global_name: null, discriminator: "0", avatar: null }, nick: null, roles: this.users.get(id), deaf: false, mute: false, flags: 0 };
  }

  #listMembers(url, response) {
    const { bucket } = this;
    if (performance.now() >= bucket.resetTime) Object.assign(bucket, { usedCount: 0, resetTime: performance.now() + bucket.windowMs });
    const resetAfterS = Math.ceil(bucket.resetTime - performance.now()) / 1000;
    const headers = { "X-RateLimit-Limit": bucket.limit, "X-RateLimit-Remaining": Math.max(0, bucket.limit - ++bucket.usedCount), "X-RateLimit-Reset-After": resetAfterS };
    if (bucket.usedCount > bucket.limit) {
      ++this.limitedCount;
      return sendJson(response, 429, { message: "You are being rate limited.", retry_after: resetAfterS, global: false }, { ...headers, "Retry-After": Math.ceil(resetAfterS) });
    }
    const limit = Number(url.searchParams.get("limit") ?? 1);
    if (limit > 1000) return sendJson(response, 400, { message: "Invalid Form Body", code: 50_035 });
    const ids = [...this.users.keys()].map(BigInt).filter((id) => id > BigInt(url.searchParams.get("after") ?? 0))
      .sort((first, second) => Number(first - second)).slice(0, limit);
    ++this.pageCount;
    if (ids.length < limit) ++this.listCount;
    sendJson(response, 200, ids.map((id) => this.#describeMember(String(id))), headers);
  }
}

const KEY_OPTIONS = { RS256: ["rsa", { modulusLength: 2048 }], ES256: ["ec", { namedCurve: "P-256" }], EdDSA: ["ed25519"] };
export const generateKeys = (algorithm) => generateKeyPairSync(...KEY_OPTIONS[algorithm]);

export function signJwt(algorithm, claims, privateKey) {
  const body = `${encodeJson({ alg: algorithm })}.${encodeJson(claims)}`;
  const digest = privateKey.asymmetricKeyType === "ed25519" ? null : "sha256";
  return `${body}.${sign(digest, Buffer.from(body), { key: privateKey, dsaEncoding: "ieee-p1363" }).toString("base64url")}`;
}

// An OpenID Connect provider whose ID tokens a test writes.
export class ScriptedOidcMock extends OAuthMock {
  keys = generateKeys("RS256");
  makeIdToken = (claims) => signJwt("RS256", claims, this.keys.privateKey);

  async handleRequest(url, response, request) {
    if (url.pathname === "/authorize") return this.authorizeUser(url, response, request);
    if (url.pathname === "/keys") return sendJson(response, 200, { keys: [{ kty: "oct", k: "AAAA" }, this.keys.publicKey.export({ format: "jwk" })] });
    if (url.pathname !== "/token") {
      return sendJson(response, 200, { issuer: this.url, authorization_endpoint: `${this.url}/authorize`, token_endpoint: `${this.url}/token`, jwks_uri: `${this.url}/keys` });
    }
    const grant = await this.redeemCode(response, request);
    const claims = { iss: this.url, aud: CLIENT_ID, sub: grant?.user, nonce: grant?.nonce, exp: Math.floor(Date.now() / 1000) + 60 };
    if (grant) sendJson(response, 200, { access_token: "unused", token_type: "Bearer", id_token: this.makeIdToken(claims) });
  }
}

// npm's oidc-provider. Its own login pages load a font from the internet, so this class replaces them.
export class OidcServer extends MockServer {
  configureClient(redirectUrl, settings = {}) {
    this.provider = new Provider(this.url, {
      clients: [{ client_id: CLIENT_ID, client_secret: CLIENT_SECRET, redirect_uris: [redirectUrl], grant_types: ["authorization_code", "refresh_token"] }],
      jwks: { keys: [generateKeys("RS256").privateKey.export({ format: "jwk" })] },
      cookies: { keys: ["cookie key"] },
      claims: { profile: ["name"], groups: ["realm"] },
      features: { devInteractions: { enabled: false } },
      pkce: { required: () => true },
      ttl: Object.fromEntries(["AccessToken", "Grant", "IdToken", "Interaction", "RefreshToken", "Session"].map((name) => [name, 3600])),
      findAccount: (_, id) => this.users.has(id) ? { accountId: id, claims: () => ({ sub: id, name: id.toUpperCase(), realm: { roles: this.users.get(id) } }) } : undefined,
      ...settings,
    });
  }

  async handleRequest(url, response, request) {
    if (!url.pathname.startsWith("/interaction/")) return this.provider.callback()(request, response);
    const accountId = readUserCookie(request);
    const grant = new this.provider.Grant({ accountId, clientId: CLIENT_ID });
    grant.addOIDCScope((await this.provider.interactionDetails(request, response)).params.scope);
    await this.provider.interactionFinished(request, response, { login: { accountId }, consent: { grantId: await grant.save() } });
  }
}
