import { Button, Panel, renderBadge, renderNote, Table } from "../components.js";
import { formatTimestamp } from "../format.js";
import { html } from "../html.js";
import { listOpenWrites, watchOpenWrites } from "../open_writes.js";
import { useEffect, useState } from "../vendor/preact-hooks.js";
import { executeAndReport, forgetWrite } from "../writes.js";

export function OpenWritesPanel() {
  const [writes, setWrites] = useState([]);
  useEffect(() => {
    const loadWrites = () => listOpenWrites().then(setWrites);
    loadWrites();
    return watchOpenWrites(loadWrites);
  }, []);
  const isReplaced = (write) => writes.findLast(({ subject }) => subject === write.subject) !== write;
  const renderActions = (write) => {
    // A retry moves or removes its row, so the second click of a double click may be on another row.
    const retry = ({ detail: clickCount }) => clickCount <= 1 && executeAndReport(write.request, write.description, write.key);
    return html`
      <div class="row">
        ${isReplaced(write) ? renderBadge("muted", "replaced") : html`<${Button} action=${retry} isPrimary>Retry<//>`}
        <${Button} action=${() => forgetWrite(write)}>Forget<//>
      </div>`;
  };
  const columns = [
    { title: "Action", render: (write) => write.description },
    { title: "Sent", render: (write) => formatTimestamp(write.startedAt * 1000) },
    { title: "", render: renderActions },
  ];
  return (
    writes.length > 0 &&
    html`
      <${Panel} title="Writes in flight" aside=${renderBadge("warning", "no result yet")}>
        ${renderNote("Each may have taken effect. Retry it, or submit the same values, to get its result. Neither pays twice.")}
        <${Table} columns=${columns} rows=${writes} getKey=${(write) => write.key} />
      <//>`
  );
}
