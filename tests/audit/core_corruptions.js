// Corruptions for the checks of P1 to P23 on one shard.
import { SCENARIO_ACCOUNTS } from "./scenario.js";
import { Kind } from "./schema.js";

export function listSessionRecords({ logs }) {
  return logs
    .flat()
    .filter(({ verdict }) => verdict === "VERDICT_ACCEPTED")
    .flatMap(({ record }) => record.session_record ?? []);
}

export function findTransaction(evidence, action) {
  for (const { batch } of listSessionRecords(evidence)) {
    const transaction = batch?.transactions?.find((one) => one.action === action && !one.result);
    if (transaction) return { batch, transaction };
  }
  throw new Error(`the log has no successful ${action}`);
}

export function listFrames({ sessions }) {
  return sessions.flatMap(({ frames }) => frames);
}

// Returns a session that has moves and actions, and that overlaps no fault.
export function findScenarioSession({ sessions }, account = SCENARIO_ACCOUNTS[0]) {
  return sessions.find((session) => session.account === account);
}

export function findUpdate(evidence) {
  return listFrames(evidence)
    .flatMap(({ updates }) => updates)
    .find(({ isEntry }) => !isEntry);
}

// `message[name]` is a 64-bit integer in Protobuf's JSON form.
export function incrementField(message, name) {
  message[name] = `${Number(message[name] ?? 0) + 1}`;
}

function omitTakeoverGrant({ logs: [entries] }) {
  const entry = entries.find(({ record, grants }) => record?.takeover && grants?.length);
  if (entry) {
    entry.grants.pop();
    return;
  }
  // Every failed node had only generated objects, so a takeover of another node ends the log.
  const hasOwner = ({ session }) => session;
  const lastEntry = entries.findLast(({ grants }) => grants?.some(hasOwner));
  const { wall_time_us, world_time_us } = lastEntry.record;
  const takeover = { session: lastEntry.grants.find(hasOwner).session, map: { partitions: [{}] } };
  entries.splice(entries.indexOf(lastEntry) + 1, Infinity, {
    index: Number(lastEntry.index) + 1,
    verdict: "VERDICT_ACCEPTED",
    record: { wall_time_us, world_time_us, takeover },
  });
}

function loseConnectionDuringOutage(evidence) {
  const { startTime: time } = evidence.faults.find(({ majorityStopTime }) => majorityStopTime);
  findScenarioSession(evidence).connectionLosses.push({ address: "a gateway", time });
}

// Each is [description, promises separated by "|", function that corrupts the evidence], and
// optionally patterns, each of which the text of a violation must match.
export const CORE_CORRUPTIONS = [
  [
    "save an input while a majority is stopped",
    "P1",
    (evidence) => {
      const { frames } = findScenarioSession(evidence);
      evidence.faults.push({
        shard: 0,
        majorityStopTime: frames[0].time,
        majorityResumeTime: frames.at(-1).time,
      });
    },
  ],
  [
    "lose the end of the log",
    "P2",
    (evidence) => evidence.logs[0].splice(evidence.logs[0].length / 4),
  ],
  [
    "change a client's result",
    "P2",
    (evidence) => {
      const [result] = listFrames(evidence).find(({ frame }) => frame.results && !frame.welcome)
        .frame.results;
      result.code = (result.code ?? 0) + 1;
    },
  ],
  [
    "alter a checkpoint",
    "P3",
    ({ checkpoints }) => {
      incrementField(checkpoints[0].state.objects.at(-1).data, "balance");
    },
  ],
  [
    "write at a stale epoch",
    "P4",
    (evidence) => findTransaction(evidence, "take").batch.fences[0].epoch--,
  ],
  [
    "repeat an epoch",
    "P5",
    ({ logs: [entries] }) => entries.findLast(({ grants }) => grants?.length).grants[0].epoch--,
  ],
  [
    "end a session",
    "P6",
    (evidence) => (findScenarioSession(evidence).end.reason = "REASON_EXPIRED"),
  ],
  ["lose a connection while a majority is stopped", "P6", loseConnectionDuringOutage],
  ["decrease a tick in a view", "P7", (evidence) => (findUpdate(evidence).state.tick = 0)],
  ["delay a result", "P8", (evidence) => (findScenarioSession(evidence).actions[0].time -= 60_000)],
  [
    "slow a clock to 5%",
    "P9",
    (evidence) => (findTransaction(evidence, "take").batch.header.clock_rate_permille = 50),
  ],
  [
    "report the full clock rate with half of the steps",
    "P9",
    (evidence) => {
      for (const { batch } of listSessionRecords(evidence)) {
        if (batch?.header.slot % 2) batch.header.type ??= "BATCH_CATCH_UP";
      }
    },
  ],
  [
    "hand off half of a group",
    "P11",
    ({ logs: [entries] }) => {
      const findGroup = ({ record }) =>
        record.session_record?.handoff?.groups.find(({ members }) => members.length > 1);
      const entry = entries.find((candidate) => candidate.grants?.length && findGroup(candidate));
      const { grants } = entry;
      const { object } = findGroup(entry).members.pop();
      grants.splice(
        grants.findIndex((grant) => grant.object === object),
        1,
      );
    },
  ],
  ["omit a grant of a takeover", "P12", omitTakeoverGrant],
  [
    "remove one side of a trade",
    "P13",
    (evidence) => {
      const { transaction } = findTransaction(evidence, "accept_trade");
      transaction.operations = transaction.operations.filter(({ transfer }) => !transfer);
    },
  ],
  [
    "add an item to a client's inventory",
    "P13",
    (evidence) => {
      findScenarioSession(evidence).frames[0].frame.private_change.inventory = {
        upserts: [{ id: "1" }],
      };
    },
  ],
  [
    "apply a payment twice",
    "P14",
    (evidence) => {
      const { batch, transaction } = findTransaction(evidence, "remote_pay");
      batch.transactions.push(transaction);
    },
  ],
  ["show an object twice", "P14", (evidence) => (findUpdate(evidence).isEntry = true)],
  ["show an unsaved position", "P17", (evidence) => (findUpdate(evidence).state.x += 2)],
  [
    "omit the doors from the views",
    "P23",
    (evidence) => {
      for (const frame of listFrames(evidence)) {
        frame.updates = frame.updates.filter(({ state }) => state.kind !== Kind.KIND_DOOR);
      }
    },
  ],
];
