// Checks the imported objects, the totals and the personal data in each city's export, and the console's files.
import { IMPORT, formatAccount } from "./imports.js";
import { COURIER } from "./world.js";

// Each element is a row's values as one text.
function compareRows(rows, expectedRows, reportRow) {
  const missingRows = new Set(expectedRows);
  for (const row of rows) if (!missingRows.delete(row)) reportRow("extra_import", row);
  for (const row of missingRows) reportRow("missing_import", row);
}

export function checkImports({ imports, cities }, report) {
  for (const { batch, cityIndex, queriedCount } of imports) {
    if (queriedCount !== 1) report("import_query", cities[cityIndex].startTime, `a query after import ${batch} finds one row ${queriedCount} times`);
  }
  for (const [cityIndex, { export: { startTime, entries, cars, characters, totals: [totals] } }] of cities.entries()) {
    const batches = imports.filter((entry) => entry.cityIndex <= cityIndex).map(({ batch }) => batch);
    const listRows = (count, formatRow) => batches.flatMap((batch) => Array.from({ length: count }, (_, number) => formatRow(batch, number)));
    const rows = Object.entries({ entries, cars, characters }).flatMap(([table, tableRows]) => tableRows.map((row) => `${table} ${Object.values(row)}`));
    compareRows(rows, [
      ...listRows(IMPORT.entryCount - 1, (batch, number) => `entries ${batch},${number + 1},${formatAccount(batch, number + 1)}`), // Entry 0 is deleted.
      ...listRows(IMPORT.carCount, (batch, number) => `cars ${batch},${number},${IMPORT.coinCount}`),
      ...listRows(IMPORT.characterCount, (batch, number) => `characters ${formatAccount(batch, number)},${IMPORT.balance},${IMPORT.coinCount}`),
    ], (check, row) => report(check, startTime, `export ${cityIndex}: ${row}`));
    const expectedTotals = {
      cash: COURIER.count * COURIER.balance + batches.length * IMPORT.characterCount * IMPORT.balance,
      parcelCount: COURIER.count * COURIER.parcelCount,
    };
    for (const [name, expected] of Object.entries(expectedTotals)) {
      if (totals[name] !== expected) report("total", startTime, `export ${cityIndex} has the ${name} ${totals[name]}; expected ${expected}`);
    }
  }
}

// The marks are the first four letters of the holders in players.lua.
export function checkErasures({ subjects, cities }, report) {
  for (const { account, requestTime, queryTime, profileCount, staysOnline } of subjects) {
    const expectedCount = requestTime < queryTime ? 0 : 1;
    if (profileCount !== expectedCount) report("personal_index", queryTime, `an index has ${profileCount} records of ${account}; expected ${expectedCount}`);
    if (staysOnline) report("erased_session", requestTime, `${account} stays online`);
  }
  for (const [cityIndex, { export: exported, consoleFiles }] of cities.entries()) {
    const files = [["export", exported.marks, exported.startTime], ...Object.entries(consoleFiles.marksByFile).map((file) => [...file, consoleFiles.startTime])];
    const citySubjects = subjects.filter(({ queryTime }) => queryTime < exported.startTime);
    for (const { account, mark, erasureTime } of citySubjects) {
      for (const [name, marks, time] of files) {
        const ownMarks = marks.filter((text) => text === account || text.startsWith(mark));
        if (erasureTime < time && ownMarks.length > 0) report("personal_data", erasureTime, `${name} of city ${cityIndex} has ${ownMarks}`);
      }
      const lostMarks = [account, ...["char", "item", "reco", "prop"].map((holder) => mark + holder)].filter((text) => !exported.marks.includes(text));
      if (!Object.values(consoleFiles.marksByFile).flat().includes(`${mark}chat`)) lostMarks.push(`${mark}chat`);
      if (!(erasureTime < consoleFiles.startTime) && lostMarks.length > 0) report("excess_erasure", exported.startTime, `city ${cityIndex} lacks ${lostMarks}`);
    }
    const [{ letterCount }] = exported.totals;
    if (letterCount !== citySubjects.length) report("excess_erasure", exported.startTime, `city ${cityIndex} has ${letterCount} letters; expected ${citySubjects.length}`);
  }
}
