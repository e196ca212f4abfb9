// The pieces that pages share. Text reaches the page through write() alone, never as markup, and
// only what has changed is touched, so that a refresh keeps the keyboard's focus and selected text.

/** @typedef {string | { text: string, href?: string, tone?: string, press?: () => void }} Part */
/** @typedef {Part | Part[]} Cell */

const MAX_NAME = 60;

export const count = d3.format(",");
export const percent = d3.format(".0%");
export const bytes = (/** @type {number} */ n) =>
  `${d3
    .format(".3~s")(n)
    .replace(/[A-Za-z]?$/, " $&")}B`;

/** @param {number} n @param {string} noun */
export const some = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {string | null} at */
export function clock(at) {
  if (at === null) return "–";
  const time = new Date(at);
  const today = time.toDateString() === new Date().toDateString();
  return d3.timeFormat(today ? "%H:%M:%S" : "%b %-d %H:%M:%S")(time);
}

/** @param {number} s */
export function seconds(s) {
  if (s < 1) return `${Math.round(s * 1000)} ms`;
  if (s < 120) return `${s.toFixed(1)} s`;
  return s < 7200 ? `${Math.round(s / 60)} min` : `${(s / 3600).toFixed(1)} h`;
}

/** @param {string} text @param {number} length */
export const cut = (text, length) => (text.length > length ? `${text.slice(0, length - 1)}…` : text);

/** @param {{ id: string, name: string | null }} job */
export const jobLink = (job) => ({
  text: cut(job.name || job.id, MAX_NAME),
  href: `#/job/${encodeURIComponent(job.id)}`,
});

/** @type {Record<string, string>} */
const DOUBTS = { missed: "late", at_risk: "will be late", unknown: "may be late" };

/** @param {JobStatus} job */
export function jobState(job) {
  const doubt = job.state === "failed" ? undefined : DOUBTS[job.deadline_state ?? ""];
  const progress = job.state === "running" ? ` ${percent(job.progress)}` : "";
  return { text: `${job.state}${progress}${doubt ? `, ${doubt}` : ""}`, tone: doubt ? "late" : job.state };
}

/** When it ended, or is expected to. @param {JobStatus} job */
export function jobEnd(job) {
  if (job.finished_at) return clock(job.finished_at);
  return job.forecast ? `${job.overrunning ? "after" : "about"} ${clock(job.forecast)}` : "no forecast";
}

/** Why it failed or what it awaits, linked to any job that it awaits. @param {JobStatus} job @param {number} length */
export function jobReason(job, length) {
  const text = cut(job.reason ?? "", length);
  return job.waits_for ? { ...jobLink({ id: job.waits_for, name: null }), text } : text;
}

/** Sets each element's text. @param {Element3} elements @param {string | ((datum: any) => string)} text */
export function write(elements, text) {
  elements.each(function (datum) {
    const wanted = typeof text === "string" ? text : text(datum);
    if (this.textContent !== wanted) this.textContent = wanted;
  });
}

/** Fills each element with text, links and buttons. @param {Element3} elements @param {(datum: any) => Cell} cell */
export function fill(elements, cell) {
  const tag = (/** @type {any} */ part) => (part.press ? "button" : part.href ? "a" : "span");
  elements
    .selectChildren()
    .data(
      (datum) => [cell(datum)].flat().map((part) => (typeof part === "string" ? { text: part } : part)),
      (part, index) => tag(part) + index,
    )
    .join((enter) => enter.append((part) => document.createElement(tag(part))))
    .attr("class", (part) => part.tone ?? null)
    .attr("href", (part) => part.href ?? null)
    .on("click", (_, part) => part.press?.())
    .call(write, (part) => part.text);
}

/** @param {Element3} parent @param {string} title */
export function section(parent, title) {
  const box = parent.append("section");
  box.append("h2").text(title);
  return box;
}

/** A row of labelled values. @param {Element3} parent */
export function facts(parent) {
  const list = parent.append("dl");
  return (/** @type {Record<string, Cell>} */ values) => {
    const pairs = list
      .selectAll("div")
      .data(Object.entries(values), (pair) => /** @type {[string, Cell]} */ (pair)[0])
      .join((enter) => {
        const pair = enter.append("div");
        pair.append("dt").text(([label]) => label);
        pair.append("dd");
        return pair;
      });
    fill(pairs.select("dd"), ([, value]) => value);
  };
}

/**
 * A titled table, which is hidden while it has no rows. In a narrow window each row is a card.
 * @template T
 * @param {Element3} parent @param {string} title @param {(row: T) => string} key
 * @param {Record<string, (row: T) => Cell>} columns
 */
export function table(parent, title, key, columns) {
  const box = section(parent, title).property("hidden", true);
  const frame = box.append("table");
  frame.append("thead").append("tr").selectAll("th").data(Object.keys(columns)).join("th").text(String);
  const body = frame.append("tbody");
  const footer = box.append("p").attr("class", "note").datum(null);
  return (/** @type {T[]} */ rows, /** @type {Cell} */ note = []) => {
    box.property("hidden", rows.length === 0);
    body
      .selectAll("tr")
      .data(rows, (row) => key(/** @type {T} */ (row)))
      .join("tr")
      .selectAll("td")
      .data((row) => Object.entries(columns).map(([label, column]) => ({ label, cell: column(row) })))
      .join("td")
      .attr("data-label", ({ label }) => label)
      .call(fill, ({ cell }) => cell || []);
    fill(footer, () => note);
  };
}

/** @param {Element3} parent @param {string} title */
export function jobTable(parent, title) {
  return table(parent, title, (/** @type {JobStatus} */ job) => job.id, {
    Job: jobLink,
    Team: (job) => job.team,
    State: jobState,
    Submitted: (job) => clock(job.submitted_at),
    Ends: jobEnd,
    Deadline: (job) => (job.deadline ? clock(job.deadline) : ""),
    "Cause, or what it awaits": (job) => jobReason(job, 200),
  });
}

/** What happened to nodes, and to which jobs. @param {Element3} parent @param {string} title */
export function eventTable(parent, title) {
  return table(parent, title, (/** @type {PoolEvent} */ event) => event.at + event.text, {
    Time: (event) => clock(event.at),
    "What happened": (event) => ({ text: event.text, tone: event.kind === "worker_lost" ? "failed" : "" }),
    "What each job lost": (event) => [
      ...event.jobs.flatMap((cost) => [
        jobLink({ id: cost.job, name: cost.name }),
        cost.tasks || cost.slot_s
          ? `: ${cost.tasks ? `${some(cost.tasks, "task")}, ` : ""}${seconds(cost.slot_s)} of slot time\n`
          : ": it had work there\n",
      ]),
      ...(event.jobs_touched > event.jobs.length ? [`and ${count(event.jobs_touched - event.jobs.length)} more`] : []),
    ],
  });
}
