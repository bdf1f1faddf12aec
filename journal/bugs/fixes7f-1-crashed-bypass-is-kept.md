# fixes7f-1: a crashed bypass was kept until the link healed

- **Found by** a tester, a model, on real processes.
- **Symptom.** After a cut link and the crash of the node that bypassed it, every call through the entry node failed.
- **Cause.** A regression of the probes: a refused connection confirms a route, so the bypass stayed usable, and each call was recalled before it could time out.
- **Fix.** A refused connection ends every bypass through that node.
- **Test.** `TestBypassThatCrashesIsReplaced`.
