// The pieces that pages share. Text reaches the page through text() alone, never as markup, and
// rows are updated in place, so that a refresh keeps the keyboard's focus.

/** @typedef {string | { text: string, href?: string, tone?: string }} Cell */

export const count = d3.format(",");
export const percent = d3.format(".0%");
export const bytes = (/** @type {number} */ n) =>
  `${d3
    .format(".3~s")(n)
    .replace(/[A-Za-z]?$/, " $&")}B`;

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

/** @param {JobStatus} job */
export const jobLink = (job) => ({ text: job.name ?? job.id, href: `#/job/${encodeURIComponent(job.id)}` });

/** Whether it ended, or is expected to end, after its deadline. @param {JobStatus} job */
export function isLate(job) {
  const end = job.finished_at ?? job.forecast ?? new Date().toISOString();
  return job.deadline !== null && job.state !== "cancelled" && new Date(end) > new Date(job.deadline);
}

/** @param {JobStatus} job */
export function jobState(job) {
  const late = isLate(job) && job.state !== "failed";
  const progress = job.state === "running" ? ` ${percent(job.progress)}` : "";
  return { text: `${job.state}${progress}${late ? ", late" : ""}`, tone: late ? "late" : job.state };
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
  return (/** @type {Record<string, string>} */ values) => {
    const pairs = list.selectAll("div").data(Object.entries(values)).join("div");
    pairs
      .selectAll("dt")
      .data(([label]) => [label])
      .join("dt")
      .text(String);
    pairs
      .selectAll("dd")
      .data(([, value]) => [value])
      .join("dd")
      .text(String);
  };
}

/**
 * A titled table, which is hidden while it has no rows.
 * @template T
 * @param {Element3} parent @param {string} title @param {(row: T) => string} key
 * @param {Record<string, (row: T) => Cell>} columns
 */
export function table(parent, title, key, columns) {
  const box = section(parent, title).property("hidden", true);
  const frame = box.append("table");
  frame.append("thead").append("tr").selectAll("th").data(Object.keys(columns)).join("th").text(String);
  const body = frame.append("tbody");
  return (/** @type {T[]} */ rows) => {
    box.property("hidden", rows.length === 0);
    body
      .selectAll("tr")
      .data(rows, (row) => key(/** @type {T} */ (row)))
      .join("tr")
      .selectAll("td")
      .data((row) =>
        Object.values(columns)
          .map((column) => column(row))
          .map((cell) => (typeof cell === "string" ? { text: cell } : cell)),
      )
      .join("td")
      .attr("class", (cell) => cell.tone ?? null)
      .selectChildren()
      .data((cell) => [cell])
      .join((enter) => enter.append((cell) => document.createElement(cell.href ? "a" : "span")))
      .attr("href", (cell) => cell.href ?? null)
      .text((cell) => cell.text);
  };
}

/** @param {Element3} parent @param {string} title */
export function jobTable(parent, title) {
  return table(parent, title, (/** @type {JobStatus} */ job) => job.id, {
    Job: jobLink,
    Team: (job) => job.team,
    State: jobState,
    Submitted: (job) => clock(job.submitted_at),
    Ends: (job) => clock(job.finished_at ?? job.forecast),
    Deadline: (job) => clock(job.deadline),
    "Cause, or what it awaits": (job) => cut(job.reason ?? "", 200),
  });
}
