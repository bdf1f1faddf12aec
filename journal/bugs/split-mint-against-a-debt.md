# A mint of two amounts against a debt got `balance_limit`

- **Found by** a tester, a model, once: 150 + 150 gems against a debt of 300 and a limit of 100.
- **Cause.** Only the first amount of an asset was reduced by its repayment, and later ones counted it as balance.
- **Fix.** The limit applies to the sum of the amounts so far, less the debt. Versions before 5 count no repayment, and give the same results as before.
- **Test.** `TestSplitMintRepaysADebtLikeItsSum`. **Cost.** None.
