// The confirmation dialog and the notifications. Unlike confirm(), the dialog blocks no task, and so no storage transaction.

import { html } from "./html.js";
import { render } from "./vendor/preact.js";

const SUCCESS_DURATION_MS = 6000;
const MAX_NOTIFICATION_COUNT = 4;

const container = document.body.appendChild(document.createElement("div"));
let notifications = [];
const questions = [];

const openDialog = (dialog) => {
  dialog?.showModal();
};

function Confirmation({ question }) {
  const answerQuestion = (isConfirmed) => {
    questions.shift();
    renderFeedback();
    question.resolve(isConfirmed);
  };
  // The second click of a double click may be on the next question.
  const confirm = ({ detail: clickCount }) => clickCount <= 1 && answerQuestion(true);
  return html`
    <dialog ref=${openDialog} aria-label="Confirmation" onclose=${() => answerQuestion(false)}>
      <p>${question.text}</p>
      <div class="row">
        <button type="button" onClick=${() => answerQuestion(false)}>Back</button>
        <button type="button" class="primary" onClick=${confirm}>Confirm</button>
      </div>
    </dialog>`;
}

function removeNotification(removed) {
  notifications = notifications.filter((notification) => notification !== removed);
  renderFeedback();
}

function renderFeedback() {
  const renderNotification = (notification) => html`
    <div key=${notification} class="tone-${notification.tone}">
      <p>${notification.text}</p>
      <button type="button" aria-label="Dismiss" onClick=${() => removeNotification(notification)}>×</button>
    </div>`;
  render(
    html`
      <div id="notifications" aria-live="polite">${notifications.map(renderNotification)}</div>
      ${questions.length > 0 && html`<${Confirmation} key=${questions[0]} question=${questions[0]} />`}`,
    container,
  );
}

/** Resolves to whether the operator confirms text. Questions are asked one at a time, in the order of the calls. */
export function confirmAction(text) {
  return new Promise((resolve) => {
    questions.push({ text, resolve });
    renderFeedback();
  });
}

/** Shows text. A warning or an error stays until it is dismissed, or later notifications displace it. */
export function showNotification(tone, text) {
  const notification = { tone, text };
  notifications = [...notifications, notification].slice(-MAX_NOTIFICATION_COUNT);
  renderFeedback();
  if (tone === "ok") {
    setTimeout(() => removeNotification(notification), SUCCESS_DURATION_MS);
  }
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

renderFeedback();
