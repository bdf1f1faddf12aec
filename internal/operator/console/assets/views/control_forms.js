import { executeConfirmedWrite, executeWrite } from "../api.js";
import { createForm, createNote, createPanel, showNotification } from "../components.js";
import { describeEarlierWrites } from "../open_writes.js";

export const DIGITS = { inputmode: "numeric", pattern: "[0-9]+" };

/** Reports a response of executeWrite. It is done only if it is in force in every region, and no earlier write can undo it. */
function reportResponse({ unconfirmed_regions: regions = [], confirmation_deadline: deadline, earlierWrites }, description) {
  if (earlierWrites.length > 0) {
    showNotification("warning", `Not final: ${description}. ${describeEarlierWrites(earlierWrites)} Retry from the list at the top.`);
  }
  if (regions.length === 0) {
    return earlierWrites.length > 0 ? undefined : `Done: ${description}.`;
  }
  const detail = deadline
    ? ` by its deadline: ${description}. Players there may see or buy the drop. A region that still lacks the action`
    : `: ${description}. A region`;
  showNotification("warning", `Not confirmed in ${regions.join(", ")}${detail} applies it when it is reachable again.`);
  return undefined;
}

export async function executeAndReport(request, description) {
  return reportResponse(await executeWrite(request, description), description);
}

/** Executes request after a confirmation of description. */
export async function confirmWrite(description, request) {
  const response = await executeConfirmedWrite(request, description);
  return response && reportResponse(response, description);
}

export function createControlPanel(title, note, fields, submitText, action) {
  return createPanel({ title, span: 6 }, createNote(note), createForm(fields, submitText, action));
}
