// Numbers and times in words. They read the same in every locale, since rooms share screens.

const formats = [0, 1, 2, 3].map(
  (digits) =>
    new Intl.NumberFormat("en", { minimumFractionDigits: digits, maximumFractionDigits: digits, signDisplay: "negative" }),
);

/**
 * @param {number} value
 * @param {number} [digits] after the point
 */
export function count(value, digits = 0) {
  return formats[digits].format(value);
}

/**
 * All power is in kW, as in the commands and the record, so any two figures can be compared.
 * @param {number} watts
 */
export function power(watts) {
  return `${count(watts / 1e3, Math.abs(watts) < 1e5 ? 1 : 0)} kW`;
}

/** @param {number} millis */
export function age(millis) {
  const seconds = Math.max(0, Math.round(millis / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** @param {string | number} time */
export function utc(time) {
  return new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");
}

/** @param {string | number} time */
export function utcSecond(time) {
  return utc(time).replace(/\.\d+/, "");
}

/**
 * @param {number} number
 * @param {string} noun
 */
export function several(number, noun) {
  return `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
}

/** @param {string} words */
export function capitalized(words) {
  return words.charAt(0).toUpperCase() + words.slice(1);
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => number} value
 */
export function sum(items, value) {
  return items.reduce((total, item) => total + value(item), 0);
}
