// Loans, as docs/internals/districts.md specifies them. A loan has copies of a group's roots, and takes their
// contents out of the table of objects.
import { findDifferences, flattenObject } from "./object_state.js";
import { decodeMessage } from "./schema.js";

export const LENT_FIELDS = [
  ...["unique_key", "links", "quantity", "balance"],
  ...["public_state", "controller_state", "server_state"],
];

function getPosition({ x, y, z }) {
  return { x, y, z };
}

// The position can't show a teleport to the lent location, so the borrower counts those.
function readTeleportCount({ server_state }) {
  return decodeMessage("ServerState", server_state).loan_teleport_count ?? 0;
}

export class Loans {
  // By lent root: the items that it held directly, which its client keeps seeing.
  lentItems = new Map();

  constructor(table) {
    this.table = table;
  }

  lendGroup(batch, { id, root, borrower }) {
    const { table } = this;
    const roots = [...table.findGroup(root)].map((member) => table.changeObject(batch, member));
    for (const { id } of roots) this.lentItems.set(id, table.getHoldings(id).items);
    const copyRoots = () => roots.map((member) => ({ ...member }));
    const items = this.#takeContents(roots);
    for (const item of items) batch.changedObjects.add(item);
    const loan = { lentRoots: copyRoots(), roots: copyRoots(), items };
    const shards = [batch.shard];
    for (const member of roots) Object.assign(member, { borrower, loanShards: shards });
    table.usedIds.add(id);
    table.messages.set(id, { id, sender: root, target: borrower, loan, shards, time: table.wallTime });
    table.observer.count(roots.length > 1 ? "group loan" : "loan");
  }

  // Returns the replay's form of a checkpoint's Loan, whose message has `items`.
  loadLoan({ lent_roots, roots = [] }, items) {
    return { lentRoots: lent_roots.map(flattenObject), roots: roots.map(flattenObject), items: items.map(flattenObject) };
  }

  // Calls `applyTransaction` while the copies of the loans replace the lent roots.
  useLoans(batch, messageIds, applyTransaction) {
    const { table } = this;
    const loans = messageIds.map((id) => {
      const { loan, target, isReturned } = table.messages.get(id);
      if (isReturned) table.observer.report("P14", `loan ${id} is used after its return`);
      table.touchObject(batch, target);
      return loan;
    });
    const copies = loans.flatMap(({ roots }) => roots);
    const lentRoots = copies.map(({ id }) => table.objects.get(id));
    const { fencedIds } = batch;
    batch.fencedIds = new Set([...fencedIds, ...copies.map(({ id }) => id)]);
    for (const copy of copies) table.objects.set(copy.id, copy);
    for (const { items } of loans) this.#putContents(items);

    applyTransaction();

    for (const loan of loans) {
      loan.roots = loan.roots.filter(({ id }) => table.objects.has(id));
      loan.items = this.#takeContents(loan.roots);
      for (const item of loan.items) batch.changedObjects.delete(item);
    }
    for (const copy of copies) batch.changedObjects.delete(copy);
    for (const root of lentRoots) table.objects.set(root.id, root);
    batch.fencedIds = fencedIds;
  }

  // A loan does not follow its borrower: the shard that has imported it returns it.
  importLoan(id) {
    const { messages, objects, shard } = this.table;
    const message = messages.get(id);
    if (!message || message.isReturned) return;
    message.importShard = shard;
    message.shards.push(shard);
    if (objects.get(message.target)?.shard !== shard) this.#returnLoan(message);
  }

  returnLoansOfSealedRoot(id) {
    for (const message of this.table.messages.values()) {
      if (message.target === id && !message.isReturned && message.importShard === this.table.shard)
        this.#returnLoan(message);
    }
  }

  #returnLoan(message) {
    const { messages, wallTime } = this.table;
    messages.set(message.id, { ...message, target: message.sender, isReturned: true, time: wallTime });
  }

  consumeLoan(batch, message, isRefused) {
    const { table } = this;
    const { id, loan, target, isReturned = false } = message;
    table.touchObject(batch, target);
    if (isRefused === isReturned)
      table.observer.report("P13", `loan ${id} is kept by its borrower, or refused by its lender`);
    if (isRefused) {
      this.#returnLoan(message);
      return;
    }
    for (const lentRoot of loan.lentRoots) {
      const root = table.touchObject(batch, lentRoot.id);
      const copy = loan.roots.find((other) => other.id === root.id);
      root.borrower = "0";
      this.lentItems.delete(root.id);
      if (copy) for (const field of LENT_FIELDS) root[field] = copy[field];
      else table.objects.delete(root.id);
    }
    this.#putContents(loan.items);
    for (const item of loan.items) table.changeObject(batch, item.id);
  }

  // Returns, by root, where the borrower has put the roots that `operations` restore.
  listTeleports(operations) {
    const teleports = new Map();
    for (const { consume_message } of operations) {
      const { loan, isReturned } = this.table.messages.get(consume_message?.id) ?? {};
      if (!loan || !isReturned) continue;
      for (const copy of loan.roots) {
        const lentRoot = loan.lentRoots.find(({ id }) => id === copy.id);
        const hasMoved = findDifferences(getPosition(copy), lentRoot).length > 0;
        if (hasMoved || readTeleportCount(copy) !== readTeleportCount(lentRoot))
          teleports.set(copy.id, getPosition(copy));
      }
    }
    return teleports;
  }

  // Removes and returns the contents of `holders`, holders first.
  #takeContents(holders) {
    const { table } = this;
    return holders.flatMap(({ id }) => {
      const items = [...table.getContents(id)].map((item) => table.objects.get(item));
      table.getContents(id).clear();
      for (const item of items) table.objects.delete(item.id);
      return [...items, ...this.#takeContents(items)];
    });
  }

  #putContents(items) {
    for (const item of items) {
      this.table.objects.set(item.id, item);
      this.table.getContents(item.holder).add(item.id);
    }
  }
}
