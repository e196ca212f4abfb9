// The history of jobs, newest first, a page at a time.

import { call } from "./api.js";
import { jobTable } from "./widgets.js";

const STATES = ["", "waiting", "running", "committing", "succeeded", "failed", "cancelled"];

/** @type {Page} */
export function jobsPage(main, before) {
  main.append("h1").text("Jobs");
  const team = main.append("label").text("Team ").append("input");
  const state = main.append("label").text("State ").append("select");
  state
    .selectAll("option")
    .data(STATES)
    .join("option")
    .attr("value", String)
    .text((name) => name || "any");
  const showJobs = jobTable(main, "Newest first");
  const none = main.append("p").attr("class", "note");
  const older = main.append("a").text("Older jobs").property("hidden", true);

  return async () => {
    const asked = { team: team.property("value").trim(), state: state.property("value"), before };
    const page = await call(`/v1/jobs?${new URLSearchParams(Object.entries(asked).filter(([, value]) => value))}`);
    showJobs(page.jobs);
    none.text(page.jobs.length ? "" : "No job matches.");
    older.property("hidden", !page.next).attr("href", `#/jobs/${page.next}`);
  };
}
