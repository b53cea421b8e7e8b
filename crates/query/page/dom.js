// DOM helpers. Spans are untrusted input, so their text reaches the page only through this module,
// and only as text nodes or attribute values.

const TEXT_CHARS_MAX = 20_000;
// Control characters, and those that reorder or hide their neighbours.
const DECEPTIVE = /[\0-\x08\x0b-\x1f\x7f-\x9f\u061c\u200b\u200e\u200f\u2028-\u202e\u2066-\u2069]/g;

function sanitize(text) {
  const shown =
    text.length > TEXT_CHARS_MAX ? `${text.slice(0, TEXT_CHARS_MAX)}… (the download has it all)` : text;
  return shown.replaceAll('\r\n', '\n').replace(DECEPTIVE, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
}

/** Replaces the children. Lists are flattened, and `null` and `false` are left out. */
export function fill(element, ...children) {
  const nodes = document.createDocumentFragment();
  for (const child of children.flat(Infinity)) {
    if (child != null && child !== false) nodes.append(child instanceof Node ? child : sanitize(String(child)));
  }
  element.replaceChildren(nodes);
  return element;
}

/** Like `fill`, but leaves the element alone if nothing changed, which preserves focus and selection. */
export function refill(element, ...children) {
  const fresh = fill(element.cloneNode(false), children);
  if (!fresh.isEqualNode(element)) element.replaceChildren(...fresh.childNodes);
}

function build(element, classes, [first, ...rest]) {
  if (classes.length) element.classList.add(...classes.filter(Boolean));
  if (first?.constructor !== Object) return fill(element, first, rest);
  for (const [name, value] of Object.entries(first)) {
    if (name === 'style') for (const pair of Object.entries(value)) element.style.setProperty(...pair);
    else if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (value != null) element.setAttribute(name, sanitize(String(value)));
  }
  return fill(element, rest);
}

/** `h('a.quiet', {href}, 'text')`. The attributes are optional. */
export function h(selector, ...contents) {
  const [tag, ...classes] = selector.split('.');
  return build(document.createElement(tag || 'div'), classes, contents);
}

export function svg(selector, ...contents) {
  const [tag, ...classes] = selector.split('.');
  return build(document.createElementNS('http://www.w3.org/2000/svg', tag), classes, contents);
}

export const empty = (title, ...words) => h('.empty', h('h2', title), h('p', words));
export const figure = (label, value) => h('div', h('dt', label), h('dd', value));

/** A row of a list, which `onRowPicked` and `markRow` know by its key. */
export const row = (selector, key, ...cells) =>
  h(`.row${selector}`, { role: 'option', 'data-key': key }, cells);

/** Lets Tab reach `list`. It reacts to the press instead of the click, because a live list may replace the row between the two. */
export function onRowPicked(list, pick) {
  list.tabIndex = 0;
  list.addEventListener('mousedown', (event) => {
    const key = event.target.closest('.row')?.dataset.key;
    if (key && event.button === 0) pick(key);
  });
}

let isMouseInUse = false;
for (const type of ['pointerdown', 'pointermove']) addEventListener(type, (event) => (isMouseInUse = event.pointerType === 'mouse'));

/** Whether a mouse is over `element`. On a touch screen, `:hover` stays true of whatever was tapped last. */
export const isUnderMouse = (element) => isMouseInUse && element.matches(':hover');

export function markRow(list, key, reveal) {
  for (const row of list.querySelectorAll('.row')) {
    const isIt = row.dataset.key === String(key);
    row.setAttribute('aria-selected', isIt);
    if (isIt && reveal) row.scrollIntoView({ block: 'nearest' });
  }
}

/** The key of the row `step` rows from the one with `key`. */
export function stepRow(list, key, step) {
  const keys = [...list.querySelectorAll('.row')].map((row) => row.dataset.key);
  return keys[Math.max(0, Math.min(keys.length - 1, keys.indexOf(String(key)) + step))];
}
