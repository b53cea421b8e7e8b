// The search box: where a search leads, and what it suggests.

import { get, link, parameters, path } from './api.js';
import { fill, h } from './dom.js';
import { quoted } from './format.js';

const SUGGESTIONS_MAX = 50;
const WHOLE_ID = /^(?:id:([0-9a-f]{1,32})|([0-9a-f]{16}|[0-9a-f]{32}))\/?$/i;
/** An ID as it is copied from a log or from JSON, such as `"trace_id": "0x…",`. */
const PASTED_ID = /^(?:["']?trace[._-]?id["']? *[=:] *)?["']?(?:0x)?([0-9a-f]{16}|[0-9a-f]{32})["']?[,;]?$/i;
const TRACEPARENT = /^(?:traceparent: *)?[0-9a-f]{2}-([0-9a-f]{32})-[0-9a-f]{16}-[0-9a-f]{2}$/i;
/** Captures the year, month, day, hour, minute, second and fraction. */
const LOCAL_TIME = /(?<=(?:^|\s)(?:since|until):)"?(\d{4})-(\d\d?)-(\d\d?)(?:[Tt ] *(\d\d?):(\d\d?)(?::(\d\d?)(\.\d+)?)?|(?! +\d\d?:))"?(?=\s|$)/g;

/**
 * The page shows local times, so it reads a time without a zone as one. The offset goes into the address, which then means
 * the same to a colleague elsewhere.
 * @param {string} words
 */
export const withOffsets = (words) =>
  words.replace(LOCAL_TIME, (typed, year, month, day, hour = 0, minute = 0, second = 0, fraction = '') => {
    /** @param {(string | number)[]} numbers */
    const padded = (...numbers) => numbers.map((it) => String(it).padStart(2, '0'));
    const time = `${padded(year, month, day).join('-')}T${padded(hour, minute, second).join(':')}`;
    const minutes = -new Date(time).getTimezoneOffset();
    if (Number.isNaN(minutes)) return typed;
    return `${time}${fraction}${minutes < 0 ? '-' : '+'}${padded(Math.floor(Math.abs(minutes) / 60), Math.abs(minutes) % 60).join(':')}`;
  });

/**
 * The box holds one line, so it has signs for the line breaks in a value.
 * @param {string} words
 */
export const toOneLine = (words) => words.replaceAll('\r', '␍').replaceAll('\n', '␊');

/** @param {string} line */
export const fromOneLine = (line) => line.replaceAll('␍', '\r').replaceAll('␊', '\n');

/**
 * A search from the list of a group or a class stays within that.
 * @param {string} words
 */
export function addressOfSearch(words) {
  const id = WHOLE_ID.exec(words) ?? TRACEPARENT.exec(words);
  // Bare digits may be a value too. If no trace has them as its ID, that view goes on to search for `q`.
  if (id) return link(`/trace/${(id[1] ?? id[2]).toLowerCase()}`, { q: id[2] });
  const [, pasted] = PASTED_ID.exec(words) ?? [];
  if (pasted) return link(`/trace/${pasted.toLowerCase()}`, { q: pasted });
  const { group, any, class: kind } = path() === '/traces' ? parameters() : {};
  return link('/traces', { q: withOffsets(words), group, any, class: kind });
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
