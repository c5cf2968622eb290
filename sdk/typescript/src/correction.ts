// Detects that the server has not followed the pose reports. docs/reference/protocol.md defines the rules,
// which sdk/cpp shares.
import { getDistance, type Location } from "./geometry.js";

const TOLERANCE_M = 0.5;
const MIN_PROGRESS_M = 0.01;
const MAX_REPORT_COUNT = 1024;

export interface SavedLocation {
  location: Location;
  tick: number;
  lastMoveSequence: number;
  isMoving: boolean;
}

export class CorrectionDetector {
  // Ascending, from the latest saved one. A correction discards them all.
  #reports: { sequence: number; location: Location }[] = [];
  #previous?: SavedLocation;

  addReport(sequence: number, location: Location): void {
    if (this.#reports.push({ sequence, location }) > MAX_REPORT_COUNT) this.#reports.shift();
  }

  discardReports(): void {
    this.#reports = [];
  }

  /** Returns whether the game must move its body to `saved.location`. */
  detectCorrection(saved: SavedLocation, hasLevel: boolean): boolean {
    const previous = this.#previous;
    if (previous && saved.tick <= previous.tick) return false;
    this.#previous = saved;
    if (previous && saved.isMoving && getDistance(previous.location, saved.location) === 0) return false; // An action took this tick.
    this.#reports = this.#reports.filter(({ sequence }) => sequence >= saved.lastMoveSequence);
    const [report] = this.#reports;
    if (!previous || report?.sequence !== saved.lastMoveSequence) return false;
    if (isFollowingReport(report.location, previous.location, saved.location, hasLevel)) return false;
    this.#reports = [];
    return true;
  }
}

// With a level, a step adopts or refuses a report. Without one, it moves toward the report.
function isFollowingReport(report: Location, previous: Location, saved: Location, hasLevel: boolean): boolean {
  if (report.instance !== saved.instance) return false;
  const distance = getDistance(saved, report);
  return distance <= TOLERANCE_M || (!hasLevel && distance <= getDistance(previous, report) - MIN_PROGRESS_M);
}
