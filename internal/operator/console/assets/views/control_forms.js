import { executeWrite } from "../api.js";
import { createForm, createNote, createPanel } from "../components.js";

export const DIGITS = { inputmode: "numeric", pattern: "[0-9]+" };

/** Executes request after a confirmation of description. */
export async function confirmWrite(description, request) {
  if (!confirm(`${description}?`)) {
    return undefined;
  }
  await executeWrite(request, description);
  return `Done: ${description}.`;
}

export function createControlPanel(title, note, fields, submitText, action) {
  return createPanel({ title, span: 6 }, createNote(note), createForm(fields, submitText, action));
}
