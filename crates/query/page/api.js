// Requests to the server, and the address bar, which holds all that a link should bring back.

const PATIENCE_MS = 20_000;

function withParameters(path, parameters) {
  const given = Object.entries(parameters).filter(([, value]) => value != null && value !== '');
  return given.length ? `${path}?${new URLSearchParams(given)}` : path;
}

export async function get(path, parameters = {}) {
  // While the index catches up the page shows what there is, and says so.
  const asked = { ...parameters, incomplete: 1 };
  // A relative address would inherit any password in the page's own, which fetch refuses.
  const address = location.origin + withParameters(`/api${path}`, asked);
  const reply = await fetch(address, { signal: AbortSignal.timeout(PATIENCE_MS) });
  if (reply.ok) return reply.json();
  const message = (await reply.json().catch(() => null))?.errors?.[0]?.msg ?? reply.statusText;
  throw Object.assign(new Error(message), { status: reply.status });
}

/** Wraps `get` so that a reply that a later request has overtaken gives `undefined`. */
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

/** The period that is looked at. Without an end it follows the newest traces. */
export function period() {
  const { seconds, end } = parameters();
  return { seconds: Number(seconds) || 900, end: Number(end) || null };
}

/** The address of another view of the same period. */
export function link(path, changes = {}) {
  const { seconds, end } = parameters();
  return withParameters(path, { seconds, end, ...changes });
}

/** Notes a choice within the view. */
export function remember(changes) {
  history.replaceState(history.state, '', withParameters(location.pathname, { ...parameters(), ...changes }));
}

export function go(address) {
  history.pushState({ canGoBack: true }, '', address);
  dispatchEvent(new PopStateEvent('popstate'));
}

export const change = (changes) =>
  go(withParameters(location.pathname, { ...parameters(), trace: null, ...changes }));
export const back = () => (history.state?.canGoBack ? history.back() : go('/'));
