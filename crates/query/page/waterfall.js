// The waterfall. Only the visible rows are in the DOM, so 50,000 spans cost no more than 50.

import { fill, h } from './dom.js';
import { count, duration, hue } from './format.js';

const ROW_PX = 22;
const SPARE_ROWS = 10;
const INDENT_MAX = 20;
const EVENTS_MAX = 50;
const STRETCHES_MAX = 200;

/** Whether to correct clock skew by drawing spans within their parents. It persists across traces. */
let correctsSkew = false;

/** For each span, the index after its last descendant. */
function subtreeEnds(spans) {
  const [ends, open] = [spans.map(() => spans.length), []];
  spans.forEach((span, index) => {
    while (open.length > span.depth) ends[open.pop()] = index;
    open.push(index);
  });
  return ends;
}

/** How far each span has to move to lie within its parent, as it would if all clocks agreed. */
function clockShifts(spans) {
  const callers = [];
  return spans.map((span) => {
    const caller = callers[span.depth - 1];
    let start = span.offset_us;
    if (caller && (start < caller.start || start > caller.start + caller.length)) {
      const along = start + caller.shift;
      const fitsAlong = along >= caller.start && along <= caller.start + caller.length;
      start = fitsAlong ? along : caller.start + Math.max(0, caller.length - span.duration_us) / 2;
    }
    callers[span.depth] = { start, length: span.duration_us, shift: start - span.offset_us };
    return start - span.offset_us;
  });
}

function textOf(span) {
  const tags = [...span.tags, ...span.context, ...span.fields, ...span.events.flatMap((event) => event.tags)];
  return [span.id, span.service, span.operation, span.message, ...span.events.map((event) => event.name), ...tags.map((tag) => tag.join('='))]
    .join(' ')
    .toLowerCase();
}

/** The ruler covers at least `leastUs`, and `badge` may give a span's row one more badge. */
export function createWaterfall(trace, onChoose, { leastUs = 1, badge } = {}) {
  const { spans } = trace;
  const [ends, folded] = [subtreeEnds(spans), new Set()];
  const shifts = clockShifts(spans);
  const startOf = (index) => spans[index].offset_us + (correctsSkew ? shifts[index] : 0);
  const extent = (first, last) => {
    let [start, end] = [Infinity, -Infinity];
    for (let index = first; index < last; index++) {
      [start, end] = [
        Math.min(start, startOf(index)),
        Math.max(end, startOf(index) + spans[index].duration_us),
      ];
    }
    return { start, length: Math.max(end - start, 1) };
  };
  const [ruler, rows] = [h('.ruler'), h('.rows', { role: 'tree', 'aria-label': 'Spans' })];
  const scroller = h('.scroller', { onscroll: draw }, rows);
  let shown = [],
    chosen = 0,
    zoomed = null,
    height = 0,
    scale;

  const at = (us) => Math.max(0, Math.min(100, (100 * (us - scale.start)) / scale.length));

  function bar(span, start) {
    const [left, right] = [at(start), at(start + span.duration_us)];
    const place =
      right < 84
        ? { left: `${right}%` }
        : left > 16
          ? { right: `${100 - left}%` }
          : { right: `${100 - right}%` };
    return h(
      '.track',
      h('.bar', { style: { left: `${left}%`, width: `${right - left}%` } }),
      span.critical_us.slice(0, STRETCHES_MAX).map(([from, to]) =>
        h('i.critical', {
          style: { left: `${at(start + from)}%`, width: `${at(start + to) - at(start + from)}%` },
          title: 'On the critical path',
        }),
      ),
      span.events
        .slice(0, EVENTS_MAX)
        .map((event) =>
          h('i.event', { style: { left: `${at(event.offset_us - span.offset_us + start)}%` } }),
        ),
      h(
        `span.took.${right >= 84 && left <= 16 ? 'inside' : ''}`,
        { style: place },
        duration(span.duration_us),
      ),
    );
  }

  function spanRow(index, line) {
    const [span, calls] = [spans[index], ends[index] - index - 1];
    const isOrigin = index === trace.origin && span.is_error;
    const style = {
      top: `${line * ROW_PX}px`,
      '--depth': Math.min(span.depth, INDENT_MAX),
      '--hue': hue(span.service),
    };
    const state = {
      'aria-selected': index === chosen,
      'aria-level': span.depth + 1,
      'aria-expanded': calls ? !folded.has(index) : null,
    };
    return h(
      `.span.${span.is_error ? 'failed' : ''}.${isOrigin ? 'origin' : ''}`,
      { role: 'treeitem', 'data-index': index, style, ...state },
      h(
        '.name',
        h('i.twist'),
        span.is_error && h('span.cross', { 'aria-label': 'error' }, '✕'),
        h('span.cut', h('b', span.service), ' ', span.operation),
        folded.has(index) && h('span.badge', `+${count(calls)}`),
        span.missing_parent && h('span.badge.warn', 'no parent'),
        span.has_impossible_time && h('span.badge.warn', 'wrong time'),
        span.is_late && h('span.badge.warn', 'late'),
        isOrigin && h('span.badge.bad', 'origin'),
        badge?.(index),
      ),
      bar(span, startOf(index)),
    );
  }

  function draw() {
    const first = Math.max(0, Math.floor(scroller.scrollTop / ROW_PX) - SPARE_ROWS);
    const lines = Math.ceil(innerHeight / ROW_PX) + 2 * SPARE_ROWS;
    fill(
      rows,
      shown.slice(first, first + lines).map((index, line) => spanRow(index, first + line)),
    );
  }

  function arrange() {
    shown = [];
    for (let index = 0; index < spans.length; index = folded.has(index) ? ends[index] : index + 1)
      shown.push(index);
    rows.style.height = `${shown.length * ROW_PX}px`;
    const whole = extent(0, spans.length);
    scale = zoomed == null ? { ...whole, length: Math.max(whole.length, leastUs) } : extent(zoomed, zoomed + 1);
    const switches = [
      zoomed != null &&
        h('button.badge.info', { onclick: () => zoom(zoomed), title: 'Zoom out (z)' }, 'Zoomed in'),
      shifts.some(Boolean) &&
        h(
          `button.badge.${correctsSkew ? 'info' : ''}`,
          {
            onclick: lineUp,
            title: 'Some spans start outside their callers: clocks disagree, or calls are queued (c)',
          },
          correctsSkew ? 'Clocks lined up' : 'Line up clocks',
        ),
    ];
    fill(
      ruler,
      h('span.line', h('span.cut', 'Service and operation'), switches),
      h(
        '.track',
        [0, 1, 2, 3].map((quarter) =>
          h('span', duration(scale.start - whole.start + (scale.length * quarter) / 4)),
        ),
      ),
    );
  }

  function zoom(index) {
    zoomed = zoomed === index ? null : index;
    jumpTo(chosen);
  }

  function lineUp() {
    correctsSkew = !correctsSkew;
    jumpTo(chosen);
  }

  function reveal(centre) {
    const top = shown.indexOf(chosen) * ROW_PX;
    height = scroller.clientHeight;
    const nearest = Math.max(top + ROW_PX - height, Math.min(top, scroller.scrollTop));
    scroller.scrollTop = centre && nearest !== scroller.scrollTop ? top - height / 2 : nearest;
  }

  function choose(index, centre) {
    chosen = index;
    reveal(centre);
    draw();
    onChoose(spans[index]);
  }

  function jumpTo(index) {
    for (const caller of folded) if (caller < index && index < ends[caller]) folded.delete(caller);
    arrange();
    choose(index, true);
  }

  function setFolded(index, isFolded) {
    if (isFolded && ends[index] > index + 1) folded.add(index);
    else folded.delete(index);
    jumpTo(index);
  }

  /** Goes to the next span that passes `test`, and says whether there is one. */
  function next(test) {
    for (let step = 1; step <= spans.length; step++) {
      const index = (chosen + step) % spans.length;
      if (test(spans[index])) return (jumpTo(index), true);
    }
    return false;
  }

  /** Takes over how the user has folded, zoomed and scrolled an earlier version of the trace. */
  function restore(place) {
    spans.forEach((span, index) => {
      if (place.folded.has(span.id) && !(index < chosen && chosen < ends[index])) folded.add(index);
      if (place.zoomed === span.id) zoomed = index;
    });
    arrange();
    scroller.scrollTop = place.scrollTop;
    if (place.showsChosen) reveal(false);
    draw();
  }

  function showsChosen() {
    const offset = shown.indexOf(chosen) * ROW_PX - scroller.scrollTop;
    return offset >= 0 && offset < height;
  }

  // What loads later above the waterfall must not push the chosen span out of sight.
  new ResizeObserver(() => {
    if (scroller.clientHeight && showsChosen()) reveal(true);
  }).observe(scroller);

  rows.onmousedown = (event) => {
    const index = Number(event.target.closest('.span')?.dataset.index ?? chosen);
    if (event.target.matches('.twist')) setFolded(index, !folded.has(index));
    else choose(index);
  };

  return {
    element: h('.waterfall', ruler, scroller),
    chosen: () => spans[chosen],
    place: () => ({
      folded: new Set([...folded].map((index) => spans[index].id)),
      zoomed: spans[zoomed]?.id,
      scrollTop: scroller.scrollTop,
      showsChosen: showsChosen(),
    }),
    restore,
    jumpTo,
    next,
    find: (words) => next((span) => textOf(span).includes(words.toLowerCase())),
    step: (lines) => choose(shown[Math.max(0, Math.min(shown.length - 1, shown.indexOf(chosen) + lines))]),
    unfold: () => setFolded(chosen, false),
    fold() {
      if (ends[chosen] > chosen + 1 && !folded.has(chosen)) return setFolded(chosen, true);
      const caller = spans.findLastIndex((span, index) => index < chosen && span.depth < spans[chosen].depth);
      if (caller >= 0) choose(caller);
    },
    zoom: () => zoom(chosen),
    lineUp,
  };
}
