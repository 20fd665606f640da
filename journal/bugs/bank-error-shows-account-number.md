# A bank's error showed whole account numbers

**Found by** a model, testing the adapter. The bank quoted `756.1234.5678.97` and `jane.doe@examplebank` in a 422. An auditor read both in
`/v1/health`, and the gateways logged them.

**Cause.** The mask knew only digits with spaces or hyphens, while the API accepts more forms.

**Fix.** It covers digits with any punctuation that an account number may have, also JSON-escaped, and addresses with `@`. The text is cut after the masking.

**Cost.** Addresses and version numbers in an error are masked too.

**Test.** `HttpBankProviderTest.masksEveryFormOfAccountNumberInAnError`.
