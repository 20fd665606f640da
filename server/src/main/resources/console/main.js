// Signs in, routes by the URL's fragment, and renders the frame around the pages.

import { clearToken, getJson, getToken, setToken } from './api.js';
import { html, updateChildren } from './dom.js';
import { formatShards, sumBy } from './format.js';
import { mountIncidentPage } from './incident-page.js';
import { mountActionPage, mountIncidentListPage, mountSearchPage, mountUncertainPage } from './list-pages.js';
import { mountOverviewPage } from './overview-page.js';
import { startPolling, store } from './store.js';

/** `mount(container, argument)` builds a page. It may return a function that updates it after each poll. */
const PAGES = [
  { path: '', label: 'Overview', mount: mountOverviewPage },
  {
    path: 'incidents',
    label: 'Incidents',
    mount: (container, ledgerId) =>
      ledgerId ? mountIncidentPage(container, ledgerId) : mountIncidentListPage(container),
    getAlertCount: () => store.incidents?.filter((incident) => incident.state !== 'signed_off').length,
  },
  {
    path: 'uncertain',
    label: 'Uncertain',
    mount: mountUncertainPage,
    getAlertCount: () => sumBy(store.shards ?? [], (shard) => shard.uncertain_count),
  },
  { path: 'search', label: 'Search', mount: mountSearchPage },
  { path: 'actions', label: 'Action log', mount: mountActionPage },
];

const [header, banners, main] = ['header', 'banners', 'main'].map((id) => document.getElementById(id));
let currentPage = null;
let updatePage = null;

const createBrand = () => html('span.brand', html('img', { src: '/console/icon.svg', alt: '' }), 'payoutdb');

function signOut() {
  clearToken();
  location.reload();
}

function createNavigationLink(page) {
  const alertCount = page.getAlertCount?.();
  return html(
    'a',
    { href: `#/${page.path}`, 'aria-current': page === currentPage && 'page' },
    page.label,
    alertCount > 0 && html('span.count', alertCount),
  );
}

function render() {
  const [error] = store.errors.values();
  if (error?.status === 401) return signOut();
  updateChildren(
    header,
    createBrand(),
    html('nav', PAGES.map(createNavigationLink)),
    html(`span.connection.${error ? 'stale' : 'live'}`, store.statisticsHistory.at(-1)?.router),
    html('span', { title: `Role: ${store.credential.role}` }, store.credential.name),
    html('button.link', { onclick: signOut }, 'Sign out'),
  );
  updateChildren(
    banners,
    error && html('p', `This page is out of date, because the router does not answer: ${error.message}`),
    store.unavailableLedgerShards.length > 0 &&
      html(
        'p',
        `Incidents and their totals lack the ledgers of the unavailable ${formatShards(store.unavailableLedgerShards)}.`,
      ),
  );
  updatePage?.();
}

function navigate() {
  const [path, argument] = location.hash.slice('#/'.length).split('/');
  currentPage = PAGES.find((page) => page.path === path) ?? PAGES[0];
  document.title = `${currentPage.label} · payoutdb`;
  const container = html('div.stack');
  main.replaceChildren(container);
  updatePage = currentPage.mount(container, argument);
  render();
}

function showSignInForm(message) {
  const input = html('input', { type: 'password', required: true, autocomplete: 'off' });
  function handleSubmit(event) {
    event.preventDefault();
    setToken(input.value.trim());
    signIn();
  }
  main.replaceChildren(
    html(
      'form.card.sign-in',
      { onsubmit: handleSubmit },
      createBrand(),
      html('label', 'Operator or auditor token', input),
      html('p.error', { role: 'alert' }, message),
      html('button.primary', 'Sign in'),
      html('p.muted', 'The token stays in this tab, and is forgotten when you close it.'),
    ),
  );
  input.focus();
}

async function signIn() {
  try {
    store.credential = await getJson('/v1/credential');
    if (store.credential.role === 'client')
      throw new Error('This is a client token. The console needs an operator or auditor.');
  } catch (error) {
    clearToken();
    return showSignInForm(error.status === 401 ? 'This token is unknown or revoked.' : error.message);
  }
  addEventListener('hashchange', navigate);
  navigate();
  startPolling(render);
}

if (getToken()) signIn();
else showSignInForm('');
