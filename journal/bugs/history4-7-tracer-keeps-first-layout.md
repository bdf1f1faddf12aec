# history4-7: after `add-region`, one slow commit ended a node

- **Found by** a tester, a model, on real processes.
- **Symptom.** A node that had not restarted panicked on the event loop when an entry with a request of the new region took over 500 ms.
- **Cause.** The tracer had a copy of the layout of the process's start.
- **Fix.** It asks the node for the layout. No other component of a node keeps such a copy, except the index, which follows the node's within 100 ms and is checked for that.
- **Test.** The tracer's tests now start it with one region and add the others.
