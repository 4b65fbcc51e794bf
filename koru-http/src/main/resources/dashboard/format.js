const COUNT_FORMAT = new Intl.NumberFormat("en-US");

/** @param {number} count */
export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

/**
 * @param {number} count
 * @param {string} noun a singular that forms its plural with an s
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} value a count or a measured value */
export function formatValue(value) {
  return Math.abs(value) < 100 ? String(Number(value.toPrecision(3))) : formatCount(Math.round(value));
}

/** @param {number | null} baseline what an arm's own past predicts; ratios are relative to it */
export function formatBaseline(baseline) {
  return baseline === null ? "" : `baseline ${formatValue(baseline)}`;
}

/** @param {string} constant such as `rolled_back` */
export function formatConstant(constant) {
  return constant.replaceAll("_", " ");
}

/** @param {number} seconds */
export function formatSeconds(seconds) {
  if (seconds < 120) {
    return `${seconds.toFixed(1)} s`;
  }
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {number | null} millis */
export function formatAge(millis) {
  return millis === null ? "no data" : formatSeconds(millis / 1000);
}

/** @param {string | number} time ISO 8601 text, or milliseconds since the epoch */
export function formatTime(time) {
  return new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long", hourCycle: "h23" });
}

/** @param {string | number} time */
export function formatTimeOfDay(time) {
  return new Date(time).toLocaleTimeString(undefined, { timeStyle: "long", hourCycle: "h23" });
}

/** @param {number} ratio */
export function formatRatio(ratio) {
  return `×${ratio.toFixed(ratio < 10 ? 2 : 0)}`;
}

/**
 * Returns the name of a model, or the start of its digest if it is not registered.
 * @param {{name: string, digest: string}[]} models
 * @param {string | null} digest or a prefix of one
 */
export function formatModel(models, digest) {
  return digest ? (models.find((model) => model.digest.startsWith(digest))?.name ?? digest.slice(0, 12)) : "none";
}

/** @param {{site: string, hardware_revision: string | null, task: string | null}} cohort */
export function formatCohort(cohort) {
  return `${cohort.site}/${cohort.hardware_revision}/${cohort.task}`;
}

/**
 * Omits "main", so that a controller which predates components accepts the request.
 * @param {string | undefined} component
 */
export function toComponentParameter(component) {
  return component === "main" ? null : (component ?? null);
}
