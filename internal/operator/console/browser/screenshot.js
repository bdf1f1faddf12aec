// Writes the README's screenshot to the given path: a drop and a hot player while one link is cut.

import process from "node:process";
import { clickButton } from "./tab.js";
import { startWorld } from "./world.js";

const world = await startWorld();
try {
  const tab = await world.openTab({
    profile: await world.openProfile({ viewport: { width: 1480, height: 1080 }, deviceScaleFactor: 1.25 }),
  });
  const { page } = tab;
  await clickButton(page, "Start traffic");
  await page.waitForTimeout(15_000);
  await clickButton(page, "Start a drop");
  await tab.findPanel("Latest drop").getByText("open", { exact: true }).waitFor();
  await clickButton(page, "Flood a player");
  await clickButton(page, "Cut the link between europe and oceania");
  await page.waitForTimeout(7000);
  await page.mouse.move(0, 0);
  await page.screenshot({ path: process.argv[2], fullPage: true });
} finally {
  await world.stop();
}
