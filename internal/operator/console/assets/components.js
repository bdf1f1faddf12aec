import { createElement, createSvg, setChildren } from "./dom.js";

const NOTIFICATION_DURATION_MS = 6000;

export function createPanel({ title, span = 12, aside }, ...children) {
  return createElement(
    "section",
    { class: `panel span-${span}`, "aria-label": title },
    createElement("header", {}, createElement("h2", {}, title), aside),
    children,
  );
}

/** tone is "ok", "info", "warning", "error" or "muted". */
export function createBadge(tone, text) {
  return createElement("span", { class: `badge tone-${tone}` }, text);
}

export function createNote(...children) {
  return createElement("p", { class: "muted" }, children);
}

export function createPlaceholder(text) {
  return createElement("p", { class: "empty" }, text);
}

export function createIdentifier(text) {
  return createElement("span", { class: "identifier" }, text);
}

export function createPlayerLink(player) {
  return player ? createElement("a", { href: `#player/${encodeURIComponent(player)}` }, player) : "";
}

/** Each column is { title, render(row), isNumeric }. */
export function createTable(columns, rows = [], placeholder = "None") {
  if (rows.length === 0) {
    return createPlaceholder(placeholder);
  }
  const createCell = (tag, column, content) => createElement(tag, { class: column.isNumeric && "numeric" }, content);
  return createElement(
    "table",
    {},
    createElement(
      "thead",
      {},
      createElement(
        "tr",
        {},
        columns.map((column) => createCell("th", column, column.title)),
      ),
    ),
    createElement(
      "tbody",
      {},
      rows.map((row) =>
        createElement(
          "tr",
          {},
          columns.map((column) => createCell("td", column, column.render(row))),
        ),
      ),
    ),
  );
}

export function createSparkline(tone, values) {
  const samples = values.length === 1 ? [values[0], values[0]] : values;
  const maximum = Math.max(...samples, Number.MIN_VALUE);
  const points = samples.map((value, index) => `${(100 * index) / (samples.length - 1)},${29 - (24 * value) / maximum}`).join(" ");
  return createSvg(
    "svg",
    { class: `sparkline tone-${tone}`, viewBox: "0 0 100 30", preserveAspectRatio: "none", "aria-hidden": "true" },
    createSvg("polygon", { points: `0,30 ${points} 100,30` }),
    createSvg("polyline", { points }),
  );
}

export function createBar(tone, value, total) {
  const fill = createElement("span", { class: `tone-${tone}` });
  fill.style.width = `${(100 * value) / Math.max(total, 1)}%`;
  return createElement("div", { class: "bar" }, fill);
}

export function showNotification(tone, text) {
  const notification = createElement("p", { class: `tone-${tone}` }, text);
  document.getElementById("notifications").append(notification);
  setTimeout(() => notification.remove(), NOTIFICATION_DURATION_MS);
}

/** Runs action and shows its error, or the message that it returns. */
export async function runAction(action) {
  try {
    const message = await action();
    if (typeof message === "string") {
      showNotification("ok", message);
    }
  } catch (error) {
    showNotification("error", error.message);
  }
}

async function runWhileDisabled(button, action) {
  button.disabled = true;
  await runAction(action);
  button.disabled = false;
}

export function createButton(text, action, isPrimary = false) {
  const click = (event) => runWhileDisabled(event.currentTarget, () => action(event));
  return createElement("button", { type: "button", class: isPrimary && "primary", click }, text);
}

/** Creates a select if attributes has options, which are values or [value, text] pairs, and an input otherwise. */
export function createField(label, name, { options, ...attributes } = {}) {
  const createOption = (option) => {
    const [value, text] = Array.isArray(option) ? option : [option, option];
    return createElement("option", { value }, text);
  };
  const control = options
    ? createElement("select", { name, "aria-label": label, ...attributes }, options.map(createOption))
    : createElement("input", { name, autocomplete: "off", spellcheck: "false", ...attributes });
  return createElement("label", {}, label, control);
}

/** Calls action with the trimmed values of the fields that are not empty. */
export function createForm(fields, submitText, action) {
  const button = createElement("button", { class: "primary" }, submitText);
  const submit = (event) => {
    event.preventDefault();
    const values = [...new FormData(event.currentTarget)].map(([name, value]) => [name, value.trim()]);
    runWhileDisabled(button, () => action(Object.fromEntries(values.filter(([, value]) => value !== ""))));
  };
  return createElement("form", { submit }, fields, button);
}

/** Returns an element, and a function that fills it with what render returns, unless a later call has begun. */
export function createAsyncRegion() {
  const element = createElement("div", { class: "contents" });
  let latestCall = 0;
  const load = async (render) => {
    const call = ++latestCall;
    const content = await render().catch((error) => createElement("p", { class: "empty span-12", role: "alert" }, error.message));
    if (call === latestCall) {
      setChildren(element, content);
    }
  };
  return { element, load };
}

/** Shows the page that renderPage(pageToken) returns as { content, nextPageToken }, with a button for the next one. */
export function loadPages(region, renderPage, pageTokens = [undefined]) {
  return region.load(async () => {
    const { content, nextPageToken } = await renderPage(pageTokens.at(-1));
    return [
      content,
      createElement(
        "div",
        { class: "row" },
        pageTokens.length > 1 && createButton("Previous page", () => loadPages(region, renderPage, pageTokens.slice(0, -1))),
        Boolean(nextPageToken) && createButton("Next page", () => loadPages(region, renderPage, [...pageTokens, nextPageToken])),
      ),
    ];
  });
}
