// Logs in, shows the page that the address names, and refreshes it.

import { discover, known, Refused, token } from "./api.js";
import { jobPage } from "./job.js";
import { jobsPage } from "./jobs.js";
import { nightPage } from "./night.js";
import { poolPage } from "./pool.js";
import { fill } from "./widgets.js";

const REFRESH_MS = 1000;
const UNAUTHENTICATED = 401;
const QUOTES = /^[\s"'‘’“”]+|[\s"'‘’“”]+$/g;

/** @type {Record<string, Page>} */
const PAGES = { "": nightPage, jobs: jobsPage, job: jobPage, pool: poolPage };

/** Counts the pages shown, so that one that has been left stops refreshing. */
let visit = 0;

async function show() {
  const current = ++visit;
  const loggedIn = token.get() !== null;
  d3.select("#login").property("hidden", loggedIn);
  d3.select("#log-out").property("hidden", !loggedIn);
  const main = d3.select("main").text("");
  document.getElementById("token")?.focus();
  report([]);
  if (!loggedIn) return;

  const [, name = "", argument = "", query] = /^#\/([a-z]*)\/?([^?]*)(.*)/.exec(location.hash) ?? [];
  for (const link of document.querySelectorAll("nav a")) {
    const isShown = link.getAttribute("href")?.split("?")[0] === `#/${name}`;
    link.ariaCurrent = isShown ? "page" : null;
    // A night that was started afresh stays so.
    if (isShown && !name) link.setAttribute("href", `#/${query ?? ""}`);
  }
  let wake = () => {};
  const place = { argument, query: new URLSearchParams(query), refresh: () => wake() };
  const update = (PAGES[name] ?? nightPage)(main.append("div"), place);
  document.querySelector("main")?.focus();
  while (current === visit) {
    const woken = new Promise((resolve) => {
      wake = () => resolve(null);
    });
    const error = await update().catch((/** @type {Error} */ cause) => cause);
    if (current !== visit) return;
    if (error) fail(error);
    else report([]);
    await Promise.race([woken, new Promise((resolve) => setTimeout(resolve, REFRESH_MS))]);
  }
}

/** @param {Error} error */
function fail(error) {
  if (!(error instanceof Refused)) {
    // A browser that was only told to accept this coordinator's certificate cannot ask the others.
    const others = known().filter((url) => url !== location.origin);
    const links = others.flatMap((url) => [" ", { text: url, href: `${url}/${location.hash}` }]);
    report([`This page may be out of date. ${error.message}`, ...(links.length ? [" Try", ...links] : [])]);
  } else if (error.status === UNAUTHENTICATED) {
    d3.select("#login-error").text(error.message);
    logOut();
  } else {
    report([error.message]);
  }
}

/** A page that cannot be refreshed loses its colours, so that none stays green. @param {import("./widgets.js").Part[]} trouble */
function report(trouble) {
  fill(d3.select("#connection"), () => trouble);
  d3.select("main").classed("stale", trouble.length > 0);
}

function logOut() {
  token.clear();
  show();
}

d3.select("#login").on("submit", (event) => {
  event.preventDefault();
  const secret = d3.select("#token").property("value").replace(QUOTES, "");
  d3.select("#token").property("value", "");
  // A browser refuses to send some characters, and says only that the request failed.
  const sendable = /^[!-~]+$/.test(secret);
  if (sendable) token.set(secret);
  d3.select("#login-error").text(
    sendable ? "" : "That is not a token: it has a character that none has. Copy it again.",
  );
  show();
});
d3.select("#log-out").on("click", logOut);
addEventListener("hashchange", show);
discover().finally(show);
