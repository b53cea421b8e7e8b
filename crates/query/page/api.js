// Requests to the server, and the URL, which holds all the state that a shared link should restore.

const REQUEST_TIMEOUT_MS = 20_000;

/** The path under which the page is served, without a slash at its end. A proxy may give it a prefix. */
export const ROOT = new URL('..', import.meta.url).pathname.slice(0, -1);
/** The current view's path below that. */
export const path = () => location.pathname.slice(ROOT.length);

function withParameters(path, parameters) {
  const given = Object.entries(parameters).filter(([, value]) => value != null && value !== '');
  return given.length ? `${path}?${new URLSearchParams(given)}` : path;
}

export async function get(path, parameters = {}) {
  // Accept partial results: while the index catches up, the page shows them with a notice.
  const asked = { tenant: new URLSearchParams(location.search).get('tenant'), ...parameters, incomplete: 1 };
  // Use an absolute URL. A relative one would inherit any password in the page's own URL, which
  // fetch refuses.
  const address = location.origin + withParameters(`${ROOT}/api${path}`, asked);
  const reply = await fetch(address, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (reply.ok) return reply.json();
  const message = (await reply.json().catch(() => null))?.errors?.[0]?.msg ?? reply.statusText;
  throw Object.assign(new Error(message), { status: reply.status, isCatchingUp: reply.headers.has('etg-incomplete') });
}

/** Wraps `get` so that a response resolves to `undefined` if a newer request was made meanwhile. */
export function newestOnly() {
  let newest = 0;
  return async (...request) => {
    const number = ++newest;
    const reply = await get(...request).catch((error) => {
      if (number === newest) throw error;
    });
    return number === newest ? reply : undefined;
  };
}

export const parameters = () => Object.fromEntries(new URLSearchParams(location.search));

/** The selected period of time. If it has no end, it follows the newest traces. */
export function period() {
  const { seconds, end } = parameters();
  return { seconds: Number(seconds) || 900, end: Number(end) || null };
}

/** The selected period, with the group and the incident that the address names. All panels of a view ask for the same. */
export function subject() {
  const { group, incident } = parameters();
  const whole = (text) => (/^\d{1,16}$/.test(text) ? text : null);
  return { ...period(), group: whole(group), incident: whole(incident) };
}

/** The address of another view of the same period, tenant and services. */
export function link(path, changes = {}) {
  const { seconds, end, tenant, services, mute } = parameters();
  return withParameters(ROOT + path, { seconds, end, tenant, services, mute, ...changes });
}

/** Records a selection within the current view in the URL. */
export function remember(changes) {
  history.replaceState(history.state, '', withParameters(location.pathname, { ...parameters(), ...changes }));
}

export function go(address) {
  history.pushState({ canGoBack: true, key: Math.random() }, '', address);
  dispatchEvent(new PopStateEvent('popstate'));
}

/** Like `go`, but Back passes over the current address. */
export function redirect(address) {
  history.replaceState({ ...history.state, key: Math.random() }, '', address);
  dispatchEvent(new PopStateEvent('popstate'));
}

export const change = (changes) =>
  go(withParameters(location.pathname, { ...parameters(), trace: null, span: null, before: null, ...changes }));
/** Selects another period. A time in the words of a search would override it, and is dropped. */
export function changePeriod(seconds, end) {
  const q = parameters().q?.replace(/(^|\s)(since|until):\S+/g, '').trim();
  change({ seconds, end, any: null, incident: null, q });
}
export const back = () => (history.state?.canGoBack ? history.back() : go(link('/')));
