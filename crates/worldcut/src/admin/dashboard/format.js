// Formats values, and creates elements.

export const getElement = (id) => document.getElementById(id);
export const sum = (values) => values.reduce((total, value) => total + value, 0);
export const formatCount = (value) => Math.round(value).toLocaleString("en");
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 5 });
export const formatCompact = (value) => (value < 1e6 ? formatCount(value) : compactFormat.format(value));
export const formatMilliseconds = (value) => (value < 1000 ? `${Math.round(value)} ms` : `${(value / 1000).toFixed(1)} s`);
export const formatBytes = (value) => (value < 1e6 ? `${(value / 1e3).toFixed(1)} kB` : `${(value / 1e6).toFixed(1)} MB`);
export const formatPercent = (fraction) => `${(fraction * 100).toFixed(1)}%`;
const formatUtc = (unixTimeMs, options) => `${new Date(unixTimeMs).toLocaleString("en-GB", { ...options, timeZone: "UTC" })} UTC`;
/** Times are in UTC, like those of the commands, the logs and the field `Since`. */
export const formatTime = (unixTimeMs) => formatUtc(unixTimeMs, { timeStyle: "medium" });
export const formatDateTime = (unixTimeMs) => formatUtc(unixTimeMs, { dateStyle: "medium", timeStyle: "medium" });

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}
