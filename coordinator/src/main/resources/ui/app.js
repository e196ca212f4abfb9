// Logs in, shows the page that the address names, and refreshes it.

import { discover, Refused, token } from "./api.js";
import { jobPage } from "./job.js";
import { jobsPage } from "./jobs.js";
import { nightPage } from "./night.js";
import { poolPage } from "./pool.js";

const REFRESH_MS = 1000;
const UNAUTHENTICATED = 401;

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
  if (!loggedIn) return;

  const [, name = "", argument = ""] = location.hash.split("/");
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#/${name}` ? "page" : null;
  }
  const refresh = (PAGES[name] ?? nightPage)(main.append("div"), argument);
  document.querySelector("main")?.focus();
  while (current === visit) {
    await refresh().then(() => report(""), fail);
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  }
}

/** @param {Error} error */
function fail(error) {
  if (error instanceof Refused && error.status === UNAUTHENTICATED) {
    d3.select("#login-error").text(error.message);
    logOut();
  } else {
    report(error instanceof Refused ? error.message : `This page may be out of date. ${error.message}`);
  }
}

/** @param {string} trouble */
function report(trouble) {
  d3.select("#connection").attr("class", "failed").text(trouble);
}

function logOut() {
  token.clear();
  show();
}

d3.select("#login").on("submit", (event) => {
  event.preventDefault();
  token.set(d3.select("#token").property("value").trim());
  d3.select("#token").property("value", "");
  d3.select("#login-error").text("");
  show();
});
d3.select("#log-out").on("click", logOut);
addEventListener("hashchange", show);
discover().finally(show);
