// The choice of a tenant, and the badge that says whose something is.

import { change, parameters } from './api.js';
import { h, refill } from './dom.js';

/** The tenants that have traces, as of the last status. */
let known = /** @type {string[]} */ ([]);

/**
 * Offers the `tenants` in `select`, unless there is nothing to choose.
 * @param {HTMLSelectElement} select
 * @param {string[]} tenants
 */
export function showTenants(select, tenants) {
  known = tenants;
  const chosen = parameters().tenant ?? '';
  const names = [...new Set([...tenants, chosen])].filter(Boolean);
  select.hidden = names.length < 2 && !chosen;
  // Replacing the options would close a list that is open.
  if (document.activeElement === select && select.options.length > 0) return;
  refill(select, h('option', { value: '' }, 'All tenants'), names.map((value) => h('option', { value }, value)));
  select.value = chosen;
  select.onchange = () => {
    select.blur();
    change({ tenant: select.value, group: null, incident: null, site: null });
  };
}

/**
 * It is shown only where several tenants are.
 * @param {string | undefined} tenant
 */
export const tenantBadge = (tenant) =>
  Boolean(tenant) && known.length > 1 && !parameters().tenant && [h('span.badge.tenant', { title: `Tenant: ${tenant}` }, tenant), ' '];
