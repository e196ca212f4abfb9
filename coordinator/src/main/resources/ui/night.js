// The first page: will everything be done in time, and if not, why?

import { call } from "./api.js";
import { timeline } from "./timeline.js";
import { clock, count, facts, isLate, jobTable, percent, seconds, section, table } from "./widgets.js";

const NIGHT_MS = 12 * 3600 * 1000;
const MAX_JOBS = 300;
const MAX_EVENTS = 20;

/** @type {Page} */
export function nightPage(main) {
  const verdict = main.append("h1");
  const showFacts = facts(main);
  const showTrouble = jobTable(main, "Needs attention");
  const showTimeline = timeline(section(main, "Timeline"));
  const showEvents = table(main, "Machine losses and elections", (/** @type {PoolEvent} */ e) => e.at + e.node, {
    Time: (event) => clock(event.at),
    Node: (event) => event.node,
    "What happened": (event) => event.text,
  });
  let used = 1;
  const showTeams = table(main, "Teams", (/** @type {PoolStatus["teams"][0]} */ team) => team.team, {
    Team: (team) => team.team,
    Weight: (team) => String(team.weight),
    "Share of slot time": (team) => percent(team.slot_s / used),
    "Slot time": (team) => seconds(team.slot_s),
    "Unfinished jobs": (team) => count(team.jobs_unfinished),
    "Slots in use": (team) => count(team.tasks_running),
  });

  return async () => {
    const since = new Date(Date.now() - NIGHT_MS).toISOString();
    // An old job that is still running, or has failed, must not be crowded out by newer ones.
    const lists = ["", "&state=running", "&state=waiting", "&state=failed"].map((only) =>
      call(`/v1/jobs?limit=${MAX_JOBS}&since=${since}${only}`),
    );
    /** @type {[PoolStatus, ...{ jobs: JobStatus[] }[]]} */
    const [pool, ...pages] = await Promise.all([call("/v1/pool"), ...lists]);
    const byId = new Map(pages.flatMap((page) => page.jobs).map((job) => [job.id, job]));
    const jobs = d3.sort(byId.values(), (job) => new Date(job.submitted_at));
    const failed = jobs.filter((job) => job.state === "failed");
    const late = jobs.filter((job) => isLate(job) && job.state !== "failed");

    verdict.attr("class", failed.length ? "failed" : late.length ? "late" : "succeeded");
    verdict.text(verdictOf(pool, failed.length, late.length));
    showFacts({
      "Unfinished jobs": count(pool.jobs_unfinished),
      "Expected end": clock(pool.forecast),
      Workers: count(pool.workers),
      "Slots in use": `${count(pool.tasks_running)} of ${count(pool.slots)}`,
      Leader: pool.leader,
    });
    showTrouble([...failed, ...late]);
    showTimeline(jobs, pool);
    showEvents(pool.events.slice(-MAX_EVENTS).reverse());
    used = d3.sum(pool.teams, (team) => team.slot_s) || 1;
    showTeams(d3.sort(pool.teams, (team) => -team.slot_s));
  };
}

/** @param {PoolStatus} pool @param {number} failed @param {number} late */
function verdictOf(pool, failed, late) {
  const jobs = (/** @type {number} */ n) => (n === 1 ? "1 job" : `${count(n)} jobs`);
  let state = "No job is running.";
  if (pool.jobs_unfinished > 0) {
    const when = pool.forecast ? `should be done by ${clock(pool.forecast)}` : "cannot be forecast yet";
    state = `${jobs(pool.jobs_unfinished)} ${pool.workers === 0 ? "cannot run: no worker is up" : when}.`;
  }
  const deadlines = late ? `Late: ${jobs(late)}.` : "No deadline is missed.";
  return [state, deadlines, failed ? `Failed: ${jobs(failed)}.` : ""].join(" ");
}
