// The frame around the views: routing, keyboard shortcuts, the search box, and periodic refreshing.
//
// A view is `{title, element, refresh(status), keys}`. A new one is created whenever the URL
// changes.

import { change, get, go, link, parameters, period } from './api.js';
import { createCluster } from './cluster.js';
import { fill, h, refill } from './dom.js';
import { createFailures } from './failures.js';
import { age, clock, moment, plural, quoted } from './format.js';
import { createTraceView } from './trace.js';
import { createTraces } from './traces.js';

const POLL_INTERVAL_MS = 1000;
const BEHIND_SECONDS_MAX = 3;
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
const tabs = [...document.querySelectorAll('nav a')].map((tab) => [tab, tab.getAttribute('href')]);
let view,
  timer,
  isPaused = false,
  cluster = {};

function route() {
  const [, first, id] = location.pathname.split('/');
  view =
    first === 'trace'
      ? createTraceView(id)
      : ({ traces: createTraces, cluster: createCluster }[first] ?? createFailures)();
  document.title = `${view.title} · etg`;
  fill(main, view.element);
  for (const [tab, path] of tabs) {
    tab.href = link(path);
    tab.setAttribute('aria-current', path === location.pathname);
  }
  box.value = parameters().q ?? '';
  const { seconds, end } = period();
  const isOffered = !end && seconds in PERIODS;
  fill(
    periods,
    !isOffered &&
      h(
        'option',
        { value: '' },
        end ? `${moment(1000 * (end - seconds))} – ${clock(1000 * end)}` : age(seconds),
      ),
    Object.entries(PERIODS).map(([value, words]) => h('option', { value }, `Last ${words}`)),
  );
  periods.value = isOffered ? seconds : '';
  poll();
}

/** Refreshes the view. One round of requests runs at a time, and rounds are rarer while they are slow. */
async function poll() {
  clearTimeout(timer);
  const [current, started] = [view, performance.now()];
  try {
    const status = await get('/etg/status');
    if (current.needsCluster) await pollCluster(true);
    showStatus(status);
    await current.refresh({ ...status, ...cluster });
  } catch (error) {
    refill(pulse, h('i.dot.bad'), 'Offline');
    refill(
      notices,
      h(
        'p.bad',
        error.status ? `etg query says: ${error.message}.` : 'etg query does not answer.',
        ' What is shown may be old.',
      ),
    );
  }
  if (current !== view) return;
  clearTimeout(timer);
  timer = setTimeout(pollIfVisible, Math.max(POLL_INTERVAL_MS, 3 * (performance.now() - started)));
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
  if (!document.hidden && !view.needsCluster) await pollCluster(false).catch(() => {});
  setTimeout(watchCluster, 2 * POLL_INTERVAL_MS);
}

function showStatus({ has_store: hasStore, has_caught_up: hasCaughtUp, traces, index }) {
  const isBehind = !index.has_ended && index.seconds_behind > BEHIND_SECONDS_MAX;
  const isHeldUp = hasStore && ['warn', 'bad'].includes(cluster.tone);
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
                : ['good', 'Live'];
  refill(pulse, h(`i.dot.${tone}`), words);
  refill(
    notices,
    index.trouble && h('p.bad', `New traces are not being indexed: ${index.trouble}.`),
    (!hasCaughtUp || (isBehind && !index.trouble)) &&
      h(
        'p.warn',
        `The index is catching up: it has ${plural(traces, 'trace')}`,
        index.windows_behind > 0 && `, and ${plural(index.windows_behind, 'window')} of the store to go`,
        '. The newest traces are not shown yet, so counts and searches are incomplete.',
      ),
    isHeldUp &&
      !view.needsCluster &&
      h(
        `p.${cluster.tone}`,
        cluster.cluster.verdict.sentence,
        ' ',
        h('a', { href: '/cluster' }, 'See the cluster'),
      ),
    (cluster.cluster?.warnings ?? []).map((warning) => h('p.warn', warning)),
  );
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
  ...Object.fromEntries(tabs.map(([, path], at) => [at + 1, () => go(link(path))])),
};

addEventListener('keydown', (event) => {
  const { target, key } = event;
  if (event.ctrlKey || event.metaKey || event.altKey || help.open) return;
  if (target.matches('input, select')) return void (key === 'Escape' && target.blur());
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
  const q = box.value.trim();
  const id = /^(?:id:([0-9a-f]{1,32})|([0-9a-f]{8,32}))$/i.exec(q);
  box.blur();
  go(id ? link(`/trace/${(id[1] ?? id[2]).toLowerCase()}`) : link('/traces', { q }));
};
box.onfocus = async () => {
  const services = await get('/services').catch(() => ({ data: [] }));
  fill(
    document.querySelector('#suggestions'),
    services.data.slice(0, 2000).map((name) => h('option', { value: `service:${quoted(name)}` })),
  );
};
periods.onchange = () => {
  periods.blur();
  change({ seconds: periods.value, end: null, any: null });
};
pulse.onclick = togglePause;
help.onclick = () => help.close();
document.querySelector('#theme').onclick = toggleTheme;
document.querySelector('#keys').onclick = KEYS['?'];
document.addEventListener('visibilitychange', pollIfVisible);
addEventListener('popstate', route);
if (localStorage.theme) document.documentElement.dataset.theme = localStorage.theme;
route();
watchCluster();
