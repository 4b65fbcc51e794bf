// The URL fragment is the name of a rollout, or /fleet, /fleet/SITE, /fleet/SITE/COHORT_ID, /robot/ID or /audit.

import { createElement } from "./dom.js";

/** Returns the page and its parameters. */
export function parseRoute() {
  const segments = location.hash.slice(1).split("/").map(decodeSegment);
  return segments.length === 1 ? ["rollout", ...segments] : segments.slice(1);
}

/** @param {string} segment */
function decodeSegment(segment) {
  try {
    return decodeURIComponent(segment);
  } catch {
    return segment;
  }
}

/** @param {(string | number)[]} route a page and its parameters */
export function formatRoute(...route) {
  return route[0] === "rollout" ? `#${route[1]}` : `#/${route.map(encodeURIComponent).join("/")}`;
}

/**
 * @param {string} text
 * @param {(string | number)[]} route
 */
export function createLink(text, ...route) {
  const link = createElement("a", "", text);
  link.setAttribute("href", formatRoute(...route));
  return link;
}
