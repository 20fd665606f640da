// Signs in, routes by the URL's fragment, and renders the frame around the pages.

import { mountActionPage } from './action-page.js';
import { clearToken, getJson, getToken, setToken } from './api.js';
import { mountClusterPage } from './cluster-page.js';
import { html, updateChildren } from './dom.js';
import { formatDuration, formatShards, sumBy } from './format.js';
import { mountIncidentPage } from './incident-page.js';
import {
  mountIncidentListPage,
  mountOwedPage,
  mountRejectedPage,
  mountSearchPage,
  mountUncertainPage,
} from './list-pages.js';
import { parseLocation } from './location.js';
import { mountOverviewPage } from './overview-page.js';
import { mountPayRunPage } from './pay-run-page.js';
import { mountPaydayPage } from './payday-page.js';
import { mountReceiptPage } from './receipt-page.js';
import { isApprover, isOutOfDate, startPolling, store } from './store.js';

/** `mount(container, argument)` builds a page. It may return a function that updates it after each poll. */
const PAGES = [
  { path: '', label: 'Payday', mount: mountPaydayPage, isForApprovers: true },
  {
    path: 'overview',
    label: 'Overview',
    mount: mountOverviewPage,
    getAlertCount: () => store.health?.conditions.filter(({ severity }) => severity === 'critical').length,
  },
  {
    path: 'incidents',
    label: 'Incidents',
    mount: (container, id) => (id ? mountIncidentPage(container, id) : mountIncidentListPage(container)),
    getAlertCount: () => store.incidents?.filter((incident) => incident.state !== 'signed_off').length,
  },
  {
    path: 'uncertain',
    label: 'Uncertain',
    mount: mountUncertainPage,
    getAlertCount: () => sumBy(store.shards ?? [], (shard) => shard.uncertain_count),
  },
  { path: 'owed', label: 'Owed', mount: mountOwedPage },
  { path: 'rejected', label: 'Rejected', mount: mountRejectedPage },
  { path: 'receipts', label: 'Receipts', mount: mountReceiptPage },
  { path: 'pay-runs', label: 'Pay runs', mount: mountPayRunPage, isForApprovers: true },
  { path: 'search', label: 'Search', mount: mountSearchPage },
  { path: 'cluster', label: 'Cluster', mount: mountClusterPage },
  { path: 'actions', label: 'Action log', mount: mountActionPage },
];

const SIGN_OUT_MESSAGE_KEY = 'payoutdb-sign-out-message';
const SIGN_IN_RETRY_DELAY_MS = 1000;

const [header, banners, main] = ['header', 'banners', 'main'].map((id) => document.getElementById(id));
let currentPage = null;
let updatePage = null;

const listPages = () => PAGES.filter((page) => page.isForApprovers || !isApprover());
const createBrand = () => html('span.brand', html('img', { src: '/console/icon.svg', alt: '' }), 'payoutdb');

/** The reload ends all polls. `message` is for the sign-in form that follows it. */
function signOut(message) {
  clearToken();
  sessionStorage.setItem(SIGN_OUT_MESSAGE_KEY, message);
  location.reload();
}

const createSignOutButton = () => html('button.link', { onclick: () => signOut('') }, 'Sign out');

function createNavigationLink(page) {
  const alertCount = page.getAlertCount?.();
  return html(
    'a',
    { href: `#/${page.path}`, 'aria-current': page === currentPage && 'page' },
    page.label,
    alertCount > 0 && html('span.count', alertCount),
  );
}

/** Returns a banner that names the other routers, if this one does not answer or is cut off from the cluster. */
function createRouterBanner() {
  const { router, conditions = [], processes = [] } = store.health ?? {};
  const isCutOff = conditions.some(({ code }) => ['router_isolated', 'primary_unreachable'].includes(code));
  if (!isOutOfDate() && !isCutOff) return null;
  const otherRouters = processes
    .filter(({ kind, name }) => kind === 'router' && name !== router)
    .map(({ name, site, url }) => [
      ' ',
      html(url ? 'a' : 'span', { href: url && `${url}/console${location.hash}` }, `${name} (${site})`),
    ]);
  return html(
    'p',
    isOutOfDate()
      ? `This page is out of date: the router has not answered for ${formatDuration(Date.now() - store.healthAtMs)}.`
      : 'This router cannot reach parts of the cluster, which may be working.',
    otherRouters.length > 0 && [' Use another router:', otherRouters],
  );
}

function render() {
  const [error] = store.errors.values();
  if (error?.status === 401) return signOut('You were signed out, because the router no longer accepts your token.');
  updateChildren(
    header,
    createBrand(),
    html('nav', listPages().map(createNavigationLink)),
    html(`span.connection.${isOutOfDate() ? 'stale' : 'live'}`, store.health?.router),
    html('span', { title: `Role: ${store.credential.role}` }, store.credential.name),
    createSignOutButton(),
  );
  updateChildren(
    banners,
    createRouterBanner() || (error && html('p', `Parts of this page are out of date. ${error.message}`)),
    store.unavailableLedgerShards.length > 0 &&
      html(
        'p',
        `Incidents and their totals lack the ledgers of the unavailable ${formatShards(store.unavailableLedgerShards)}.`,
      ),
  );
  main.classList.toggle('out-of-date', isOutOfDate());
  updatePage?.();
}

function navigate() {
  const { path, argument } = parseLocation();
  currentPage = listPages().find((page) => page.path === path) ?? PAGES[0];
  document.title = `${currentPage.label} · payoutdb`;
  document.querySelector('dialog')?.close();
  const container = html('div.stack');
  main.replaceChildren(container);
  updatePage = currentPage.mount(container, argument);
  render();
}

function showSignInForm(message) {
  const input = html('input', { type: 'password', required: true, autocomplete: 'off' });
  function handleSubmit(event) {
    event.preventDefault();
    const token = input.value.trim();
    if (!/^[\w.~+/=-]+$/.test(token)) {
      return showSignInForm('The text has characters that no token has, such as quotation marks or spaces.');
    }
    setToken(token);
    signIn();
  }
  main.replaceChildren(
    html(
      'form.card.sign-in',
      { onsubmit: handleSubmit },
      createBrand(),
      html('label', 'Operator, auditor or approver token', input),
      html('p.error', { role: 'alert' }, message),
      html('button.primary', 'Sign in'),
      html('p.muted', 'The token stays in this tab, and is forgotten when you close it.'),
    ),
  );
  input.focus();
}

function rejectToken(message) {
  clearToken();
  showSignInForm(message);
}

/** A failed request says nothing about the token, so the token stays. */
function retrySignIn(error) {
  const message = html('p.error', { role: 'alert' }, `${error.message} The console keeps trying.`);
  updateChildren(main, html('div.card.sign-in', createBrand(), message, createSignOutButton()));
  setTimeout(signIn, SIGN_IN_RETRY_DELAY_MS);
}

async function signIn() {
  try {
    store.credential = await getJson('/v1/credential');
  } catch (error) {
    return error.status === 401 ? rejectToken('This token is unknown or revoked.') : retrySignIn(error);
  }
  if (store.credential.role === 'client') {
    return rejectToken('This is a client token. The console needs an operator, auditor or approver.');
  }
  if (store.credential.role === 'auditor' && store.credential.employers.length > 0) {
    return rejectToken('This token is limited to employers. The console shows the whole cluster.');
  }
  if (isApprover() && (store.credential.employers.length > 1 || store.credential.employers.includes('*'))) {
    return rejectToken('This token has several employers. Approve with payoutdb pay-run approve --employer.');
  }
  addEventListener('hashchange', navigate);
  navigate();
  if (!isApprover()) startPolling(render);
}

if (getToken()) signIn();
else showSignInForm(sessionStorage.getItem(SIGN_OUT_MESSAGE_KEY));
sessionStorage.removeItem(SIGN_OUT_MESSAGE_KEY);
