// Calls the HTTP API, following the leader from one coordinator to the next.

const TOKEN = "daybreak-token";
const TIMEOUT_MS = 3000;
const UNAVAILABLE = 503;

/** The cluster answered, and said no. */
export class Refused extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** The likeliest leader first. */
let coordinators = [location.origin];

export const known = () => coordinators;

export const token = {
  get: () => sessionStorage.getItem(TOKEN),
  set: (/** @type {string} */ secret) => sessionStorage.setItem(TOKEN, secret),
  clear: () => sessionStorage.removeItem(TOKEN),
};

/** Learns of the other coordinators, so that the page outlives the one that served it. */
export async function discover() {
  const health = await (await fetch("/healthz")).json();
  coordinators = [...new Set([health.leader ?? location.origin, ...health.coordinators])];
}

/** @param {string} path @param {string} method @returns {Promise<any>} */
export async function call(path, method = "GET") {
  let trouble = "No coordinator answers.";
  for (const url of coordinators) {
    try {
      const reply = await fetch(url + path, {
        method,
        headers: { Authorization: `Bearer ${token.get()}` },
        signal: AbortSignal.timeout(TIMEOUT_MS),
      });
      const body = await reply.json();
      if (reply.ok) {
        coordinators = [url, ...coordinators.filter((other) => other !== url)];
        return body;
      }
      if (reply.status !== UNAVAILABLE) throw new Refused(reply.status, body.message);
      // A follower may still name a leader that has died.
      trouble = body.leader ? "The leader does not answer." : body.message;
    } catch (error) {
      if (error instanceof Refused) throw error;
    }
  }
  throw new Error(trouble);
}

/** Makes a change once the user has agreed to it. @param {string} question @param {string} method @param {string} path */
export async function change(question, method, path) {
  if (confirm(question)) await call(path, method).catch((error) => alert(error.message));
}
