// The log's state machine, from record.proto and docs/internals/architecture.md. It applies the accepted
// records of all shards to one copy of each object, and reports each rule that one of them breaks.
import { Crossings } from "./crossings.js";
import { Fences } from "./fences.js";
import { findDifferences, flattenObject, formatPosture } from "./object_state.js";
import { ObjectTable } from "./object_table.js";
import { MovementExpander } from "./packed_movement.js";
import { RowTable } from "./row_table.js";
import { Kind, QUANTA_PER_METER, decodeMessage } from "./schema.js";
import { getOrInsert } from "./support.js";

const MAX_UNCONFIRMED_STEP_COUNT = 8;
const USER_DIRECTORY_ID = `${2 ** 28}`;
const GENESIS_SESSION = 1;
const MAX_SESSION = 2 ** 26 - 1;
const MAX_COUNTER = 2 ** 28 - 1;
const MOMENTUM_STEP_COUNT_WIDTH = 9;
const MOMENTUM_STEP_COUNT_SHIFT = 14;
const STEPS_PER_SECOND = 20;
const MAX_USUAL_STEP_INTERVAL_MS = 200;

function isNpc({ kind }) {
  return kind === Kind.KIND_NPC_PEDESTRIAN || kind === Kind.KIND_NPC_VEHICLE;
}

export class Replay extends ObjectTable {
  shard = 0; // The shard of the latest entry, as is `index`.
  index = 0;
  crossings = new Crossings(this);
  fences = new Fences(this);
  rowTable = new RowTable(this);
  doorsWithPendingGrant = new Map(); // The value counts the owner's steps since the grant.
  #shards = new Map();
  #lastCounter;
  #placedObjects = []; // Those that the current entry has granted, changed or moved.

  // `observer` has report(promise, text), count(event), checkDelay(promise, text, startTime,
  // endTime, listShards), listShards(id, startTime, endTime), listStateShards(id, startTime, endTime),
  // handleChange(object, hasTransaction), handleStep(batch, clockRate) and
  // handleTransaction(transaction, applyTransaction).
  constructor(observer, lastCityId = 0) {
    super(observer);
    this.#lastCounter = lastCityId;
  }

  get isDistricted() {
    return this.definition.districts !== undefined;
  }

  get #shardState() {
    return getOrInsert(this.#shards, this.shard, () => ({
      sessions: new Map(),
      nodeNames: new Map(), // By session.
      playerSlots: new Map(), // The ticket, by character.
      lastSession: GENESIS_SESSION,
      movementExpander: new MovementExpander(),
    }));
  }

  // The last sequence of each open session of the shard.
  get #sessions() {
    return this.#shardState.sessions;
  }

  applyEntry({ shard, index, record, verdict, is_rejected, grants = [], departures = [] }) {
    Object.assign(this, { shard, index: Number(index) });
    if (!record) return;
    this.wallTime = Number(record.wall_time_us) / 1000;
    this.worldTimeUs = Number(record.world_time_us ?? 0);
    this.fences.applyRecord(record);
    if (verdict !== "VERDICT_ACCEPTED") {
      this.observer.count(verdict);
      if (is_rejected) this.#sessions.delete(record.session_record?.session);
      // A batch of a former owner has a stale epoch or a closed session, so no fault explains this.
      if (verdict === "VERDICT_STALE_TICK") this.observer.report("P7", "a batch has a stale tick");
      if (grants.length + departures.length > 0)
        this.observer.report("P3", `a record with ${verdict} has grants`);
      return;
    }
    if (record.create_world) this.#createWorld(record.create_world);
    if (record.fence_lost_records) this.#skipLostIds();
    if (record.open_session) this.#openSession(record.open_session);
    if (record.claim_key && !record.claim_key.object) this.#registerCharacter(record.claim_key);
    if (record.change_player_slots) this.#changePlayerSlots(record.change_player_slots);
    if (record.change_user?.message) this.#redirectMessage(record.change_user);
    if (record.change_definition) this.#changeDefinition(record.change_definition);
    if (record.reserve_rows) this.rowTable.reserveRows(record.reserve_rows);
    if (record.create_rows) this.rowTable.createRows(record.create_rows);
    if (record.recover_messages) this.#checkRoutes(record.recover_messages);
    const changedRoots = [...grants, ...departures];
    if (record.session_record) this.#applySessionRecord(record.session_record, changedRoots);
    if (record.takeover) this.#applyTakeover(record.takeover, grants);
    if (record.change_map) this.observer.count("partition map change");
    if (record.wake) this.#checkGrantedSet(changedRoots, [...this.findGroup(record.wake.object)]);
    if (record.release_entries) this.crossings.checkRelease(record.release_entries);
    if (record.import_entries) this.crossings.applyImport(record.import_entries, grants);
    else for (const grant of grants) this.#applyGrant(grant);
    for (const departure of departures) this.crossings.applySeal(departure);
    for (const { object } of changedRoots) {
      this.#checkGroupOwner(this.objects.get(object));
      this.#placedObjects.push(this.objects.get(object));
    }
    for (const object of this.#placedObjects.splice(0)) this.crossings.checkMargin(object);
  }

  // Starts from the first checkpoint of each shard of a restored city, in which no session is open.
  loadRestoredShards(states) {
    this.definition = states[0].definition;
    this.#lastCounter = states[0].last_counter;
    for (const [shard, { last_session, last_counter, objects = [], messages = [], player_slots = [] }] of states.entries()) {
      this.shard = shard;
      Object.assign(this.#shardState, { lastSession: last_session, lastCounter: last_counter });
      this.#changePlayerSlots({ granted_slots: player_slots });
      for (const message of objects) {
        const object = this.insertObject(flattenObject(message));
        if (object.holder === "0") object.shard = shard;
      }
      for (const message of messages) this.loadMessage(message, shard);
    }
  }

  // Returns a copy of what a restore must keep; restore_checks.js compares two of them.
  captureState() {
    const shards = [...this.#shards].sort(([first], [second]) => first - second).map(([shard, { lastSession, lastCounter = 0 }]) => ({
      lastSession,
      lastCounter: shard === 0 ? this.#lastCounter : lastCounter,
    }));
    const playerSlots = [...this.#shards.get(0).playerSlots].sort();
    return structuredClone({ definition: this.definition, objects: this.objects, messages: this.messages, shards, playerSlots });
  }

  checkCheckpoint({ objects = [], messages = [], player_slots = [] }) {
    const { report, count } = this.observer;
    count("checkpoint");
    const ownObjects = [...this.objects.values()].filter(
      (object) => this.getRoot(object).shard === this.shard,
    );
    if (objects.length !== ownObjects.length) {
      report("P3", `a checkpoint has ${objects.length} objects, expected ${ownObjects.length}`);
    }
    for (const object of objects) {
      const fields = findDifferences(flattenObject(object), this.objects.get(object.id) ?? {});
      if (fields.length > 0)
        report("P3", `a checkpoint differs in ${fields} of object ${object.id}`);
    }
    const { playerSlots } = this.#shardState;
    if (player_slots.length !== playerSlots.size || player_slots.some(({ character, ticket }) => playerSlots.get(character) !== ticket))
      report("P3", "a checkpoint has other player slots than the replay");
    // The replay does not route messages, so it knows only that they are in some shard.
    const isComplete = this.isDistricted || messages.length === this.messages.size;
    if (!isComplete || messages.some(({ id }) => !this.messages.has(id))) {
      report("P3", "a checkpoint has other messages than the replay");
    }
  }

  // Checks what is still waiting at `endTime`, when the servers were stopped.
  finish(endTime) {
    this.wallTime = endTime;
    this.crossings.finish();
    for (const object of this.objects.values()) this.#checkMovementGap(object);
    for (const message of this.messages.values()) this.checkTransitTime(message);
  }

  // A forced recovery closes every session, and skips 1/64 of the unused ids.
  #skipLostIds() {
    const skipNumbers = (lastNumber, maxNumber) => lastNumber + Math.floor((maxNumber - lastNumber) / 64);
    this.#sessions.clear();
    this.#shardState.lastSession = skipNumbers(this.#shardState.lastSession, MAX_SESSION);
    if (this.shard === 0) this.#lastCounter = skipNumbers(this.#lastCounter, MAX_COUNTER);
  }

  #openSession({ node_name }) {
    const session = ++this.#shardState.lastSession;
    this.#sessions.set(session, 0);
    this.#shardState.nodeNames.set(session, node_name);
  }

  #checkRoutes({ messages = [], new_account }) {
    const isUndeliverable = (message) => message?.isReturned && !this.objects.has(message.target);
    if (new_account || !this.isDistricted || messages.some((id) => isUndeliverable(this.messages.get(id))))
      this.observer.report("P13", "a message is undeliverable, but the workload deletes no sender");
  }

  #createWorld({ definition, objects = [] }) {
    this.definition = definition;
    for (const message of objects) {
      const object = this.insertUnownedObject(message);
      if (object.layers !== 0) object.session = GENESIS_SESSION;
      this.#lastCounter = Math.max(this.#lastCounter, Number(object.id));
    }
  }

  // Returns the next of the ids that shard 0's log allocates.
  allocateId() {
    return `${++this.#lastCounter}`;
  }

  insertUnownedObject(message) {
    const object = this.insertObject(flattenObject(message));
    if (object.holder === "0") Object.assign(object, { shard: this.shard, epoch: 1 });
    return object;
  }

  #registerCharacter(claim) {
    const { new_character, spawn_points } = this.definition;
    const id = this.allocateId();
    const claimedPose = claim.key.startsWith("account:console:") ? claim.pose : undefined;
    const pose = claimedPose ?? spawn_points[Number(id) % spawn_points.length];
    const data = { ...new_character, unique_key: claim.key };
    for (const section of ["public_state", "controller_state"]) {
      const parts = [data[section], claim[section]].map((text = "") => Buffer.from(text, "base64"));
      data[section] = Buffer.concat(parts).toString("base64");
    }
    this.insertUnownedObject({ id, pose, data });
  }

  #changePlayerSlots({ released_characters = [], granted_slots = [] }) {
    const { playerSlots } = this.#shardState;
    for (const character of released_characters) playerSlots.delete(character);
    for (const { character, ticket } of granted_slots) playerSlots.set(character, ticket);
  }

  #redirectMessage({ message: id, message_target }) {
    const message = this.messages.get(id);
    if (message?.target !== USER_DIRECTORY_ID) this.observer.report("P14", `message ${id} does not wait for the user directory`);
    else message.target = message_target;
  }

  // The scripted world places only roots.
  #changeDefinition({ definition, new_objects = [] }) {
    if (this.shard === 0) this.definition = definition;
    for (const message of new_objects)
      this.insertUnownedObject({ ...message, id: this.allocateId() });
  }

  #checkGroupOwner({ id, shard, session, partition, links }) {
    for (const other of links.map((link) => this.objects.get(link))) {
      if (other.shard !== shard || other.session !== session || other.partition !== partition) {
        this.observer.report("P11", `the coupled objects ${id} and ${other.id} have two owners`);
      }
    }
  }

  #checkGrantedSet(grants, expectedIds) {
    if (
      grants
        .map(({ object }) => object)
        .sort()
        .join() !== expectedIds.sort().join()
    ) {
      this.observer.report("P12", "a record grants other objects than it releases");
    }
  }

  #applyGrant({ object: id, session = 0, partition = 0, epoch }) {
    const object = this.objects.get(id);
    if (!(Number(epoch) > object.epoch)) {
      this.observer.report("P5", `object ${id} goes from epoch ${object.epoch} to ${epoch}`);
    }
    if (object.shard !== this.shard)
      this.observer.report("P12", `another shard's object ${id} is granted`);
    object.epoch = Number(epoch);
    this.assignOwner(object, session, partition);
  }

  assignOwner(object, session, partition) {
    Object.assign(object, { session, partition });
    if (object.kind === Kind.KIND_DOOR) this.doorsWithPendingGrant.set(object, 0);
  }

  // A node has a grant once it has written the door, or has stepped further than it may without it.
  #confirmDoorGrants({ shard, partition }, isConfirmed) {
    for (const door of this.doorsWithPendingGrant.keys()) {
      if (door.shard === shard && door.partition === partition && isConfirmed(door))
        this.doorsWithPendingGrant.delete(door);
    }
  }

  #applyTakeover({ session, map }, grants) {
    this.observer.count("takeover");
    this.#sessions.delete(session);
    const owned = [...this.objects.values()].filter(
      (object) => object.shard === this.shard && object.session === session,
    );
    this.#checkGrantedSet(grants, map.partitions ? owned.map(({ id }) => id) : []);
  }

  #applySessionRecord({ session, sequence, batch, handoff }, changedRoots) {
    const lastSequence = this.#sessions.get(session);
    if (lastSequence === undefined) {
      this.observer.report("P4", `the closed session ${session} writes`);
    } else {
      if (Number(sequence) !== lastSequence + 1) {
        this.observer.report(
          "P2",
          `session ${session} has sequence ${sequence} after ${lastSequence}`,
        );
      }
      this.#sessions.set(session, Number(sequence));
    }
    if (batch) this.#applyBatch(session, batch);
    const groups = (handoff ? [handoff] : (batch.seals ?? [])).flatMap(({ groups }) => groups);
    const members = groups.flatMap((group) => group.members);
    for (const member of members) this.#checkFence(session, member);
    this.#checkGrantedSet(
      changedRoots,
      members.map(({ object }) => object),
    );
    for (const group of groups) {
      this.observer.count(group.members.length > 1 ? "group handoff" : "handoff");
    }
  }

  #checkFence(session, { object: id, epoch }) {
    const object = this.objects.get(id);
    if (
      object.shard !== this.shard ||
      object.session !== session ||
      object.epoch !== Number(epoch)
    ) {
      const grant = `session ${object.session} of shard ${object.shard} at epoch ${object.epoch}`;
      this.observer.report(
        "P4",
        `session ${session} writes ${id} at epoch ${epoch}, granted to ${grant}`,
      );
    }
    return object;
  }

  #applyBatch(session, { header, fences = [], transactions = [], slices = [], movement, motion_states = [] }) {
    if (movement) slices = this.#shardState.movementExpander.expandBatch(session, { header, movement });
    const batch = {
      shard: this.shard,
      session,
      nodeName: this.#shardState.nodeNames.get(session),
      partition: header.partition,
      tick: Number(header.tick),
      slot: Number(header.slot),
      fencedIds: new Set(fences.map((fence) => this.#checkFence(session, fence).id)),
      changedObjects: new Set(),
    };
    if (header.clock_rate_permille < 1000) this.observer.count("dilated step");
    if (!(header.clock_rate_permille >= 100))
      this.observer.report("P9", "a clock rate is below 10%");
    if (!header.type) this.observer.handleStep(batch, header.clock_rate_permille / 1000);
    for (const transaction of transactions) {
      const handleTransaction = () =>
        this.observer.handleTransaction(transaction, () => this.applyTransaction(batch, transaction));
      if (transaction.loans) this.loans.useLoans(batch, transaction.loans, handleTransaction);
      else handleTransaction();
      this.#confirmDoorGrants(batch, ({ id }) => transaction.operations?.some(({ update }) => update?.object === id));
    }
    if (!header.type) {
      const stepCounts = this.doorsWithPendingGrant;
      this.#confirmDoorGrants(batch, (door) => {
        stepCounts.set(door, stepCounts.get(door) + 1);
        return stepCounts.get(door) > MAX_UNCONFIRMED_STEP_COUNT;
      });
    }
    const movedMembers = new Set();
    for (const { rows } of slices) {
      for (const row of rows) {
        const object = this.#applyRow(session, row);
        if (object.links.length > 0) movedMembers.add(object);
        if (batch.changedObjects.has(object)) continue;
        this.#advanceTick(object, batch.tick);
        this.observer.handleChange(object, false);
      }
    }
    this.#applyMotionStates(session, motion_states);
    for (const object of movedMembers) this.#checkGroupMovement(object, movedMembers);
    for (const object of batch.changedObjects) {
      this.#advanceTick(object, batch.tick);
      this.#checkGroupOwner(object);
      if (isNpc(object)) this.#trackRoute(object);
      if (object.holder === "0") this.observer.handleChange(object, true);
    }
  }

  #applyMotionStates(session, values) {
    let id = 0n;
    for (let index = 0; index < values.length; index += 4) {
      const [difference, epoch, counters, offset] = values.slice(index, index + 4);
      id = BigInt.asUintN(64, id + BigInt(difference));
      this.#checkFence(session, { object: String(id), epoch }).motion_state = { counters, offset };
    }
  }

  #advanceTick(object, tick) {
    if (object.tick >= tick) {
      this.observer.report("P7", `object ${object.id} goes from tick ${object.tick} to ${tick}`);
    }
    object.tick = tick;
    this.#placedObjects.push(object);
  }

  #checkGroupMovement(object, movedMembers) {
    for (const other of object.links.map((link) => this.objects.get(link))) {
      const { vx, vy, vz } = movedMembers.has(other) ? other : { vx: 0, vy: 0, vz: 0 };
      if (object.vx !== vx || object.vy !== vy || object.vz !== vz) {
        this.observer.report("P11", `the coupled objects ${object.id} and ${other.id} move apart`);
      }
    }
  }

  #applyRow(session, row) {
    const object = this.#checkFence(session, row);
    if (row.velocity_change) {
      object.vx += row.velocity_change.x;
      object.vy += row.velocity_change.y;
      object.vz += row.velocity_change.z;
      this.#checkSpeed(object);
    }
    object.x += object.vx;
    object.y += object.vy;
    object.z += object.vz;
    object.heading = row.heading ?? object.heading;
    if (row.posture) object.posture = formatPosture(row.posture);
    object.last_move_sequence += Number(row.move_sequence_increase ?? 0);
    if (isNpc(object)) {
      this.#checkMovementGap(object);
      object.movementTime = this.wallTime;
    }
    return object;
  }

  // On a level, bodies jump and fall, and a pose report may be ahead of the speed limit.
  #checkSpeed({ id, kind, links, instance, vx, vy, vz, server_state, motion_state }) {
    if (this.definition.levels?.some((level) => (level.instance ?? 0) === instance)) return;
    const speed = ((Math.hypot(vx, vy, vz) - 1) * STEPS_PER_SECOND) / QUANTA_PER_METER;
    const isWalking = kind === Kind.KIND_PLAYER_CHARACTER && links.length === 0;
    const hasMomentum = isWalking && BigInt.asUintN(MOMENTUM_STEP_COUNT_WIDTH, BigInt(motion_state.counters ?? 0) >> BigInt(MOMENTUM_STEP_COUNT_SHIFT)) > 0n;
    const momentum = hasMomentum && decodeMessage("ServerState", server_state).momentum_mm_per_s;
    if (vz > 0 && kind === Kind.KIND_PLAYER_CHARACTER && !this.definition.flight_ceiling_m)
      this.observer.report("P3", `character ${id} flies`);
    if (speed > (isWalking ? Math.max(8, (momentum || 0) / 1000) : 60)) {
      this.observer.report("P3", `object ${id} moves at ${speed} m/s`);
    }
  }

  // An NPC stops only at the last waypoint of a route without a wander area, until it gets another.
  #trackRoute(npc) {
    const { waypoints = [], wander_radius, is_wandering_city } = decodeMessage("ServerState", npc.server_state).route ?? {};
    if (waypoints.length > 0 || wander_radius || is_wandering_city) {
      if (npc.hasArrived) npc.movementTime = this.wallTime;
      Object.assign(npc, { hasArrived: false, routeEnd: waypoints.at(-1) });
    } else if (npc.routeEnd) {
      const { x = 0, y = 0, z = 0 } = npc.routeEnd;
      this.#checkMovementGap(npc);
      npc.hasArrived = Math.hypot(x - npc.x, y - npc.y, z - npc.z) <= QUANTA_PER_METER / 100;
    }
  }

  #checkMovementGap({ id, movementTime, hasArrived }) {
    if (hasArrived || !(this.wallTime - movementTime > MAX_USUAL_STEP_INTERVAL_MS)) return;
    this.observer.checkDelay(
      "P10",
      () => `the next step of NPC ${id}`,
      movementTime,
      this.wallTime,
      () => this.observer.listShards(id, movementTime, this.wallTime),
    );
  }
}
