// The URL's fragment, `#/path/argument?parameters`. Pages keep their filters in it, so that a reload or a link has them.

export function parseLocation() {
  const [, path = '', argument = '', query] = location.hash.match(/^#\/([^/?]*)\/?([^?]*)\??(.*)$/) ?? [];
  return { path, argument, parameters: Object.fromEntries(new URLSearchParams(query)) };
}

/** Leaves out the parameters that are null or empty. */
export function createUrl(path, parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null && value !== ''));
  return query.size > 0 ? `${path}?${query}` : path;
}

/** Replaces the parameters of the present page, without mounting it again. */
export function saveParameters(parameters) {
  history.replaceState(null, '', createUrl(location.hash.split('?')[0], parameters));
}
