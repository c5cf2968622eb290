// The cause of each ResultCode in src/protocol/game.proto that an operation can get.

const causesByResult = {
  MALFORMED: "a value is invalid, or the values do not fit together",
  NOT_PERMITTED: "the operation is not permitted for this target",
  UNKNOWN_TARGET: "the target was not found",
  WRONG_KIND: "the operation does not apply to this kind of object",
  OUT_OF_RANGE: "the position or the target is out of range",
  ITEM_NOT_HELD: "the holder does not have the item",
  INSUFFICIENT_FUNDS: "the holder has too little cash",
  LIMIT_EXCEEDED: "a limit would be exceeded",
  UNKNOWN_ACTION: "no script defines this action",
  SCRIPT_ERROR: "the script raised an error",
  RATE_LIMITED: "too many actions were sent; try again",
  UNKNOWN_TYPE: "the world defines no such type",
  UNAVAILABLE: "an object that the operation needs did not answer; nothing has changed",
  ROLLED_BACK: "a restore has undone the operation",
};

/**
 * @param {string} result
 * @returns {string}
 */
export function describeResult(result) {
  return causesByResult[result] ?? result.toLowerCase().replaceAll("_", " ");
}
