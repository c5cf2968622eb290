// Replays the ids and balances of dumped logs, from record.proto alone. Sums don't depend on the order of the shards.
import assert from "node:assert/strict";
import { requireCommand } from "./index.js";

// Returns the dump of each shard, from the replica with the longest log.
export function dumpShards(directory, shardCount) {
  const dumpReplica = async (index) =>
    (await requireCommand("dump", `${directory}/data/replica-${index}`, "--format", "jsonl")).split("\n").map((line) => JSON.parse(line));
  return Promise.all(Array.from({ length: shardCount }, async (_, shard) => {
    const dumps = await Promise.all([0, 1, 2].map((index) => dumpReplica(3 * shard + index)));
    return dumps.sort((first, second) => second.at(-1).index - first.at(-1).index)[0];
  }));
}

// It supports no placement, and no returned message but a loan.
export class Ledger {
  reusedIds = [];
  #createdIds = new Set();
  #deletedIds = new Set();
  #balances = new Map();
  #messages = new Map();
  #consumedIds = [];
  #redirectedTargets = new Map();

  // Applies one shard's entries up to `lastIndex`.
  replayLog(entries, lastIndex) {
    let { definition, last_counter: lastCounter = 0 } = entries[0].checkpoint ?? {};
    for (const { index, record, verdict } of entries) {
      if (Number(index) > lastIndex || verdict !== "VERDICT_ACCEPTED") continue;
      definition = (record.create_world ?? record.change_definition)?.definition ?? definition;
      if (record.claim_key) this.#createObject({ id: String(++lastCounter), data: definition.new_character });
      if (record.change_user?.message) this.#redirectedTargets.set(record.change_user.message, record.change_user.message_target);
      for (const { operations = [] } of record.session_record?.batch?.transactions ?? []) {
        for (const operation of operations) this.#applyOperation(operation);
      }
    }
  }

  // Returns the balance of each existing object, by id.
  listBalances() {
    const balances = new Map(this.#balances);
    for (const id of this.#consumedIds) {
      const { target: firstTarget, amount = 0 } = this.#messages.get(id);
      const target = this.#redirectedTargets.get(id) ?? firstTarget;
      balances.set(target, balances.get(target) + Number(amount));
    }
    return Object.fromEntries([...balances].filter(([id]) => !this.#deletedIds.has(id)));
  }

  listPendingMessageIds() {
    const consumedIds = new Set(this.#consumedIds);
    return [...this.#messages.keys()].filter((id) => !consumedIds.has(id)).sort();
  }

  #claimId(id) {
    if (this.#createdIds.has(id)) this.reusedIds.push(id);
    this.#createdIds.add(id);
  }

  #createObject({ id, data }) {
    this.#claimId(id);
    this.#addBalance(id, data.balance);
  }

  #addBalance(id, amount = 0, sign = 1) {
    this.#balances.set(id, (this.#balances.get(id) ?? 0) + sign * Number(amount));
  }

  #applyOperation({ create, delete_object: deletion, mint, transfer, send_message: message, lend, consume_message: consumption }) {
    if (create) this.#createObject(create.object);
    if (deletion) this.#deletedIds.add(deletion.object);
    if (mint) this.#addBalance(mint.object, mint.balance);
    if (transfer) {
      this.#addBalance(transfer.source, transfer.balance, -1);
      this.#addBalance(transfer.destination, transfer.balance);
    }
    if (message) this.#addBalance(message.sender, message.amount, -1);
    if (message ?? lend) {
      const { id } = message ?? lend;
      this.#claimId(id);
      this.#messages.set(id, message ?? { target: lend.root });
    }
    if (consumption && !consumption.is_refused) this.#consumedIds.push(consumption.id);
    assert.ok(!consumption?.is_refused || !this.#messages.get(consumption.id)?.sender, "a payment was refused");
  }
}
