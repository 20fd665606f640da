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

async function send(path, options) {
  const response = await fetch(path, {
    ...options,
    headers: { Authorization: `Bearer ${getToken()}`, 'Content-Type': 'application/json' },
    cache: 'no-store',
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw new ApiError(body);
  return body;
}

/** Sends a GET. Parameters that are null or empty are left out. */
export function getJson(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null && value !== ''));
  return send(query.size > 0 ? `${path}?${query}` : path, {});
}

export function postJson(path, body) {
  return send(path, { method: 'POST', body: JSON.stringify(body) });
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
