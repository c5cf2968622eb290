// The objects and messages of the whole city, and the operations of a transaction on them.
import { Loans } from "./loans.js";
import { compareIds, flattenObject, formatMotionState, formatResult, getAssetName } from "./object_state.js";
import { ResultCode, decodeMessage, decodeValue } from "./schema.js";
import { getOrInsert } from "./support.js";

export class ObjectTable {
  objects = new Map();
  messages = new Map();
  wallTime = 0;
  usedIds = new Set();
  loans = new Loans(this);
  #contents = new Map();
  // The changes of the current transaction, each { holder, asset, amount }. A message counts as delivered.
  #changes = [];

  constructor(observer) {
    this.observer = observer;
  }

  getContents(id) {
    return getOrInsert(this.#contents, id, () => new Set());
  }

  getRoot(object) {
    return object.holder === "0" ? object : this.getRoot(this.objects.get(object.holder));
  }

  findGroup(id) {
    const group = new Set([id]);
    for (const member of group) for (const link of this.objects.get(member).links) group.add(link);
    return group;
  }

  // The state that only the object's controller, or a client that inspects it, may get.
  getHoldings(id) {
    const { balance, controller_state, last_action_sequence, login_epoch, login_nonce, results } =
      this.objects.get(id);
    const items = this.loans.lentItems.get(id) ?? [...this.getContents(id)].map((item) => ({ ...this.objects.get(item) }));
    return {
      balance,
      controller_state,
      last_action_sequence,
      login_epoch,
      login_nonce,
      results,
      items,
    };
  }

  insertObject(object) {
    if (this.usedIds.has(object.id)) this.observer.report("P14", `id ${object.id} is reused`);
    this.usedIds.add(object.id);
    this.objects.set(object.id, object);
    if (object.holder !== "0") this.getContents(object.holder).add(object.id);
    return object;
  }

  // Adds a Message of a checkpoint of `shard`.
  loadMessage({ id, sender, target, amount = 0, items = [], payload, is_returned, loan }, shard) {
    const message = { id, sender, target, isReturned: is_returned, shards: [shard], time: this.wallTime };
    this.usedIds.add(id);
    if (loan) {
      this.messages.set(id, { ...message, loan: this.loans.loadLoan(loan, items) });
      return;
    }
    const { script } = decodeMessage("MessagePayload", payload);
    this.messages.set(id, { ...message, amount: Number(amount), heldItems: items.map(flattenObject), script });
  }

  // Returns the changes of cash and items.
  applyTransaction(batch, { operations = [], events = [] }) {
    this.#changes = [];
    const isErasure = ({ name, payload }) => name === "staff_outcome" && decodeValue(payload).command === "erase";
    if (operations.some(({ release_key }) => release_key) && !events.some(isErasure))
      this.observer.report("P13", "a transaction other than an erasure releases a key");
    for (const operation of operations) this.#applyOperation(batch, operation);
    return this.#changes;
  }

  // `shards` are those from which the message was sent or returned.
  checkTransitTime({ id, time, target, shards }) {
    const { observer, wallTime } = this;
    const listShards = () => [...shards, ...observer.listStateShards(target, time, wallTime)];
    observer.checkDelay("P13", () => `the delivery of message ${id}`, time, wallTime, listShards);
  }

  #addChange(holder, asset, amount) {
    this.#changes.push({ holder, asset, amount });
  }

  // Adds signed amounts to `object`, whose units belong to its holder.
  #addAmounts(object, balance, quantity) {
    this.#addBalance(object, balance);
    object.quantity += quantity;
    if (object.quantity < 0)
      this.observer.report("P14", `stack ${object.id} has a negative quantity`);
    this.#addChange(object.id, "cash", balance);
    this.#addChange(object.holder, getAssetName(object), quantity);
  }

  #addItemChanges(item, source, destination) {
    this.#addChange(source, getAssetName(item), -item.quantity);
    this.#addChange(destination, getAssetName(item), item.quantity);
  }

  // Like touchObject, for a change that a loan forbids.
  changeObject(batch, id) {
    const object = this.touchObject(batch, id);
    if (object.borrower !== "0") this.observer.report("P4", `the lent object ${id} is changed`);
    return object;
  }

  // Returns the object `id`, whose root holder the batch must fence.
  touchObject(batch, id) {
    const object = this.objects.get(id);
    const root = this.getRoot(object);
    if (!batch.fencedIds.has(root.id)) this.observer.report("P4", `a write of ${id} has no fence`);
    batch.changedObjects.add(object).add(root);
    return object;
  }

  #addBalance(object, amount) {
    object.balance += amount;
    if (object.balance < 0) this.observer.report("P14", `object ${object.id} overspends`);
  }

  #removeItem(batch, id, source) {
    this.changeObject(batch, source);
    const item = this.changeObject(batch, id);
    if (item.holder !== source) this.observer.report("P14", `${source} doesn't hold item ${id}`);
    this.getContents(item.holder).delete(id);
    return item;
  }

  #addItem(batch, item, destination) {
    this.objects.set(item.id, Object.assign(item, { holder: destination }));
    this.getContents(destination).add(item.id);
    this.changeObject(batch, destination);
    this.changeObject(batch, item.id);
  }

  #applyOperation(batch, operation) {
    const [[type, fields]] = Object.entries(operation);
    const change = (id) => this.changeObject(batch, id);
    switch (type) {
      case "create": {
        const object = this.insertObject(flattenObject(fields.object));
        if (object.holder === "0") {
          Object.assign(object, {
            shard: batch.shard,
            session: batch.session,
            partition: batch.partition,
            epoch: 1,
          });
          batch.fencedIds.add(object.id);
        } else {
          change(object.holder);
        }
        change(object.id);
        this.#addChange(object.id, "cash", object.balance);
        this.#addChange(object.holder, getAssetName(object), object.quantity);
        break;
      }
      case "delete_object": {
        const object = change(fields.object);
        this.#addAmounts(object, -object.balance, -object.quantity);
        this.getContents(object.holder).delete(object.id);
        this.objects.delete(object.id);
        break;
      }
      case "update": {
        const { object, pose, ...sections } = fields;
        if (!pose && Object.keys(sections).join() === "server_state") {
          Object.assign(this.touchObject(batch, object), sections);
          break;
        }
        delete sections.state_version;
        sections.motion_state &&= formatMotionState(sections.motion_state);
        if (pose || sections.layers) change(object).jumpSlot = batch.slot;
        Object.assign(change(object), sections);
        if (!pose) break;
        const { instance, x, y, z, vx, vy, vz, heading } = flattenObject({ pose });
        Object.assign(change(object), { instance, x, y, z, vx, vy, vz, heading });
        break;
      }
      case "transfer": {
        const [balance, quantity] = [Number(fields.balance ?? 0), Number(fields.quantity ?? 0)];
        this.#addAmounts(change(fields.source), -balance, -quantity);
        this.#addAmounts(change(fields.destination), balance, quantity);
        break;
      }
      case "move_item": {
        const item = this.#removeItem(batch, fields.item, fields.source);
        this.#addItem(batch, item, fields.destination);
        this.#addItemChanges(item, fields.source, fields.destination);
        break;
      }
      case "link":
      case "unlink":
        for (const [id, other] of [
          [fields.first, fields.second],
          [fields.second, fields.first],
        ]) {
          const links = change(id).links.filter((link) => link !== other);
          if (type === "link") links.push(other);
          change(id).links = links.sort(compareIds);
        }
        break;
      case "send_message":
        this.#sendMessage(batch, fields);
        break;
      case "lend":
        this.loans.lendGroup(batch, fields);
        break;
      case "consume_message":
        this.#consumeMessage(batch, fields);
        break;
      case "change_login": {
        // A lent character can log in, but not out.
        const character = fields.nonce ? this.touchObject(batch, fields.character) : change(fields.character);
        const ticket = Number(fields.ticket ?? 0);
        if (fields.nonce && character.login_nonce === "0" && ticket > 0 && ticket <= character.ticket)
          this.observer.report("P14", `character ${character.id} logs in with the spent ticket ${ticket}`);
        character.ticket = Math.max(character.ticket, ticket);
        character.login_epoch++;
        character.login_nonce = fields.nonce ?? "0";
        break;
      }
      case "record_result":
        this.#recordResult(
          fields.result.code === ResultCode.RESULT_UNAVAILABLE ? this.touchObject(batch, fields.character) : change(fields.character),
          fields,
        );
        break;
      case "release_key":
        change(fields.object).unique_key = "";
        break;
      default:
        this.observer.report("P13", `no action of the workload permits the operation ${type}`);
    }
  }

  #sendMessage(batch, { id, sender, target, amount = 0, items = [], payload }) {
    this.#addAmounts(this.changeObject(batch, sender), -Number(amount), 0);
    this.#addChange(target, "cash", Number(amount));
    const heldItems = items.map((item) => this.#removeItem(batch, item, sender));
    for (const item of items) this.objects.delete(item);
    for (const item of heldItems) this.#addItemChanges(item, sender, target);
    const { script } = decodeMessage("MessagePayload", payload);
    this.usedIds.add(id);
    this.messages.set(id, {
      id,
      sender,
      target,
      amount: Number(amount),
      heldItems,
      script,
      shards: [batch.shard],
      time: this.wallTime,
    });
  }

  #consumeMessage(batch, { id, is_refused }) {
    const message = this.messages.get(id);
    if (!this.messages.delete(id)) {
      this.observer.report("P14", `message ${id} is consumed, but is not in transit`);
      return;
    }
    this.checkTransitTime(message);
    if (message.loan) {
      this.loans.consumeLoan(batch, message, is_refused ?? false);
      return;
    }
    const target = this.changeObject(batch, message.target);
    if (is_refused) {
      if (!message.script || message.isReturned)
        this.observer.report("P13", `message ${id} is refused below every limit`);
      this.messages.set(id, {
        ...message,
        target: message.sender,
        isReturned: true,
        shards: [batch.shard],
        time: this.wallTime,
      });
      return;
    }
    this.#addBalance(target, message.amount);
    for (const item of message.heldItems) this.#addItem(batch, item, message.target);
  }

  #recordResult(character, fields) {
    const result = formatResult(fields.result);
    if (result.sequence !== character.last_action_sequence + 1) {
      const previous = character.last_action_sequence;
      this.observer.report(
        "P14",
        `${character.id} has action ${result.sequence} after ${previous}`,
      );
    }
    character.last_action_sequence = result.sequence;
    character.results = character.results
      .filter(({ sequence }) => sequence > Number(fields.acknowledged_sequence ?? 0))
      .concat(result);
  }
}
