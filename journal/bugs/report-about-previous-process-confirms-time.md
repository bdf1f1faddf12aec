# A report about a node's previous process confirmed an early time

- **Found by** a model running `TestMaxLagIncludesTrueTimeUnderRandomFaults`, in 3 of 3,000 seeds. It was not reproduced on real processes.
- **Symptom.** A node whose clock was 1 h slow restarted within 250 ms, behind one link with a delay of 300 ms. It was 300 ms early, and counted its time as measured.
- **Cause.** A peer's window had frames of the previous process, whose steady clock was right. The new process had adopted the delayed median, and took that report for a confirmation.
- **Fix.** A node discards its window's delays when a peer's incarnation changes.
- **Cost.** None known. No format changes. A peer of an earlier release still sends such a report.
- **Test.** `TestReportAboutPreviousProcessDoesNotConfirmTime`.
