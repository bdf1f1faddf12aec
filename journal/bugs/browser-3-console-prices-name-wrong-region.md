# browser-3: the price history named the wrong region as incomplete

**Found by** a model testing the console, on real processes.

**Symptom.** As seen from oceania, which was cut off and had lost its majority, the history lacked oceania's sale but said that sales of europe may be missing.

**Cause.** A node of europe answered, but the page used the links of oceania's surviving node.

**Fix.** The console's server returns the answering node's region with the history, and the page uses that region's links.

**Cost.** One status request per price history.

**Test.** The browser test "prices name the regions that the answering region cannot reach".
