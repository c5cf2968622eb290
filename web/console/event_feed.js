// The latest entries of the event feed.

import { fetchJson, pollServer } from "./api.js";

const lookBackEntryCount = 2000;
const maxLookBackEntryCount = 128_000;
const pollIntervalMs = 1000;

// Returns the latest `limit` entries up to `endSequence`, oldest first. A negative cursor counts the entries of every name.
async function fetchLatestEntries(signal, names, limit, endSequence) {
  let entries = [];
  for (let count = 4 * lookBackEntryCount; count <= maxLookBackEntryCount && entries.length < limit; count *= 4) {
    entries = [];
    for (let page = { next: -1 - count, last_sequence: 0, has_more: true }; page.has_more && page.last_sequence < endSequence && !signal.aborted;) {
      page = await fetchJson("events", { after: page.next, names, limit: lookBackEntryCount });
      entries = [...entries, ...page.entries.filter(({ sequence }) => sequence <= endSequence)].slice(-limit);
    }
  }
  return entries;
}

// Calls `show` with up to `limit` selected entries, newest first. `names` is as in the API.
// With `isBackfilled` it searches further back for entries with those names.
export function followEvents(signal, { names, limit, isSelected = () => true, isBackfilled = false }, show) {
  let after = -1 - lookBackEntryCount;
  let entries = [];
  pollServer(signal, pollIntervalMs, async () => {
    const page = await fetchJson("events", { after, names, limit: lookBackEntryCount });
    if (isBackfilled && typeof after === "number" && page.entries.length < limit) {
      page.entries = await fetchLatestEntries(signal, names, limit, page.last_sequence);
    }
    // A busy city outruns the pages, so the feed then skips to its end.
    after = page.has_more ? -1 - limit : page.next;
    const newestSequence = entries[0]?.sequence ?? 0;
    const newEntries = page.entries.filter((entry) => entry.sequence > newestSequence && isSelected(entry));
    entries = [...newEntries.reverse(), ...entries].slice(0, limit);
    show(entries);
  });
}
