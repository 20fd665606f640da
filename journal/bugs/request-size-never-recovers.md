# One 413 shrank requests until a restart

**Found by** a model, reading the HTTP adapter.

**How it showed.** After a 413 with a passing cause, the gateway's requests stayed halved. Several could reduce them to one payout.

**Cause.** The inferred size could only fall.

**Fix.** If `not_processed_statuses` has 413, the size doubles every 10 minutes without a further one. Otherwise it stays: each attempt could leave a whole request
uncertain, which is worse than smaller requests.

**Cost.** A bank with a lower limit than the configured one refuses a request every 10 minutes.

**Test.** `HttpBankProviderTest.restoresTheRequestSizeAfterA413ThatIsNotProcessed`.
