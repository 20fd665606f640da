// The HTTP API of the router that served the console.

const TOKEN_STORAGE_KEY = 'payoutdb-token';
const REQUEST_TIMEOUT_MS = 20_000;

export const getToken = () => sessionStorage.getItem(TOKEN_STORAGE_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_STORAGE_KEY);

export class ApiError extends Error {
  constructor(problem) {
    const warning = problem.outcome === 'unknown' ? ' The action may have been committed. Check before you retry.' : '';
    super(problem.detail + warning);
    this.code = problem.code;
    this.status = problem.status;
  }
}

async function fetchReply(url, options) {
  const response = await fetch(url, {
    ...options,
    headers: { Authorization: `Bearer ${getToken()}`, 'Content-Type': 'application/json' },
    cache: 'no-store',
  });
  if (!response.ok) throw new ApiError(await response.json());
  return response;
}

async function send(url, options) {
  return (await fetchReply(url, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })).json();
}

/** Leaves out the parameters that are null or empty. */
function createUrl(path, parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null && value !== ''));
  return query.size > 0 ? `${path}?${query}` : path;
}

export function getJson(path, parameters = {}) {
  return send(createUrl(path, parameters), {});
}

/** Sends a GET, and returns the reply's body as a stream. It has no timeout, and `signal` cancels it. */
export async function openStream(path, parameters, signal) {
  return (await fetchReply(createUrl(path, parameters), { signal })).body;
}

export function postJson(path, body) {
  return send(path, { method: 'POST', body: JSON.stringify(body) });
}

/** Posts `action` for each of `ledgers`, with the body `createBody(ledger)`. The error names every failed ledger. */
export async function postLedgerActions(ledgers, action, createBody) {
  const results = await Promise.allSettled(
    ledgers.map((ledger) => postJson(`/v1/gap-ledgers/${ledger.id}/${action}`, createBody(ledger))),
  );
  const failures = results.flatMap((result, index) =>
    result.reason ? [`${ledgers[index].id}: ${result.reason.message}`] : [],
  );
  if (failures.length > 0) throw new Error(failures.join('\n'));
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
