// Numbers and times in words. They read the same in every locale, since rooms share screens.

const formats = [0, 1, 2, 3].map(
  (digits) =>
    new Intl.NumberFormat("en", { minimumFractionDigits: digits, maximumFractionDigits: digits, signDisplay: "negative" }),
);

/** @param {number} value */
export function count(value) {
  return formats[0].format(value);
}

/**
 * @param {number} watts
 * @param {number} [scale] figures with the same scale get the same unit, and so can be compared
 */
export function power(watts, scale = watts) {
  const size = Math.abs(scale);
  if (size >= 1e6) return `${formats[Math.abs(watts) < 1e6 ? 3 : Math.abs(watts) < 1e7 ? 2 : 1].format(watts / 1e6)} MW`;
  return `${formats[Math.min(size, Math.abs(watts)) < 1e5 ? 1 : 0].format(watts / 1e3)} kW`;
}

/** @param {number} millis */
export function age(millis) {
  const seconds = Math.round(millis / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** @param {string | number} time */
export function utc(time) {
  return new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => number} value
 */
export function sum(items, value) {
  return items.reduce((total, item) => total + value(item), 0);
}
