import { checkWritePermission } from "../api.js";
import { createBadge, createButton, createNote, createPanel, createTable } from "../components.js";
import { createElement } from "../dom.js";
import { formatTimestamp } from "../format.js";
import { confirmAction, describeEarlierWrites, findOpenWrite, listOpenWrites, removeOpenWrite } from "../open_writes.js";
import { executeAndReport } from "./control_forms.js";

function createActions({ subject, request, description, submissionId }) {
  // A retry moves or removes its row, so the second click of a double click may be on another row.
  const retry = ({ detail: clickCount }) => (clickCount > 1 ? undefined : executeAndReport(request, description));
  const forget = async () => {
    checkWritePermission();
    const warning = "It may have taken effect, or still do so, and submitting it again would then repeat it.";
    if (await confirmAction(`Forget "${description}"? ${warning}`)) {
      const record = findOpenWrite(subject);
      if (record && record.submissionId !== submissionId) {
        throw new Error(`Nothing was forgotten, because "${record.description}" was sent during the confirmation.`);
      }
      removeOpenWrite(subject);
    }
  };
  return createElement("div", { class: "row" }, createButton("Retry", retry, true), createButton("Forget", forget));
}

function renderDescription({ description, earlierWrites = [] }) {
  return [description, earlierWrites.length > 0 && createNote(describeEarlierWrites(earlierWrites))];
}

/** Returns the panel of the writes that have no result, or null if there is none. */
export function createOpenWritesPanel() {
  const records = listOpenWrites();
  const columns = [
    { title: "Action", render: renderDescription },
    { title: "Sent", render: (record) => formatTimestamp(record.startedAt * 1000) },
    { title: "", render: createActions },
  ];
  return records.length === 0
    ? null
    : createPanel(
        { title: "Writes in flight", aside: createBadge("warning", "no result yet") },
        createNote("Each may have taken effect. Retry it, or submit the same values, to get its result. Neither pays twice."),
        createTable(columns, records),
      );
}
