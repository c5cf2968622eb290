// Shows that the checks can fail: each corruption of a correct record must violate its promise.
import { checkEvidence } from "./checker.js";
import { CORE_CORRUPTIONS } from "./core_corruptions.js";
import { Findings } from "./findings.js";
import { selectSavedEntries } from "./saved_log.js";
import { DISTRICT_CORRUPTIONS, SCRIPTED_CORRUPTIONS } from "./scripted_corruptions.js";

async function listViolations(serializedEvidence, corrupt) {
  const evidence = JSON.parse(serializedEvidence);
  corrupt(evidence);
  const findings = new Findings(evidence.faults);
  await checkEvidence({ ...evidence, decodeFrames: ({ frames }) => frames }, findings);
  return findings.violations;
}

function isDivergenceDetected({ disks, retiredDisks }) {
  const [lastIndex] = [...selectSavedEntries({ disks, retiredDisks }, () => {}).keys()].slice(-1);
  const entries = new Map(disks[0].entries).set(lastIndex - 1, { digest: "another entry" });
  let isDetected = false;
  const alteredDisks = [{ ...disks[0], entries }, ...disks.slice(1)];
  selectSavedEntries({ disks: alteredDisks, retiredDisks }, () => (isDetected = true));
  return isDetected;
}

// The generated world shows the core checks, and the scripted world those that it adds.
function selectCorruptions({ isScripted, shardCount }) {
  if (!isScripted) return CORE_CORRUPTIONS;
  return shardCount > 1 ? DISTRICT_CORRUPTIONS : SCRIPTED_CORRUPTIONS;
}

export async function findUndetectedCorruptions(compactEvidence, dumps) {
  const serializedEvidence = compactEvidence.serialize();
  const baseline = await listViolations(serializedEvidence, () => {});
  const violation = baseline.find(({ isTiming }) => !isTiming);
  if (violation)
    throw new Error(`the uncorrupted copy violates ${violation.promise}: ${violation.text}`);
  const undetected = isDivergenceDetected(dumps) ? [] : ["change one replica's entry"];
  const corruptions = selectCorruptions(compactEvidence.run);
  for (const [description, promises, corrupt, firstPattern = /./, ...patterns] of corruptions) {
    const countMatches = (violations, pattern) =>
      violations.filter(({ promise, text }) => promises.split("|").includes(promise) && pattern.test(text)).length;
    const violations = await listViolations(serializedEvidence, corrupt);
    const isDetected = (pattern) => countMatches(violations, pattern) > countMatches(baseline, pattern);
    if (![firstPattern, ...patterns].every(isDetected)) undetected.push(description);
  }
  console.log(`Undetected corruptions: ${undetected.length} of ${corruptions.length + 1}`);
  return undetected;
}
