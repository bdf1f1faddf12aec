import { AuthorizationError, callApi, getToken, setToken } from "./api.js";
import { Field, Form, Panel, renderBadge, renderNote, renderPlaceholder } from "./components.js";
import { formatDuration, listAssetNames } from "./format.js";
import { History } from "./history.js";
import { html } from "./html.js";
import { selectWorld } from "./open_writes.js";
import { getRoute } from "./route.js";
import { render } from "./vendor/preact.js";
import { useErrorBoundary } from "./vendor/preact-hooks.js";
import { ControlsView } from "./views/controls.js";
import { MarketView } from "./views/market.js";
import { NodesView } from "./views/nodes.js";
import { OpenWritesPanel } from "./views/open_writes.js";
import { OverviewView } from "./views/overview.js";
import { PlayerView } from "./views/player.js";

const POLL_INTERVAL_MS = 1000;
const STALE_TIMEOUT_MS = 6000;
const HEALTH_BADGES = { ok: ["ok", "Healthy"], degraded: ["warning", "Degraded"], unavailable: ["error", "Unavailable"] };

const VIEWS = new Map([
  ["overview", { title: "Overview", View: OverviewView }],
  ["nodes", { title: "Nodes", View: NodesView }],
  ["market", { title: "Market", View: MarketView }],
  ["player", { title: "Player", View: PlayerView }],
  ["controls", { title: "Controls", View: ControlsView }],
]);

// assets, catalogRevision and refreshedAt are set by the first successful poll, and error by a failed one.
const state = { history: new History(), assets: undefined, refreshedAt: undefined, error: undefined, signInMessage: undefined };
let isReloading = false;

function reloadWithToken(token) {
  setToken(token);
  location.reload();
}

function SignInPanel() {
  return html`
    <div class="sign-in">
      <${Panel} title="Sign in">
        ${renderNote(state.signInMessage)}
        <${Form} submitText="Sign in" action=${({ token = "" }) => reloadWithToken(token)}>
          <${Field} label="Operator token" name="token" type="password" required />
        <//>
      <//>
    </div>`;
}

/** Returns the age of the overview as text, or undefined while it is current. */
function describeStaleAge() {
  const ageMs = Date.now() - state.refreshedAt;
  return state.error || ageMs > STALE_TIMEOUT_MS ? formatDuration(ageMs) : undefined;
}

function renderHealth({ health, outages, cell_count: cellCount }) {
  if (describeStaleAge()) {
    return renderBadge("error", `Disconnected for ${describeStaleAge()}`);
  }
  return outages.length > 0
    ? renderBadge("error", `${cellCount - outages.length} of ${cellCount} cells serve`)
    : renderBadge(...HEALTH_BADGES[health]);
}

function ErrorBoundary({ children }) {
  const [error, resetError] = useErrorBoundary();
  return error
    ? html`<${Panel} title="This view has failed">${renderNote(error.message)}<button onClick=${resetError}>Try again</button><//>`
    : children;
}

function renderContent(viewName) {
  if (state.signInMessage) {
    return html`<${SignInPanel} />`;
  }
  if (!state.assets) {
    return state.error && html`<${Panel} title="No connection">${renderPlaceholder(state.error.message)}<//>`;
  }
  const staleAge = describeStaleAge();
  return html`
    ${staleAge && html`<p class="disconnection" role="alert">No answer for ${staleAge}. The world may be down: its state is unknown.</p>`}
    <${OpenWritesPanel} />
    <${ErrorBoundary} key=${viewName}><${VIEWS.get(viewName).View} staleAge=${staleAge} history=${state.history} assets=${state.assets} /><//>`;
}

function renderPage() {
  const viewName = VIEWS.has(getRoute().view) ? getRoute().view : "overview";
  const renderLink = ([name, { title }]) => html`<a href="#${name}" aria-current=${name === viewName ? "page" : undefined}>${title}</a>`;
  const isSignedIn = state.assets && !state.signInMessage;
  render(
    html`
      <header class="top-bar">
        <a class="brand" href="#overview"><img src="logo.svg" alt="" width="26" height="26" /><span>Sunreach</span></a>
        <nav aria-label="Views">${isSignedIn && [...VIEWS].map(renderLink)}</nav>
        <span role="status">${isSignedIn && renderHealth(state.history.overview)}</span>
        ${isSignedIn && html`<button type="button" onClick=${() => reloadWithToken(null)}>Sign out</button>`}
      </header>
      <main class=${isSignedIn && describeStaleAge() ? "stale" : undefined}>${renderContent(viewName)}</main>`,
    document.getElementById("application"),
  );
}

function showSignIn(message) {
  setToken(null);
  state.signInMessage = message;
  renderPage();
}

/** Returns { assets, catalogRevision }. It loads them again if the last overview has shown a later revision. */
async function loadCatalog() {
  if (state.assets && state.catalogRevision >= state.history.overview.catalog_revision) {
    return state;
  }
  const { assets, revision } = await callApi("assets");
  return { assets: new Map(assets.map((asset) => [asset.name, asset])), catalogRevision: revision };
}

async function refreshOverview() {
  const { assets, catalogRevision } = await loadCatalog();
  const overview = await callApi(`overview?${new URLSearchParams(listAssetNames(assets, "currency").map((name) => ["currency", name]))}`);
  await selectWorld(overview.epoch);
  state.history.addOverview(overview);
  Object.assign(state, { assets, catalogRevision, refreshedAt: Date.now(), error: undefined });
}

async function pollOverview() {
  const startedAt = performance.now();
  try {
    await refreshOverview();
  } catch (error) {
    // showSignIn would remove the token that is stored for the next page. Polling continues, because a reload can be cancelled.
    if (error instanceof AuthorizationError && !isReloading) {
      showSignIn(`The token was not accepted: ${error.message}`);
      return;
    }
    state.error = error;
  }
  setTimeout(pollOverview, POLL_INTERVAL_MS - (performance.now() - startedAt));
  renderPage();
}

/** Stores a token from a link. A URL fragment is never sent to a server; this removes it from the history too. */
function storeLinkedToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    setToken(token);
    history.replaceState(null, "", "#overview");
  }
  return token !== null;
}

addEventListener("hashchange", () => {
  if (storeLinkedToken()) {
    isReloading = true;
    location.reload();
  } else {
    renderPage();
  }
});
addEventListener("resize", renderPage);
// The ages of values grow while no request is answered.
setInterval(renderPage, POLL_INTERVAL_MS);

storeLinkedToken();
if (getToken() === null) {
  showSignIn("Paste an operator token. It is kept only in this tab.");
} else {
  renderPage();
  pollOverview();
}
