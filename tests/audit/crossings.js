// Seals, imports and releases, as docs/internals/districts.md specifies them.
import { findDifferences, flattenObject } from "./object_state.js";
import { QUANTA_PER_METER } from "./schema.js";

// The `shard` of a root between its seal and its import.
export const IN_TRANSIT = -1;
const GENESIS_SESSION = 1;
const DISTRICT_MARGIN = 256 * QUANTA_PER_METER;
// A visiting group stays for 10 slots.
const VISIT_DURATION_MS = 500;

export class Crossings {
  #seals = new Map(); // By root in transit.
  #importTimes = new Map();
  #sealedEpochs = new Map(); // Of the latest seal, by root. A repeated import may follow the deletion of its root.

  constructor(replay) {
    this.replay = replay;
  }

  // Whether the replay has the seals of an import, the imports of a release, or an observed record.
  areCausesApplied({ import_entries: entries, release_entries: release, observe_shard: observation }) {
    if (observation) return this.replay.fences.hasObservedRecord(observation);
    const { messages, usedIds } = this.replay;
    const isSealed = ({ objects: [root] }) => this.#sealedEpochs.get(root.id) >= Number(root.epoch);
    const isSent = ({ message }) =>
      !message ||
      (usedIds.has(message.id) &&
        (!message.is_returned || !messages.has(message.id) || messages.get(message.id).isReturned));
    const isImported = ({ object, epoch }) => this.#seals.get(object)?.epoch !== Number(epoch);
    return (
      (entries?.groups ?? []).every(isSealed) &&
      (entries?.messages ?? []).every(isSent) &&
      (release?.groups ?? []).every(isImported)
    );
  }

  // Whether `actor` or the object `targetId` has just come from another shard.
  hasJustArrived(actor, targetId) {
    const isRecent = (id) => this.replay.wallTime - this.#importTimes.get(id) < VISIT_DURATION_MS;
    return isRecent(actor.id) || isRecent(targetId);
  }

  // A visible root is near the district of the shard that has it, or that it is sealed for.
  checkMargin({ id, shard, layers, x, y }) {
    if (!layers || !this.replay.isDistricted) return;
    const district = this.replay.definition.districts[this.#seals.get(id)?.destination ?? shard];
    const { min_x = 0, min_y = 0, max_x = 0, max_y = 0 } = district.area;
    if (Math.max(min_x - x, x - max_x, min_y - y, y - max_y) > DISTRICT_MARGIN)
      this.replay.observer.report("P23", `object ${id} is over 256 m from its shard's district`);
  }

  applySeal({ object: id, epoch, destination_shard = 0 }) {
    const { objects, observer, shard, wallTime } = this.replay;
    const object = objects.get(id);
    if (object.shard !== shard) observer.report("P12", `another shard's object ${id} is sealed`);
    if (!(Number(epoch) > object.epoch))
      observer.report("P5", `object ${id} is sealed at epoch ${epoch} after ${object.epoch}`);
    Object.assign(object, { shard: IN_TRANSIT, session: 0, partition: 0, epoch: Number(epoch) });
    this.#sealedEpochs.set(id, object.epoch);
    object.destinationShard = destination_shard;
    this.#seals.set(id, {
      id,
      epoch: object.epoch,
      source: shard,
      destination: destination_shard,
      time: wallTime,
    });
    this.replay.loans.returnLoansOfSealedRoot(id);
    observer.handleChange(object, false);
  }

  applyImport(entries, grants) {
    const { observer } = this.replay;
    if (!this.areCausesApplied({ import_entries: entries })) {
      observer.report("P14", "an import has a group or a message that no shard has sent");
    }
    const importedRoots = new Set(
      (entries.groups ?? []).flatMap((group) => this.#importGroup(group)),
    );
    for (const { object: id, session = 0, partition = 0, epoch } of grants) {
      const object = this.replay.objects.get(id);
      if (!importedRoots.has(object) || object.epoch !== Number(epoch)) {
        observer.report("P14", `an import grants ${id} at epoch ${epoch} without a seal`);
      }
      this.replay.assignOwner(object, session, partition);
    }
    for (const object of importedRoots) observer.handleChange(object, true);
    for (const { message } of entries.messages ?? []) {
      if (message?.loan && !message.is_returned) this.replay.loans.importLoan(message.id);
    }
    if (entries.messages) observer.count("forwarded message");
  }

  checkRelease(release) {
    if (!this.areCausesApplied({ release_entries: release })) {
      this.replay.observer.report("P13", "a group is released before its import");
    }
  }

  finish() {
    for (const seal of this.#seals.values()) this.#checkTransitTime(seal);
  }

  // Returns the roots of a group that is new, and none of a repeated one.
  #importGroup({ objects: messages }) {
    const { replay } = this;
    const { report, count } = replay.observer;
    if (this.#seals.get(messages[0].id)?.epoch !== Number(messages[0].epoch)) {
      count(replay.objects.has(messages[0].id) ? "repeated import" : "repeated import of a deleted root");
      return [];
    }
    const roots = messages.filter(({ holder }) => !holder).map(({ id }) => replay.objects.get(id));
    const countObjects = (id) =>
      [...replay.getContents(id)].reduce((sum, item) => sum + countObjects(item), 1);
    if (messages.length !== roots.reduce((sum, { id }) => sum + countObjects(id), 0)) {
      report("P13", `the import of ${roots[0].id} has other contents than its seal`);
    }
    for (const message of messages) {
      const fields = findDifferences(flattenObject(message), replay.objects.get(message.id) ?? {});
      if (fields.length > 0) report("P13", `an import changes ${fields} of object ${message.id}`);
    }
    for (const root of roots) {
      const seal = this.#seals.get(root.id);
      if (seal?.destination !== replay.shard)
        report("P12", `object ${root.id} is imported by another shard than its destination`);
      if (seal) this.#checkTransitTime(seal);
      this.#seals.delete(root.id);
      this.#importTimes.set(root.id, replay.wallTime);
      Object.assign(root, { shard: replay.shard, session: GENESIS_SESSION });
    }
    count(roots.length > 1 ? "group crossing" : "crossing");
    return roots;
  }

  #checkTransitTime({ id, time, source, destination }) {
    const { observer, wallTime } = this.replay;
    observer.checkDelay("P12", () => `the crossing of object ${id}`, time, wallTime, () => [source, destination]);
  }
}
