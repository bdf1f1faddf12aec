// Every value that a view reads goes through Resource, so it is either current or shown with its age.

import { Badge, Button, renderPlaceholder } from "./components.js";
import { formatDuration } from "./format.js";
import { html } from "./html.js";
import { getRoute, setParameters } from "./route.js";
import { useEffect, useState } from "./vendor/preact-hooks.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_CURRENT_AGE_MS = 8000;
const REFRESH_EVENT = "refresh-resources";

/** Loads every resource again now, as after a write. */
export function refreshResources() {
  dispatchEvent(new Event(REFRESH_EVENT));
}

/** Calls load repeatedly, and passes { value, requestedAt } or { error } to report. Returns a function that stops it. */
function startPolling(load, report) {
  let timer;
  let latestCall = 0;
  const poll = async () => {
    clearTimeout(timer);
    const [call, requestedAt] = [++latestCall, Date.now()];
    const result = await load().then(
      (value) => ({ value, requestedAt, error: undefined }),
      (error) => ({ error }),
    );
    if (call === latestCall) {
      report(result);
      timer = setTimeout(poll, REFRESH_INTERVAL_MS);
    }
  };
  addEventListener(REFRESH_EVENT, poll);
  poll();
  return () => {
    latestCall++;
    clearTimeout(timer);
    removeEventListener(REFRESH_EVENT, poll);
  };
}

function PolledResource({ load, render }) {
  const [{ value, requestedAt, error }, setState] = useState({});
  useEffect(() => startPolling(load, (result) => setState((state) => ({ ...state, ...result }))), []);
  if (requestedAt === undefined) {
    return error ? html`<p class="warning" role="alert">${error.message}</p>` : renderPlaceholder("Loading…");
  }
  const ageMs = Date.now() - requestedAt;
  return html`
    ${(error || ageMs > MAX_CURRENT_AGE_MS) && html`<p class="muted"><${Badge} tone="warning">As of ${formatDuration(ageMs)} ago<//> ${error?.message}</p>`}
    ${render(value)}`;
}

/** Shows render(value) for the latest result of load(query). Another query discards that value. */
export function Resource({ query = null, load, render }) {
  return html`<${PolledResource} key=${JSON.stringify(query)} load=${() => load(query)} render=${render} />`;
}

/**
 * Is Resource for one page, whose page_token it adds to query. getPage(value) has the next_page_token.
 * The address's parameter with that name has the tokens of the pages so far.
 */
export function PagedResource({ parameter, query, load, getPage = (page) => page, render }) {
  const tokens = getRoute().parameters.getAll(parameter);
  const renderButton = (text, nextTokens) => html`<${Button} action=${() => setParameters({ [parameter]: nextTokens })}>${text}<//>`;
  const renderPage = (value) => html`
    ${render(value)}
    <div class="row">
      ${tokens.length > 0 && renderButton("Previous page", tokens.slice(0, -1))}
      ${getPage(value).next_page_token && renderButton("Next page", [...tokens, getPage(value).next_page_token])}
    </div>`;
  return html`<${Resource} query=${{ ...query, page_token: tokens.at(-1) }} load=${load} render=${renderPage} />`;
}
