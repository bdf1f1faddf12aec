# An idle index node refused searches for seconds after a short pause, and some refusals moved no metric

- **Found by** a tester, a model, as two leads of the runs at the full scale.
- **Symptom.** One node with all of a region's searches refused 10,000 of them around a collection. On one machine, pauses of 50 and 150 ms made 41,707 searches fail while the nodes used 0.4 to 0.8 cores.
- **Cause.** The backlog had waited for 100 ms, so its queue counted as overloaded. The pause had also raised the queue delay, so the scheduler cut the searches' rate to its minimum, and raised it by at most 5% in 25 ms.
  Each refusal renewed the overload. Separately, nothing counted a search without a free slot, or a response that a stalled client did not read.
- **Fix.** A queue of searches is overloaded only after 300 ms of late requests. A node that has been idle for 100 ms allows 1.5 times the rate from before the overload. `node_shed_total` also counts those refusals, and those of watches, shared reads and running queries.
- **Tests.** `TestSearchesOfAShortPauseAreQueued`, `TestSearchesRegainTheirRateAfterALongPause`, `TestReadsThatACongestedStreamRefusesAreCounted`, `TestOverloadOfIndexNodesEndsWithItsCause`.
- **Cost.** In a real overload of searches, refusals and pacing begin up to 300 ms later. [The measurements](../search-routing.md).
