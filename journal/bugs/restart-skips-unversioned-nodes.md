# `restart --skip-version (devel)` skipped every node

**Found by.** A model testing the operator's tools, as a lead.

**How it showed.** Read, not run: the command would report a complete restart with the old binaries still running.

**Cause.** All builds without a version report that text.

**Fix.** The value is refused.

**Cost.** None.

**Tests.** `TestSkipVersionMustIdentifyABinary`.
