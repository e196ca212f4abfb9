// Every worker at a glance, and the nodes that are not well.

import { call, change } from "./api.js";
import { bytes, count, eventTable, facts, percent, section, table, write } from "./widgets.js";

/** A larger pool lists the workers that are not up, and so many of the others. */
const MAX_LISTED = 64;

/** @param {NodeStatus} node */
const stateOf = (node) => (node.stopped ? "stopped" : node.state);

/** @type {Page} */
export function poolPage(main, { query, refresh }) {
  main.append("h1").text("Pool");
  const showFacts = facts(main);
  const box = section(main, "Workers");
  const grid = box.append("div").attr("class", "workers");
  box
    .append("p")
    .attr("class", "note")
    .text(
      "One square a worker, filled by its slots in use. Amber: silent, set aside or draining. Red: down. Grey: drained, or stopped.",
    );
  const search = main.append("label").text("Find a node ").append("input").attr("type", "search");
  search.property("value", query.get("name")).on("input", () => {
    history.replaceState(null, "", `#/pool?${new URLSearchParams({ name: search.property("value") })}`);
    refresh();
  });
  /** @type {boolean | undefined} */
  let operator;
  const showNodes = table(main, "Nodes", (/** @type {NodeStatus} */ node) => node.name, {
    Node: (node) => node.name,
    Role: (node) => (node.leader ? "leader" : node.role + (node.spot ? " (spot)" : "")),
    State: (node) => ({ text: stateOf(node), tone: stateOf(node) }),
    Address: (node) => node.address,
    Rack: (node) => node.rack ?? "",
    "Slots in use": (node) => (node.slots ? `${node.slots_in_use} of ${node.slots}` : ""),
    Runs: (node) => (node.slots ? bytes(node.stored_bytes) : ""),
    Reason: (node) => node.reason ?? "",
    Action: (node) => (operator && node.role === "worker" ? drainButton(node, refresh) : ""),
  });
  const none = main.append("p").attr("class", "note");
  const showEvents = eventTable(main, "Losses, drains and elections");

  return async () => {
    operator ??= (await call("/v1/me")).team === null;
    /** @type {[NodeStatus[], PoolStatus]} */
    const [nodes, pool] = await Promise.all([call("/v1/nodes"), call("/v1/pool")]);
    const workers = nodes.filter((node) => node.role === "worker");
    const states = d3.rollups(
      workers,
      (group) => count(group.length),
      (node) => `Workers ${stateOf(node)}`,
    );
    showFacts({ ...Object.fromEntries(states), "Runs on disk": bytes(d3.sum(workers, (node) => node.stored_bytes)) });
    grid
      .selectAll("span")
      .data(workers)
      .join("span")
      .attr("class", stateOf)
      .attr("title", (node) => `${node.name}: ${stateOf(node)}, ${node.slots_in_use} of ${node.slots} slots`)
      .style("--used", (node) => percent(node.state === "up" ? node.slots_in_use / node.slots : 1));
    const found = nodes.filter((node) => node.name.includes(search.property("value").trim()));
    const spare = new Set(found.filter((node) => node.role === "worker" && node.state === "up").slice(MAX_LISTED));
    showNodes(
      found.filter((node) => !spare.has(node)),
      spare.size ? `${count(spare.size)} more are up. Find one by its name.` : "",
    );
    write(none, found.length ? "" : "No node matches.");
    showEvents(pool.events.reverse());
  };
}

/** @param {NodeStatus} node @param {() => void} refresh */
function drainButton(node, refresh) {
  const path = `/v1/nodes/${encodeURIComponent(node.name)}/drain`;
  if (node.drain_ordered) {
    return { text: "Undo drain", press: () => change(`Give ${node.name} work again?`, "DELETE", path).then(refresh) };
  }
  const question = `Move all work off ${node.name}, so that it can be stopped?`;
  return node.state === "down" ? "" : { text: "Drain", press: () => change(question, "PUT", path).then(refresh) };
}
