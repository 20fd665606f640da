# A hung bank got more than `max_in_flight_payouts`

**Found by** a model, testing the sending path.

**How it showed.** With a limit of 1,000, a bank that never answered got requests of 990 and 1,000 payouts, and all became uncertain.

**Cause.** The circuit breaker admitted a whole request while the window had any room. It also admitted one whenever nothing was in flight, although the failed requests filled the window.

**Fix.** A request must fit the limit, beside the payouts in flight and those that failed since the last answer. Failures that fill the limit open the circuit. The smaller, adaptive
window can still be exceeded by one request.

**Cost.** With a limit as low as one request, a single failure opens the circuit.

**Test.** `InFlightLimitTest`.
