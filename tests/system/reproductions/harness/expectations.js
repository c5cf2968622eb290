// The checks of a promise. Any other error is one of the setup.
import { inspect, isDeepStrictEqual } from "node:util";

export class BrokenPromiseError extends Error {}

let expectationCount = 0;
export const getExpectationCount = () => expectationCount;

const formatValue = (value) => inspect(value, { depth: 4, maxStringLength: 200, breakLength: Infinity });

function checkExpectation(isMet, description, actual, expectedText) {
  ++expectationCount;
  if (!isMet) throw new BrokenPromiseError(`${description} is ${formatValue(actual)}; expected ${expectedText}`);
}

export function expectEqual(description, actual, expected) {
  checkExpectation(isDeepStrictEqual(actual, expected), description, actual, formatValue(expected));
}

export function expectAtMost(description, actual, limit) {
  if (!Number.isFinite(actual)) throw new TypeError(`${description} is ${actual}, which is not a finite number`);
  checkExpectation(actual <= limit, description, actual, `at most ${limit}`);
}
