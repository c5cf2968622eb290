// Instances of `nimbara login`, and a user agent that walks through their redirects.
import assert from "node:assert/strict";
import fs from "node:fs";
import { Client } from "@nimbara/client";
import { waitUntil } from "../../audit/support.js";
import { allocateAddress, Cluster, requireCommand } from "../reproductions/harness/cluster.js";
import { ProcessGroup } from "../support/process_group.js";
import { BOT_TOKEN, CLIENT_ID, CLIENT_SECRET, GUILD_ID } from "./providers.js";

export const PAGE_URL = "https://city.test/play/";
export const ROLES = { citizen: "11", moderator: "12", donor: "13" };
export const SHORT_TIMES = "token_lifetime_s = 5\nrole_check_interval_s = 1\n";

export const decodeClaims = (token) => JSON.parse(Buffer.from(token.split(".")[1], "base64url"));

export function describeProvider(name, type, server, keys = "") {
  return `[providers.${name}]\ntype = "${type}"\nurl = "${server.url}"\nclient_id = "${CLIENT_ID}"\nclient_secret_file = "client_secret"\n${keys}\n`;
}

const describeRoles = (name) => `[providers.${name}.roles]
citizen = { id = "${ROLES.citizen}", admits = true }
moderator = { id = "${ROLES.moderator}", admits = true, priority = 20, reserved_slot = true, claims = { is_moderator = true } }
donor = { id = "${ROLES.donor}", priority = 5 }\n`;

export const describeDiscord = (server) =>
  describeProvider("discord", "discord", server, `guild_id = "${GUILD_ID}"\nbot_token_file = "bot_token"`) + describeRoles("discord");
export const describeOidc = (server) =>
  describeProvider("sso", "oidc", server, 'scopes = ["profile", "groups"]\nroles_claim = ["realm", "roles"]') + describeRoles("sso");

export function writeLoginFiles(group, address, settings, url = `http://${address}`) {
  group.writeFiles({ "login.toml": `url = "${url}"\nlisten_address = "${address}"\n${settings}`, client_secret: `${CLIENT_SECRET}\r\n`, bot_token: BOT_TOKEN });
}

export class UserAgent {
  constructor(user) {
    this.cookies = new Map([["user", user]]);
  }

  // Sends one request. `address` replaces the host, as a load balancer would.
  async sendRequest(url, address) {
    const target = Object.assign(new URL(url), address && { host: address });
    assert.match(target.hostname, /^127\./);
    const response = await fetch(target, { redirect: "manual", headers: { cookie: [...this.cookies].map((pair) => pair.join("=")).join("; ") } });
    for (const cookie of response.headers.getSetCookie()) {
      const [, name, value] = cookie.match(/^([^=]*)=([^;]*)/);
      if (value) this.cookies.set(name, value);
      else this.cookies.delete(name);
    }
    const location = response.headers.get("location");
    return { status: response.status, headers: response.headers, text: await response.text(), location: location && new URL(location, url).href };
  }

  // Returns the URL with which the provider sends the user back.
  async getCallbackUrl(startUrl, address) {
    let response = await this.sendRequest(startUrl, address);
    while (!response.location?.includes("/callback/")) {
      assert.ok(response.location, `status ${response.status}: ${response.text}`);
      response = await this.sendRequest(response.location);
    }
    return response.location;
  }
}

export class LoginServices {
  // Every instance has the public URL of the first.
  addresses = [allocateAddress(), allocateAddress()];
  url = `http://${this.addresses[0]}`;

  // Without `group`, no city runs.
  async start(settings, group = new ProcessGroup(), instanceCount = 2) {
    this.group = group;
    this.names = this.addresses.slice(0, instanceCount).map((_, index) => `login-${index}`);
    writeLoginFiles(group, this.addresses[0], `page_urls = ["${PAGE_URL}"]\n${settings}`);
    fs.mkdirSync(`${group.directory}/credentials`, { recursive: true });
    if (!fs.existsSync(`${group.directory}/credentials/login`)) await requireCommand("login-key", "add", group.directory);
    for (const [index, name] of this.names.entries()) {
      group.commandLines.set(name, ["login", group.directory, "--listen", this.addresses[index]]);
      await this.startInstance(index);
    }
    return this;
  }

  async startInstance(index) {
    this.group.startProcesses(this.names[index]);
    await waitUntil("the login service answers", async () => {
      assert.ok(this.group.isRunning(this.names[index]), this.group.readLog(this.names[index]));
      return (await fetch(`http://${this.addresses[index]}/healthz`).catch(() => ({}))).ok;
    });
  }

  // Starts at the first instance and ends at the last. Returns the last response.
  async runLogin(user, query = "") {
    const agent = new UserAgent(user);
    return agent.sendRequest(await agent.getCallbackUrl(`${this.url}/${query}`), this.addresses[this.names.length - 1]);
  }

  async getCredential(user, query) {
    const { status, location, text } = await this.runLogin(user, query);
    assert.equal(status, 303, text);
    return new URLSearchParams(new URL(location).hash.slice(1)).get("credential");
  }

  // Returns { status, token, credential, error }.
  async requestToken(credential, index = 0) {
    const response = await fetch(`http://${this.addresses[index]}/token`, {
      method: "POST", body: new URLSearchParams({ credential }), headers: { Origin: new URL(PAGE_URL).origin },
    });
    assert.equal(response.headers.get("access-control-allow-origin"), "*");
    return { status: response.status, ...(await response.json()) };
  }

  // Returns before the login. The client has the further members `credential` and `tokenCount`.
  async startClient(user, options) {
    const credential = await this.getCredential(user);
    const getToken = async () => {
      const { token, error } = await this.requestToken(credential);
      ++client.tokenCount;
      return token ?? Promise.reject(new Error(error));
    };
    const client = Object.assign(new Client({ gateways: this.group.gateways, getToken, ...options }), { credential, tokenCount: 0 });
    return client;
  }

  async connectClient(user) {
    const client = await this.startClient(user);
    await client.ready;
    return client;
  }
}

// The gateways have the first key from their start.
export async function startCluster(context, options) {
  const cluster = await Cluster.start({ ...options, configureProcesses: ({ directory }) => requireCommand("login-key", "add", directory) });
  context.after(() => cluster.stopAllProcesses());
  return cluster;
}

export async function startServer(context, Server) {
  const server = await new Server().start();
  context.after(() => server.stop());
  return server;
}
