// Starts `sunreach dev` and Chromium for the browser tests and the screenshot.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import process from "node:process";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

const ACTION_TIMEOUT_MS = Number(process.env.ACTION_TIMEOUT_MS ?? 90_000);

async function readConsoleUrl(child) {
  let consoleUrl;
  for await (const line of createInterface({ input: child.stdout })) {
    consoleUrl ??= line.match(/http:\S+#token=\S*/)?.[0];
    if (line.startsWith("The world is ready")) {
      child.stdout.resume();
      return consoleUrl;
    }
  }
  throw new Error("sunreach dev exited before the world was ready");
}

/** Returns { consoleUrl, openPage, openProfile, stop }. CHROMIUM overrides the browser on PATH. */
export async function startWorld(...devArguments) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  const directory = await mkdtemp(join(tmpdir(), "sunreach-console-"));
  const firstPort = 20_000 + Math.floor(Math.random() * 10_000);
  const child = spawn(
    new URL("../../../../bin/sunreach", import.meta.url).pathname,
    ["dev", "--directory", join(directory, "world"), "--port", firstPort, ...devArguments],
    { stdio: ["ignore", "pipe", "inherit"] },
  );
  const exited = once(child, "exit");
  const stop = async () => {
    await browser.close();
    child.kill("SIGINT");
    await exited;
    await rm(directory, { recursive: true });
  };
  const openPage = async (options) => {
    const page = await browser.newPage({ viewport: { width: 1480, height: 960 }, ...options });
    page.setDefaultTimeout(ACTION_TIMEOUT_MS);
    return page;
  };
  /** Returns a browser context, whose pages share their localStorage. */
  const openProfile = async () => {
    const profile = await browser.newContext();
    profile.setDefaultTimeout(ACTION_TIMEOUT_MS);
    return profile;
  };
  try {
    return { consoleUrl: await readConsoleUrl(child), openPage, openProfile, stop };
  } catch (error) {
    await stop();
    throw error;
  }
}

export function findPanel(page, title) {
  return page.getByRole("region", { name: title, exact: true });
}

export function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}
