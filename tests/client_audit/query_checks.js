// Checks each page against the writes that precede it or overlap it. docs/guides/records.md has the promises.

// A handler's write precedes its own query.
const mustPrecede = (first, second) => (first.player === second.player ? first.sequence <= second.sequence : first.resultTime < second.sendTime);
const mayPrecede = (first, second) => first === second || !mustPrecede(second, first);

// Returns each row's saved writes, by token. `versions` is indexed by revision.
function collectHistories(actions, report) {
  const histories = new Map();
  for (const action of actions.filter(({ name }) => name.endsWith("_row"))) {
    const { token, type, group } = action.values;
    if (!histories.has(token)) histories.set(token, { type, group, versions: [] });
    const history = histories.get(token);
    if (action.name === "delete_row") history.deletion = action;
    else if (history.versions[action.detail.revision]) report("lost_update", action.sendTime, `row ${token} has revision ${action.detail.revision} twice`);
    else history.versions[action.detail.revision] = action;
  }
  return histories;
}

function checkPage(action, histories, report) {
  const { query } = action.values;
  const { cursor } = action.detail.page;
  const rows = Object.values(action.detail.page.rows);
  const reportRow = (check, token) => report(check, action.resultTime, `${action.player} #${action.sequence} ${action.name} ${JSON.stringify(query)}: row ${token}`);
  const direction = query.isDescending ? -1 : 1;
  const orderField = query.index === "by_token" ? "token" : "score";
  const followsCursor = (token) => !query.cursor || direction * (token - query.previousToken) > 0;
  const matchesQuery = (history) => history?.type === query.type && history.group === query.group;
  const tokens = new Set();
  rows.forEach((row, index) => {
    const history = histories.get(row.token);
    const write = history?.versions[row.revision];
    if (tokens.has(row.token) || !followsCursor(row.token)) reportRow("repeated_row", row.token);
    tokens.add(row.token);
    if (index > 0 && direction * (row[orderField] - rows[index - 1][orderField]) < 0) reportRow("row_order", row.token);
    if (!write || !matchesQuery(history) || write.values.score !== row.score || !mayPrecede(write, action)) reportRow("phantom_row", row.token);
    else if ([...history.versions.slice(row.revision + 1), history.deletion].some((later) => later && mustPrecede(later, action))) reportRow("stale_row", row.token);
  });
  for (const [token, history] of histories) {
    if (tokens.has(token) || !matchesQuery(history) || !followsCursor(token)) continue;
    if (cursor && direction * (token - rows.at(-1).token) > 0) continue;
    if (mustPrecede(history.versions[0], action) && !(history.deletion && mayPrecede(history.deletion, action))) reportRow("missing_row", token);
  }
}

export function checkQueries(record, report) {
  const actions = record.actions.filter(({ code }) => code === "ok");
  const histories = collectHistories(actions, report);
  for (const action of actions) {
    const { name, detail, player, resultTime } = action;
    if (detail?.page) checkPage(action, histories, report);
    if (name === "list_players" && (detail.length !== record.playerCount || new Set(detail).size !== record.playerCount)) {
      report("online_players", resultTime, `${player} got ${detail.length} entries of ${new Set(detail).size} accounts; expected ${record.playerCount}`);
    }
  }
}
