// The HTTP API of the router that served the console.

import { createUrl } from './location.js';

const TOKEN_STORAGE_KEY = 'payoutdb-token';
const READ_TIMEOUT_MS = 15_000;
/** Outlasts the router's timeout for a switchover. */
const ACTION_TIMEOUT_MS = 35_000;

export const getToken = () => sessionStorage.getItem(TOKEN_STORAGE_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_STORAGE_KEY);

function describeProblem({ code, detail, outcome }) {
  if (code === 'version_conflict') {
    return 'Nothing was done, because this changed after the dialog opened. Close it, and review the new state.';
  }
  return outcome === 'unknown' ? `${detail} The action may have taken effect. Check before you retry.` : detail;
}

export class ApiError extends Error {
  constructor(problem) {
    super(describeProblem(problem));
    this.code = problem.code;
    this.status = problem.status;
  }
}

/** Returns `readBody(response)`. Every failure is an `ApiError`, also one of the network or of a proxy. */
async function send(url, { isAction, ...options }, readBody = (response) => response.json()) {
  let response;
  let problem;
  try {
    response = await fetch(url, {
      signal: AbortSignal.timeout(isAction ? ACTION_TIMEOUT_MS : READ_TIMEOUT_MS),
      ...options,
      headers: { Authorization: `Bearer ${getToken()}`, 'Content-Type': 'application/json' },
      cache: 'no-store',
    });
    if (response.ok) return await readBody(response);
    problem = await response.json();
  } catch (error) {
    if (error.name !== 'SyntaxError') response = null;
  }
  if (problem?.code && problem.detail) throw new ApiError(problem);
  const detail = response
    ? `Something other than the router answered, with HTTP status ${response.status}.`
    : 'The router did not answer. It may be down, or this device may be offline.';
  throw new ApiError({ detail, outcome: isAction && 'unknown' });
}

export function getJson(path, parameters = {}) {
  return send(createUrl(path, parameters), {});
}

/** Sends a GET, and returns the reply's body as a stream. It has no timeout, and `signal` cancels it. */
export function openStream(path, parameters, signal) {
  return send(createUrl(path, parameters), { signal }, (response) => response.body);
}

export function postJson(path, body, { isAction = true } = {}) {
  return send(path, { method: 'POST', body: JSON.stringify(body), isAction });
}

/** Posts each `{label, path, body}`. The error names every failed request, and says how many succeeded. */
export async function postToEach(requests) {
  const results = await Promise.allSettled(requests.map(({ path, body }) => postJson(path, body)));
  const failed = requests
    .map(({ label }, index) => ({ label, error: results[index].reason }))
    .filter(({ error }) => error);
  if (failed.length === 0) return;
  const failures = [...Map.groupBy(failed, ({ error }) => error.message)].map(
    ([message, group]) => `${group.map(({ label }) => label).join(', ')}: ${message}`,
  );
  const doneCount = requests.length - failed.length;
  throw new Error(
    [...(doneCount > 0 ? [`${doneCount} of ${requests.length} succeeded.`] : []), ...failures].join('\n'),
  );
}

/** Posts `action` for each of `ledgers`, with the body `createBody(ledger)`. */
export function postLedgerActions(ledgers, action, createBody) {
  return postToEach(
    ledgers.map((ledger) => ({
      label: ledger.id,
      path: `/v1/gap-ledgers/${ledger.id}/${action}`,
      body: createBody(ledger),
    })),
  );
}

/** Yields the pages of a list. */
export async function* iteratePages(path, parameters) {
  let cursor = null;
  do {
    const page = await getJson(path, { ...parameters, cursor });
    yield page;
    cursor = page.next_cursor;
  } while (cursor !== null);
}

/** Reads a whole list into one page. */
export async function getAllPages(path, parameters = {}) {
  const pages = await Array.fromAsync(iteratePages(path, { limit: 1000, ...parameters }));
  return {
    data: pages.flatMap((page) => page.data),
    unavailable_shards: pages.flatMap((page) => page.unavailable_shards ?? []),
  };
}
