// Preact turns strings only into text nodes and attribute values, so users' text cannot become markup.

import htm from "./vendor/htm.js";
import { h } from "./vendor/preact.js";

export const html = htm.bind(h);
