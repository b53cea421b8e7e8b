// The search box: where a search leads, and what it suggests.

import { get, link, parameters, path } from './api.js';
import { fill, h } from './dom.js';
import { quoted } from './format.js';

const SUGGESTIONS_MAX = 50;
const WHOLE_ID = /^(?:id:([0-9a-f]{1,32})|([0-9a-f]{16}|[0-9a-f]{32}))$/i;
const LOCAL_TIME = /(?<=(?:^|\s)(?:since|until):)\d{4}-\d\d-\d\dT\d\d:\d\d(?::\d\d)?(?=\s|$)/g;

/**
 * The page shows local times, so it reads a time without a zone as one. The offset goes into the address, which then means
 * the same to a colleague elsewhere.
 * @param {string} time
 */
function withOffset(time) {
  const minutes = -new Date(time).getTimezoneOffset();
  if (Number.isNaN(minutes)) return time;
  const parts = [Math.floor(Math.abs(minutes) / 60), Math.abs(minutes) % 60].map((it) => String(it).padStart(2, '0'));
  return `${time.padEnd(19, ':00')}${minutes < 0 ? '-' : '+'}${parts.join(':')}`;
}

/**
 * A search from the list of a group or a class stays within that.
 * @param {string} words
 */
export function addressOfSearch(words) {
  const id = WHOLE_ID.exec(words);
  if (id) return link(`/trace/${(id[1] ?? id[2]).toLowerCase()}`);
  const { group, any, class: kind } = path() === '/traces' ? parameters() : {};
  return link('/traces', { q: words.replace(LOCAL_TIME, withOffset), group, any, class: kind });
}

/**
 * Completes the last word in `box` from the services in the index, and from the tags of the span on the screen.
 * @param {HTMLInputElement} box
 * @param {HTMLDataListElement} list
 */
export function suggest(box, list) {
  /** @type {string[]} */
  let words = [];
  const show = () => {
    const [, before, last] = /^(.*?(?:^|\s)-?)(\S*)$/.exec(box.value) ?? ['', '', ''];
    const fitting = words.filter((word) => word.toLowerCase().includes(last.toLowerCase()));
    fill(
      list,
      fitting.slice(0, SUGGESTIONS_MAX).map((word) => h('option', { value: before + word })),
    );
  };
  box.oninput = show;
  box.onfocus = async () => {
    /** @type {{data: string[]}} */
    const services = await get('/services').catch(() => ({ data: [] }));
    const tags = [...document.querySelectorAll('.tags dt')].map((key) => `${quoted(key.textContent ?? '')}=`);
    const names = ['service', 'origin'].flatMap((kind) => services.data.map((name) => `${kind}:${quoted(name)}`));
    words = [...new Set([...names, ...tags])];
    show();
  };
}
