// A resident of the city's instance, which walks, drives, teleports, attacks, and writes and queries rows.
import { sleep } from "../audit/support.js";
import { Resident } from "./resident.js";
import { CENTER_M, GROUP_COUNT, ROW_TYPES } from "./world.js";

const WEIGHTS = { scanIndex: 6, readGroup: 6, createRow: 5, updateRow: 8, deleteRow: 3, listPlayers: 2, broadcast: 2, travel: 1, stallLink: 1, attack: 3 };
const ACTIVITIES = Object.entries(WEIGHTS).flatMap(([name, weight]) => Array(weight).fill(name));
const INITIAL_ROW_COUNT = 48;
const MAX_ROW_COUNT = 240; // A group then fits in one page of 100.

export class Player extends Resident {
  #tokenCount = 0;
  #destination;

  // `rows` lists the existing rows, and all players share it.
  constructor(index, random, record, residents, rows) {
    super(index, random, record, residents);
    this.rows = rows;
  }

  async logIn(cluster) {
    await this.connect(cluster);
    if (!this.client.self.parent) await this.setUp(this.#drawPosition()); // A restore keeps a driver in its vehicle.
  }

  // Up to three activities overlap, so that a query can follow a write that has no result yet.
  async runLoad(isRunning) {
    const tasks = new Set();
    while (isRunning() && this.client.isLoggedIn) {
      this.#steerCharacter();
      if (tasks.size < 3) {
        const task = this[this.random.drawElement(ACTIVITIES)]().finally(() => tasks.delete(task));
        tasks.add(task);
      }
      await sleep(this.random.drawInteger(0, 4) ? 900 * this.random.drawFraction() : 0);
    }
    this.client.move({ x: 0, y: 0 });
    await Promise.all(tasks);
  }

  async scanIndex() {
    let query = { ...this.#drawQuery(), index: "by_token", limit: this.random.drawInteger(3, 18) };
    for (;;) {
      const page = (await this.callAction("read_page", { query })).detail?.page;
      if (!page?.cursor) return;
      query = { ...query, cursor: page.cursor, previousToken: page.rows.at(-1).token };
      await sleep(150);
    }
  }

  readGroup() {
    return this.callAction("read_page", { query: this.#drawQuery() });
  }

  async readEveryIndex() {
    for (const type of Object.keys(ROW_TYPES)) {
      for (const index of ["by_token", "by_score", "added"]) {
        for (let group = 0; group < GROUP_COUNT; ++group) {
          await this.callAction("read_page", { query: { type, index, group, limit: 100 } });
        }
      }
    }
  }

  createInitialRows() {
    return Promise.all(Array.from({ length: INITIAL_ROW_COUNT }, () => this.createRow()));
  }

  async createRow() {
    if (this.rows.length >= MAX_ROW_COUNT) return;
    const { type, group } = this.#drawQuery();
    const row = { type, group, token: this.#createToken() };
    const { code, detail } = await this.#writeRow("create_row", row);
    if (code === "ok") this.rows.push({ ...row, object: detail.object });
  }

  async updateRow() {
    const row = this.rows[Math.floor(this.rows.length * this.random.drawFraction() ** 3)]; // The first rows are hot.
    if (row) await this.#writeRow("update_row", { ...row, isTeleport: row.type === "cart" && this.random.drawInteger(0, 4) === 0 });
  }

  async deleteRow() {
    const [row] = this.rows.splice(this.random.drawInteger(0, this.rows.length), 1);
    if (row) await this.#writeRow("delete_row", row);
  }

  listPlayers() {
    return this.callAction("list_players");
  }

  broadcast() {
    return this.callAction("broadcast", { token: this.#createToken() });
  }

  travel() {
    const { id, links } = this.client.self;
    return this.callAction("travel", { position: this.#drawPosition(), members: [id, ...links] });
  }

  async stallLink() {
    const sockets = [...this.sockets];
    const startTime = performance.now();
    for (const socket of sockets) socket.pause();
    await sleep(3000 * this.random.drawFraction() ** 2);
    for (const socket of sockets) socket.resume();
    this.session.stalls.push({ startTime, endTime: performance.now() });
  }

  #writeRow(name, row) {
    const waypoints = Array.from({ length: 6 }, () => this.#drawPosition());
    const query = { ...this.#drawQuery(), type: row.type, group: row.group };
    return this.callAction(name, { ...row, score: this.random.drawInteger(-500, 500), waypoints, ...(this.random.drawInteger(0, 2) ? { query } : {}) });
  }

  #steerCharacter() {
    const { location, self } = this.client;
    const getDistance = ({ x, y }) => Math.hypot(x - location.x, y - location.y);
    while (!this.#destination || getDistance(this.#destination) < 15) this.#destination = this.#drawPosition();
    const scale = (self.parent ? 25 : 7) / getDistance(this.#destination);
    this.client.move({ x: (this.#destination.x - location.x) * scale, y: (this.#destination.y - location.y) * scale });
  }

  #drawQuery() {
    return { type: this.random.drawElement(Object.keys(ROW_TYPES)), group: this.random.drawInteger(0, GROUP_COUNT),
      index: this.random.drawElement(["by_score", "added"]), limit: 100, isDescending: this.random.drawInteger(0, 2) === 0 };
  }

  #drawPosition() {
    const halfWidthM = this.random.drawElement([50, 50, 120, 350]);
    const drawCoordinate = () => CENTER_M + halfWidthM * (2 * this.random.drawFraction() - 1);
    return { x: drawCoordinate(), y: drawCoordinate() };
  }

  #createToken() {
    return 1_000_000 * (this.index + 1) + ++this.#tokenCount;
  }
}
