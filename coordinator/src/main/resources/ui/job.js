// One job: why it is slow, or why it failed.

import { call, change, Refused } from "./api.js";
import { splitsDone, stageGraph, stageTone } from "./stages.js";
import {
  bytes,
  clock,
  count,
  cut,
  facts,
  fill,
  jobEnd,
  jobLink,
  jobReason,
  jobState,
  jobTable,
  seconds,
  section,
  table,
  write,
} from "./widgets.js";

/** A stage whose longest task takes this many times its median is flagged as uneven. */
const UNEVEN = 4;
const FORBIDDEN = 403;
const NOT_FOUND = 404;
const SHOWN_SQL = 100;

/** @type {Page} */
export function jobPage(main, { argument: id, refresh }) {
  const title = main.append("h1");
  const showFacts = facts(main);
  const cause = section(main, "").property("hidden", true);
  const reason = cause.append("pre");
  const foreign = main.append("p").attr("class", "note");
  const own = main.append("div").property("hidden", true);
  const cancel = own.append("button").attr("type", "button").text("Cancel this job");
  cancel.on("click", () => change("Cancel this job?", "POST", `/v1/jobs/${id}/cancel?wait_ms=3000`).then(refresh));
  const showDetail = details(own);

  let ended = false;
  return async () => {
    // The server refuses some paths before its API sees them.
    if (!/^[\w.-]+$/.test(id)) throw new Refused(NOT_FOUND, `There is no job ${id}.`);
    // An ended job does not change, but the token may be revoked.
    if (ended) return void (await call(`/v1/jobs/${id}`));
    /** @type {JobDetail | null} */
    const detail = await call(`/v1/jobs/${id}/detail`).catch((error) => {
      if (error instanceof Refused && error.status === FORBIDDEN) return null;
      throw error;
    });
    /** @type {JobStatus} */
    const status = detail?.status ?? (await call(`/v1/jobs/${id}`));
    const { useful, recomputed, discarded, waiting } = status.slot_s;
    ended = status.finished_at !== null;
    write(title.attr("class", jobState(status).tone), `${jobLink(status).text}: ${jobState(status).text}`);
    showFacts({
      Team: status.team,
      Submitted: clock(status.submitted_at),
      [ended ? "Ended" : "Expected end"]: jobEnd(status),
      Deadline: clock(status.deadline),
      "Slot time": seconds(useful + recomputed + discarded + waiting),
      Recomputed: seconds(recomputed),
      Discarded: seconds(discarded),
      Id: status.id,
      ...(detail?.script ? { Script: jobLink({ id: detail.script, name: null }) } : {}),
      ...(status.name && status.name !== jobLink(status).text ? { Name: status.name } : {}),
      ...(status.output ? { Output: status.output } : {}),
    });
    write(cause.property("hidden", !status.reason).select("h2"), ended ? "Cause" : "What holds it up");
    fill(reason, () => jobReason(status, Number.POSITIVE_INFINITY));
    write(foreign, detail ? "" : `Only team ${status.team} and operators can see its SQL, tables and stages.`);
    own.property("hidden", !detail);
    cancel.property("hidden", ended || status.state === "committing");
    if (detail) showDetail(detail);
  };
}

/** What only the job's team may see. @param {Element3} main */
function details(main) {
  const spent = section(main, "Where its time went");
  const why = spent.append("p");
  const showTime = facts(spent);
  const showRuns = table(main, "Beside its earlier runs", (/** @type {Run & { own: boolean }} */ run) => run.id, {
    Submitted: ({ id, submitted_at: at, own }) => (own ? "This run" : jobLink({ id, name: clock(at) })),
    Took: (run) => seconds(run.took_s),
    "Slot time": (run) => seconds(run.slot_s),
    Input: (run) => (run.input_bytes === null ? "" : bytes(run.input_bytes)),
  });
  const showAfter = jobTable(main, "The jobs that it comes after");
  const showStatements = table(main, "Statements", (/** @type {Statement} */ statement) => String(statement.number), {
    Number: (statement) => String(statement.number),
    Line: (statement) => String(statement.line),
    State: ({ state, started_at }) =>
      !state || (state === "cancelled" && !started_at) ? "not run" : { text: state, tone: state },
    Took: ({ started_at: start, finished_at: end }) =>
      start && end ? seconds((Date.parse(end) - Date.parse(start)) / 1000) : "",
    Job: ({ jobs }) => jobs.flatMap((job) => [jobLink(job), jobs.length > 1 ? ` (${job.state}) ` : ""]),
    SQL: (statement) => cut(withoutPlans(statement.sql).replaceAll(/\s+/g, " "), SHOWN_SQL),
  });
  const showRedone = table(main, "What losses made it redo", (/** @type {Redo} */ redo) => redo.at + redo.text, {
    Time: (redo) => clock(redo.at),
    Cost: (redo) => redo.text,
  });
  const graph = section(main, "Stages");
  const showGraph = stageGraph(graph);
  const showStages = table(main, "Tasks by stage", (/** @type {Stage} */ stage) => String(stage.id), {
    Stage: (stage) => `${stage.id}: ${stage.label}`,
    State: (stage) => ({ text: stage.state, tone: stageTone(stage) }),
    Splits: splitsDone,
    Redone: (stage) => count(stage.splits_redone),
    "Median task": (stage) => (stage.median_task_s ? seconds(stage.median_task_s) : ""),
    Longest: (stage) => ({
      text: seconds(stage.max_task_s),
      tone: stage.max_task_s > Math.max(1, UNEVEN * stage.median_task_s) ? "late" : "",
    }),
    Wrote: (stage) => (!stage.bytes ? "" : `${count(stage.rows ?? 0)} rows, ${bytes(stage.bytes)}`),
    "Hot keys": (stage) => stage.hot_keys.map((hot) => `${hot.key} (${count(hot.rows)} rows)`).join("; "),
    "Waiting for": (stage) => stage.waiting_for ?? "",
  });
  const showAccounts = table(main, "What each stage used", (/** @type {Accounted} */ stage) => String(stage.id), {
    Stage: (stage) => `${stage.id}${stage.shared ? " (shared)" : ""}`,
    CPU: ({ account }) => seconds(account.cpu_s),
    Store: ({ account }) => `${bytes(account.store_read_bytes)} read, ${bytes(account.store_written_bytes)} written`,
    "From peers": ({ account }) => bytes(account.peer_bytes),
    "To disk": ({ account }) => bytes(account.disk_written_bytes),
    "From disk": ({ account }) => `${bytes(account.disk_read_bytes)} in ${count(account.disk_reads)} reads`,
    "Input wait": ({ account }) => seconds(account.input_wait_s),
    "Slot wait": ({ account }) => seconds(account.slot_wait_s),
    "Store wait": ({ account }) => seconds(account.store_wait_s),
    Took: ({ started_at: start, finished_at: end }) =>
      start && end ? seconds((Date.parse(end) - Date.parse(start)) / 1000) : "",
    Floor: ({ floor }) => (floor ? describeFloor(floor) : ""),
  });
  const showTables = table(main, "Tables", (/** @type {[string, { path: string }]} */ [name]) => name, {
    Table: ([name]) => name,
    Location: ([, { path }]) => path,
  });
  const showParameters = table(main, "Parameters", (/** @type {[string, string]} */ [name]) => name, {
    Parameter: ([name]) => `$${name}`,
    Value: ([, value]) => value,
  });
  const sql = section(main, "SQL").append("pre");
  const planned = section(main, "Plan");
  const plan = planned.append("pre");

  return (/** @type {JobDetail} */ { submission, profile, after, time, findings, statements, runs }) => {
    write(why, findings.join(" "));
    showTime({
      "Waiting for other jobs": seconds(time.upstream_s),
      "Queued and planned": seconds(time.queued_s),
      "Waiting for slots": seconds(time.slot_wait_s),
      Running: seconds(time.running_s),
    });
    showRuns(
      runs.length > 1 ? runs.map((run, index) => ({ ...run, own: index === 0 })) : [],
      "Times leave out the wait for other jobs. The input is what its filters leave of its tables.",
    );
    showAfter(after);
    showStatements(statements);
    showRedone(profile.redone);
    graph.property("hidden", profile.stages.length === 0);
    showGraph(profile.stages);
    showStages(profile.stages);
    showAccounts(/** @type {Accounted[]} */ (profile.stages.filter((stage) => stage.account)));
    showTables(Object.entries(submission.tables));
    // A night that can be resumed notes there how it has defined the job.
    showParameters(Object.entries(submission.parameters).filter(([name]) => !name.startsWith("night.")));
    write(sql, withoutPlans(submission.sql));
    planned.property("hidden", !profile.plan);
    write(plan, profile.plan);
  };
}

/**
 * A DataFrame's plan stands in its statement as Base64, which tells a person nothing.
 * @param {string} sql
 */
function withoutPlans(sql) {
  return sql.replaceAll(/(dataframe(?:_column)?\()'[A-Za-z0-9+/=]+'/g, "$1…");
}

/** @param {Floor} floor */
function describeFloor(floor) {
  const times = { link: floor.link_s, disk: floor.disk_s, store: floor.store_s };
  const unknown = Object.entries(times).flatMap(([resource, time]) => (time === null ? [resource] : []));
  return `${seconds(floor.time_s)} (${floor.set_by}${unknown.length ? `; no rate for ${unknown.join(", ")}` : ""})`;
}
