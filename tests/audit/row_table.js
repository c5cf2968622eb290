// The rows of `nimbara import`, as ReserveRows and CreateRows of record.proto specify them.
export class RowTable {
  rows = new Map(); // { id, isCreated }, by row key. An item's row has no id. A restore keeps them.

  constructor(replay) {
    this.replay = replay;
  }

  reserveRows({ row_keys = [] }) {
    for (const key of row_keys) {
      if (this.rows.has(key)) this.replay.observer.report("P14", `row ${key} is reserved twice`);
      this.rows.set(key, { id: this.replay.allocateId(), isCreated: false });
    }
  }

  createRows({ rows = [] }) {
    for (const { row_key, objects, item_row_keys = [] } of rows) {
      const ids = objects.map(({ id }) => id ?? this.replay.allocateId());
      if (this.rows.get(row_key)?.id !== ids[0]) this.replay.observer.report("P14", `row ${row_key} has the unreserved id ${ids[0]}`);
      for (const key of [row_key, ...item_row_keys]) {
        if (this.rows.get(key)?.isCreated) this.replay.observer.report("P14", `row ${key} is created twice`);
        this.rows.set(key, { ...this.rows.get(key), isCreated: true });
      }
      objects.forEach((object, index) => this.replay.insertUnownedObject({ ...object, id: ids[index], holder: ids[object.holder - 1] }));
      this.replay.observer.count("imported row");
    }
  }
}
