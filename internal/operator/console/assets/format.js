const exactFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const timeFormat = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium", timeZone: "UTC" });

/** Formats a number, or a 64-bit integer in its JSON form, a string, without rounding the latter. */
export function formatInteger(value = 0) {
  return exactFormat.format(typeof value === "string" ? BigInt(value) : value);
}

export function formatCompact(value = 0) {
  return Math.abs(value) < 10000 ? formatInteger(value) : compactFormat.format(Number(value));
}

export function formatMilliseconds(milliseconds) {
  return milliseconds === undefined ? "–" : milliseconds.toFixed(milliseconds < 10 ? 1 : 0);
}

export function formatTimestamp(microseconds) {
  return `${timeFormat.format(Number(microseconds) / 1000)} UTC`;
}

export function formatTimeUntil(microseconds) {
  return formatDuration(Number(microseconds) / 1000 - Date.now());
}

export function formatDuration(milliseconds) {
  const seconds = Math.max(0, Math.round(milliseconds / 1000));
  if (seconds < 120) {
    return `${seconds} s`;
  }
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export function sumBy(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

/** Returns the name of the only asset whose display name is text, unless text is a name itself. Any other text is returned as it is. */
export function parseAssetName(text, assets) {
  const matches = [...assets.values()].filter((asset) => asset.display_name === text);
  return assets.has(text) || matches.length !== 1 ? text : matches[0].name;
}

export function parseSerial(text) {
  return text?.replace(/^#/, "");
}

export function getDisplayName(name, assets) {
  return assets.get(name)?.display_name || name;
}

export function listAssetNames(assets, kind) {
  return [...assets.values()].filter((asset) => asset.kind === kind).map((asset) => asset.name);
}
