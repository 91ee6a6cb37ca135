// Reads the record's tables.

/**
 * No cell holds a line break, so a row is a line.
 * @param {string} text
 * @returns {Record<string, string>[]}
 */
export function parseCsv(text) {
  const [header, ...rows] = text.trimEnd().split("\n").map(cellsOf);
  return rows.map((cells) => Object.fromEntries(header.map((column, i) => [column, asTyped(cells[i])])));
}

/**
 * Takes off the apostrophes that keep a spreadsheet from running text as a formula.
 * @param {string} cell
 */
function asTyped(cell = "") {
  return cell.replace(/^'(?=[=+\-@])/, "").replace(/;'(?=['" ]*[=+\-@])/g, ";");
}

/** @param {string} line */
function cellsOf(line) {
  if (!line.includes('"')) return line.split(",");
  return [...`${line},`.matchAll(/(?:"((?:[^"]|"")*)"|([^,]*)),/g)].map(([, quoted, plain]) => plain ?? quoted.replaceAll('""', '"'));
}
