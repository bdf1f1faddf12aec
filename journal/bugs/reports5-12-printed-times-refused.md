# reports5-12: --time refused the times that Sunreach prints

- **Found by** a tester, a model.
- **How it showed.** A response's `timestamp`, and the audit's own form, got Go's parsing error.
- **Cause.** Every time argument took only RFC 3339.
- **Fix.** One parser takes those forms for all of them. It refuses a time without a zone, and a number that is not in microseconds.
- **Test.** `TestTimeArgumentTakesEveryPrintedForm`.
- **Cost.** None.
