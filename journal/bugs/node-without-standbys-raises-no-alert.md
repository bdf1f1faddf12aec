# No alert fired for a node without standbys that led all shards of its region

- **Found by** a tester, a model, by reading the code.
- **How it showed.** It was not run: with other leaders in the region, their messages bypass the standby, and that fires the alert.
- **Cause.** No metric said whether a node uses standbys.
- **Fix.** `SunreachStandbyBypassed` also fires for a node whose new `standby_enabled` is 0 while that of another is 1.
- **Test.** `deploy/alerts_test.yml`.
- **Cost.** One series per node.
