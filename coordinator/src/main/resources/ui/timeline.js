// Jobs as bars against time, with their forecasts and deadlines, and the pool's losses across them.

import { clock, cut, jobLink, jobState } from "./widgets.js";

const WIDTH = 1200;
const LABELS = 230;
const AXIS = 24;
const ROW = 14;

/** @param {Element3} parent */
export function timeline(parent) {
  parent
    .append("p")
    .attr("class", "note")
    .text("Pale: the forecast. Tick: the deadline. Dashed: a machine's loss, or an election.");
  const svg = parent.append("svg").attr("role", "group").attr("aria-label", "Jobs against time");
  const axis = svg
    .append("g")
    .attr("class", "axis")
    .attr("transform", `translate(0,${AXIS - 4})`);
  const rows = svg.append("g");
  const events = svg.append("g");

  return (/** @type {JobStatus[]} */ jobs, /** @type {PoolStatus} */ pool) => {
    const height = AXIS + ROW * jobs.length;
    const reached = (/** @type {JobStatus} */ job) => job.finished_at ?? pool.now;
    const times = jobs.flatMap((job) => [job.submitted_at, reached(job), job.finished_at ?? job.forecast ?? pool.now]);
    const [start = Date.now(), end = Date.now()] = d3.extent(times, (at) => Date.parse(at));
    // A far deadline would squeeze the bars to nothing, so it is drawn at the edge.
    const lastDeadline = d3.max(jobs, (job) => Date.parse(job.deadline ?? job.submitted_at)) ?? end;
    const edge = Math.max(end, Math.min(lastDeadline, end + (end - start) / 2));
    const scale = d3.scaleTime([start, edge], [LABELS, WIDTH - 30]).clamp(true);
    const x = (/** @type {string} */ at) => scale(Date.parse(at));

    svg.attr("viewBox", `0 0 ${WIDTH} ${height}`);
    axis.call(d3.axisTop(scale).ticks(8, "%H:%M:%S"));
    const row = rows
      .selectAll("a")
      .data(jobs, (job) => /** @type {JobStatus} */ (job).id)
      .join((enter) => {
        const link = enter.append("a");
        link.append("title");
        link.append("text").attr("y", ROW - 4);
        for (const part of ["forecast", "bar"])
          link
            .append("rect")
            .attr("class", part)
            .attr("y", 2)
            .attr("height", ROW - 4);
        link.append("line").attr("class", "mark axis").attr("y2", ROW);
        return link;
      })
      .attr("href", (job) => jobLink(job).href)
      .attr("class", (job) => jobState(job).tone)
      .attr("transform", (_, index) => `translate(0,${AXIS + ROW * index})`);
    row
      .select("title")
      .text((job) => `${jobLink(job).text} of ${job.team}: ${jobState(job).text}. Deadline ${clock(job.deadline)}`);
    row.select("text").text((job) => cut(jobLink(job).text, 36));
    const span = (/** @type {string} */ part, /** @type {(job: JobStatus) => string} */ until) =>
      row
        .select(part)
        .attr("x", (job) => x(job.submitted_at))
        .attr("width", (job) => Math.max(1, x(until(job)) - x(job.submitted_at)));
    span(".bar", reached);
    span(".forecast", (job) => job.finished_at ?? job.forecast ?? pool.now);
    row
      .select(".mark")
      .attr("visibility", (job) => (job.deadline ? null : "hidden"))
      .attr("transform", (job) => `translate(${x(job.deadline ?? pool.now)},0)`);

    events
      .selectAll("line")
      .data(pool.events.filter((event) => Date.parse(event.at) >= start && Date.parse(event.at) <= edge))
      .join("line")
      .attr("class", (event) => `event ${event.kind === "worker_lost" ? "failed" : "axis"}`)
      .attr("transform", (event) => `translate(${x(event.at)},${AXIS})`)
      .attr("y2", height);
  };
}
