/** @import {ModelDownloads} from "api-types" */
import { createElement, createMeter, createTable, setContent } from "./dom.js";
import { formatCount, formatSeconds } from "./format.js";
import { createLink } from "./routes.js";

const MAX_SITE_COUNT = 10;

/**
 * Shows the least complete sites while any robot downloads, and otherwise nothing.
 * @param {ModelDownloads | null} downloads
 */
export function renderDownloads(downloads) {
  const sites = downloads?.sites.filter((site) => site.downloading_count + site.failing_count > 0) ?? [];
  if (!downloads || sites.length === 0) {
    setContent("downloads");
    return;
  }
  const { total } = downloads;
  const rows = sites
    .slice(0, MAX_SITE_COUNT)
    .map((site) => [
      createLink(site.site, "fleet", site.site),
      `${site.percent}%`,
      `${formatCount(site.ready_count)} of ${formatCount(site.robot_count)}`,
      formatCount(site.failing_count),
      site.remaining_seconds ? formatSeconds(site.remaining_seconds) : "",
    ]);
  setContent(
    "downloads",
    createMeter("active", total.percent / 100),
    createElement(
      "div",
      "",
      `${formatCount(total.ready_count)} of ${formatCount(total.robot_count)} robots store the model; ${formatCount(total.downloading_count)} downloading`,
    ),
    createTable(["Site", "Downloaded", "Ready", "Failing", "Time left"], rows),
  );
}
