import { AuthorizationError, callApi, getToken, setToken } from "./api.js";
import { createBadge, createField, createForm, createNote, createPanel, createPlaceholder } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { History } from "./history.js";
import { selectWorld, watchOpenWrites } from "./open_writes.js";
import { createControlsView } from "./views/controls.js";
import { createMarketView } from "./views/market.js";
import { createNodesView } from "./views/nodes.js";
import { createOpenWritesPanel } from "./views/open_writes.js";
import { createOverviewView } from "./views/overview.js";
import { createPlayerView } from "./views/player.js";

const POLL_INTERVAL_MS = 1000;
const STALE_TIMEOUT_MS = 5000;
const POLL_TIMEOUT_MS = 60_000;
const HEALTH_BADGES = { ok: ["ok", "Healthy"], degraded: ["warning", "Degraded"], unavailable: ["error", "Unavailable"] };

// A view is created from (context, parameter), and is { content, update }. update runs after each poll.
const VIEWS = new Map([
  ["overview", { title: "Overview", create: createOverviewView }],
  ["nodes", { title: "Nodes", create: createNodesView }],
  ["market", { title: "Market", create: createMarketView }],
  ["player", { title: "Player", create: createPlayerView }],
  ["controls", { title: "Controls", create: createControlsView }],
]);

const context = { history: new History(), assets: undefined };
let currentView;
let isPointerDown = false;
let isReloading = false;

const getElement = (id) => document.getElementById(id);

function showView() {
  if (!context.assets) {
    return;
  }
  const [requestedName, parameter = ""] = location.hash.slice(1).split("/");
  const currentName = VIEWS.has(requestedName) ? requestedName : "overview";
  const createLink = ([name, { title }]) => createElement("a", { href: `#${name}`, "aria-current": name === currentName && "page" }, title);
  setChildren(getElement("navigation"), [...VIEWS].map(createLink));
  currentView = VIEWS.get(currentName).create(context, decodeURIComponent(parameter));
  setChildren(getElement("view"), currentView.content);
  currentView.update?.();
}

function showOpenWrites() {
  setChildren(getElement("open-writes"), context.assets && createOpenWritesPanel());
}

function showSignIn(message) {
  setToken(null);
  const signIn = ({ token = "" }) => {
    setToken(token);
    location.reload();
  };
  const panel = createPanel(
    { title: "Sign in" },
    createNote(message),
    createForm(createField("Operator token", "token", { type: "password", required: true }), "Sign in", signIn),
  );
  panel.className = "panel sign-in";
  context.assets = undefined;
  showOpenWrites();
  setChildren(getElement("navigation"));
  setChildren(getElement("health"));
  setChildren(getElement("view"), panel);
  getElement("sign-out").hidden = true;
}

function showDisconnection() {
  setChildren(getElement("health"), createBadge("error", "Disconnected: the data below is stale"));
}

async function refresh() {
  const signal = AbortSignal.timeout(POLL_TIMEOUT_MS);
  const assets = context.assets ?? new Map((await callApi("assets", undefined, signal)).map((asset) => [asset.name, asset]));
  const currencies = [...assets.values()].filter((asset) => asset.kind === "currency");
  const query = new URLSearchParams(currencies.map((asset) => ["currency", asset.name]));
  const overview = await callApi(`overview?${query}`, undefined, signal);
  context.history.addOverview(overview);
  selectWorld(overview);
  setChildren(getElement("health"), createBadge(...HEALTH_BADGES[overview.health]));
  if (!context.assets) {
    context.assets = assets;
    getElement("sign-out").hidden = false;
    showOpenWrites();
    showView();
  } else if (!isPointerDown) {
    // Replacing an element between press and release would lose the click.
    currentView.update?.();
  }
}

async function poll() {
  const startedAt = performance.now();
  const staleTimer = setTimeout(showDisconnection, STALE_TIMEOUT_MS);
  try {
    await refresh().finally(() => clearTimeout(staleTimer));
  } catch (error) {
    // showSignIn would remove the token that is stored for the next page. Polling continues, because a reload can be cancelled.
    if (error instanceof AuthorizationError && !isReloading) {
      showSignIn(`The token was not accepted: ${error.message}`);
      return;
    }
    showDisconnection();
    if (!context.assets) {
      setChildren(getElement("view"), createPanel({ title: "No connection" }, createPlaceholder(error.message)));
    }
  }
  setTimeout(poll, POLL_INTERVAL_MS - (performance.now() - startedAt));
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
    showView();
  }
});
watchOpenWrites(showOpenWrites);
addEventListener("pointerdown", () => (isPointerDown = true));
for (const type of ["pointerup", "pointercancel", "pointerover"]) {
  addEventListener(type, (event) => (isPointerDown = event.buttons !== 0));
}
getElement("sign-out").addEventListener("click", () => {
  setToken(null);
  location.reload();
});

storeLinkedToken();
if (getToken() === null) {
  showSignIn("Paste an operator token. It is kept only in this tab.");
} else {
  poll();
}
