# Design journal

Each file records one design decision: the problem, the options, the measurements, and what failed. An entry describes the code
at the time of writing, and a later entry may supersede it. [`docs/`](../docs) describes the present product.

Every audit, review and independent check that these files mention was done by an AI model, and not by a person.
