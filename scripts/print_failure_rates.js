// Prints each test that has failed in a recorded run, the highest failure rate first.
import { describeFailureRate, readHistory } from "./test_history.js";

const history = [...readHistory()];
const failures = history.filter(([, record]) => record.failureCount > 0);
failures.sort(([, left], [, right]) => right.failureCount / right.runCount - left.failureCount / left.runCount);
for (const [name, record] of failures) console.log(describeFailureRate(name, record));
console.log(`${failures.length} of ${history.length} recorded tests have failed`);
