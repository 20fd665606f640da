# Behind a proxy that dropped a header, the SDK paid for the wrong employer

**Found by** a model, testing the SDK through faulty proxies.

**Symptom.** With an operator's credential, `forEmployer("acme")` paid 50,000 USD at once as `default`, against acme's threshold of 1,000, and reported success.

**Cause.** A missing `Payoutdb-Employer` means the credential's own scope. A proxy with a list of permitted headers removes it.

**Fix.** The SDK also names the employer as a parameter of `Accept`, which every proxy passes on. A router refuses a request that has that parameter and lacks the header.

**Rejected.** A query parameter or a field of the body: routers of 0.7.0 refuse unknown ones, so a new SDK would stop during the upgrade. Comparing the reply: the payment is committed by then.
Requiring a reply with the request's ID first: a list that was written for 0.6.1 passes that header and drops the employer.

**Limit.** A program that calls the API itself has this protection only if it sends the parameter too. The manual now lists what a proxy must pass on.

**Tests.** `EmployerHeaderTest`.
