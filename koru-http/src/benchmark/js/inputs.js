// The files of a fleet with 1,000,000 robots in 60,000 cohorts at 400 sites.

export const ROBOT_COUNT = 1_000_000;
export const COHORT_COUNT = 60_000;
const SITE_COUNT = 400;
const TASK_COUNT = 10;
const DAY_COUNT = 7;

function formatCohort(index) {
  const classIndex = Math.floor(index / SITE_COUNT);
  return `site-${index % SITE_COUNT},rev-${Math.floor(classIndex / TASK_COUNT)},task-${classIndex % TASK_COUNT}`;
}

/** Inventories with different values of `cohortOffset` have every robot in a different cohort. */
export function formatInventory(cohortOffset) {
  const rows = Array.from(
    { length: ROBOT_COUNT },
    (_, index) => `robot-${String(index).padStart(7, "0")},${formatCohort((index + cohortOffset) % COHORT_COUNT)}\n`,
  );
  return `robot_id,site,hardware_revision,task\n${rows.join("")}`;
}

/** One row per cohort and day, with about one event of each kind per robot-hour. */
export function formatHistory() {
  const robotHours = (24 * ROBOT_COUNT) / COHORT_COUNT;
  const drawCount = () => Math.round(robotHours + (Math.random() - 0.5) * Math.sqrt(12 * robotHours));
  const rows = Array.from({ length: COHORT_COUNT * DAY_COUNT }, (_, index) => {
    const period = `2026-01-0${1 + (index % DAY_COUNT)}T00:00:00Z,86400,${3600 * robotHours}`;
    return `${formatCohort(Math.floor(index / DAY_COUNT))},${period},${Array.from({ length: 4 }, drawCount)},0\n`;
  });
  return (
    "site,hardware_revision,task,start_time,duration_seconds,working_seconds," +
    `takeovers,stuck_events,safety_stops,pick_failures,pick_attempts\n${rows.join("")}`
  );
}
