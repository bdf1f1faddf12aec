# clients17-1: `add-region` broke the overview of an open console

- **Found by** a tester, a model.
- **Cause.** The region's sparkline looked it up in samples from before its addition.
- **Fix.** Those samples count as no writes.
- **Test.** "the overview shows a region that is added while it is open" in `views.test.js`.
