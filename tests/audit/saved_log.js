// Finds the saved log of each shard in the summaries of its replicas' dumps (dump.js), and merges the logs.

// Returns the highest index at which a majority of `disks` has the same entry.
function findLastIndex(disks) {
  const isOnMajority = (index, { digest }) =>
    disks.filter(({ entries }) => entries.get(index)?.digest === digest).length * 2 > disks.length;
  let lastIndex = 0;
  for (const { entries } of disks) {
    for (const [index, entry] of entries)
      if (index > lastIndex && isOnMajority(index, entry)) lastIndex = index;
  }
  return lastIndex;
}

// Returns the saved version of each entry. `disks` are the replicas' final disks, which have all
// followed the last leader; a retired disk may end with entries that were never committed.
export function selectSavedEntries({ disks, retiredDisks }, report) {
  const lastIndex = findLastIndex(disks);
  const savedEntries = new Map();
  for (let index = 1; index <= lastIndex; index++) {
    const findVersions = (summaries) =>
      summaries.map(({ entries }) => entries.get(index)).filter(Boolean);
    const [versions, retiredVersions] = [findVersions(disks), findVersions(retiredDisks)];
    const saved =
      versions[0] ?? retiredVersions.sort((first, second) => second.term - first.term)[0];
    if (!saved) throw new Error(`no dump has the saved index ${index}`);
    savedEntries.set(index, saved);
    const comparable = [...versions, ...retiredVersions.filter(({ term }) => term === saved.term)];
    if (comparable.some(({ digest }) => digest !== saved.digest)) {
      report("P2", `the replicas differ at index ${index}`);
    }
    const holders = disks.filter(
      ({ entries, checkpoints }) =>
        entries.has(index) || checkpoints.some((checkpoint) => checkpoint.index >= index),
    );
    if (holders.length * 2 <= disks.length) report("P1", `no majority has index ${index}`);
  }
  return savedEntries;
}

// Yields the saved entries in order, each range from the disk that has most of it.
export async function* readSavedEntries(summaries, savedEntries) {
  for (let nextIndex = 1; nextIndex <= savedEntries.size;) {
    const ranges = summaries.map(({ dump, entries }) => {
      let endIndex = nextIndex;
      const isSaved = (index) =>
        savedEntries.has(index) && entries.get(index)?.digest === savedEntries.get(index).digest;
      while (isSaved(endIndex)) endIndex++;
      return { dump, endIndex };
    });
    const { dump, endIndex } = ranges.sort((first, second) => second.endIndex - first.endIndex)[0];
    for await (const line of dump.readLines()) {
      if (!line.startsWith(`{"index":"${nextIndex}"`)) continue;
      yield JSON.parse(line);
      if (++nextIndex === endIndex) break;
    }
    if (nextIndex < endIndex)
      throw new Error(`the JSON dump of ${dump.name} lacks index ${nextIndex}`);
  }
}

// Yields the entries of all `logs` by time, except that an entry waits for its causes.
export async function* mergeLogs(logs, crossings) {
  const iterators = logs.map((log) => log[Symbol.asyncIterator]?.() ?? log.values());
  const readEntry = async (shard) => {
    const { value } = await iterators[shard].next();
    return value && { ...value, shard };
  };
  const heads = await Promise.all(logs.map((_, shard) => readEntry(shard)));
  const getTime = ({ record }) => Number(record?.wall_time_us ?? 0);
  while (heads.some(Boolean)) {
    const candidates = heads
      .filter(Boolean)
      .sort((first, second) => getTime(first) - getTime(second));
    const entry =
      candidates.find(({ record }) => !record || crossings.areCausesApplied(record)) ??
      candidates[0];
    yield entry;
    heads[entry.shard] = await readEntry(entry.shard);
  }
}
