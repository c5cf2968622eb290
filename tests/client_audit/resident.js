// A client that stays online in each city. It records each action, result, frame and session change.
import { fromBinary } from "@bufbuild/protobuf";
import { FromGatewaySchema } from "@nimbara/client/protocol";
import { WebSocket } from "ws";

export class Resident {
  sockets = new Set();
  #sequence = 0;
  #isAttacking = false;

  // `residents` lists all of them. `room` is the index of its room in the arena, if it has one.
  constructor(index, random, record, residents, room) {
    Object.assign(this, { index, name: `player_${index}`, random, record, residents, room });
  }

  async connect(cluster) {
    const { name, record, room, sockets } = this;
    const session = { player: name, cityIndex: record.cities.length - 1, room, frames: [], stalls: [], secrets: [], events: [], gapTimes: [],
      violationReasons: [] };
    record.sessions.push((this.session = session));
    let rawFrame; // The latest message, unless that is no frame or a fragment.
    class RecordingSocket extends WebSocket {
      constructor(...values) {
        super(...values);
        sockets.add(this);
        this.on("close", () => sockets.delete(this));
        this.on("message", (bytes) => {
          const { type } = fromBinary(FromGatewaySchema, new Uint8Array(bytes));
          rawFrame = type.case === "frame" ? type.value : undefined;
          for (const [, owner] of Buffer.from(bytes).toString("latin1").matchAll(/SECRET:(\w+);/g)) {
            if (!session.secrets.includes(owner)) session.secrets.push(owner);
          }
        });
      }
    }
    const client = (this.client = cluster.startClient(name, { WebSocket: RecordingSocket }));
    let frame = { removedIds: [] };
    client.on("connection", ({ type }) => {
      if (type === "switched") frame.hasWelcome = true;
    });
    client.on("world", () => (frame.hasDefinition = true));
    client.on("remove", ({ id }) => frame.removedIds.push(String(id)));
    client.onEvent("broadcast", (token) => session.events.push(token));
    client.onEvent("movement_violation", ({ reason }) => session.violationReasons.push(reason));
    client.on("eventGap", () => session.gapTimes.push(performance.now()));
    client.on("end", ({ reason, message }) => reason === "aborted" || (session.endReason = message));
    client.on("frame", (objects) => {
      session.character = String(client.self.id);
      const states = objects.map(({ id, tick, x, y, z, links, fields, health, lastActionSequence }) =>
        ({ id: String(id), tick, x, y, z, links: links.map(String), revision: fields.revision, health, lastActionSequence }));
      const { instance, x, y, z } = client.location;
      session.frames.push({ ...frame, time: performance.now(), gateway: client.activeGateway, tick: client.self.tick, instance, x, y, z, states,
        slot: rawFrame && Number(rawFrame.slot), isNotice: rawFrame?.isNotice, isIncomplete: client.isViewIncomplete });
      frame = { removedIds: [] };
    });
    await client.ready;
  }

  // Every second resident drives a vehicle.
  async setUp(position) {
    const vehicle = await this.repeatAction("set_up", { position, needs_vehicle: this.index % 2 === 1 });
    if (vehicle) await this.#recordAction("mount", {}, this.client.actions.mount(vehicle));
  }

  callAction(name, values = {}) {
    return this.#recordAction(name, values, this.client.actions.call(name, values));
  }

  // Returns the detail of the first success. An overloaded node may refuse an action, which then changes nothing.
  async repeatAction(name, values) {
    for (;;) {
      const { code, detail } = await this.callAction(name, values);
      if (code !== "rate_limited") return detail;
    }
  }

  // An aimed attack on another room has its origin 1.5 m toward the target, which may be behind the wall.
  async attack() {
    if (this.#isAttacking) return;
    this.#isAttacking = true;
    const { client, random } = this;
    const { code, detail: weapon } = await this.callAction("draw_weapon");
    const other = random.drawElement(this.residents.filter((resident) => resident !== this && (resident.room === undefined) === (this.room === undefined)));
    const values = { weapon, target: other.client.self.id, isObstructed: other.room !== this.room };
    const target = client.objects.get(values.target);
    if (code === "ok" && target && random.drawInteger(0, 2)) {
      const [own, pose] = [client.location, client.getPose(target)];
      const direction = { x: pose.x - own.x, y: pose.y - own.y, z: pose.z - own.z - 0.5 || 0.001 };
      const scale = values.isObstructed ? 1.5 / Math.hypot(direction.x, direction.y, direction.z) : 0;
      const origin = { x: own.x + scale * direction.x, y: own.y + scale * direction.y, z: own.z + 1.5 + scale * direction.z };
      await this.#recordAction("attack", { ...values, isAimed: true }, client.shoot(weapon, { origin, direction, target }));
    } else if (code === "ok") {
      await this.#recordAction("attack", values, client.actions.attack(values.target, weapon));
    }
    this.#isAttacking = false;
  }

  async #recordAction(name, values, result) {
    const action = { player: this.name, cityIndex: this.session.cityIndex, sequence: ++this.#sequence, name, values, sendTime: performance.now() };
    this.record.actions.push(action);
    const { code, detail } = await result.catch(() => ({}));
    return Object.assign(action, { code, detail, resultTime: performance.now() });
  }
}
