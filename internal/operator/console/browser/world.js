// Starts `sunreach dev` and Chromium for the browser tests and the screenshot. Each test file has its own, so files run in parallel.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import process from "node:process";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";
import { ACTION_TIMEOUT_MS, ConsoleTab } from "./tab.js";

const EXECUTABLE = new URL("../../../../bin/sunreach", import.meta.url).pathname;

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

/** Returns { consoleUrl, directory, openProfile, openTab, runCommand, stop }. CHROMIUM overrides the browser on PATH. */
export async function startWorld(...regions) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  const directory = await mkdtemp(join(tmpdir(), "sunreach-console-"));
  // With port 0, the world locks a free block of ports against other worlds.
  const child = spawn(
    EXECUTABLE,
    ["dev", "--directory", join(directory, "world"), "--port", 0, ...regions.flatMap((region) => ["--region", region])],
    { stdio: ["ignore", "pipe", "inherit"] },
  );
  const exited = once(child, "exit");
  const stop = async () => {
    await browser.close();
    child.kill("SIGINT");
    await exited;
    await rm(directory, { recursive: true });
  };
  const consoleUrl = await readConsoleUrl(child).catch(async (error) => {
    await stop();
    throw error;
  });
  /** Returns a browser context, whose tabs share their stored writes. Without a GPU, the map's animation would use a core. */
  const openProfile = async (options) => {
    const profile = await browser.newContext({ viewport: { width: 1366, height: 768 }, reducedMotion: "reduce", ...options });
    profile.setDefaultTimeout(ACTION_TIMEOUT_MS);
    return profile;
  };
  /** Returns a ConsoleTab that is signed in. mocks is for its mockApi. */
  const openTab = async ({ profile, mocks = {} } = {}) => {
    const tab = await ConsoleTab.create(await (profile ?? (await openProfile())).newPage(), consoleUrl);
    await tab.mockApi(mocks);
    await tab.page.goto(consoleUrl);
    await tab.findPanel("Money supply").waitFor();
    return tab;
  };
  /** Returns the output of a sunreach command on the world. */
  const runCommand = (...words) => execFileSync(EXECUTABLE, [...words, "--directory", join(directory, "world")], { encoding: "utf8" });
  return { consoleUrl, directory, openProfile, openTab, runCommand, stop };
}
