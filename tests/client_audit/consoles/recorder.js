// Records a shop, a feed reader, a webhook and the staff while the consoles' machines fail.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { Random } from "../../audit/support.js";
import { Cluster, callAction, requireCommand, sleep, teleportPlayer, waitUntil } from "../../system/reproductions/harness/index.js";
import { ConsoleMachine } from "./machines.js";

const SHOP_WORKER_COUNT = 6;
const TIMEOUT_MS = 120_000;
// The replicas soon trim the start of the log, so a new console can't rebuild the history from it.
const REPLICA_OPTIONS = ["--checkpoint-interval", 65_536, "--segment-size", 16_384, "--retained-log-size", 2 ** 21];
const SCRIPT = `
nimbara.define_action("deliver_order", function(_, order, player)
  nimbara.mint_money(player, 1)
  nimbara.emit_event("order", order.key)
  return order.key
end, { is_privileged = true, allows_remote_target = true })
nimbara.define_action("note", function(_, text) nimbara.emit_event("note", text) end)`;

// Each fault ends with two running consoles.
const FAULTS = {
  async delete_primary(recorder) {
    await recorder.removeMachine(recorder.primary);
    await recorder.awaitTakeover();
    await recorder.addStandby();
  },
  async delete_primary_and_leader(recorder) {
    const leader = await recorder.cluster.findLeaderName();
    await Promise.all([recorder.removeMachine(recorder.primary), recorder.cluster.stopProcesses(leader)]);
    await recorder.awaitTakeover();
    recorder.cluster.startProcesses(leader);
    await Promise.all([recorder.cluster.waitForVoters(0, 3), recorder.addStandby()]);
  },
  async delete_both(recorder) {
    await Promise.all(recorder.machines.map((machine) => recorder.removeMachine(machine)));
    recorder.addMachine();
    await recorder.awaitTakeover();
    await recorder.addStandby();
  },
  // The former primary resumes with the requests that have reached it meanwhile.
  async pause_primary(recorder) {
    const former = recorder.primary;
    recorder.cluster.sendSignal(former.name, "SIGSTOP");
    recorder.machines = recorder.machines.filter((machine) => machine !== former);
    await recorder.awaitTakeover();
    const key = `fenced-${recorder.record.faults.length}`;
    const response = recorder.sendOrder(former, { key, account: "ada" });
    await recorder.awaitOrders();
    recorder.cluster.sendSignal(former.name, "SIGCONT");
    recorder.record.fencedStatuses.push((await response).status);
    recorder.machines.push(former);
    await former.waitForRole(recorder.token, "standby");
  },
  async kill_primary(recorder) {
    await recorder.cluster.stopProcesses(recorder.primary.name);
    recorder.cluster.startProcesses(recorder.primary.name);
    await recorder.awaitTakeover();
  },
  // Both consoles also restart, so they have only their own files.
  async kill_shard(recorder) {
    const { cluster, machines, record } = recorder;
    const names = machines.map(({ name }) => name);
    await cluster.stopProcesses([...cluster.listReplicaNames(0), ...names]);
    cluster.startProcesses(names);
    for (const machine of machines) {
      const { status, body } = await waitUntil(`${machine.name} answers`, async () => {
        const response = await machine.callApi(recorder.token, "status");
        return response.status !== 0 && response;
      });
      record.outageStatuses.push({ status, problems: body.problems, members: await recorder.checkMembers(machine) });
    }
    cluster.startProcesses(cluster.listReplicaNames(0));
    await recorder.awaitTakeover();
  },
};
export const FAULT_NAMES = Object.keys(FAULTS);

export class Recorder {
  machines = []; // The running ones.
  record = { responses: [], notes: [], feed: [], webhook: [], members: [], faults: [], fencedStatuses: [], outageStatuses: [], erasedIds: [] };
  #isRunning = true;
  #machineCount = 0;
  #cursor = 0;

  constructor(settings) {
    this.settings = settings;
    this.random = new Random(settings.seed);
  }

  addMachine() {
    const options = this.#machineCount < 2 ? [] : ["--history-from", `${this.cluster.directory}/backups`];
    this.machines.push(new ConsoleMachine(this.cluster, `console-${this.#machineCount++}`, options));
    return this.machines.at(-1);
  }

  addStandby() {
    return this.addMachine().waitForRole(this.token, "standby");
  }

  removeMachine(machine) {
    this.machines = this.machines.filter((other) => other !== machine);
    return machine.deleteWithDisk();
  }

  // Ends with the first new order that a console confirms.
  async awaitTakeover() {
    const fault = this.record.faults.at(-1);
    const order = { key: `takeover-${this.record.faults.length}`, account: "ada" };
    this.primary = await waitUntil("a console confirms an order", async () => {
      for (const machine of this.machines) if ((await this.sendOrder(machine, order)).status === 200) return machine;
    }, TIMEOUT_MS);
    fault.takeoverMs = performance.now() - fault.startTime;
  }

  awaitOrders() {
    const countKeys = () => new Set(this.record.responses.filter(({ status }) => status === 200).map(({ key }) => key)).size;
    const expectedCount = countKeys() + 4 * SHOP_WORKER_COUNT;
    return waitUntil("the shop has further orders", () => countKeys() >= expectedCount, TIMEOUT_MS);
  }

  // A key that starts with "mint" is a staff command, whose outcome the console reads from its history.
  async sendOrder(machine, { key, account }) {
    const { status, body } = await (key.startsWith("mint")
      ? machine.callApi(this.token, "mint", { account, amount: 1, reason: key }, key)
      : machine.callApi(this.shopToken, "invoke", { action: "deliver_order", account, arguments: { key } }, key));
    this.record.responses.push({ key, account, status, id: body.id, result: body.result, machine: machine.name });
    return { status, body };
  }

  #finishOrder(order) {
    return waitUntil(`order ${order.key} has a result`, async () =>
      this.machines.length > 0 && [200, 409].includes((await this.sendOrder(this.random.drawElement(this.machines), order)).status), TIMEOUT_MS);
  }

  async #runShop(worker) {
    const orders = [];
    while (this.#isRunning) {
      orders.push({ key: `${worker === 0 ? "mint" : "order"}-${worker}-${orders.length}`, account: worker % 2 ? "ada" : "bob" });
      await this.#finishOrder(orders.at(-1));
      await this.#finishOrder(this.random.drawElement(orders));
      await sleep(100);
    }
  }

  async #runPlayer(client, name) {
    for (let count = 0; this.#isRunning; ++count) {
      await callAction(client, "note", `${name}-${count}`);
      this.record.notes.push(`${name}-${count}`);
      await sleep(50);
    }
  }

  // Each page comes from any console.
  async #readFeedPage() {
    const machine = this.random.drawElement(this.machines);
    const { status, body } = await machine?.callApi(this.readerToken, `events?after=${this.#cursor}&names=order,note&limit=${this.random.drawInteger(1, 60)}`) ?? {};
    if (status === 400) throw new Error(body.error);
    if (status !== 200) return;
    this.record.feed.push({ hasGap: body.has_gap, texts: body.entries.map(({ payload }) => payload) });
    this.#cursor = body.next;
  }

  #runStaffCommand(command, name, ...options) {
    return requireCommand("staff", command, name, this.primary.directory, ...options);
  }

  // Adds a member, revokes an earlier one, and erases a user, each confirmed just before the fault.
  async #changeStaffState(index) {
    const account = `subject_${index}_`;
    const subject = await this.cluster.connectClient(account);
    const id = String(subject.self.id);
    await subject.logout();
    const callApi = (...request) => this.primary.callApi(this.token, ...request);
    await waitUntil(`${account} is banned`, async () => (await callApi("ban", { account, reason: `Private ${account}` }, `ban-${index}`)).status === 200);
    await waitUntil(`${account} is erased`, async () => [200, 202].includes((await callApi("erase", { account, ends_ban: true })).status));
    this.record.erasedIds.push(id);

    const { members } = this.record;
    members.push({ name: `member-${index}`, token: await this.#runStaffCommand("add", `member-${index}`, "--role", "viewer") });
    if (index % 2 === 0) return;
    await this.#runStaffCommand("revoke", members.at(-2).name);
    members.at(-2).isRevoked = true;
    // A standby follows the log asynchronously.
    const hasRevocation = async (machine) => (await machine.callApi(members.at(-2).token, "session")).status === 401;
    if (this.settings.faultNames[index] === "kill_shard") for (const machine of this.machines) await waitUntil("the standby has the revocation", () => hasRevocation(machine));
  }

  checkMembers(machine) {
    return Promise.all(this.record.members.map(async ({ name, token, isRevoked = false }) =>
      ({ name, isRevoked, status: (await machine.callApi(token, "session")).status })));
  }

  async #startCity() {
    const receiver = http.createServer(async (request, response) => {
      const body = await json(request).catch(() => undefined);
      if (body) this.record.webhook.push({ hasGap: body.has_gap, texts: body.events.map(({ payload }) => payload) });
      response.end();
    });
    await once(receiver.listen(0, "127.0.0.1"), "listening");
    const cluster = this.cluster = await Cluster.start({ shardCount: 2, script: SCRIPT, configureProcesses(city) {
      for (const commandLine of city.commandLines.values()) if (commandLine[0] === "log") commandLine.push(...REPLICA_OPTIONS);
    } });
    cluster.writeFiles({ "webhook.secret": "a secret of the audit" });
    fs.appendFileSync(`${cluster.directory}/cluster.toml`, `[history]\ncheckpoint_interval = "64KiB"\n[[webhooks]]\nname = "audit"
url = "http://127.0.0.1:${receiver.address().port}/"\nsecret_file = "webhook.secret"\nevents = ["order", "note"]\nincludes_private_text = true\n`);

    this.primary = this.addMachine();
    await waitUntil("the console listens", () => fs.existsSync(`${this.primary.directory}/console/local.json`));
    this.token = await this.#runStaffCommand("add", "sam", "--role", "administrator");
    this.shopToken = await this.#runStaffCommand("add", "shop", "--role", "integration", "--actions", "deliver_order");
    this.readerToken = await this.#runStaffCommand("add", "reader", "--role", "viewer");
    await this.primary.waitForRole(this.token, "primary");
    await this.addStandby();

    // The backup's machine has no console, so its files have no copy of the history.
    cluster.commandLines.set("backup", ["backup", cluster.directory, "-o", `${cluster.directory}/backups`, "--continuous", "--interval", "1s"]);
    cluster.startProcesses("backup");
    await waitUntil("the backup has a file", () => fs.existsSync(`${cluster.directory}/backups/erasures.txt`));
  }

  async #readFinalState(machine) {
    const callApi = (endpoint) => waitUntil(`${machine.name} answers ${endpoint}`, async () => {
      const { status, body } = await machine.callApi(this.token, endpoint);
      return status === 200 && body;
    });
    const feed = [];
    for (let page = { next: 0, has_more: true }; page.has_more;) {
      page = await callApi(`events?after=${page.next}&names=order,note&limit=10000`);
      feed.push(...page.entries.map(({ payload }) => payload));
    }
    const erasureLines = fs.readFileSync(`${machine.directory}/erasures.txt`, "utf8").trim().split("\n");
    return { name: machine.name, feed, members: await this.checkMembers(machine), operations: (await callApi("log?limit=10000")).operations,
      erasedIds: erasureLines.map((line) => line.split(" ")[1]), personalFiles: machine.findText("subject_") };
  }

  async recordRun() {
    await this.#startCity();
    const { cluster, record } = this;
    const clients = { ada: await cluster.connectClient("ada"), bob: await cluster.connectClient("bob") };
    await teleportPlayer(clients.bob, 1900, 1000);
    await waitUntil("the console knows bob", async () => (await this.primary.callApi(this.token, "object?object=bob")).body.shard === 1);
    let isReading = true;
    const reader = (async () => {
      for (; isReading; await sleep(20)) await this.#readFeedPage();
    })();
    const load = Promise.all([...Array.from({ length: SHOP_WORKER_COUNT }, (_, worker) => this.#runShop(worker)),
      ...Object.entries(clients).map(([name, client]) => this.#runPlayer(client, name))]);
    for (const [index, faultName] of this.settings.faultNames.entries()) {
      await this.awaitOrders();
      await this.#changeStaffState(index);
      record.faults.push({ faultName, startTime: performance.now() });
      await FAULTS[faultName](this);
    }
    await this.awaitOrders();
    this.#isRunning = false;
    await load;
    // The shop repeats every order, also those whose only request has reached a fenced console.
    for (const order of new Map(record.responses.map((response) => [response.key, response])).values()) {
      await waitUntil(`order ${order.key} is repeated`, async () => [200, 409].includes((await this.sendOrder(this.primary, order)).status));
    }

    // Each check below reports what a timeout leaves missing.
    const awaitCondition = (description, condition) => waitUntil(description, condition).catch(({ message }) => console.log(message));
    const eventCount = record.notes.length + new Set(record.responses.map(({ key }) => key).filter((key) => !key.startsWith("mint"))).size;
    for (const pages of [record.feed, record.webhook]) {
      await awaitCondition("each event has arrived", () => new Set(pages.flatMap(({ texts }) => texts)).size >= eventCount);
    }
    isReading = false;
    await reader;
    record.consoles = [];
    for (const machine of this.machines) {
      await awaitCondition(`${machine.name} has purged its files`, () => machine.findText("subject_").length === 0);
      await awaitCondition(`${machine.name} has caught up`, async () => {
        const { feed, operations } = await this.#readFinalState(machine);
        return feed.length >= eventCount && operations.every(({ result }) => result !== "PENDING");
      });
      record.consoles.push(await this.#readFinalState(machine));
    }
    for (const client of Object.values(clients)) await callAction(client, "ping");
    record.balances = Object.fromEntries(Object.entries(clients).map(([name, client]) => [name, Number(client.privateState.balance)]));
    return record;
  }
}
