# A command with an unknown outcome did not say which region to wait for

- **Found by** a run of `.ci/run` at a load average of 150, in `TestCommandsConnectToOwnerRegionDuringCut`.
- **Cause.** One attempt had an unknown outcome, and the later ones got `region_unreachable`. The client rightly returns `unknown`, which has no region, so the command omitted its advice.
  The log does not show why that attempt was unknown. Two ways exist: `status` reports a cut once any node has detected it, while another still forwards writes into it; and a starved node can miss an attempt's timeout.
- **Fix.** A command that sends one write remembers the region of any refused attempt, and names it beside the key with which to repeat the write. The tests of cuts wait until every node has detected the cut.
  The tests' HTTP caller, which had the same assumption of one attempt, repeats a request whose response is transient.
- **Test.** `TestUncertainWriteNamesTheUnreachableRegion`.
- **Cost.** None.
