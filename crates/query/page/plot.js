// Bar charts over time. They are drawn as SVG in their own units, which the browser scales.

import { fill, h, svg } from './dom.js';
import { clock, compact, day } from './format.js';

const SLOTS_MIN = 40;
const SPARK_BARS = 26;
const TICKS = 5;

function bars(selector, values, top, slots, gap) {
  const first = slots - values.length;
  const bar = (value, slot) => {
    const height = Math.max((100 * value) / top, 1.5);
    return value > 0 ? `M${first + slot + gap / 2} 100v${-height}h${1 - gap}v${height}z` : '';
  };
  return svg(selector, { d: values.map(bar).join('') });
}

const canvas = (slots, ...paths) =>
  svg('svg', { viewBox: `0 0 ${slots} 100`, preserveAspectRatio: 'none', 'aria-hidden': true }, paths);

export function sparkline(values) {
  const step = Math.ceil(values.length / SPARK_BARS);
  const sums = Array(Math.ceil(values.length / step)).fill(0);
  // From the right, so that the newest bar is as wide as the others.
  values.forEach((value, slot) => {
    sums[sums.length - 1 - Math.floor((values.length - 1 - slot) / step)] += value;
  });
  const slots = Math.max(sums.length, SLOTS_MIN / step);
  return h('.spark', canvas(slots, bars('path', sums, Math.max(...sums, 4), slots, 0.25)));
}

function roundUp(number) {
  const power = 10 ** Math.floor(Math.log10(number));
  return power * [1, 1.5, 2, 3, 4, 6, 8, 10].find((factor) => factor * power >= number);
}

/** `describe(slot)` returns the text for the slot under the pointer. `onDrag` gets the dragged range of seconds. */
export function createPlot({ describe, onDrag, unit = '' }) {
  const [title, legend, top, area, ticks, band] = [
    'h3',
    'span.legend',
    'span.top',
    '.bars',
    '.ticks',
    '.band',
  ].map((it) => h(it));
  const frame = h(`.frame.${onDrag ? 'draggable' : ''}`, area, top, band);
  let shown, pressed, hovered;

  const slotAt = (event) => {
    const box = frame.getBoundingClientRect();
    const slot = Math.floor(((event.clientX - box.left) / box.width) * shown.slots) - shown.first;
    return Math.max(0, Math.min(shown.all.length - 1, slot));
  };
  const secondOf = (slot) => shown.startSecond + slot * shown.slotSeconds;
  const range = () => [Math.min(pressed ?? hovered, hovered), Math.max(pressed ?? hovered, hovered) + 1];

  function drawPointer() {
    band.hidden = !(hovered < shown.all.length);
    if (band.hidden) return fill(legend, shown.legend);
    const [from, to] = range();
    band.style.left = `${(100 * (shown.first + from)) / shown.slots}%`;
    band.style.width = `${(100 * (to - from)) / shown.slots}%`;
    fill(legend, clock(1000 * secondOf(hovered)), ' · ', describe(hovered));
  }

  frame.onpointermove = (event) => {
    if (shown) {
      hovered = slotAt(event);
      drawPointer();
    }
  };
  frame.onpointerleave = () => {
    hovered = undefined;
    if (shown) drawPointer();
  };
  frame.onpointerdown = (event) => {
    if (shown && onDrag) {
      pressed = slotAt(event);
      frame.setPointerCapture(event.pointerId);
    }
  };
  frame.onpointerup = () => {
    const [isDrag, [from, to]] = [pressed != null && pressed !== hovered, range()];
    pressed = undefined;
    if (isDrag) onDrag(secondOf(from), secondOf(to));
  };

  /** `part` is drawn over `all`, in the colour that `tone` names. */
  function show(plot) {
    if (pressed != null) return;
    const slots = Math.max(plot.all.length, SLOTS_MIN);
    shown = { ...plot, slots, first: slots - plot.all.length };
    const highest = roundUp(Math.max(...plot.all, 1));
    const gap = slots > 200 ? 0 : 0.18;
    fill(title, plot.title);
    fill(top, compact(highest), unit);
    fill(
      area,
      canvas(
        slots,
        bars('path.all', plot.all, highest, slots, gap),
        bars(`path.${plot.tone ?? 'part'}`, plot.part ?? [], highest, slots, gap),
      ),
    );
    fill(
      ticks,
      Array.from({ length: TICKS }, (_, tick) => {
        const ms = 1000 * secondOf((tick * slots) / (TICKS - 1) - shown.first);
        return h(
          'span',
          slots * plot.slotSeconds > 86_400 ? `${day(ms)} ${clock(ms).slice(0, 5)}` : clock(ms),
        );
      }),
    );
    drawPointer();
  }

  band.hidden = true;
  return { element: h('figure.plot', h('figcaption', title, legend), frame, ticks), show };
}
