// The checks of a record of recorder.js. Each returns its violations, and has a corruption that it must report.
const INITIAL_BALANCE = 500;

const listOrders = ({ responses }) => [...new Map(responses.filter(({ status }) => status === 200).map((response) => [response.key, response])).values()];
const listEvents = (record) => [...record.notes, ...listOrders(record).map(({ key }) => key).filter((key) => !key.startsWith("mint"))];
const listTexts = (pages) => pages.flatMap(({ texts }) => texts);
const listWrongMembers = (members) => members.filter(({ isRevoked, status }) => status !== (isRevoked ? 401 : 200));

// Each event must be in `texts` once, and each player's notes in their order.
function compareEvents(record, texts) {
  const counts = new Map(listEvents(record).map((text) => [text, 0]));
  for (const text of texts) counts.set(text, (counts.get(text) ?? -Infinity) + 1);
  const selectNotes = (list, name) => String(list.filter((text) => text.startsWith(name)));
  return [...[...counts].filter(([, count]) => count !== 1),
    ...["ada", "bob"].filter((name) => selectNotes(texts, name) !== selectNotes(record.notes, name)).map((name) => `the order of ${name}'s notes`)];
}

export const CHECKS = {
  result: {
    listViolations: ({ responses }) => responses.filter(({ status }) => ![0, 200, 202, 429, 500, 503].includes(status)),
    corruptRecord: ({ responses }) => Object.assign(responses[0], { status: 409, result: "UNKNOWN" }),
  },
  balance: {
    listViolations: (record) => Object.entries(record.balances)
      .filter(([name, balance]) => balance !== INITIAL_BALANCE + listOrders(record).filter(({ account }) => account === name).length),
    corruptRecord: ({ balances }) => ++balances.ada,
  },
  operation_id: {
    listViolations(record) {
      const ids = new Map(listOrders(record).map(({ key, id }) => [key, id]));
      return record.responses.filter(({ key, id, status }) => [200, 202].includes(status) && id !== ids.get(key));
    },
    corruptRecord: ({ responses }) => ++responses.find(({ status }) => status === 200).id,
  },
  staff_log: {
    listViolations: (record) => record.consoles.flatMap(({ operations }) => {
      const rows = operations.filter(({ command }) => ["invoke", "mint"].includes(command));
      const keys = new Map(rows.filter(({ result }) => result === "OK").map((row) => [row.id, row.arguments.reason ?? row.arguments.arguments.key]));
      const orders = listOrders(record);
      return [...orders.filter(({ key, id }) => keys.get(id) !== key), ...(rows.length === orders.length ? [] : [`${rows.length} rows`])];
    }),
    corruptRecord: ({ consoles }) => (consoles[0].operations.find(({ command }) => command === "invoke").command = "other"),
  },
  member: {
    listViolations: ({ consoles }) => consoles.flatMap(({ members }) => listWrongMembers(members)),
    corruptRecord: ({ consoles }) => (consoles[0].members[0].isRevoked = !consoles[0].members[0].isRevoked),
  },
  outage: {
    listViolations: ({ outageStatuses }) => outageStatuses.filter(({ status, problems, members }) =>
      status !== 200 || !problems.includes("shard 0 has no reachable leader") || listWrongMembers(members).length > 0),
    corruptRecord: ({ outageStatuses }) => outageStatuses.push({ status: 503 }),
  },
  fence: {
    listViolations: ({ fencedStatuses }) => fencedStatuses.filter((status) => ![500, 503].includes(status)),
    corruptRecord: ({ fencedStatuses }) => fencedStatuses.push(202),
  },
  history: {
    listViolations: (record) => record.consoles.flatMap(({ feed }) => compareEvents(record, feed)),
    corruptRecord: ({ consoles }) => consoles[0].feed.pop(),
  },
  cursor: {
    listViolations: (record) => compareEvents(record, listTexts(record.feed)),
    corruptRecord: ({ feed }) => feed.push(feed.find(({ texts }) => texts.length > 0)),
  },
  webhook: {
    listViolations: (record) => compareEvents(record, [...new Set(listTexts(record.webhook))]),
    corruptRecord: ({ webhook }) => webhook.reverse(),
  },
  gap: {
    listViolations: ({ feed, webhook }) => [...feed, ...webhook].filter(({ hasGap }) => hasGap),
    corruptRecord: ({ feed }) => (feed[0].hasGap = true),
  },
  erasure: {
    listViolations: ({ consoles, erasedIds }) => consoles.flatMap((machine) =>
      [...machine.personalFiles, ...erasedIds.filter((id) => !machine.erasedIds.includes(id))]),
    corruptRecord: ({ consoles }) => (consoles[0].erasedIds = []),
  },
};
