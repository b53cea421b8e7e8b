// The frame around the views: routing, keyboard shortcuts, the search box, and periodic refreshing.
//
// A view is `{title, element, refresh(status), keys}`. Each entry in the browser's history has one of
// its own. The last few are kept, so that Back finds a list as it was left.

import { changePeriod, get, go, link, parameters, path, period, ROOT } from './api.js';
import { createCluster } from './cluster.js';
import { empty, fill, h, refill } from './dom.js';
import { createFailures } from './failures.js';
import { age, moment, plural } from './format.js';
import { addressOfSearch, fromOneLine, suggest, toOneLine } from './search.js';
import { createSlow } from './slow.js';
import { showTenants } from './tenants.js';
import { createTraceView } from './trace.js';
import { createTraces } from './traces.js';

const POLL_INTERVAL_MS = 1000;
const POLL_INTERVAL_MS_MAX = 10_000;
const PING_TIMEOUT_MS = 3000;
const VIEWS_KEPT = 8;
const SCROLLING_KEYS = ['PageDown', 'PageUp', 'Home', 'End', 'ArrowDown', 'ArrowUp', ' '];
const BEHIND_SECONDS_MAX = 3;
const IDLE_SECONDS_MAX = 60;
const PERIODS = {
  60: '1 minute',
  300: '5 minutes',
  900: '15 minutes',
  3600: '1 hour',
  21600: '6 hours',
  86400: '24 hours',
  604800: '7 days',
};
const ARROWS = { ArrowDown: 'j', ArrowUp: 'k', ArrowLeft: 'h', ArrowRight: 'l' };

const [main, search, box, periods, pulse, notices, help] = [
  'main',
  '#search',
  '#search input',
  '#period',
  '#pulse',
  '#notices',
  '#help',
].map((it) => document.querySelector(it));
const tabs = [...document.querySelectorAll('nav a')].map((tab) => [tab, tab.getAttribute('href').replace(/^\.+/, '')]);
/** By the keys of their entries in the history, least recently shown first. */
const views = new Map();
let view,
  timer,
  isPaused = false,
  isOffline = false,
  cluster = {};

function viewOfEntry() {
  if (!history.state?.key) history.replaceState({ key: Math.random() }, '');
  const [{ key }, [, first, id]] = [history.state, path().split('/')];
  const create = { trace: () => createTraceView(id), slow: createSlow, traces: createTraces, cluster: createCluster }[first];
  const shown = views.get(key) ?? (create ?? createFailures)();
  views.delete(key);
  views.set(key, shown);
  if (views.size > VIEWS_KEPT) views.delete(views.keys().next().value);
  return shown;
}

function route() {
  // An element forgets how far it was scrolled when it leaves the document.
  const scrollers = [document.documentElement, ...main.querySelectorAll('.list, .scroller, .scrolls, .inspector')];
  if (view) view.scrolled = scrollers.map((it) => [it, it.scrollTop]);
  view = viewOfEntry();
  document.title = `${view.title} · etg`;
  fill(main, view.element);
  for (const [scroller, top] of view.scrolled ?? [[document.documentElement, 0]]) scroller.scrollTop = top;
  for (const [tab, target] of tabs) {
    tab.href = link(target);
    tab.setAttribute('aria-current', target === path());
  }
  document.querySelector('.brand').href = `${ROOT}/`;
  box.value = toOneLine(parameters().q ?? '');
  const { seconds, end } = period();
  const ownTime = parameters().any ? 'All that is stored' : /(^|\s)(since|until):/.test(box.value) && 'As in the search';
  const isOffered = !ownTime && !end && seconds in PERIODS;
  fill(
    periods,
    !isOffered &&
      h(
        'option',
        { value: '' },
        ownTime || (end ? `${moment(1000 * (end - seconds))} – ${moment(1000 * end, 1000 * (end - seconds))}` : age(seconds)),
      ),
    Object.entries(PERIODS).map(([value, words]) => h('option', { value }, `Last ${words}`)),
  );
  periods.value = isOffered ? seconds : '';
  if (isOffline) showOffline();
  poll();
}

/** Refreshes the view. One round of requests runs at a time, and rounds are rarer while they are slow. */
async function poll() {
  clearTimeout(timer);
  const [current, started] = [view, performance.now()];
  let delay = POLL_INTERVAL_MS;
  try {
    const status = await get('/etg/status');
    if (current.needsCluster) await pollCluster(true);
    if (current !== view) return;
    if (!view.element.isConnected) fill(main, view.element);
    isOffline = main.classList.toggle('offline', false);
    showStatus(status);
    showTenants(document.querySelector('#tenant'), status.tenants);
    await current.refresh({ ...status, ...cluster });
    current.hasLoaded = true;
    delay = Math.min(POLL_INTERVAL_MS_MAX, Math.max(delay, 3 * (performance.now() - started)));
  } catch (error) {
    showOffline(error);
  }
  if (current !== view) return;
  clearTimeout(timer);
  timer = setTimeout(pollIfVisible, delay);
}

function showOffline(error) {
  isOffline = main.classList.toggle('offline', true);
  cluster = {};
  const words = error?.status ? `etg query says: ${error.message}.` : 'etg query does not answer.';
  refill(pulse, h('i.dot.bad'), 'Offline');
  refill(notices, h('p.bad', words, ' What is shown may be old.'));
  // A cluster's state is only worth showing while it is current.
  if (!view.hasLoaded || view.needsCluster)
    fill(main, empty(view.needsCluster ? 'The state of the cluster is unknown' : 'Nothing to show yet', words, ' This page keeps trying.'));
}

/** A search may rightly take long, so a request that costs the server nothing tells whether it is still there. */
async function watchServer() {
  if (!isPaused && !document.hidden) {
    const signal = AbortSignal.timeout(PING_TIMEOUT_MS);
    await fetch(`${location.origin}${ROOT}/page/icon.svg`, { signal }).catch(showOffline);
  }
  setTimeout(watchServer, POLL_INTERVAL_MS);
}

function pollIfVisible() {
  if (!isPaused && !document.hidden) poll();
}

/** Polled separately from the view, so that unresponsive nodes do not delay the traces. */
async function pollCluster(withNodes) {
  const fresh = await get('/etg/cluster', { nodes: withNodes || null });
  if (withNodes || !view.needsCluster) cluster = fresh;
}

async function watchCluster() {
  if (!document.hidden && !view.needsCluster) await pollCluster(false).catch(() => (cluster = {}));
  setTimeout(watchCluster, 2 * POLL_INTERVAL_MS);
}

function showStatus({ has_store: hasStore, has_caught_up: hasCaughtUp, sampled_seconds_behind: sampledLag, size_warning: sizeWarning, traces, index }) {
  const isBehind = !index.has_ended && index.seconds_behind > BEHIND_SECONDS_MAX;
  const isHeldUp = hasStore && ['warn', 'bad'].includes(cluster.tone);
  const isIdle = !index.has_ended && cluster.idle_seconds > IDLE_SECONDS_MAX;
  const [tone, words] = isPaused
    ? ['', 'Paused']
    : index.trouble
      ? ['bad', 'Stuck']
      : !hasCaughtUp
        ? ['warn', 'Catching up']
        : !hasStore
          ? ['', 'No store']
          : isBehind
            ? ['warn', `${age(index.seconds_behind)} behind`]
            : index.has_ended
              ? ['', 'Ended']
              : isHeldUp
                ? [cluster.tone, 'Held up']
                : isIdle
                  ? ['warn', `No spans for ${age(cluster.idle_seconds)}`]
                  : ['good', 'Live'];
  refill(pulse, h(`i.dot.${tone}`), words);
  refill(
    notices,
    index.trouble && h('p.bad', `New traces are not being indexed: ${index.trouble}.`),
    sizeWarning && h('p.warn', `The index is incomplete: ${sizeWarning}.`),
    (!hasCaughtUp || (isBehind && !index.trouble)) &&
      h(
        'p.warn',
        `The index is catching up: it has ${plural(traces, 'trace')}`,
        index.windows_behind > 0 && `, and ${plural(index.windows_behind, 'window')} of the store to go`,
        '. The newest traces are not shown yet, so counts and searches are incomplete.',
      ),
    hasCaughtUp &&
      sampledLag > BEHIND_SECONDS_MAX &&
      h('p.warn', `Sampled and slow traces have been behind for ${age(sampledLag)}, so the newest are not shown yet. Error traces do not wait for them.`),
    isHeldUp &&
      !view.needsCluster &&
      h(
        `p.${cluster.tone}`,
        cluster.cluster.verdict.sentence,
        ' ',
        h('a', { href: link('/cluster') }, 'See the cluster'),
      ),
    warnings(cluster.cluster?.warnings ?? []),
  );
}

/** Several warnings would push the failures off the screen, so only the cluster's own view has them all. */
function warnings(all) {
  if (view.needsCluster || all.length < 2) return all.map((warning) => h('p.warn', warning));
  return h('p.warn', all[0], ' ', h('a', { href: link('/cluster') }, plural(all.length - 1, 'more warning')));
}

function togglePause() {
  isPaused = !isPaused;
  if (isPaused) refill(pulse, h('i.dot'), 'Paused');
  else poll();
}

function toggleTheme() {
  const isDark =
    (document.documentElement.dataset.theme ??
      (matchMedia('(prefers-color-scheme: dark)').matches ? 'dark' : 'light')) === 'dark';
  localStorage.theme = document.documentElement.dataset.theme = isDark ? 'light' : 'dark';
}

const KEYS = {
  '/': () => {
    box.focus();
    box.select();
  },
  '?': () => help.showModal(),
  ' ': togglePause,
  t: toggleTheme,
  ...Object.fromEntries(tabs.map(([tab, path]) => [tab.dataset.key, () => go(link(path))])),
};

addEventListener('keydown', (event) => {
  const { target, key } = event;
  if (event.ctrlKey || event.metaKey || event.altKey || help.open) return;
  if (target.matches('input, select')) return void (key === 'Escape' && target.blur());
  // In a narrow window the whole page scrolls, unless a list has the focus.
  const isInList = key in ARROWS && target.matches('[role=listbox]');
  if (SCROLLING_KEYS.includes(key) && !isInList && document.documentElement.scrollHeight > innerHeight + 1) return;
  const isTheirs = target.matches('a, button')
    ? key === 'Enter' || key === ' '
    : target.matches('.inspector') && key in ARROWS;
  const act = view.keys[ARROWS[key] ?? key] ?? KEYS[key];
  if (act && !isTheirs) {
    event.preventDefault();
    act();
  }
});

addEventListener('click', (event) => {
  const anchor = event.target.closest('a[href]:not([download])');
  // Remove the focus after a click, so that Enter and the space bar act as the page's shortcuts
  // again.
  if (event.detail > 0) event.target.closest('a, button')?.blur();
  if (!anchor || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  go(anchor.getAttribute('href'));
});

search.onsubmit = (event) => {
  event.preventDefault();
  box.blur();
  go(addressOfSearch(fromOneLine(box.value.trim())));
};
suggest(box, document.querySelector('#suggestions'));
// After a click the keys go back to the page. Someone who uses the keyboard keeps the focus.
periods.onpointerdown = periods.onkeydown = (event) => (periods.dataset.usedBy = event.type);
periods.onchange = () => {
  if (periods.dataset.usedBy === 'pointerdown') periods.blur();
  const [typed, wasEntered] = [box.value, box.value === toOneLine(parameters().q ?? '')];
  changePeriod(periods.value, null);
  if (!wasEntered) box.value = typed;
};
pulse.onclick = togglePause;
help.onclick = () => help.close();
document.querySelector('#theme').onclick = toggleTheme;
document.querySelector('#keys').onclick = KEYS['?'];
document.addEventListener('visibilitychange', pollIfVisible);
addEventListener('popstate', route);
if (localStorage.theme) document.documentElement.dataset.theme = localStorage.theme;
// The browser reads this address again after each change of the page's own.
document.querySelector('link[rel=icon]').href = `${ROOT}/page/icon.svg`;
history.scrollRestoration = 'manual';
route();
watchCluster();
watchServer();
