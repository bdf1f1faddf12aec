import { executeWrite } from "../api.js";
import { createForm, createNote, createPanel, showNotification } from "../components.js";
import { confirmAction, describeEarlierWrites } from "../open_writes.js";

export const DIGITS = { inputmode: "numeric", pattern: "[0-9]+" };

/** Executes request. It is reported as done only if it is in force in every region, and no earlier write can undo it. */
export async function executeAndReport(request, description) {
  const { unconfirmed_regions: regions = [], confirmation_deadline: deadline, earlierWrites } = await executeWrite(request, description);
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

/** Executes request after a confirmation of description. */
export async function confirmWrite(description, request) {
  if (!(await confirmAction(`${description}?`))) {
    return undefined;
  }
  return executeAndReport(request, description);
}

export function createControlPanel(title, note, fields, submitText, action) {
  return createPanel({ title, span: 6 }, createNote(note), createForm(fields, submitText, action));
}
