# The console could remove the token of a link that was just opened

- **Found by** a model repeating the browser tests: "a token that cannot be sent leads back to the sign-in form" timed out in 1 of 33 runs.
- **Cause.** A link with a token stores it and reloads the tab. If a poll of the old page was rejected before the reload had ended, that page removed the stored token.
  An operator whose previous token had just expired was then asked to sign in despite a valid link.
- **Fix.** A page that is reloading ignores a failed poll.
- **Test.** "a poll that is rejected during the reload does not remove a linked token" forces that order, and fails without the fix.
