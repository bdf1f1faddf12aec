// Drives one tab of the console. Every wait is for a condition, so a slow machine only takes longer.

import assert from "node:assert/strict";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";

export const ACTION_TIMEOUT_MS = Number(process.env.ACTION_TIMEOUT_MS ?? 120_000);
// The failures that an overloaded machine causes, after which an operator submits the same values again.
const TRANSIENT_FAILURE = /No final result|Not final|no node answers|unavailable|unreachable|deadline exceeded|DeadlineExceeded/;

/** Returns the first truthy result of check. */
export async function waitUntil(check) {
  for (const deadline = Date.now() + ACTION_TIMEOUT_MS; Date.now() < deadline; await sleep(100)) {
    const result = await check();
    if (result) {
      return result;
    }
  }
  throw new Error(`timed out waiting for ${check}`);
}

/** Returns a promise with its resolve function as a property. */
export function createSignal() {
  let resolve;
  const promise = new Promise((resolvePromise) => {
    resolve = resolvePromise;
  });
  return Object.assign(promise, { resolve });
}

export function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

/** Runs in the page. It keeps each notification's text, because one can disappear before a slow test reads it. */
function recordNotifications() {
  globalThis.notificationTexts = [];
  new MutationObserver(() => {
    for (const element of document.querySelectorAll("#notifications > div:not([data-recorded])")) {
      element.dataset.recorded = "true";
      element.parentElement.style.pointerEvents = "none";
      globalThis.notificationTexts.push(element.querySelector("p").textContent);
    }
  }).observe(document, { childList: true, subtree: true });
}

export class ConsoleTab {
  /** Uncaught errors, native dialogs and requests to other origins. */
  failures = [];

  static async create(page, consoleUrl) {
    const tab = Object.assign(new ConsoleTab(), { page });
    await page.addInitScript(recordNotifications);
    page.on("pageerror", (error) => tab.failures.push(error.stack));
    page.on("dialog", (dialog) => tab.failures.push(`dialog: ${dialog.message()}`));
    page.on("request", (request) => {
      if (new URL(request.url()).origin !== new URL(consoleUrl).origin) {
        tab.failures.push(`external request: ${request.url()}`);
      }
    });
    return tab;
  }

  /** mocks maps a path under api/ to a function of the request's body and route. If it returns nothing, the server answers. */
  async mockApi(mocks) {
    for (const [path, getResponse] of Object.entries(mocks)) {
      await this.page.route(new RegExp(`/api/${path}(\\?|$)`), async (route) => {
        const response = await getResponse(route.request().postDataJSON(), route);
        await (response ? route.fulfill(response.status ? response : { json: response }) : route.fallback());
      });
    }
  }

  /** Removes the mocks, and fails if the tab has had a failure. */
  async finishTest() {
    await this.page.unrouteAll({ behavior: "ignoreErrors" });
    assert.deepEqual(this.failures.splice(0), []);
  }

  async close() {
    await this.finishTest().finally(() => this.page.close());
  }

  findPanel = (title) => this.page.getByRole("region", { name: title, exact: true });
  waitForText = (title, text) => this.findPanel(title).getByText(text).first().waitFor();
  waitForHealth = (text) => this.page.getByRole("status").getByText(text).waitFor();
  openView = (name) => this.page.getByRole("navigation").getByRole("link", { name }).click();
  openAddress = (hash) => this.page.evaluate((hash) => void Object.assign(location, { hash }), hash);
  listOpenWrites = () => this.callModule("open_writes", "listOpenWrites");
  executeWrite = (...values) => this.callModule("writes", "executeWrite", ...values);
  callApi = (...values) => this.callModule("api", "callApi", ...values);
  injectFault = (fault) => this.callApi("development/fault", fault);
  readNotification = () => waitUntil(() => this.page.evaluate(() => globalThis.notificationTexts.shift()));

  callModule(module, name, ...values) {
    return this.page.evaluate(async ([path, name, values]) => (await import(path))[name](...values), [`./${module}.js`, name, values]);
  }

  #retryCall(call) {
    return waitUntil(() => call().catch((error) => (TRANSIENT_FAILURE.test(error.message) ? undefined : Promise.reject(error))));
  }

  /** Is executeWrite until it has a final result. */
  completeWrite = (request) => this.#retryCall(() => this.executeWrite(request));
  completeCall = (...values) => this.#retryCall(() => this.callApi(...values));
  completeRead = (...values) => this.#retryCall(() => this.callModule("api", "executeRead", ...values));
  mintAssets = (player, ...amounts) => this.completeWrite({ player, mint: { amounts, reason: "test" } });

  /** Lists item for player, who gets it and the deposit first. Returns the listing's ID. */
  async createListing(player, item, terms = { unit_price: 9 }) {
    await this.mintAssets(player, item, { asset: "gold", quantity: 99 });
    return (await this.completeWrite({ player, create_listing: { item, currency: "gold", duration_ms: 3_600_000, ...terms } })).id;
  }

  async repairWorld() {
    await this.openView("Overview");
    await this.callApi("development/repair", {});
    await waitUntil(async () => (await this.completeCall("overview")).health === "ok");
    await this.waitForHealth("Healthy");
  }

  async submitForm(title, values, buttonName) {
    const panel = this.findPanel(title);
    for (const [name, value] of Object.entries(values)) {
      const control = panel.locator(`[name="${name}"]`);
      await ((await control.evaluate((element) => element.tagName)) === "SELECT" ? control.selectOption(value) : control.fill(value));
    }
    await this.page.evaluate(() => globalThis.notificationTexts.splice(0));
    await clickButton(panel, buttonName);
  }

  /** Clicks a button of the confirmation, and keeps its text in question. */
  async answerQuestion(buttonName = "Confirm") {
    const dialog = this.page.getByRole("dialog");
    this.question = await dialog.locator("p").textContent();
    await clickButton(dialog, buttonName);
  }

  /** Submits a form, confirms it unless it fails before its question, and returns the notification. */
  async confirmForm(...form) {
    await this.submitForm(...form);
    await waitUntil(() => this.page.evaluate(() => Boolean(document.querySelector("dialog") || globalThis.notificationTexts.length)));
    if (await this.page.locator("dialog").count()) {
      await this.answerQuestion();
    }
    return this.readNotification();
  }

  /** Repeats confirmForm after a transient failure, and a setting until every region has confirmed it. Returns the notification. */
  completeForm(title, values, buttonName) {
    const isSetting = buttonName === "Apply" && values.action !== "Cancel";
    return waitUntil(async () => {
      const text = await this.confirmForm(title, values, buttonName);
      return !TRANSIENT_FAILURE.test(text) && !(isSetting && text.includes("Not confirmed")) && text;
    });
  }
}
