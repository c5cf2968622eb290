// Corruptions for the checks of the scripted world and of districts, as in core_corruptions.js.
import {
  findScenarioSession,
  findTransaction,
  findUpdate,
  incrementField,
  listFrames,
  listSessionRecords,
} from "./core_corruptions.js";
import { parseAction } from "./game_rules.js";
import { SCENARIO_ACCOUNTS } from "./scenario.js";
import { Kind, decodeMessage, decodeValue, encodeMessage } from "./schema.js";

function listTransactions(evidence) {
  return listSessionRecords(evidence).flatMap(({ batch }) => batch?.transactions ?? []);
}

// With `account`, returns only a transaction of that account's character.
function findByEvent(evidence, name, account) {
  const character = account && findScenarioSession(evidence, account).character;
  return listTransactions(evidence).find(
    ({ actor, events }) =>
      (!account || actor === character) && events?.some((event) => event.name === name),
  );
}

function findEventFrame(evidence) {
  return listFrames(evidence).find(({ frame }) => frame.events).frame;
}

function setPayloadField(event, name, value) {
  const payload = decodeMessage("Value", event.payload);
  payload.table.fields.find((field) => field.name === name).value = value;
  event.payload = encodeMessage("Value", payload).toString("base64");
}

function findHistoryEntry({ histories }) {
  for (const [character, { entries }] of Object.entries(histories)) {
    const index = entries.findIndex(
      ({ name, actor }) => name === "transfer.cash" && actor?.id === character,
    );
    if (index >= 0) return { entries, index };
  }
  throw new Error("no history has a transfer.cash entry");
}

// Returns a log and the position in it of an import that grants a group with contents.
function findImport({ logs }) {
  // A group may be a repeat, which the log skips.
  const findGroup = ({ record, grants = [] }) =>
    record?.import_entries?.groups?.find(
      ({ objects }) =>
        grants.some(({ object }) => object === objects[0].id) &&
        objects.some(({ holder }) => holder),
    );
  for (const log of logs) {
    const index = log.findLastIndex(findGroup);
    if (index >= 0) return { log, index, objects: findGroup(log[index]).objects };
  }
  throw new Error("no log has the import of a group with contents");
}

// Returns the state of the scenario's door at its creation, and the update that opens it.
function findScenarioDoor(evidence) {
  const { character } = findScenarioSession(evidence);
  const transactions = listTransactions(evidence);
  const toggle = transactions.find(({ actor, action }) => actor === character && action === "toggle_door");
  const { update } = toggle.operations.find(({ update }) => update?.public_state);
  const { create } = transactions
    .flatMap(({ operations }) => operations ?? [])
    .find(({ create }) => create?.object.id === update.object);
  return { creation: create.object.data, update };
}

// Adds an outage that lasts for the whole run, but that nothing depends on.
function stopUnusedShard({ faults }) {
  faults.push({ exceedsSingleFailure: true, shard: 99, startTime: 0, endTime: Infinity });
}

export const SCRIPTED_CORRUPTIONS = [
  [
    "create a unit in a split",
    "P13",
    (evidence) => {
      const { operations } = findTransaction(evidence, "split_stack").transaction;
      incrementField(operations.find(({ create }) => create).create.object.data, "quantity");
    },
    /^split_stack/,
  ],
  [
    "change a quantity in a client's inventory",
    "P13",
    (evidence) => {
      listFrames(evidence).find(({ frame }) => frame.private_change?.inventory?.upserts).frame
        .private_change.inventory.upserts[0].quantity++;
    },
    /unsaved inventory/,
  ],
  [
    "remove the cash side of a scripted trade",
    "P13",
    (evidence) => {
      const transaction = findByEvent(evidence, "barter");
      transaction.operations = transaction.operations.filter(({ transfer }) => !transfer?.balance);
    },
    /^script:barter/,
  ],
  [
    "keep the event of a failed handler",
    "P3",
    (evidence) =>
      findByEvent(evidence, "script_error").events.push(findByEvent(evidence, "tip").events[0]),
    /has effects/,
  ],
  [
    "return a stale balance of the shared account",
    "scripts",
    (evidence) => {
      const { operations } = findByEvent(evidence, "deposit");
      operations.find((operation) => operation.record_result).record_result.result.detail = "";
    },
    /returns the balance/,
  ],
  [
    "lose an update of a field",
    "scripts",
    (evidence) => {
      const [event] = findByEvent(evidence, "mail", SCENARIO_ACCOUNTS[0]).events;
      setPayloadField(event, "count", { integer: 1 });
    },
    /run count/,
  ],
  [
    "fire a timer twice",
    "scripts",
    (evidence) => {
      const { events } = findByEvent(evidence, "timer_fired");
      events.push(events[0]);
    },
    /not pending/,
  ],
  [
    "lose a timer",
    "scripts",
    (evidence) => delete findByEvent(evidence, "timer_fired").events,
    /is lost/,
  ],
  [
    "deliver a message without its handler",
    "scripts",
    (evidence) => delete findByEvent(evidence, "mail_received").events,
    /is lost/,
  ],
  [
    "skip on_logout",
    "scripts",
    (evidence) => delete findByEvent(evidence, "logged_out", SCENARIO_ACCOUNTS[1]).events,
    /repeats/,
  ],
  [
    "keep running a replaced script",
    "scripts",
    ({ reloads }) => (reloads[1].endTime = 1),
    /replacement/,
  ],
  [
    "change the text of a saved chat",
    "event content",
    (evidence) =>
      setPayloadField(findByEvent(evidence, "chat").events[0], "text", { text: "other" }),
    /another text/,
  ],
  [
    "change a delivered event",
    "event content",
    (evidence) => (findEventFrame(evidence).events[0].payload = ""),
    /unsaved/,
  ],
  [
    "deliver an event twice",
    "event once",
    (evidence) => findEventFrame(evidence).events.push(findEventFrame(evidence).events[0]),
  ],
  [
    "deliver the events in reverse",
    "event order",
    ({ sessions }) => {
      for (const { frames } of sessions) {
        const events = frames.map(({ frame }) => frame.events).reverse();
        frames.forEach(({ frame }, index) => (frame.events = events[index]));
      }
    },
  ],
  [
    "lose the events of every other frame",
    "event loss",
    (evidence) => {
      const frames = listFrames(evidence).filter(({ frame }) => frame.events);
      frames.forEach(({ frame }, index) => index % 2 && delete frame.events);
    },
  ],
  [
    "lose a channel's last chat before a removal, without a gap",
    "event loss",
    (evidence) => {
      for (const { frame } of findScenarioSession(evidence, SCENARIO_ACCOUNTS[1]).frames) {
        frame.events = frame.events?.filter(({ name, payload }) => name !== "chat" || decodeValue(payload).text !== "before the removal");
        delete frame.has_event_gap;
      }
    },
    /never gets chat/,
  ],
  [
    "replace a channel's last chat before a removal by a gap",
    "event loss|event gap",
    (evidence) => {
      for (const { frame } of findScenarioSession(evidence, SCENARIO_ACCOUNTS[1]).frames) {
        const eventCount = frame.events?.length;
        frame.events = frame.events?.filter(({ name, payload }) => name !== "chat" || decodeValue(payload).text !== "before the removal");
        if (frame.events?.length !== eventCount) frame.has_event_gap = true;
      }
    },
    /gap instead of chat/,
  ],
  [
    "replace the events by gaps without an outage",
    "event loss|event gap",
    (evidence) => {
      for (const { frame } of findScenarioSession(evidence).frames) {
        frame.events = frame.events?.filter(({ name }) => name !== "chat");
        frame.has_event_gap = true;
      }
    },
    ...[/gap instead/, /without a cause/],
  ],
  ...["area", "character"].map((audience) => [
    `deliver events outside their ${audience}`,
    "event audience",
    (evidence) => {
      for (const event of listTransactions(evidence).flatMap(({ events }) => events ?? [])) {
        if (event[audience])
          event[audience] =
            audience === "area" ? { ...event.area, radius: 0, center: { z: 1 } } : "1";
      }
    },
  ]),
  [
    "deliver channel events to non-members",
    "event audience",
    (evidence) => {
      const frameEvents = listFrames(evidence).flatMap(({ frame }) => frame.events ?? []);
      for (const event of [
        ...frameEvents,
        ...listTransactions(evidence).flatMap(({ events }) => events ?? []),
      ]) {
        if (event.channel) event.channel = "closed";
      }
    },
  ],
  [
    "leak a server field",
    "privacy",
    (evidence) => findScenarioSession(evidence).secrets.push("secret-server-character"),
  ],
  [
    "leak the controller state of an inspected item",
    "privacy",
    (evidence) => {
      listFrames(evidence).find(
        ({ frame }) => frame.inspection_change?.contents?.upserts,
      ).frame.inspection_change.contents.upserts[0].controller_state = "AA==";
    },
  ],
  [
    "omit a transfer from the history",
    "history",
    (evidence) => {
      const { entries, index } = findHistoryEntry(evidence);
      entries.splice(index, 1);
    },
    /lacks/,
  ],
  [
    "repeat a transfer in the history",
    "history",
    (evidence) => {
      const { entries, index } = findHistoryEntry(evidence);
      entries.push(entries[index]);
    },
    /extra/,
  ],
  [
    "lose a half of the webhook's requests",
    "webhook",
    ({ deliveries }) => deliveries.splice(deliveries.length / 2),
    /never/,
  ],
  ["reorder the webhook's requests", "webhook", ({ deliveries }) => deliveries.reverse(), /after/],
  [
    "omit a webhook's signature",
    "webhook",
    ({ deliveries }) => (deliveries[0].isSigned = false),
    /signature/,
  ],
];

export const DISTRICT_CORRUPTIONS = [
  [
    "change a lent root",
    "P4",
    (evidence) => {
      const { actor, operations } = listTransactions(evidence).find(({ action }) => action === "lend");
      operations.push({ update: { object: actor, controller_state: "" } });
    },
    /the lent object/,
  ],
  [
    "keep a teleported group in its former shard",
    "P23",
    ({ logs }) => {
      const entry = logs
        .flat()
        .find(({ record, departures }) => departures && record.session_record?.batch?.seals);
      delete entry.record.session_record.batch.seals;
      delete entry.departures;
    },
    /over 256 m/,
  ],
  [
    "delay a login, a move and a script during an outage of a shard without players",
    "P8",
    (evidence) => {
      const session = findScenarioSession(evidence);
      session.startTime -= 60_000;
      session.moves[0].time -= 60_000;
      session.actions.find(({ bytes }) => parseAction(bytes).type === "script:tip").time -= 60_000;
      stopUnusedShard(evidence);
    },
    ...[/^the login/, /^move/, /^action/],
  ],
  [
    "delay the crossings and messages during an outage of a shard without players",
    "P12|P13|scripts",
    (evidence) => {
      const startTimeUs = findScenarioSession(evidence).startTime * 1000;
      for (const { record } of evidence.logs.flat()) {
        if (record?.wall_time_us > startTimeUs) record.wall_time_us = startTimeUs + (record.wall_time_us - startTimeUs) * 10_000;
      }
      for (const session of evidence.sessions) session.isOmitted = true;
      stopUnusedShard(evidence);
    },
    ...[/^the crossing/, /^the delivery/, /^mail_received .* takes/],
  ],
  [
    "act through a closed door of another shard",
    "P14",
    (evidence) => {
      const { creation, update } = findScenarioDoor(evidence);
      update.public_state = creation.public_state ?? "";
    },
    /despite RESULT_OBSTRUCTED/,
  ],
  [
    "refuse an action through an open door of another shard",
    "P23",
    (evidence) => {
      const { creation, update } = findScenarioDoor(evidence);
      creation.public_state = update.public_state;
    },
    /RESULT_OBSTRUCTED without/,
  ],
  [
    "split a coupled group in a view",
    "P11",
    (evidence) => {
      for (const frame of listFrames(evidence)) {
        const member = frame.updates.find(
          ({ isEntry, state }) => !isEntry && state.links.length > 0,
        );
        frame.updates = frame.updates.filter((update) => update !== member);
      }
    },
  ],
  [
    "lose an item in an import",
    "P13",
    (evidence) => {
      const { objects } = findImport(evidence);
      const itemIndex = objects.findLastIndex(({ holder }) => holder);
      objects.splice(itemIndex, 1);
    },
    /other contents/,
  ],
  [
    "change a balance in an import",
    "P13",
    (evidence) => incrementField(findImport(evidence).objects[0].data, "balance"),
    /import changes/,
  ],
  [
    "grant a repeated import",
    "P14",
    (evidence) => {
      const { log, index } = findImport(evidence);
      log.splice(index, 0, log[index]);
    },
    /without a seal/,
  ],
  [
    "lose an import",
    "P13",
    (evidence) => {
      const { log, index, objects } = findImport(evidence);
      const { import_entries: entries, ...times } = log[index].record;
      log.length = index;
      // A later entry may depend on a lost one, and would end the replay before the release.
      const isLater = ({ record }) => Number(record?.wall_time_us) >= Number(times.wall_time_us);
      for (const other of evidence.logs) {
        if (other.some(isLater)) other.length = other.findIndex(isLater);
      }
      const sourceLog = evidence.logs[entries.source_shard ?? 0];
      const groups = [{ object: objects[0].id, epoch: objects[0].epoch }];
      sourceLog.push({
        index: Number(sourceLog.at(-1).index) + 1,
        verdict: "VERDICT_ACCEPTED",
        record: { ...times, release_entries: { groups } },
      });
    },
    /released before/,
  ],
  [
    "lose the end of the logs",
    "P2",
    (evidence) => {
      const endTimeUs = evidence.faults.at(-1).startTime * 1000;
      for (const log of evidence.logs)
        log.splice(log.findIndex(({ record }) => record?.wall_time_us > endTimeUs));
    },
    /unsaved positions/,
  ],
  [
    "go back in a shard at a gateway switch",
    "P7",
    ({ sessions }) => {
      for (const { frame } of sessions.flatMap(({ frames }) => frames.slice(1))) {
        if (frame.welcome) for (const position of frame.positions ?? []) position.index = "1";
      }
    },
    /goes back/,
  ],
  ["show an unsaved position", "P17", (evidence) => (findUpdate(evidence).state.x += 2)],
  [
    "show an unsaved balance",
    "P13",
    (evidence) => (findScenarioSession(evidence).frames[0].frame.private_change.balance = "987654"),
    /unsaved inventory/,
  ],
  [
    "remove the NPCs from the views after each update",
    "P23",
    (evidence) => {
      for (const { frames } of evidence.sessions) {
        frames.slice(1).forEach((frame, index) => {
          const npcs = frames[index].updates.filter(
            ({ state }) => state.kind === Kind.KIND_NPC_VEHICLE,
          );
          frame.removals.push(...npcs.map(({ state }) => state.id));
        });
      }
    },
    /while in range/,
  ],
  [
    "omit the NPCs from views that report a stall",
    "P23",
    (evidence) => {
      for (const frame of listFrames(evidence)) {
        frame.frame.is_view_stalled = true;
        frame.updates = frame.updates.filter(({ state }) => state.kind !== Kind.KIND_NPC_VEHICLE);
      }
    },
    /lacks tick/,
  ],
];
