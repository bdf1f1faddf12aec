import { runAction } from "./feedback.js";
import { html } from "./html.js";
import { useLayoutEffect, useRef, useState } from "./vendor/preact-hooks.js";

export const DIGITS = { inputmode: "numeric", pattern: "[0-9]+" };

export function Panel({ title, span = 12, aside, children }) {
  return html`
    <section class="panel span-${span}" aria-label=${title}>
      <header><h2>${title}</h2>${aside}</header>
      ${children}
    </section>`;
}

/** tone is "ok", "info", "warning", "error" or "muted". */
export function Badge({ tone, children }) {
  return html`<span class="badge tone-${tone}">${children}</span>`;
}

export const renderBadge = (tone, text) => html`<${Badge} tone=${tone}>${text}<//>`;
export const renderNote = (...content) => html`<p class="muted">${content}</p>`;
export const renderWarning = (text) => html`<p class="warning">${text}</p>`;
export const renderPlaceholder = (text) => html`<p class="empty">${text}</p>`;
export const renderIdentifier = (text) => html`<span class="identifier">${text}</span>`;
export const renderPlayerLink = (player) => player && html`<a href="#player/${encodeURIComponent(player)}">${player}</a>`;

/** Warns if another region than the requested one has answered a read. response is from executeRead. */
export function renderAnsweringRegion(requestedRegion, { answeringRegion }) {
  return (
    answeringRegion !== requestedRegion &&
    renderWarning(`Answered by ${answeringRegion || "an unknown region"}, not by ${requestedRegion}.`)
  );
}

/** Each column is { title, render(row), isNumeric }. While the table is wider than its panel, each row is laid out as a card. */
export function Table({ columns, rows = [], placeholder = "None", getKey = undefined }) {
  const table = useRef();
  const [requiredWidth, setRequiredWidth] = useState(0);
  useLayoutEffect(() => {
    const width = requiredWidth || table.current?.offsetWidth;
    setRequiredWidth(width > table.current?.parentElement.offsetWidth + 1 ? width : 0);
  });
  if (rows.length === 0) {
    return renderPlaceholder(placeholder);
  }
  const getClass = (column) => (column.isNumeric ? "numeric" : undefined);
  const renderCell = (row, column) =>
    html`<td class=${getClass(column)} data-title=${column.title || undefined}>${column.render(row)}</td>`;
  return html`
    <div class="table">
      <table ref=${table} class=${requiredWidth > 0 ? "cards" : undefined}>
        <thead><tr>${columns.map((column) => html`<th class=${getClass(column)}>${column.title}</th>`)}</tr></thead>
        <tbody>${rows.map((row) => html`<tr key=${getKey?.(row)}>${columns.map((column) => renderCell(row, column))}</tr>`)}</tbody>
      </table>
    </div>`;
}

export function renderSparkline(tone, values) {
  const samples = values.length === 1 ? [values[0], values[0]] : values;
  const maximum = Math.max(...samples, Number.MIN_VALUE);
  const points = samples.map((value, index) => `${(100 * index) / (samples.length - 1)},${29 - (24 * value) / maximum}`).join(" ");
  return html`
    <svg class="sparkline tone-${tone}" viewBox="0 0 100 30" preserveAspectRatio="none" aria-hidden="true">
      <polygon points="0,30 ${points} 100,30" />
      <polyline points=${points} />
    </svg>`;
}

export function renderBar(tone, value, total) {
  return html`<div class="bar"><span class="tone-${tone}" style=${{ width: `${(100 * value) / Math.max(total, 1)}%` }} /></div>`;
}

/** Returns whether an action is running, and a function that runs one unless that is so. */
function useExclusiveAction() {
  const [isRunning, setRunning] = useState(false);
  const lock = useRef(false); // The state changes only with the next render.
  const runExclusively = async (action) => {
    if (!lock.current) {
      lock.current = true;
      setRunning(true);
      await runAction(action);
      lock.current = false;
      setRunning(false);
    }
  };
  return [isRunning, runExclusively];
}

export function Button({ action, isPrimary, children }) {
  const [isRunning, runExclusively] = useExclusiveAction();
  const click = (event) => runExclusively(() => action(event));
  return html`<button type="button" class=${isPrimary && "primary"} disabled=${isRunning} onClick=${click}>${children}</button>`;
}

/** Is a select if it has options, which are values or [value, text] pairs, and an input otherwise. */
export function Field({ label, options, initialValue = "", ...attributes }) {
  const renderOption = (option) => {
    const [value, text] = Array.isArray(option) ? option : [option, option];
    // The key keeps the selection on its value when a catalog update inserts an option.
    return html`<option key=${value} value=${value} defaultSelected=${value === initialValue}>${text}</option>`;
  };
  const control = options
    ? html`<select aria-label=${label} ...${attributes}>${options.map(renderOption)}</select>`
    : html`<input autocomplete="off" spellcheck=${false} defaultValue=${initialValue} ...${attributes} />`;
  return html`<label>${label}${control}</label>`;
}

/** Calls action with the trimmed values of the fields; an empty one is undefined. A change of initialValues resets the fields. */
export function Form({ submitText, action, initialValues, children }) {
  const [isRunning, runExclusively] = useExclusiveAction();
  const form = useRef();
  useLayoutEffect(() => form.current.reset(), [JSON.stringify(initialValues)]);
  const submit = (event) => {
    event.preventDefault();
    const values = Object.fromEntries([...new FormData(form.current)].map(([name, value]) => [name, value.trim() || undefined]));
    runExclusively(() => action(values));
  };
  return html`<form ref=${form} onSubmit=${submit}>${children}<button class="primary" disabled=${isRunning}>${submitText}</button></form>`;
}

export function FormPanel({ title, note, ...form }) {
  return html`<${Panel} title=${title} span=${6}>${renderNote(note)}<${Form} ...${form} /><//>`;
}

// renderItemState shows what is known of a unique item's mutable state.
export function renderItemState({ attributes, properties = {}, soulbound, item_version: version }) {
  const pairs = Object.entries(properties).map(([name, value]) => `${name}=${value}`);
  const details = [...pairs.sort(), soulbound && "soulbound", version && `version ${version}`].filter(Boolean);
  return [attributes && renderNote(attributes), details.length > 0 && renderNote(details.join(", "))];
}
