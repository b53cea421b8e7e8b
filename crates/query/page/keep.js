// The button that has a trace stored and exported, although it has no error or a policy or a limit has left it out.

import { ROOT } from './api.js';
import { fill, h } from './dom.js';

const REQUEST_TIMEOUT_MS = 20_000;

/** The IDs that this page has had confirmed. A trace's heading is drawn anew whenever it grows. */
const confirmed = new Set();

/**
 * The button for `trace`, unless the backend gets that anyway. It says in `failure` why a request was refused.
 * @param {{id: string, format: string, class: string, is_over_limit?: boolean, dropped_by?: string}} trace
 * @param {HTMLElement} failure
 */
export function keepButton({ id, format, class: kind, is_over_limit: isOverLimit, dropped_by: droppedBy }, failure) {
  if (format === 'lines' || !(kind === 'recent' || isOverLimit || droppedBy)) return false;
  const button = h('button.keep', { title: 'Store and export this trace, while the lookback has it', onclick: ask });
  const show = (isBusy = false) => {
    button.toggleAttribute('disabled', isBusy || confirmed.has(id));
    return fill(button, confirmed.has(id) ? '✓ Requested' : 'Keep');
  };
  async function ask() {
    show(true);
    try {
      const address = `${location.origin}${ROOT}/api/etg/keep/${id}`;
      const reply = await fetch(address, { method: 'PUT', signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
      if (!reply.ok) throw new Error((await reply.json().catch(() => null))?.errors?.[0]?.msg ?? reply.statusText);
      confirmed.add(id);
      failure.hidden = true;
    } catch (error) {
      fill(failure, `The trace is not kept: ${error instanceof Error ? error.message : error}.`).hidden = false;
    }
    show();
  }
  return show();
}
