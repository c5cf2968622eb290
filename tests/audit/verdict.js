// Checks a record against the replicas' dumps, and prints the verdict.
import { checkEvidence } from "./checker.js";
import { CompactEvidence } from "./compact_evidence.js";
import { findUndetectedCorruptions } from "./corruptions.js";
import { Findings } from "./findings.js";
import { readSavedEntries, selectSavedEntries } from "./saved_log.js";
import { decodeFrames } from "./view_decoder.js";

export const REQUIRED_ACTIONS = [
  "accept_trade",
  "buy",
  "give",
  "grapple",
  "mount",
  "remote_give",
  "remote_pay",
  "take",
];
export const REQUIRED_SCRIPT_ACTIONS = [
  "barter",
  "deposit",
  "withdraw",
  "tip",
  "mail",
  "start_timer",
];

// A run that lacks one of these events is inconclusive.
function listRequiredEvents({ isScripted, isShort, shardCount, faults }) {
  const events = [...REQUIRED_ACTIONS, "checkpoint", "gateway switch", "REASON_REPLACED"];
  if (faults.some(({ name }) => name === "kill:node")) events.push("takeover");
  if (isShort) events.push("usual rate", "overloaded rate");
  if (shardCount === 1) events.push("group handoff", "partition map change");
  if (faults.some((fault) => fault.majorityStopTime) && shardCount === 1)
    events.push("input while a majority is stopped");
  if (isScripted) {
    events.push(
      ...REQUIRED_SCRIPT_ACTIONS.map((name) => `script:${name}`),
      ...["split_stack", "merge_stacks", "failed handler", "handler after a reload"],
      ...["mail to an offline player", "mail_received", "mail_returned", "timer_fired"],
      ...["required area event", "required channel event", "required character event"],
      ...["own controller field", "history entry"],
    );
  }
  if (shardCount > 1) {
    events.push("crossing", "group crossing", "forwarded message", "loan", "advised switch");
    events.push("closed door of another shard", "open door of another shard");
  }
  return events;
}

// `shards` has { disks, retiredDisks } for each shard, as summaries of dump.js. Returns the reasons
// for a failure.
export async function checkRun(record, shards, { isSafetyOnly, checksCorruptions }) {
  const findings = new Findings(record.faults);
  const listDisks = ({ disks, retiredDisks }) => [...disks, ...retiredDisks];
  const checkpoints = shards.flatMap((dumps, shard) =>
    listDisks(dumps).flatMap((disk) =>
      disk.checkpoints.map((checkpoint) => ({ ...checkpoint, shard })),
    ),
  );
  const compactEvidence = new CompactEvidence({ ...record, checkpoints });
  const logs = shards.map((dumps, shard) => {
    const entries = readSavedEntries(listDisks(dumps), selectSavedEntries(dumps, findings.report));
    return checksCorruptions ? compactEvidence.collectEntries(shard, entries) : entries;
  });
  await checkEvidence({ ...record, logs, checkpoints, decodeFrames }, findings);
  findings.print();
  const violations = findings.violations.filter(({ isTiming }) => !(isTiming && isSafetyOnly));
  if (violations.length > 0) return [`${violations.length} violations`];
  const missingEvents = listRequiredEvents(record).filter((event) => !findings.counts.has(event));
  if (missingEvents.length > 0 || !checksCorruptions)
    return missingEvents.map((event) => `no ${event}`);
  return (await findUndetectedCorruptions(compactEvidence, shards[0])).map(
    (name) => `undetected: ${name}`,
  );
}

export function printVerdict(failures) {
  console.log(failures.length > 0 ? `FAILED: ${failures.join("; ")}` : "PASSED");
  process.exitCode = failures.length > 0 ? 1 : 0;
}
