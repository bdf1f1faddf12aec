import { Panel } from "../components.js";
import { html } from "../html.js";

const MAX_PROBLEM_COUNT = 4;

/** Shows the first problems. The others, and details, open on a click. */
export function renderProblemList(problems, details = []) {
  const renderList = (lines) => lines.length > 0 && html`<ul class="problems">${lines.map((line) => html`<li>${line}</li>`)}</ul>`;
  const rest = [...problems.slice(MAX_PROBLEM_COUNT), ...details];
  return html`
    ${renderList(problems.slice(0, MAX_PROBLEM_COUNT))}
    ${rest.length > 0 && html`<details><summary>${rest.length} more</summary>${renderList(rest)}</details>`}`;
}

export function ProblemsPanel({ overview: { outages, problems, problem_details: details } }) {
  return (
    outages.length + problems.length + details.length > 0 &&
    html`
      <${Panel} title="Problems">
        ${outages.map((outage) => html`<p class="outage">${outage}</p>`)}
        ${renderProblemList(problems, details)}
      <//>`
  );
}
