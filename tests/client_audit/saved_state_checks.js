// Compares the clients' frames and the restored cities with the replay of the logs.
import { checkRestore } from "../audit/restore_checks.js";

const MAX_AXIS_ERROR_M = 1 / 64;

function isSavedState(state, saved) {
  return saved && ["x", "y", "z"].every((axis) => Math.abs(state[axis] - saved[axis]) <= MAX_AXIS_ERROR_M) &&
    (state.revision ?? 0) === saved.revision && state.health === saved.health && state.lastActionSequence === saved.lastActionSequence;
}

export function checkSavedStates({ cities, sessions }, report) {
  for (const { startTime, logViolations, restore } of cities) {
    for (const text of logViolations) report("log_rule", startTime, text);
    if (restore) checkRestore(restore, (check, text) => report(check, startTime, text));
  }
  for (const { player, cityIndex, frames } of sessions) {
    for (const [index, { time, states, slot, isNotice, hasWelcome }] of frames.entries()) {
      // A notice has the slot of its gateway's latest step, whose frame this client may not have received.
      const previous = frames[index - 1];
      if (!hasWelcome && (isNotice || previous?.isNotice) && slot < previous.slot)
        report("notice_order", time, `${player} has slot ${slot} after slot ${previous.slot}, and one of the frames is a notice`);
      for (const state of states) {
        const saved = cities[cityIndex].savedStates.get(`${state.id} ${state.tick}`);
        if (!isSavedState(state, saved)) report(isNotice ? "unsaved_notice" : "unsaved_state", time, `${player} has ${JSON.stringify(state)}; the log has ${JSON.stringify(saved)}`);
      }
    }
  }
}
