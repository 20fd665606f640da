openapi: 3.1.0
info:
  title: payoutdb
  version: '1'
  description: |
    The HTTP API of the routers. A `client` credential may call the operations tagged `payouts`, `pay-runs` and
    `accounts`, `getEmployer` and `getCredential`. An `auditor` may call every operation that changes nothing. An `operator` may call all.
    The exception is `getBackup`, which only a `backup` credential may call. That role is otherwise an `auditor`.

    An operation with the header `Payoutdb-Employer` acts for one employer, whose IDs are its own. Without that header, an
    `auditor` or `operator` sees all employers, under the stored IDs `e7q2xk9-EMPLOYER.ID`. A credential that is limited to
    employers may call only these operations, `getEmployer` and `getCredential`.

    Unknown body fields and unknown query parameters are refused. Times are RFC 3339 in UTC. Later versions may add
    fields to replies.
servers:
  - url: /
security:
  - bearer: []
tags:
  - {name: payouts}
  - {name: pay-runs}
  - {name: approvals, description: For the roles `approver` and `operator`.}
  - {name: accounts}
  - {name: ledgers}
  - {name: operations}

paths:
  /v1/payouts:
    post:
      operationId: createPayout
      tags: [payouts]
      summary: Submit a payout
      description: >-
        The same request again returns the original payout. The same key with other content is a 409
        `idempotency_conflict`. After an error whose `outcome` is `unknown`, send the same request again.
      parameters:
        - $ref: '#/components/parameters/IdempotencyKeyHeader'
        - {name: allow_repeated_wages, in: query, schema: {$ref: '#/components/schemas/AllowRepeatedWages'}}
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PayoutRequest'}}}
      responses:
        '201':
          description: Committed.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Payout'}}}
        '200':
          description: A replay, with `replayed` set to true.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Payout'}}}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: listPayouts
      tags: [operations]
      summary: List payouts across shards
      description: >-
        By shard, and in log order within a shard, in a ledger or not. To read in parallel, list each `shard` by
        itself, and divide it into ranges of `commit.position`.
      parameters:
        - $ref: '#/components/parameters/StateFilter'
        - $ref: '#/components/parameters/CreatedSince'
        - $ref: '#/components/parameters/CreatedBefore'
        - $ref: '#/components/parameters/PayRunFilter'
        - $ref: '#/components/parameters/OwedFilter'
        - $ref: '#/components/parameters/ConflictFilter'
        - $ref: '#/components/parameters/OverdueFilter'
        - {name: rejected, in: query, description: Only pending payouts with a `rejection`., schema: {type: boolean, default: false}}
        - $ref: '#/components/parameters/ShardFilter'
        - name: after_position
          in: query
          description: Only payouts that were committed after this position of `shard`.
          schema: {type: integer, format: int64, minimum: 0}
        - name: through_position
          in: query
          description: Only payouts that were committed at or before this position of `shard`. Give it with every page.
          schema: {type: integer, format: int64, minimum: 0}
        - $ref: '#/components/parameters/AllowPartial'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/MaxStaleness'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayoutPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payout-export:
    get:
      operationId: exportPayouts
      tags: [operations]
      summary: Export payouts across shards
      parameters:
        - $ref: '#/components/parameters/OverdueFilter'
        - $ref: '#/components/parameters/StateFilter'
        - $ref: '#/components/parameters/CreatedSince'
        - $ref: '#/components/parameters/CreatedBefore'
        - $ref: '#/components/parameters/PayRunFilter'
        - $ref: '#/components/parameters/OwedFilter'
        - $ref: '#/components/parameters/ConflictFilter'
        - $ref: '#/components/parameters/ShardFilter'
        - $ref: '#/components/parameters/ExportFormat'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200': {$ref: '#/components/responses/Export'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payout-batches:
    post:
      operationId: createPayoutBatch
      tags: [payouts]
      summary: Submit up to 10,000 payouts
      description: >-
        Not atomic. Each payout is handled as if it were sent by itself, in order.
      parameters:
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PayoutBatch'}}}
      responses:
        '200':
          description: One result for each payout, in order.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payouts/{idempotency_key}:
    get:
      operationId: getPayout
      tags: [payouts]
      summary: Read a payout
      description: >-
        A 404 is an answer, and obeys the token and the staleness budget like any other.
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/AccountHint'
        - $ref: '#/components/parameters/MaxStaleness'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: The payout.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Payout'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payouts/{idempotency_key}/history:
    get:
      operationId: getPayoutHistory
      tags: [payouts]
      summary: List what has happened to a payout
      description: >-
        The events are derived from the payout, its hold and the action log, so it needs the primaries of the account's shard and, for a payout that
        was held, of the home shard. The bank's result has its time only while nothing else has changed the payout since.
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: The events, oldest first.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayoutHistory'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payout-lookups:
    post:
      operationId: lookUpPayouts
      tags: [payouts]
      summary: Read up to 10,000 payouts
      description: >-
        A key without a payout gives the error `not_found`.
      parameters:
        - $ref: '#/components/parameters/MaxStaleness'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PayoutLookup'}}}
      responses:
        '200':
          description: One result for each key, in order.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/account-key-lookups:
    post:
      operationId: lookUpAccountKeys
      tags: [accounts]
      summary: Read the keys of many accounts' newest payouts
      description: >-
        Each account gives up to `limit` keys, newest first, or the error `not_found` if it has no payout. The number of
        accounts times `limit` must be at most 10,000.
      parameters:
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/MaxStaleness'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AccountKeyLookup'}}}
      responses:
        '200':
          description: One result for each account, in order.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/AccountKeyResults'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/accounts/{account_id}:
    get:
      operationId: getAccount
      tags: [accounts]
      summary: Read an account's totals
      description: >-
        An account exists from its first payout.
      parameters:
        - $ref: '#/components/parameters/AccountId'
        - $ref: '#/components/parameters/MaxStaleness'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: The account.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Account'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/accounts/{account_id}/payouts:
    get:
      operationId: listAccountPayouts
      tags: [accounts]
      summary: List an account's payouts, newest first
      parameters:
        - $ref: '#/components/parameters/AccountId'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/MaxStaleness'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayoutPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payouts/{idempotency_key}/resolve:
    post:
      operationId: resolvePayout
      tags: [operations]
      summary: Close an uncertain, overdue or unresolved payout
      description: >-
        To pay a cancelled payout, submit a new key that names it in `replaces`. While a ledger of its shard has `awaits_resume`,
        an unsent payout can be resolved too, also with an `expected_version` from the lost records.
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ResolveRequest'}}}
      responses:
        '200':
          description: The closed payout.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Payout'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payout-resolutions:
    post:
      operationId: resolvePayouts
      tags: [operations]
      summary: Close up to 10,000 payouts
      description: >-
        Not atomic.
      parameters:
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/BulkResolveRequest'}}}
      responses:
        '200':
          description: One result for each resolution, in order.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payouts/{idempotency_key}/settle-conflict:
    post:
      operationId: settleConflict
      tags: [operations]
      summary: Record that a conflict was reviewed with the bank
      description: >-
        It ends the alarm, and changes no state.
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SettleConflictRequest'}}}
      responses:
        '200':
          description: The payout.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Payout'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payouts/{idempotency_key}/cancel:
    post:
      operationId: cancelPayout
      tags: [payouts]
      summary: Stop a payout that is not sent yet
      description: >-
        Safe to repeat. If it is too late, or a replacement can still pay the wage, the reply is 409 `precondition_failed`.
        The key stays used.
        During the first reading of a bank's log, the payout is stopped but stays `pending`, and the reply is 503.
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CancelRequest'}}}
      responses:
        '200':
          description: The cancelled payout.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Payout'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payout-cancellations:
    post:
      operationId: cancelPayouts
      tags: [payouts]
      summary: Stop up to 10,000 payouts
      description: >-
        Not atomic. A payout for which it is too late has the error `precondition_failed`.
      parameters:
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/KeysWithReason'}}}
      responses:
        '200':
          description: One result for each key, in order.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payout-write-offs:
    post:
      operationId: writeOffPayouts
      tags: [operations]
      summary: Record that up to 10,000 failed payouts need no replacement
      description: >-
        Not atomic. They keep their state, are no longer owed, and can no longer be replaced. A replacement that is
        still unsent is cancelled.
      parameters:
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/KeysWithReason'}}}
      responses:
        '200':
          description: One result for each key, in order.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payouts/{idempotency_key}/reissue:
    post:
      operationId: reissuePayout
      tags: [payouts]
      summary: Pay a cancelled, declined or returned payout again
      description: >-
        The replacement has the stored request, under a key that is derived from the original's. So it is safe to
        repeat. It gets 409 if the bank may have paid the payout, if that is written off, or if its pay run is cancelled.
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '201':
          description: The replacement.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Payout'}}}
        '200':
          description: The replacement of an earlier reissue, with `replayed` set to true.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Payout'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payout-reissues:
    post:
      operationId: reissuePayouts
      tags: [payouts]
      summary: Reissue up to 10,000 payouts
      description: >-
        Not atomic. Each result has the replacement. A reissue that may repeat another payout's wage gets 409. With `dry_run`, nothing changes, and each result is the payout that would
        be reissued, or the refusal.
      parameters:
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [idempotency_keys]
              properties:
                idempotency_keys:
                  {type: array, minItems: 1, maxItems: 10000, items: {$ref: '#/components/schemas/IdempotencyKey'}}
                dry_run: {type: boolean}
      responses:
        '200':
          description: One result for each key, in order.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payout-changes:
    get:
      operationId: listPayoutChanges
      tags: [payouts]
      summary: Read the change feed
      description: >-
        The present state of each payout that was created or has changed after `cursor`. A payout may appear more than
        once. A cursor never expires.
      parameters:
        - {name: start, in: query, description: Without `cursor`., schema: {type: string, enum: [beginning, now]}}
        - $ref: '#/components/parameters/ShardFilter'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/ChangePage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-files:
    post:
      operationId: createPayFile
      tags: [pay-runs]
      summary: Declare a payroll file
      description: >-
        A file is checked as a whole before any row is paid. Declare it, upload its rows, seal it, and then submit the same rows as
        payouts. None of the first three steps pays anybody. A file that is not admitted expires after 24 hours. If a later step gets
        404, as after a restore, declare the file again. Declaring and sealing an admitted file again is safe.
      parameters:
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PayFileRequest'}}}
      responses:
        '201':
          description: The new file.
          content: {application/json: {schema: {$ref: '#/components/schemas/PayFile'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-files/{pay_file_id}/rows:
    post:
      operationId: addPayFileRows
      tags: [pay-runs]
      summary: Upload rows of a file
      description: >-
        Requests may be concurrent and in any order. Repeat a request only unchanged. An invalid row fails the whole request with 400,
        and `field` names it, as in `payouts[7].currency`. After the first seal, new rows get 409,
        as does another credential than the one that declared the file.
      parameters:
        - $ref: '#/components/parameters/PayFileId'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PayFileRows'}}}
      responses:
        '200':
          description: The file afterwards.
          content: {application/json: {schema: {$ref: '#/components/schemas/PayFile'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-files/{pay_file_id}/seal:
    post:
      operationId: sealPayFile
      tags: [pay-runs]
      summary: Admit or refuse a whole file
      description: >-
        Compares every row with the file's other rows and with all admitted files. Findings give 409 `precondition_failed` with
        `pay_file_id`, `finding_count` and, if all of them can be confirmed, `confirmation`. A 409 without `finding_count` has another
        cause, which `field` names: `row_count`, `control_total`, `corrects` if that run's cancellation is incomplete, or
        `payouts`, `replaces` or `idempotency_key` for a row that cannot be paid.
        A refused file can be sealed again. Another credential than the one that declared the file gets 409.
      parameters:
        - $ref: '#/components/parameters/PayFileId'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PayFileSeal'}}}
      responses:
        '200':
          description: The file is `admitted`, or has `passed` a dry run.
          content: {application/json: {schema: {$ref: '#/components/schemas/PayFile'}}}
        '202':
          description: The file is `comparing`. Send the same request again at once.
          content: {application/json: {schema: {$ref: '#/components/schemas/PayFile'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-files/{pay_file_id}/findings:
    get:
      operationId: listPayFileFindings
      tags: [pay-runs]
      summary: List the findings of a file's last seal
      description: >-
        They are in the order of the rows. A row has at most one finding of each kind.
        A file that is not sealed, or is being compared, gets 409 `precondition_failed`.
      parameters:
        - $ref: '#/components/parameters/PayFileId'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: One page.
          content: {application/json: {schema: {$ref: '#/components/schemas/FindingPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs:
    get:
      operationId: listPayRuns
      tags: [pay-runs]
      summary: List the pay runs
      description: >-
        In the order of their IDs, or with a `pay_time` filter in the order of that time. A page has at most 500 runs, and may be short
        or empty and still have a `next_cursor`. With `allow_partial`, the list and its totals leave out the unavailable shards.
      parameters:
        - {name: pay_time_since, in: query, description: Only runs with this `pay_time` or a later one., schema: {type: string, format: date-time}}
        - {name: pay_time_before, in: query, description: Only runs with an earlier `pay_time`., schema: {type: string, format: date-time}}
        - name: search
          in: query
          description: Lists only the runs whose ID contains this text, in any case. It excludes the `pay_time` filters.
          schema: {type: string}
        - $ref: '#/components/parameters/AllowPartial'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayRunPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}:
    get:
      operationId: getPayRun
      tags: [pay-runs]
      summary: Sum a pay run
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - $ref: '#/components/parameters/AllowPartial'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: The pay run.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayRun'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}/payouts:
    get:
      operationId: listPayRunPayouts
      tags: [pay-runs]
      summary: List a pay run's payouts
      description: >-
        By shard, and in log order within a shard.
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - $ref: '#/components/parameters/StateFilter'
        - $ref: '#/components/parameters/OwedFilter'
        - $ref: '#/components/parameters/ConflictFilter'
        - $ref: '#/components/parameters/AllowPartial'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayoutPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}/cancel:
    post:
      operationId: cancelPayRun
      tags: [pay-runs]
      summary: Stop a pay run permanently
      description: >-
        It cancels the unsent payouts, and all that arrive or return to the outbox later. It writes off those that an
        operator has resolved as cancelled. It is safe to repeat. A 503 names the shards that may not have stopped. A run without a payout or a manifest gets 404, except while a shard
        waits for the repetition of the orders that a restore or a forced failover lost.
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - name: allow_unknown
          in: query
          description: Also stops a run that has no payout and no manifest.
          schema: {type: boolean}
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Reason'}}}
      responses:
        '200':
          description: The pay run afterwards. Repeat the request until `undecided_count` is 0. It was then too late for each row that is in neither `stopped_count` nor `cancelled_earlier_count`.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayRun'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}/close:
    post:
      operationId: closePayRun
      tags: [pay-runs]
      summary: Record that a cancelled pay run needs no further corrected file
      description: >-
        `payoutdb pay` then takes rows that equal the run's wages for new ones. No payout changes. It is safe to repeat. A run that is
        not cancelled gets 409, and a 503 names the shards that may lack the record.
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PayRunClosureRequest'}}}
      responses:
        '200':
          description: The pay run afterwards.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayRun'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/held-pay-runs:
    get:
      operationId: listHeldPayRuns
      tags: [pay-runs]
      summary: List the pay runs that await an approval or their release time
      description: >-
        In the order of their IDs. A page has at most 500, and may be short before the end.
      parameters:
        - {name: awaiting_approval, in: query, description: Only the runs that await an approval., schema: {type: boolean, default: false}}
        - $ref: '#/components/parameters/AllowPartial'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/HoldPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}/held-rows:
    get:
      operationId: listHeldRows
      tags: [pay-runs]
      summary: List the rows that an approval would cover
      description: >-
        They are the rows of the run's held files, submitted or not. A page has at most 1,000, and may be empty before the end. A run that
        is not held is `not_found`. A cursor gets 409 once the rows have changed.
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/HeldRowPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}/approve:
    post:
      operationId: approvePayRun
      tags: [approvals]
      summary: Approve the held rows of a pay run
      description: >-
        It needs the role `approver` or `operator`, and a credential that has supplied none of the held rows. The run is released at once, or at
        its release time. It is safe to repeat. Another digest than the present one gets 409, as does a cancelled run.
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [digest, reason]
              properties:
                digest: {type: string, description: That of the reviewed rows.}
                reason: {$ref: '#/components/schemas/ReasonText'}
      responses:
        '200':
          description: The hold afterwards.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Hold'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}/manifest:
    get:
      operationId: getManifest
      tags: [pay-runs]
      summary: Read the digests of a pay run's files
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: The manifest. Its version is 0 if the run has none.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Manifest'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}/manifest/key-sets:
    post:
      operationId: addManifestKeySet
      tags: [pay-runs]
      summary: Add the digest of a file's keys
      description: >-
        The reply is 409 `version_conflict` if another digest has taken `expected_version`.
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/KeySetRequest'}}}
      responses:
        '200':
          description: The manifest.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Manifest'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}/manifest/keys:
    post:
      operationId: addManifestKeys
      tags: [pay-runs]
      summary: Add up to 10,000 keys to a manifest
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Keys'}}}
      responses:
        '200':
          description: All keys but the unavailable ones are committed.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/ManifestKeys'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}/manifest/key-lookups:
    post:
      operationId: lookUpManifestKeys
      tags: [pay-runs]
      summary: Find the keys that are neither in a manifest nor used
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Keys'}}}
      responses:
        '200':
          description: The new keys.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/ManifestKeys'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/pay-runs/{pay_run_id}/derived-key-count:
    get:
      operationId: countDerivedKeys
      tags: [pay-runs]
      summary: Count the used keys that were derived from a pay run's ID
      description: >-
        They reveal a run that was paid without a manifest.
      parameters:
        - $ref: '#/components/parameters/PayRunId'
        - $ref: '#/components/parameters/SessionToken'
        - $ref: '#/components/parameters/Employer'
      responses:
        '200':
          description: The count on the available shards.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/DerivedKeyCount'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/employers:
    get:
      operationId: listEmployers
      tags: [operations]
      summary: List the employers that were added
      description: In the order of their IDs. A page has at most 1,000.
      parameters:
        - $ref: '#/components/parameters/AllowPartial'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/EmployerPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/employers/{employer}:
    get:
      operationId: getEmployer
      tags: [operations]
      summary: Read an employer
      description: An employer that is not one of the credential's is `not_found`.
      parameters:
        - {name: employer, in: path, required: true, schema: {$ref: '#/components/schemas/EmployerId'}}
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: The employer.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Employer'}}}
        default: {$ref: '#/components/responses/Problem'}
    post:
      operationId: putEmployer
      tags: [operations]
      summary: Add an employer, or replace its settings
      description: It is safe to repeat. Another `expected_version` than the employer's is a 409 `version_conflict`.
      parameters:
        - {name: employer, in: path, required: true, schema: {$ref: '#/components/schemas/EmployerId'}}
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [expected_version]
              properties:
                expected_version: {type: integer, format: int64, minimum: 0, description: 0 adds the employer.}
                display_name: {type: string}
                time_zone: {type: string, description: The IANA zone of its pay dates and local times. By default UTC.}
                banking_calendar: {type: string, description: 'A holiday calendar of the library Strata. By default `NYFD`, that of the Federal Reserve.'}
                closed_day_policy: {type: string, enum: [refuse, preceding, following], description: What happens to a pay date on a closed day. By default `refuse`.}
                approval_thresholds:
                  description: What it may pay in 24 hours without an approval. An unlisted currency has 0. With null, it needs no approvals.
                  type: [array, 'null']
                  items: {$ref: '#/components/schemas/CurrencyAmount'}
      responses:
        '200':
          description: The employer.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Employer'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards:
    get:
      operationId: listShards
      tags: [operations]
      summary: List the shards and their nodes
      description: >-
        Each primary is asked for its counts after the request arrives, and counts as unreachable if it does not answer
        within 1.5 s. The followers are shown as this router last heard from them. It answers also while shards are
        unavailable.
      parameters:
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/ShardPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}:
    get:
      operationId: getShard
      tags: [operations]
      summary: Read one shard
      parameters:
        - $ref: '#/components/parameters/Shard'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: The shard.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Shard'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/failover:
    post:
      operationId: failOverShard
      tags: [operations]
      summary: Promote a follower without the primary
      description: >-
        What the follower has not received becomes a gap ledger. The reply waits up to 30 s for the new epoch.
      parameters:
        - $ref: '#/components/parameters/Shard'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/FailoverRequest'}}}
      responses:
        '200':
          description: The new epoch has a primary.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Promotion'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/switchover:
    post:
      operationId: switchOverShard
      tags: [operations]
      summary: Move the primary role without a gap
      description: >-
        The reply waits up to 30 s for the new epoch. A target outside the preferred site pins the primary, and one inside
        unpins it.
      parameters:
        - $ref: '#/components/parameters/Shard'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SwitchoverRequest'}}}
      responses:
        '200':
          description: The new epoch has a primary.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Promotion'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/pin:
    post:
      operationId: pinPrimary
      tags: [operations]
      summary: Stop the return of the primary role to the preferred site
      description: Failovers and other switchovers still happen.
      parameters:
        - $ref: '#/components/parameters/Shard'
        - $ref: '#/components/parameters/ActionId'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Reason'}}}
      responses:
        '200':
          description: Committed.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PinState'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/unpin:
    post:
      operationId: unpinPrimary
      tags: [operations]
      summary: Let the primary role return to the preferred site
      description: The reply does not wait for the return.
      parameters:
        - $ref: '#/components/parameters/Shard'
        - $ref: '#/components/parameters/ActionId'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Reason'}}}
      responses:
        '200':
          description: Committed.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PinState'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/configuration/confirm:
    post:
      operationId: confirmConfiguration
      tags: [operations]
      summary: Confirm a topology value after a forced failover or a restore
      description: >-
        Lets the value in the witnesses' topology files replace the one in force. The condition
        `configuration_unconfirmed` names the field and the value. Omit `value` to confirm a field's removal.
        The field `bank_identity`, with a provider's URL, accepts the server at that URL as the bank. The field `refusals`, with
        `trusted`, lets refused payouts be sent again after a restore.
      parameters:
        - $ref: '#/components/parameters/Shard'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [reason, field]
              properties: {reason: {type: string}, field: {type: string}, value: {type: string}}
      responses:
        '200':
          description: Committed. The value comes into force within a few seconds.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content:
            application/json:
              schema:
                type: object
                required: [shard, field, value]
                properties: {shard: {type: integer}, field: {type: string}, value: {type: string}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/outbox/pause:
    post:
      operationId: pauseOutbox
      tags: [operations]
      summary: Stop sending payouts to the bank
      description: >-
        The shard still accepts payouts. Batches that are already committed are still sent. A pause wins against a
        concurrent resume.
      parameters:
        - $ref: '#/components/parameters/Shard'
        - $ref: '#/components/parameters/ActionId'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Reason'}}}
      responses:
        '200':
          description: Committed.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/OutboxState'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/outbox/resume:
    post:
      operationId: resumeOutbox
      tags: [operations]
      summary: Undo a pause
      description: >-
        A ledger that is not signed off still holds the outbox. `expected_version` is required. The reply is
        `version_conflict` unless it is the shard's `pause_version`.
      parameters:
        - $ref: '#/components/parameters/Shard'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ResumeRequest'}}}
      responses:
        '200':
          description: Committed.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/OutboxState'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers:
    get:
      operationId: listGapLedgers
      tags: [ledgers]
      summary: List the gap ledgers
      description: >-
        One for each promotion, also with an empty gap. By shard, and then by epoch.
      parameters:
        - $ref: '#/components/parameters/ShardFilter'
        - $ref: '#/components/parameters/AllowPartial'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/MaxStaleness'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/GapLedgerPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers/{id}:
    get:
      operationId: getGapLedger
      tags: [ledgers]
      summary: Read one gap ledger
      parameters:
        - $ref: '#/components/parameters/LedgerId'
        - $ref: '#/components/parameters/MaxStaleness'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: The ledger.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/GapLedger'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers/{id}/entries:
    get:
      operationId: listGapLedgerEntries
      tags: [ledgers]
      summary: List a ledger's payouts in log order
      parameters:
        - $ref: '#/components/parameters/LedgerId'
        - $ref: '#/components/parameters/StatusFilter'
        - $ref: '#/components/parameters/StateFilter'
        - $ref: '#/components/parameters/OwedFilter'
        - $ref: '#/components/parameters/ConflictFilter'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/MaxStaleness'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayoutPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers/{id}/export:
    get:
      operationId: exportGapLedger
      tags: [ledgers]
      summary: Export a ledger's payouts in log order
      parameters:
        - $ref: '#/components/parameters/LedgerId'
        - $ref: '#/components/parameters/StatusFilter'
        - $ref: '#/components/parameters/StateFilter'
        - $ref: '#/components/parameters/CreatedSince'
        - $ref: '#/components/parameters/CreatedBefore'
        - $ref: '#/components/parameters/ExportFormat'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200': {$ref: '#/components/responses/Export'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/incidents/{id}/export:
    get:
      operationId: exportIncident
      tags: [ledgers]
      summary: Export the ledgers that have this `incident_id`, by shard. Every shard must be available.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}, example: incident-s7-e3}
        - name: key_or_account
          in: query
          description: Only the payouts with this key or account. Spaces around it are optional.
          schema: {type: string}
        - $ref: '#/components/parameters/StatusFilter'
        - $ref: '#/components/parameters/StateFilter'
        - $ref: '#/components/parameters/CreatedSince'
        - $ref: '#/components/parameters/CreatedBefore'
        - $ref: '#/components/parameters/ExportFormat'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200': {$ref: '#/components/responses/Export'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/incidents/{id}/pay-runs:
    get:
      operationId: listIncidentPayRuns
      tags: [ledgers]
      summary: List the pay runs that have payouts in an incident's ledgers
      description: >-
        By ID. Every shard must be available.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}, example: incident-s7-e3}
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayRunCountPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers/{id}/sign-off:
    post:
      operationId: signOffGapLedger
      tags: [ledgers]
      summary: Sign off a ledger
      description: >-
        Idempotent. The outbox resumes when all of the shard's ledgers are signed off. Unresolved entries do not block
        it. With `sign_off_blockers`, the reply is 409 `precondition_failed`.
      parameters:
        - $ref: '#/components/parameters/LedgerId'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Reason'}}}
      responses:
        '200':
          description: The ledger.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/GapLedger'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers/{id}/settle-contradictions:
    post:
      operationId: settleContradictions
      tags: [ledgers]
      summary: Accept a ledger's contradictions
      description: >-
        The first `contradiction_count` no longer block sign-off. Any that were found after the review still do.
      parameters:
        - $ref: '#/components/parameters/LedgerId'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SettleRequest'}}}
      responses:
        '200':
          description: The ledger.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/GapLedger'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers/{id}/confirm-fence:
    post:
      operationId: confirmFence
      tags: [ledgers]
      summary: Confirm the fence of a forced failover
      description: >-
        States that the old gateways are stopped or their bank credentials revoked, and that the bank holds no
        unprocessed request of theirs. A false statement can cause a double payment.
      parameters:
        - $ref: '#/components/parameters/LedgerId'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Reason'}}}
      responses:
        '200':
          description: The ledger.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/GapLedger'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers/{id}/waive-bank:
    post:
      operationId: waiveBank
      tags: [ledgers]
      summary: Go on without the receipt log of a closed bank
      description: >-
        Every pending or uncertain payout is withheld, and the ledger becomes incomplete. If the shard has lost a payout that
        this bank paid, submitting it again pays it twice. The bank must no longer be the provider in force.
      parameters:
        - $ref: '#/components/parameters/LedgerId'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [provider, reason]
              properties:
                provider: {type: string, description: The bank as the condition `receipt_log_unread` names it.}
                reason: {$ref: '#/components/schemas/ReasonText'}
      responses:
        '200':
          description: The ledger.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/GapLedger'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers/{id}/dismiss-salvage:
    post:
      operationId: dismissSalvage
      tags: [ledgers]
      summary: State that the missing salvaged payouts are not to be paid
      description: >-
        It ends their alarm and their export. It is refused if the ledger has salvaged more since the review.
      parameters:
        - $ref: '#/components/parameters/LedgerId'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [salvaged_count, reason]
              properties:
                salvaged_count: {$ref: '#/components/schemas/Count'}
                reason: {$ref: '#/components/schemas/ReasonText'}
      responses:
        '200':
          description: The ledger.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/GapLedger'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers/{id}/salvaged-payouts:
    get:
      operationId: listSalvagedPayouts
      tags: [ledgers]
      summary: List the payouts that only a returned witness or node had
      description: It is refused with a 503 while the shard reads such a process, and until it has read the bank's log.
      parameters:
        - $ref: '#/components/parameters/LedgerId'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content:
            application/json:
              schema:
                type: object
                required: [data, next_cursor]
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/SalvagedPayout'}}
                  next_cursor: {$ref: '#/components/schemas/NextCursor'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/gap-ledgers/{id}/salvage-export:
    get:
      operationId: exportGapLedgerSalvage
      tags: [ledgers]
      summary: Export a ledger's payable salvaged payouts
      description: >-
        Each line is the original request with its `pay_run_id`. It has the whole account number, so the export needs the
        `operator` role.
      parameters:
        - $ref: '#/components/parameters/LedgerId'
        - {name: format, in: query, schema: {type: string, enum: [jsonl], default: jsonl}}
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200': {$ref: '#/components/responses/Export'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/incidents/{id}/salvage-export:
    get:
      operationId: exportIncidentSalvage
      tags: [ledgers]
      summary: Export the payable salvaged payouts of an incident's ledgers
      description: >-
        Each line is the original request with its `pay_run_id`. It has the whole account number, so the export needs the
        `operator` role.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}, example: incident-s7-e3}
        - {name: format, in: query, schema: {type: string, enum: [jsonl], default: jsonl}}
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200': {$ref: '#/components/responses/Export'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/sites:
    get:
      operationId: listSites
      tags: [operations]
      summary: List the sites
      description: >-
        Needs a coordinator quorum.
      parameters:
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: Every site.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/SitePage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/sites/{site}/declare-lost:
    post:
      operationId: declareSiteLost
      tags: [operations]
      summary: Declare a site lost
      description: >-
        Witnesses then stop retaining evidence for the site's nodes, and may start without the site. A declaration or a
        withdrawal replaces the opposite only if `expected_version` is the site's `version`, and otherwise gets
        `version_conflict`. Here it defaults to 0, the version of a site that was never declared lost.
      parameters:
        - $ref: '#/components/parameters/Site'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/OrderedRequest'}}}
      responses:
        '200':
          description: The site.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Site'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/sites/{site}/declare-restored:
    post:
      operationId: declareSiteRestored
      tags: [operations]
      summary: Withdraw the declaration that a site is lost
      description: It is acknowledged once both coordinators outside the site have stored it.
      parameters:
        - $ref: '#/components/parameters/Site'
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/OrderedRequest'}}}
      responses:
        '200':
          description: The site.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Site'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/unexplained-receipts:
    get:
      operationId: listUnexplainedReceipts
      tags: [operations]
      summary: List the bank's receipts that no batch of this cluster explains
      description: By shard, and in the order found. Their keys are never sent.
      parameters:
        - $ref: '#/components/parameters/ShardFilter'
        - {name: include_accepted, in: query, schema: {type: boolean, default: false}}
        - $ref: '#/components/parameters/AllowPartial'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/UnexplainedReceiptPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/receipts:
    get:
      operationId: getReceiptStatus
      tags: [operations]
      summary: Count a shard's unexplained receipts
      parameters:
        - $ref: '#/components/parameters/Shard'
      responses:
        '200':
          description: The present status.
          content: {application/json: {schema: {$ref: '#/components/schemas/ReceiptStatus'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/receipts/accept:
    post:
      operationId: acceptReceipts
      tags: [operations]
      summary: End the alarm for the unexplained receipts up to a sequence
      description: Their keys stay unsendable.
      parameters:
        - $ref: '#/components/parameters/Shard'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [reason, through_sequence]
              properties:
                reason: {type: string}
                through_sequence: {$ref: '#/components/schemas/Count'}
      responses:
        '200':
          description: Committed.
          content: {application/json: {schema: {$ref: '#/components/schemas/ReceiptStatus'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/receipts/declare-other-systems:
    post:
      operationId: declareOtherSystems
      tags: [operations]
      summary: Replace the key prefixes of the other systems that use the bank account
      description: Their later receipts raise no alarm and start no restore. Send it to every shard.
      parameters:
        - $ref: '#/components/parameters/Shard'
        - $ref: '#/components/parameters/ActionId'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [reason, key_prefixes]
              properties:
                reason: {type: string}
                key_prefixes: {type: array, maxItems: 20, items: {type: string}}
      responses:
        '200':
          description: Committed.
          content: {application/json: {schema: {$ref: '#/components/schemas/ReceiptStatus'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/shards/{shard}/backup:
    get:
      operationId: getBackup
      tags: [operations]
      summary: Stream a snapshot of a shard from one of its followers
      description: >-
        It holds unmasked account numbers, and needs the `backup` role. `max_staleness_ms` is 60000 by default.
        `payoutdb backup create` stores the stream, and checks that it is complete.
      parameters:
        - $ref: '#/components/parameters/Shard'
        - $ref: '#/components/parameters/MaxStaleness'
      responses:
        '200':
          description: The rows of the shard's state.
          content: {application/octet-stream: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/revoked-tokens:
    get:
      operationId: listRevokedTokens
      tags: [operations]
      summary: List the hashes of the revoked API tokens
      description: It needs the `backup` role. `payoutdb backup create` stores them, so that they stay revoked after a restore.
      responses:
        '200':
          description: The SHA-256 hashes, in hexadecimal.
          content:
            application/json:
              schema:
                type: object
                required: [token_sha256]
                properties:
                  token_sha256: {type: array, items: {type: string}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/operator-actions:
    get:
      operationId: listOperatorActions
      tags: [operations]
      summary: List the recorded operator actions
      description: >-
        By shard, and in log order within a shard. A failover or switchover is recorded in its ledger's `requested_by`,
        and a site's declaration or withdrawal in its `declarations`.
      parameters:
        - $ref: '#/components/parameters/ShardFilter'
        - name: newest_per_shard
          in: query
          description: Lists only this many of each shard's newest actions, counted anew for each page.
          schema: {type: integer, minimum: 1, maximum: 2000}
        - $ref: '#/components/parameters/AllowPartial'
        - $ref: '#/components/parameters/Cursor'
        - $ref: '#/components/parameters/Limit'
        - $ref: '#/components/parameters/MaxStaleness'
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: One page.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/OperatorActionPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/health:
    get:
      operationId: getHealth
      tags: [operations]
      summary: Assess the cluster
      description: >-
        The router asks every process after the request arrives. It answers 200 whatever the result, and takes up to about
        3 s while a process is failing.
      parameters:
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: The assessment of the answering router.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/upgrade:
    get:
      operationId: getUpgrade
      tags: [operations]
      summary: Read the cluster versions of all processes and shards
      parameters:
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: What the processes have reported after the request arrived. Another router's report can be 7 s old.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Upgrade'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      tags: [operations]
      summary: Put a cluster version in force, after which the earlier release cannot start
      description: >-
        It fails with `precondition_failed` unless every process in the topology answers and supports the version.
        A repetition succeeds.
      parameters:
        - $ref: '#/components/parameters/SessionToken'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [cluster_version, reason]
              properties:
                cluster_version: {type: integer, minimum: 0, description: The upgrade's `newest_version`.}
                reason: {type: string, minLength: 1}
      responses:
        '200':
          description: The version is on disk. The state is `finalizing` until every process and shard has it.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Upgrade'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/payout-progress:
    get:
      operationId: getPayoutProgress
      tags: [operations]
      summary: Count the finished and the due payouts over time
      description: >-
        A finished payout is at the bank or cancelled. A due one is pending or uncertain, and not held. Each node keeps its samples in memory, for 25 hours.
        The sums omit the unavailable shards.
      parameters:
        - {name: since, in: query, description: 'By default, and at most, 25 hours ago.', schema: {type: string, format: date-time}}
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: At most 301 samples, of which the last is the present.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/PayoutProgress'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/router-statistics:
    get:
      operationId: getRouterStatistics
      tags: [operations]
      summary: Read this router's read routing counters
      parameters:
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: Counts since the router started.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/RouterStatistics'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/credential:
    get:
      operationId: getCredential
      tags: [operations]
      summary: Read the caller's name and role
      parameters:
        - $ref: '#/components/parameters/SessionToken'
      responses:
        '200':
          description: The credential.
          headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Credential'}}}
        default: {$ref: '#/components/responses/Problem'}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}

  headers:
    SessionToken:
      description: The request's token, merged with the version of everything that this reply shows.
      required: true
      schema: {type: string}
    ServedBy:
      description: The node that answered a read. Several nodes are separated by commas.
      schema: {type: string}

  responses:
    Export:
      description: >-
        A stream with one payout on each line, then the totals, and a last line with the SHA-256 digest of all lines
        before it. After a failure the connection is closed, and that line is missing. It is not a snapshot, and its
        `Session-Token` covers only the state at its start.
      headers: {Session-Token: {$ref: '#/components/headers/SessionToken'}}
      content:
        text/csv: {schema: {type: string}}
        application/jsonl: {schema: {type: string}}
    Problem:
      description: An error. A 503 has `Retry-After`.
      headers:
        Session-Token: {$ref: '#/components/headers/SessionToken'}
        Served-By: {$ref: '#/components/headers/ServedBy'}
        Retry-After: {description: Seconds., schema: {type: integer}}
      content: {application/problem+json: {schema: {$ref: '#/components/schemas/Problem'}}}

  parameters:
    SessionToken:
      name: Session-Token
      in: header
      description: >-
        The header of the session's last reply. The answer is at least as new as all that the token covers.
      schema: {type: string}
    ActionId:
      name: Payoutdb-Action-Id
      in: header
      description: >-
        A random value that is the same in all attempts of one request. The shard remembers its last 64, and does not perform a duplicate.
        If a later request has undone the action, the duplicate gets `precondition_failed`.
      schema: {type: string}
    Employer:
      name: Payoutdb-Employer
      in: header
      description: The employer for which the request acts. It is required if the credential has several.
      schema: {$ref: '#/components/schemas/EmployerId'}
    MaxStaleness:
      name: max_staleness_ms
      in: query
      description: >-
        The answer reflects everything committed this long before the request arrived. Without it, the budget is 0 on
        any shard that the token does not cover. Operator lists are always read from the primaries, with no staleness.
      schema: {type: integer, format: int64, minimum: 0}
    IdempotencyKeyHeader:
      name: Idempotency-Key
      in: header
      description: Instead of `idempotency_key` in the body, in UTF-8. If both are given they must be equal.
      schema: {$ref: '#/components/schemas/IdempotencyKey'}
    IdempotencyKey:
      {name: idempotency_key, in: path, required: true, schema: {$ref: '#/components/schemas/IdempotencyKey'}}
    AccountId: {name: account_id, in: path, required: true, schema: {$ref: '#/components/schemas/AccountId'}}
    AccountHint:
      name: account_id
      in: query
      description: The payout's account, which saves the key lookup. With another account the answer is 404.
      schema: {$ref: '#/components/schemas/AccountId'}
    Shard: {name: shard, in: path, required: true, schema: {type: integer, minimum: 0}}
    Site: {name: site, in: path, required: true, schema: {type: string}}
    LedgerId: {name: id, in: path, required: true, schema: {type: string}, example: s7-e3}
    ShardFilter: {name: shard, in: query, schema: {type: integer, minimum: 0}}
    PayRunId: {name: pay_run_id, in: path, required: true, schema: {$ref: '#/components/schemas/PayRunId'}}
    PayFileId: {name: pay_file_id, in: path, required: true, schema: {type: string}}
    PayRunFilter: {name: pay_run_id, in: query, schema: {$ref: '#/components/schemas/PayRunId'}}
    OwedFilter: {name: owed, in: query, description: Only payouts with `owed`., schema: {type: boolean, default: false}}
    OverdueFilter: {name: overdue, in: query, description: Only submitted payouts with `overdue`., schema: {type: boolean, default: false}}
    ConflictFilter:
      {name: conflict, in: query, description: Only payouts with `conflict`., schema: {type: boolean, default: false}}
    CreatedSince:
      {name: created_since, in: query, description: Only payouts created at or after this time., schema: {type: string, format: date-time}}
    CreatedBefore:
      {name: created_before, in: query, description: Only payouts created before this time., schema: {type: string, format: date-time}}
    StateFilter: {name: state, in: query, schema: {$ref: '#/components/schemas/PayoutState'}}
    StatusFilter: {name: status, in: query, schema: {$ref: '#/components/schemas/GapStatus'}}
    ExportFormat: {name: format, in: query, schema: {type: string, enum: [csv, jsonl], default: csv}}
    AllowPartial:
      name: allow_partial
      in: query
      description: >-
        Skip shards that do not answer within 2 s, and name them in the page's `unavailable_shards`. Without it, such a
        shard fails the request with 503 `shard_unavailable`.
      schema: {type: boolean, default: false}
    Cursor:
      name: cursor
      in: query
      description: The preceding page's `next_cursor`. It is valid on every router, and after a failover.
      schema: {type: string}
    Limit:
      name: limit
      in: query
      description: The largest page size. A page may be shorter, even empty. Only a null `next_cursor` ends a list.
      schema: {type: integer, minimum: 1, maximum: 10000, default: 100}

  schemas:
    IdempotencyKey: {type: string, minLength: 1, maxLength: 255, description: Global and permanent. Case-sensitive.}
    AccountId: {type: string, minLength: 1, maxLength: 64}
    PayRunId: {type: string, minLength: 1, maxLength: 255, description: Case-sensitive. No space at either end.}
    AmountMinor: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991}
    Currency: {type: string, pattern: '^[A-Z]{3}$', description: An ISO 4217 code.}
    Position: {type: integer, format: int64, minimum: 0}
    Count: {type: integer, format: int64, minimum: 0}
    OptionalCount: {type: [integer, 'null'], format: int64, minimum: 0, description: Null if unknown.}
    Time: {type: string, format: date-time}
    OptionalTime: {type: [string, 'null'], format: date-time}
    ReasonText: {type: string, minLength: 1, maxLength: 1000, description: Recorded with the credential's name.}
    NextCursor: {type: [string, 'null']}
    UnavailableShards:
      description: The shards that this page skipped. Present with `allow_partial=true`.
      type: array
      items: {type: integer}
    PayoutState:
      description: >-
        `pending`: no send is known. `uncertain`: it may have reached the bank, and is never sent again on a guess.
        `submitted`: the bank has accepted it, and its result is open. It cannot be cancelled or replaced.
        `cancelled`: stopped before it was sent, or closed by an operator. `declined`: refused or returned by the bank.
        A receipt overrides the state that an operator recorded.
      type: string
      enum: [pending, uncertain, submitted, paid, declined, cancelled]
    GapStatus:
      description: >-
        `recovered`: the original request was found. `reconstructed`: it was rebuilt from the bank's receipt.
        `unresolved`: only its key, account and amount are known.
      type: string
      enum: [recovered, reconstructed, unresolved]
    FinalState: {type: string, enum: [paid, declined, cancelled]}
    Attribution:
      type: object
      required: [actor, reason]
      properties:
        actor: {type: string, description: The credential's name.}
        reason: {type: string}
    OptionalAttribution:
      oneOf: [{$ref: '#/components/schemas/Attribution'}, {type: 'null'}]

    Destination:
      type: object
      additionalProperties: false
      required: [account_number, holder_name]
      properties:
        routing_number: {type: string, maxLength: 64, description: Required unless account_number is an IBAN.}
        account_number: {type: string, minLength: 1, maxLength: 64, description: 'Masked in replies, as in `****6789`.'}
        holder_name: {type: string, minLength: 1, maxLength: 255}
        account_type: {type: string, enum: [checking, savings], description: 'The default is `checking`, which replies omit.'}
    PayoutRequest:
      description: Two requests are the same when all fields are equal. Null is the same as absent.
      type: object
      additionalProperties: false
      required: [account_id, amount_minor, currency, destination]
      properties:
        idempotency_key: {$ref: '#/components/schemas/IdempotencyKey'}
        account_id: {$ref: '#/components/schemas/AccountId'}
        amount_minor: {$ref: '#/components/schemas/AmountMinor'}
        currency: {$ref: '#/components/schemas/Currency'}
        destination: {$ref: '#/components/schemas/Destination'}
        reference: {type: [string, 'null'], maxLength: 500}
        metadata:
          type: [object, 'null']
          maxProperties: 50
          propertyNames: {minLength: 1, maxLength: 64}
          additionalProperties: {type: [string, 'null'], maxLength: 500}
        replaces:
          type: [string, 'null']
          description: The key of a cancelled, declined or returned payout of the same account, which can be replaced once.
        pay_run_id:
          description: >-
            The key's first submission decides it, and it is not compared in a replay. A replacement without one joins
            its original's pay run, unless that is cancelled. A replacement that names a cancelled run is refused.
          oneOf: [{$ref: '#/components/schemas/PayRunId'}, {type: 'null'}]
        release_at:
          description: >-
            Holds the payout until this time, in ISO 8601. Without an offset, it is in the employer's time zone. It needs a `pay_run_id`, and
            all rows of a held run must have the same time. A replay must have it too. The bank does not get it.
          type: [string, 'null']
          examples: ['2027-01-29T09:00:00-05:00']
        pay_date:
          description: As `release_at`, for the start of this banking day in the employer's time zone.
          type: [string, 'null']
          format: date
        split:
          description: >-
            Tells apart the payouts of one account in one pay run, such as `net` and `savings`. It is not compared in a replay, and
            the bank does not get it.
          type: [string, 'null']
          maxLength: 255
    PayoutBatch:
      description: >-
        The new payouts of each pay run that no admitted file has form a file of their own. If it has findings, each of them gets
        409 `precondition_failed` with `pay_file_id`. So do that run's later new payouts, until a request with
        `allow_repeated_wages` or a declared file is admitted.
      type: object
      additionalProperties: false
      required: [payouts]
      properties:
        payouts: {type: array, minItems: 1, maxItems: 10000, items: {$ref: '#/components/schemas/PayoutRequest'}}
        allow_repeated_wages: {$ref: '#/components/schemas/AllowRepeatedWages'}
    AccountKeyLookup:
      type: object
      additionalProperties: false
      required: [account_ids]
      properties:
        account_ids: {type: array, maxItems: 10000, items: {$ref: '#/components/schemas/AccountId'}}
    AccountKeyResults:
      type: object
      required: [results]
      properties:
        results:
          type: array
          items:
            description: Has exactly one of `idempotency_keys` and `error`.
            type: object
            minProperties: 1
            oneOf: [{required: [idempotency_keys]}, {required: [error]}]
            properties:
              idempotency_keys: {type: array, items: {$ref: '#/components/schemas/IdempotencyKey'}}
              error: {$ref: '#/components/schemas/Problem'}
    PayoutLookup:
      type: object
      additionalProperties: false
      required: [idempotency_keys]
      properties:
        idempotency_keys: {type: array, maxItems: 10000, items: {$ref: '#/components/schemas/IdempotencyKey'}}
    Payout:
      type: object
      required: [idempotency_key, account_id, amount_minor, currency, destination, state, version, receipt_id,
                 created_at, updated_at, commit, location, gap, wage_status, allowed_actions]
      properties:
        idempotency_key: {$ref: '#/components/schemas/IdempotencyKey'}
        account_id: {$ref: '#/components/schemas/AccountId'}
        amount_minor: {$ref: '#/components/schemas/AmountMinor'}
        currency: {$ref: '#/components/schemas/Currency'}
        employer: {type: string, description: Absent for the employer `default`.}
        destination:
          description: Null while the payout is unresolved.
          oneOf: [{$ref: '#/components/schemas/Destination'}, {type: 'null'}]
        reference: {type: string}
        metadata: {type: object, additionalProperties: {type: string}}
        replaces: {type: string}
        replaced_by: {type: string}
        state: {$ref: '#/components/schemas/PayoutState'}
        version: {$ref: '#/components/schemas/Position'}
        receipt_id: {type: [string, 'null']}
        created_at: {$ref: '#/components/schemas/Time'}
        updated_at: {$ref: '#/components/schemas/Time'}
        commit:
          description: The original commit, also for a payout in a gap ledger.
          type: object
          required: [shard, epoch, position]
          properties:
            shard: {type: integer}
            epoch: {$ref: '#/components/schemas/Position'}
            position: {$ref: '#/components/schemas/Position'}
        location: {type: string, enum: [primary, gap_ledger]}
        gap:
          type: [object, 'null']
          required: [ledger_ids, status, sources]
          properties:
            ledger_ids: {type: array, items: {type: string}}
            status: {$ref: '#/components/schemas/GapStatus'}
            sources:
              description: Where the request was found. `log` if the new primary copied it with the gap, or else a process name, `provider` or `client`. Empty if unresolved.
              type: array
              items: {type: string}
        resolution:
          description: Present if an operator closed the payout.
          type: object
          required: [actor, reason, bank_confirmation]
          properties:
            actor: {type: string}
            reason: {type: string}
            bank_confirmation: {type: string}
            state: {$ref: '#/components/schemas/FinalState'}
        owed:
          description: It is pending, uncertain or submitted, or has failed and is neither replaced, cancelled on request nor written off.
          type: boolean
        wage_status:
          description: >-
            What the payout says about its wage. A new payout may pay the wage only if this is `failed` or `cancelled`. See
            "A wage's status" in pay-runs.md.
          type: string
          enum: [pending, uncertain, submitted, paid, paid_earlier, replaced, failed, disputed, cancelled, cancelled_disputed, written_off]
        allowed_actions:
          description: >-
            The requests that apply to the payout, as of this read. They can change without a new `version`. `cancel` is refused
            once the payout is in a batch. After a restore, and for payouts of releases before 0.5.0, the account's other payouts
            can still forbid `replace` or `reissue`, which only the request or its dry run checks.
          type: array
          items:
            type: string
            enum: [cancel, resolve_as_paid, resolve_as_declined, resolve_as_cancelled, settle_conflict, replace, reissue, write_off]
        reissue_refusal: {type: string, description: Why `allowed_actions` has `replace` and not `reissue`.}
        pay_run_id: {$ref: '#/components/schemas/PayRunId'}
        submitted_by: {type: string, description: The name of the credential that first submitted it.}
        decline_code: {type: string, description: The bank's code for a decline.}
        overdue: {type: boolean, description: Present if it is submitted and has had no result for `settlement_timeout_ms`. An operator may then resolve it.}
        trace_number: {type: string, description: "The payment network's number, if the bank has stated it. It is not unique."}
        settlement_date: {type: string, description: 'As the bank has stated it. While the payout is submitted, it is the expected date.', examples: ['2027-01-15']}
        change_notices:
          description: The worker's bank has accepted the payment, and asks for other details in later ones. The state does not change.
          type: array
          items:
            type: object
            required: [receipt_id, code, corrected_data]
            properties:
              receipt_id: {type: string}
              code: {type: [string, 'null'], examples: [C01]}
              corrected_data: {type: [string, 'null'], description: 'Masked like an account number, except for the codes C02 and C05.'}
        rejection:
          type: object
          description: Present if the bank has rejected a request with this payout, and has no receipt for it. A pending payout is sent again.
          required: [error, count, alone, first_rejected_at]
          properties:
            error: {type: string, description: The bank's last reply.}
            count: {type: integer, description: The rejected requests that had this payout.}
            alone: {type: boolean, description: Whether the last one had no other payout.}
            first_rejected_at: {type: string, format: date-time}
            next_attempt_at: {type: string, format: date-time, description: Until then the payout can be cancelled. Absent while the last rejection is being verified.}
        release_at: {type: string, description: That of its request. A time with an offset is shown in UTC.}
        pay_date: {type: string, format: date, description: That of its request.}
        hold_reason:
          description: >-
            Present while the payout is held. A payout with `schedule` may need an approval too, which its run's `hold` shows.
          type: string
          enum: [schedule, approval]
        return:
          description: Present if the bank paid it and the money came back. The state is then `declined`.
          type: object
          required: [receipt_id, code, recorded_at]
          properties:
            receipt_id: {type: string}
            code: {type: [string, 'null'], examples: [R02]}
            recorded_at: {$ref: '#/components/schemas/Time'}
        cancellation: {$ref: '#/components/schemas/Attribution', description: Who stopped it or its pay run.}
        write_off: {$ref: '#/components/schemas/Attribution'}
        cancellation_group:
          description: Present if the state is `cancelled`, and on every payout in the listing of a cancelled pay run. What the payout means for a corrected file, if its pay run is cancelled.
          type: string
          enum: [stopped, cancelled_earlier, undecided, too_late, superseded]
        conflict:
          description: Present while a receipt conflicts with the payout or its resolution, or its chain of replacements has a second payment, and no operator has settled that.
          type: boolean
        conflict_settlement: {$ref: '#/components/schemas/Attribution'}
        conflicting_receipts:
          description: >-
            Receipts with this key that have other content, are unreadable, or are a second one. One that is neither
            declined nor reversed blocks cancelling and replacing.
          type: array
          items:
            type: object
            required: [receipt_id, explanation, declined, reversed, amount_minor, currency]
            properties:
              dishonor_code: {type: string, description: Present if the entry dishonors a return of the payout., examples: [R68]}
              receipt_id: {type: string}
              explanation: {type: string}
              declined: {type: boolean}
              reversed: {type: boolean}
              amount_minor: {type: [integer, 'null'], format: int64}
              currency: {type: [string, 'null']}
        late_receipt:
          description: Present if a receipt arrived after the payout was cancelled, or resolved with another result.
          type: boolean
        replayed: {type: boolean, description: In the reply to a submission only.}
    Results:
      type: object
      required: [results]
      properties:
        results:
          type: array
          items:
            description: Has exactly one of `payout` and `error`.
            type: object
            minProperties: 1
            maxProperties: 1
            properties:
              payout: {$ref: '#/components/schemas/Payout'}
              error: {$ref: '#/components/schemas/Problem'}
    PayoutPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/Payout'}}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
        unavailable_shards: {$ref: '#/components/schemas/UnavailableShards'}

    Total:
      type: object
      required: [currency, state, count, amount_minor, amount]
      properties:
        status: {$ref: '#/components/schemas/GapStatus', description: In ledgers only.}
        state: {$ref: '#/components/schemas/PayoutState'}
        currency: {$ref: '#/components/schemas/Currency'}
        count: {$ref: '#/components/schemas/Count'}
        amount_minor: {type: integer, minimum: 0, description: Exact. A sum can exceed 64 bits.}
        amount: {type: string, description: The same sum in major units., examples: ['2150.75']}
    Account:
      type: object
      required: [account_id, shard, payout_count, totals]
      properties:
        account_id: {$ref: '#/components/schemas/AccountId'}
        shard: {type: integer}
        payout_count: {$ref: '#/components/schemas/Count'}
        totals: {type: array, items: {$ref: '#/components/schemas/Total'}}

    AllowRepeatedWages:
      description: States that the rows are new wages, even if they equal earlier ones. It waives only the finding `repeated_wage`.
      type: boolean
      default: false
    Period:
      description: The days that a run pays for. Both are inclusive.
      type: object
      additionalProperties: false
      required: [start, end]
      properties:
        start: {type: string, format: date}
        end: {type: string, format: date}
    RunType: {type: string, enum: [regular, bonus, off_cycle]}
    PayFileRequest:
      type: object
      additionalProperties: false
      properties:
        pay_run_id: {$ref: '#/components/schemas/PayRunId', description: 'Without it, the rows are in no run, and are still compared.'}
        period:
          $ref: '#/components/schemas/Period'
          description: A run keeps its first period and type, and a later file may not state others. A correction inherits them.
        run_type: {$ref: '#/components/schemas/RunType', description: It needs `period`. The default is `regular`.}
        corrects:
          description: >-
            The cancelled runs that this file corrects. It needs `pay_run_id`. A row with the account and the split of a row of
            theirs becomes that row's replacement: submit it without `replaces`. The run's later files correct the same runs. Close each
            corrected run once all rows are committed.
          type: array
          maxItems: 16
          items: {$ref: '#/components/schemas/PayRunId'}
        add_rows: {type: boolean, default: false, description: The file may add keys to a run that has some.}
        salvaged:
          description: >-
            The rows were lost in a forced failover or a restore. They then also repeat any wage, of any amount and period, that
            another run has paid to their destination since the home shard lost records.
          type: boolean
          default: false
        allow_repeated_wages: {$ref: '#/components/schemas/AllowRepeatedWages'}
        control_total:
          description: >-
            What the payroll system says the file has. The setting `require_control_total` refuses a file without it, with 400.
          type: object
          additionalProperties: false
          minProperties: 1
          properties:
            row_count: {$ref: '#/components/schemas/Count'}
            amounts:
              description: The sum of each of the file's currencies.
              type: array
              items: {$ref: '#/components/schemas/CurrencyAmount'}
    PayFileRows:
      type: object
      additionalProperties: false
      required: [first_row_index, payouts]
      properties:
        first_row_index: {type: integer, minimum: 0, description: 'The index in the file of the first item. A file has at most 10,000,000 rows.'}
        payouts:
          description: The run is that of the file, so `pay_run_id` is ignored.
          type: array
          minItems: 1
          maxItems: 10000
          items: {$ref: '#/components/schemas/PayoutRequest'}
    PayFileSeal:
      type: object
      additionalProperties: false
      required: [row_count]
      properties:
        row_count: {type: integer, minimum: 1, description: The number of uploaded rows.}
        confirmation:
          description: >-
            That of a refusal, also of a dry run or of another upload of the same file. It admits the file only if the rows and
            the findings are unchanged.
          type: string
        dry_run: {type: boolean, default: false, description: 'Gives the same answer, and admits nothing.'}
    PayFile:
      type: object
      required: [pay_file_id, pay_run_id, state, row_count, known_row_count, correction_count, finding_count]
      properties:
        pay_file_id: {type: string}
        pay_run_id: {type: [string, 'null']}
        state: {type: string, enum: [open, comparing, admitted, passed, refused]}
        row_count: {$ref: '#/components/schemas/Count', description: The uploaded rows.}
        known_row_count: {$ref: '#/components/schemas/Count', description: The rows that an earlier admitted file of the run has too.}
        correction_count: {$ref: '#/components/schemas/Count', description: The new rows that correct a row of a run in `corrects`.}
        finding_count: {$ref: '#/components/schemas/Count', description: 'In an admitted file, the confirmed findings.'}
    Finding:
      type: object
      required: [kind, row_index, idempotency_key, account_id, detail, earlier]
      properties:
        kind:
          description: >-
            `repeated_wage`: an earlier row may pay this wage, to this account or destination. `changed_run`: the key is new to a run that has
            others, or with `add_rows` belongs to another run. `respelled_key`: an earlier row has this destination and another spelling of this key.
            `reassigned_key`: an earlier file of the run has this key with another account. `cancelled_run`: an open
            cancelled run has this destination or account, or is in `corrects`, and the row corrects none of its rows. `too_late`: the row corrects a wage that is paid or
            may still be. Only `too_late` cannot be confirmed.
          type: string
          enum: [repeated_wage, changed_run, respelled_key, reassigned_key, cancelled_run, too_late]
        row_index: {$ref: '#/components/schemas/Count'}
        idempotency_key: {$ref: '#/components/schemas/IdempotencyKey'}
        account_id: {$ref: '#/components/schemas/AccountId'}
        detail: {type: string, description: A sentence that names the earlier row and its run.}
        earlier:
          description: The newest row that this one collides with. Null if there is none.
          type: [object, 'null']
          required: [pay_run_id, idempotency_key, account_id, amount_minor, currency, same_file]
          properties:
            pay_run_id: {type: [string, 'null']}
            idempotency_key: {$ref: '#/components/schemas/IdempotencyKey'}
            account_id: {$ref: '#/components/schemas/AccountId'}
            amount_minor: {$ref: '#/components/schemas/AmountMinor'}
            currency: {$ref: '#/components/schemas/Currency'}
            same_file: {type: boolean}
    FindingPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/Finding'}}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
    PayRun:
      type: object
      required: [pay_run_id, settled, fully_paid, payout_count, replacement_count, replaced_elsewhere_count,
                 withdrawn_count, stopped_count, cancelled_earlier_count, undecided_count, conflict_count, missing_count, totals, owed,
                 too_late_count, cancelled_totals, written_off_totals, superseded_totals,
                 may_omit_payouts, manifest_key_count, cancellation, cancelled, closures, unavailable_shards]
      properties:
        pay_run_id: {$ref: '#/components/schemas/PayRunId'}
        employer: {$ref: '#/components/schemas/EmployerId'}
        hold: {description: Null if no file of the run was ever held., oneOf: [{$ref: '#/components/schemas/Hold'}, {type: 'null'}]}
        settled: {type: boolean, description: 'No payout is pending, uncertain or submitted.'}
        fully_paid:
          description: Every line is paid, itself or through a replacement in this run, and none has an open conflict.
          type: boolean
        control_total:
          description: With `none`, a file of the run had no control total, so `fully_paid` covers only the rows that it had.
          type: string
          enum: [none, verified]
        period: {oneOf: [{$ref: '#/components/schemas/Period'}, {type: 'null'}]}
        run_type: {oneOf: [{$ref: '#/components/schemas/RunType'}, {type: 'null'}]}
        corrects: {type: array, items: {$ref: '#/components/schemas/PayRunId'}}
        payout_count: {$ref: '#/components/schemas/Count', description: Replacements included.}
        replacement_count: {$ref: '#/components/schemas/Count'}
        replaced_elsewhere_count: {$ref: '#/components/schemas/Count', description: Replaced outside this run.}
        withdrawn_count: {$ref: '#/components/schemas/Count', description: Cancelled on request or written off.}
        stopped_count:
          $ref: '#/components/schemas/Count'
          description: The rows that the run's cancellation has stopped. They are unpaid for good, and not owed.
        cancelled_earlier_count:
          $ref: '#/components/schemas/Count'
          description: The rows that were cancelled by their key, and are not written off.
        undecided_count:
          $ref: '#/components/schemas/Count'
          description: The rows that are pending, uncertain, or cancelled and still owed.
        too_late_count:
          $ref: '#/components/schemas/Count'
          description: The other rows, which the bank has answered, or which are written off or replaced outside this run.
        cancelled_totals:
          description: The part of `totals` that is cancelled on request, by key or with the run.
          type: array
          items: {$ref: '#/components/schemas/Total'}
        written_off_totals: {type: array, items: {$ref: '#/components/schemas/Total'}}
        superseded_totals:
          description: The part of `totals` whose wage another payout has. Without it, `totals` counts each wage once.
          type: array
          items: {$ref: '#/components/schemas/Total'}
        conflict_count: {$ref: '#/components/schemas/Count'}
        missing_count:
          $ref: '#/components/schemas/OptionalCount'
          description: At least this many keys of the manifest have no payout in this run.
        manifest_key_count: {$ref: '#/components/schemas/OptionalCount', description: The distinct keys that the manifest has.}
        may_omit_payouts:
          description: >-
            Keys of the run's files may have payouts outside it, after a restore, a forced failover or an upgrade. Submitting them
            again adds those to the run.
          type: boolean
        totals: {type: array, items: {$ref: '#/components/schemas/Total'}}
        owed: {type: array, items: {$ref: '#/components/schemas/Total'}}
        cancellation: {$ref: '#/components/schemas/OptionalAttribution'}
        cancelled: {type: boolean, description: Every shard has the cancellation.}
        closures:
          description: The statements that this cancelled run needs no further corrected file, oldest first.
          type: array
          items:
            type: object
            required: [corrected_by, submitted_by]
            properties:
              corrected_by: {type: [string, 'null']}
              submitted_by: {type: string}
        unavailable_shards: {type: array, items: {type: integer}}
    CurrencyAmount:
      type: object
      additionalProperties: false
      required: [currency, amount_minor]
      properties:
        currency: {$ref: '#/components/schemas/Currency'}
        amount_minor: {type: integer, format: int64, minimum: 0}
    Hold:
      description: Why the payouts of a pay run wait, or its last release.
      type: object
      required: [pay_run_id, employer, state, release_at, pay_date, effective_date, released_at, digest, row_count, amounts, submitted_by, approval]
      properties:
        pay_run_id: {$ref: '#/components/schemas/PayRunId'}
        employer: {$ref: '#/components/schemas/EmployerId'}
        state: {type: string, enum: [awaiting_approval, scheduled, released, cancelled]}
        release_at: {$ref: '#/components/schemas/OptionalTime', description: Null if it waits only for an approval.}
        pay_date: {type: [string, 'null'], format: date}
        effective_date: {type: [string, 'null'], format: date, description: The pay date after the employer's `closed_day_policy`.}
        released_at: {$ref: '#/components/schemas/OptionalTime'}
        digest: {type: [string, 'null'], description: What an approval must name. Null once the run is released or cancelled.}
        row_count: {$ref: '#/components/schemas/Count'}
        amounts: {type: array, items: {$ref: '#/components/schemas/CurrencyAmount'}}
        submitted_by: {type: array, items: {type: string}, description: The credentials that cannot approve it.}
        approval:
          type: [object, 'null']
          required: [actor, reason, approved_at]
          properties:
            actor: {type: string}
            reason: {type: string}
            approved_at: {$ref: '#/components/schemas/Time'}
    HoldPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/Hold'}}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
        unavailable_shards: {$ref: '#/components/schemas/UnavailableShards'}
    HeldRowPage:
      type: object
      required: [data, digest, next_cursor]
      properties:
        data:
          type: array
          items:
            type: object
            required: [idempotency_key, account_id, split, amount_minor, currency, account_number, replaces]
            properties:
              idempotency_key: {$ref: '#/components/schemas/IdempotencyKey'}
              account_id: {$ref: '#/components/schemas/AccountId'}
              split: {type: [string, 'null']}
              amount_minor: {type: integer, format: int64}
              currency: {$ref: '#/components/schemas/Currency'}
              account_number: {type: string, description: Masked except for its last four characters.}
              replaces: {type: [string, 'null']}
        digest: {type: string, description: Approves the rows of all pages.}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
    PayRunClosureRequest:
      type: object
      additionalProperties: false
      properties:
        corrected_by: {$ref: '#/components/schemas/PayRunId', description: The pay run of the corrected file.}
    PayRunCount:
      type: object
      required: [pay_run_id, payout_count]
      properties:
        pay_run_id: {$ref: '#/components/schemas/PayRunId'}
        payout_count: {$ref: '#/components/schemas/Count'}
    PayRunCountPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/PayRunCount'}}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
    KeySet:
      type: object
      required: [digest, key_count, submitted_by]
      properties:
        digest: {type: string}
        key_count: {$ref: '#/components/schemas/Count'}
        submitted_by: {type: string}
    Manifest:
      type: object
      required: [version, may_be_lost, key_sets]
      properties:
        version: {$ref: '#/components/schemas/Count'}
        may_be_lost:
          description: The cluster is older than manifests or has lost records, so version 0 does not prove a new run.
          type: boolean
        key_sets: {type: array, description: The newest 100., items: {$ref: '#/components/schemas/KeySet'}}
    KeySetRequest:
      type: object
      additionalProperties: false
      required: [expected_version, digest, key_count]
      properties:
        expected_version: {$ref: '#/components/schemas/Count'}
        digest:
          description: The sum of the keys' SHA-256 digests modulo 2^256, in lower-case hexadecimal without leading zeros.
          type: string
          maxLength: 128
        key_count: {$ref: '#/components/schemas/Count'}
    ManifestKeys:
      type: object
      required: [new_indexes, unavailable_indexes, unavailable_shards]
      properties:
        new_indexes: {type: array, items: {type: integer}, description: In a lookup only.}
        unavailable_indexes: {type: array, items: {type: integer}}
        unavailable_shards: {type: array, items: {type: integer}}
    DerivedKeyCount:
      type: object
      required: [key_prefix, key_count, unavailable_shards]
      properties:
        key_prefix: {type: string}
        key_count: {$ref: '#/components/schemas/Count'}
        unavailable_shards: {type: array, items: {type: integer}}
    ChangePage:
      type: object
      required: [data, next_cursor, has_more, unavailable_shards]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/Payout'}}
        next_cursor: {type: string}
        has_more: {type: boolean, description: False once the shards that answered have no further change.}
        unavailable_shards: {type: array, items: {type: integer}, description: Their changes follow in a later page.}
    Keys:
      type: object
      additionalProperties: false
      required: [idempotency_keys]
      properties:
        idempotency_keys:
          {type: array, minItems: 1, maxItems: 10000, items: {$ref: '#/components/schemas/IdempotencyKey'}}
    KeysWithReason:
      type: object
      additionalProperties: false
      required: [idempotency_keys, reason]
      properties:
        idempotency_keys:
          {type: array, minItems: 1, maxItems: 10000, items: {$ref: '#/components/schemas/IdempotencyKey'}}
        reason: {$ref: '#/components/schemas/ReasonText'}
    CancelRequest:
      type: object
      additionalProperties: false
      required: [reason]
      properties:
        reason: {$ref: '#/components/schemas/ReasonText'}
        account_id: {$ref: '#/components/schemas/AccountId'}
    SettleConflictRequest:
      type: object
      additionalProperties: false
      required: [reason, expected_version, bank_confirmation]
      properties:
        reason: {$ref: '#/components/schemas/ReasonText'}
        expected_version: {$ref: '#/components/schemas/Position'}
        bank_confirmation: {type: string, minLength: 1, maxLength: 1000}
        account_id: {$ref: '#/components/schemas/AccountId'}
        receipts_reversed:
          description: The bank confirms that the conflicting receipts moved no money. A false statement can pay twice.
          type: boolean

    Reason:
      type: object
      additionalProperties: false
      required: [reason]
      properties:
        reason: {$ref: '#/components/schemas/ReasonText'}
    ResumeRequest:
      type: object
      additionalProperties: false
      required: [reason]
      properties:
        reason: {$ref: '#/components/schemas/ReasonText'}
        expected_version:
          description: The `pause_version` that the caller read. The request then undoes no later pause, however long it is delayed.
          type: integer
          minimum: 0
        confirm_undelivered:
          description: >-
            No pending payout was paid by other means. With the adapter `nacha`, which cannot see such a payment, the
            reply is `precondition_failed` without it.
          type: boolean
        elapsed_ms:
          description: Ignored.
          deprecated: true
          type: integer
          minimum: 0
          maximum: 2147483647
    OrderedRequest:
      type: object
      additionalProperties: false
      required: [reason]
      properties:
        reason: {$ref: '#/components/schemas/ReasonText'}
        expected_version:
          description: >-
            The version that the caller read. With it, the request undoes nothing later, however long it is delayed on
            its way to a router and however often it is repeated. Only a site's first declaration may omit it.
          type: integer
          minimum: 0
        elapsed_ms:
          description: Ignored.
          deprecated: true
          type: integer
          minimum: 0
          maximum: 2147483647
    SettleRequest:
      type: object
      additionalProperties: false
      required: [contradiction_count, reason]
      properties:
        contradiction_count:
          description: The ledger's `contradiction_count` when it was reviewed.
          type: integer
          minimum: 0
        reason: {$ref: '#/components/schemas/ReasonText'}
        withhold_keys:
          description: >-
            Forced ledgers only. No payout with one of these keys is sent, now or later. The sign-off waits for this
            field after an invalid receipt that has no key, or that may be a replacement. An empty array states that
            such receipts concern no payout.
          type: array
          items: {type: string}
        release_accounts:
          description: Forced ledgers only. Removes accounts from `withheld_accounts`, also after the sign-off.
          type: array
          items: {type: string}
    BankConfirmation:
      description: The bank's statement of what became of the payout, such as a case number.
      type: string
      minLength: 1
      maxLength: 1000
    ResolveRequest:
      type: object
      additionalProperties: false
      required: [state, expected_version, bank_confirmation, reason]
      properties:
        account_id: {$ref: '#/components/schemas/AccountId', description: Saves the key lookup.}
        state: {$ref: '#/components/schemas/FinalState'}
        expected_version: {$ref: '#/components/schemas/Position'}
        bank_confirmation: {$ref: '#/components/schemas/BankConfirmation'}
        reason: {$ref: '#/components/schemas/ReasonText'}
    BulkResolveRequest:
      type: object
      additionalProperties: false
      required: [resolutions, reason]
      properties:
        reason: {$ref: '#/components/schemas/ReasonText'}
        resolutions:
          type: array
          minItems: 1
          maxItems: 10000
          items:
            type: object
            additionalProperties: false
            required: [idempotency_key, state, expected_version, bank_confirmation]
            properties:
              idempotency_key: {$ref: '#/components/schemas/IdempotencyKey'}
              account_id: {$ref: '#/components/schemas/AccountId', description: Saves the key lookup.}
              state: {$ref: '#/components/schemas/FinalState'}
              expected_version: {$ref: '#/components/schemas/Position'}
              bank_confirmation: {$ref: '#/components/schemas/BankConfirmation'}

    Shard:
      description: >-
        `state`, the counts, `outbox_paused` and `pause_version` include every commit from before the request. They come
        from a primary whose epoch two witnesses have confirmed since. Without one, `state` is `unavailable` and the
        others are null. The remaining fields are what the router last heard.
      type: object
      required: [shard, epoch, state, primary, standby, payouts_at_risk, payout_count, pending_count, uncertain_count,
                 unresolved_count, late_receipt_count, outbox_paused, pause_version, pause_age_ms, nodes, witnesses,
                 gateways]
      properties:
        shard: {type: integer}
        epoch: {$ref: '#/components/schemas/Position'}
        state: {type: string, enum: [serving, reconciling, awaiting_sign_off, unavailable]}
        primary: {type: [string, 'null']}
        standby: {type: [string, 'null']}
        payouts_at_risk:
          $ref: '#/components/schemas/OptionalCount'
          description: >-
            The size of the gap ledger if the primary died now, by the standby's last report. The standby may have more by now.
            Null until a new primary has that report.
        write_blocker:
          description: Why the shard permits no new payout, or null.
          oneOf: [{$ref: '#/components/schemas/Blocker'}, {type: 'null'}]
        payout_count: {$ref: '#/components/schemas/OptionalCount'}
        pending_count: {$ref: '#/components/schemas/OptionalCount', description: Without the held payouts.}
        held_count: {$ref: '#/components/schemas/OptionalCount'}
        uncertain_count: {$ref: '#/components/schemas/OptionalCount'}
        overdue_count: {$ref: '#/components/schemas/OptionalCount'}
        unresolved_count: {$ref: '#/components/schemas/OptionalCount'}
        late_receipt_count: {$ref: '#/components/schemas/OptionalCount'}
        outbox_paused: {type: [boolean, 'null']}
        pause_version:
          $ref: '#/components/schemas/OptionalCount'
          description: Changes with each pause.
        pause_age_ms:
          $ref: '#/components/schemas/OptionalCount'
          description: >-
            A lower bound of the time since that pause took effect. If it exceeds the time from your decision to resume
            until this reply, the pause precedes the decision.
        placement:
          description: Null while the router knows no primary.
          type: [object, 'null']
          required: [preferred_site, pinned_by, return_blocker]
          properties:
            preferred_site: {type: string, description: The site of the shard's first node in the topology.}
            pinned_by: {$ref: '#/components/schemas/OptionalAttribution'}
            return_blocker: {type: [string, 'null'], description: Why a primary in another site has not returned.}
        nodes:
          type: array
          items:
            type: object
            required: [name, role, candidate, site, epoch, applied_epoch, applied_position, payout_count, staleness_ms]
            properties:
              name: {type: string}
              role: {type: string, enum: [primary, standby, replica, fenced, unreachable]}
              candidate: {type: boolean, description: The node is a candidate for promotion. Its role is `standby` meanwhile.}
              site: {type: string}
              epoch: {$ref: '#/components/schemas/OptionalCount'}
              applied_epoch: {$ref: '#/components/schemas/OptionalCount'}
              applied_position: {$ref: '#/components/schemas/OptionalCount'}
              payout_count: {$ref: '#/components/schemas/OptionalCount'}
              staleness_ms: {$ref: '#/components/schemas/OptionalCount'}
        witnesses:
          description: As the primary sees them. Empty while the shard is unavailable.
          type: array
          items:
            type: object
            required: [name, site, reachable, readmitted, matched_position, used_capacity_percent]
            properties:
              name: {type: string}
              site: {type: [string, 'null']}
              reachable: {type: boolean}
              readmitted: {type: boolean}
              matched_position: {$ref: '#/components/schemas/Position'}
              used_capacity_percent: {type: integer}
        gateways:
          description: As the primary sees them. Empty while the shard is unavailable.
          type: array
          items:
            type: object
            required: [name, site, reachable]
            properties:
              name: {type: string}
              site: {type: [string, 'null']}
              reachable: {type: boolean}
    ShardPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/Shard'}}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
    SwitchoverRequest:
      type: object
      additionalProperties: false
      required: [expected_epoch, reason]
      properties:
        expected_epoch: {$ref: '#/components/schemas/Position'}
        reason: {$ref: '#/components/schemas/ReasonText'}
        target: {type: string, description: The node to promote. By default the standby.}
    FailoverRequest:
      type: object
      additionalProperties: false
      required: [expected_epoch, reason]
      properties:
        expected_epoch: {$ref: '#/components/schemas/Position'}
        reason: {$ref: '#/components/schemas/ReasonText'}
        target:
          description: The node to promote. By default the standby, or else the reachable follower that is furthest ahead.
          type: string
        force:
          description: Fail over without a witness quorum. The ledger is incomplete, and acknowledged payouts may be lost.
          type: boolean
          default: false
        statement:
          description: Required with `force`. The operator's statement that the missing sites are dead. It is recorded.
          type: string
          minLength: 1
          maxLength: 1000
        witness_group: {type: string, description: 'With `force`, the witness group to install.'}
        lost_witnesses:
          description: >-
            With `force`, the witnesses whose records you do without. A witness that the target cannot verify or copy must be
            named. The refusal, a `precondition_failed`, has this list.
          type: array
          items: {type: string}
    Promotion:
      type: object
      required: [shard, old_epoch, epoch, primary, ledger_id]
      properties:
        shard: {type: integer}
        old_epoch: {$ref: '#/components/schemas/Position'}
        epoch: {$ref: '#/components/schemas/Position'}
        primary: {type: string}
        ledger_id: {type: string}
    PinState:
      type: object
      required: [shard, pinned]
      properties:
        shard: {type: integer}
        pinned: {type: boolean}
    OutboxState:
      type: object
      required: [shard, outbox_paused, pause_version]
      properties:
        shard: {type: integer}
        outbox_paused: {type: boolean}
        pause_version: {type: integer}

    SalvagedPayout:
      type: object
      required: [idempotency_key, account_id, amount_minor, currency, holder_name, pay_run_id, replaces, created_at,
                 source, status]
      properties:
        idempotency_key: {type: string}
        account_id: {type: string}
        amount_minor: {type: integer, format: int64}
        currency: {type: string}
        holder_name: {type: [string, 'null']}
        pay_run_id: {type: [string, 'null']}
        replaces: {type: [string, 'null']}
        created_at: {type: string, format: date-time}
        source: {type: string}
        status:
          description: >-
            Only a `payable` one is exported. One that `needs_review` may be cancelled, replaced or paid, or its key has
            another payment. The shard has a `stored` one now.
          type: string
          enum: [payable, needs_review, no_destination, stored, dismissed]
    GapLedger:
      type: object
      required: [id, incident_id, shard, old_epoch, new_epoch, old_primary, new_primary, cause, requested_by,
                 replay_position, end_position, complete, unknown_range, signed_off, signed_off_by, sign_off_blockers,
                 awaits_resume, promoted_at, reconciled_at, signed_off_at, timeline, counts, totals, signed_off_totals,
                 contradictions, contradiction_count, settled_contradiction_count, comparison, sources, forced,
                 salvage]
      properties:
        id: {type: string, examples: [s7-e3]}
        incident_id:
          description: >-
            Shared by the ledgers of one event: promotions of different shards, with the same cause, each within 10 s of
            the last. It is derived from the earliest of them, so it can change until all those shards are available.
          type: string
        shard: {type: integer}
        old_epoch: {$ref: '#/components/schemas/Position'}
        new_epoch: {$ref: '#/components/schemas/Position'}
        old_primary: {type: [string, 'null']}
        new_primary: {type: string}
        cause:
          type: string
          enum: [new_cluster, restart, switchover, automatic_failover, operator_failover, forced_failover, restore]
        trigger:
          description: Why the role left a primary that was running.
          type: [string, 'null']
          enum: [operator_request, shutdown, preferred_site, damaged_state, degraded, null]
        requested_by: {$ref: '#/components/schemas/OptionalAttribution'}
        replay_position: {$ref: '#/components/schemas/Position', description: The gap starts after this position.}
        end_position: {$ref: '#/components/schemas/Position'}
        complete:
          description: >-
            False after a forced failover or a restore, and if the seal needed an empty witness. After a restart of two
            witnesses, it is false until the bank's receipt log has agreed.
          type: boolean
        assumption: {type: [string, 'null'], description: 'What the promotion assumed, or which restore it follows.'}
        unknown_range:
          description: The old primary may have committed any number of records after this position. Null if complete.
          type: [object, 'null']
          required: [after_position]
          properties:
            after_position: {$ref: '#/components/schemas/Position'}
        signed_off: {type: boolean}
        signed_off_by: {$ref: '#/components/schemas/OptionalAttribution', description: Null if automatic.}
        sign_off_blockers: {type: array, items: {type: string}, description: A sentence for each thing that must happen first.}
        sign_off_blocker_codes: {type: array, items: {$ref: '#/components/schemas/Blocker'}, description: The code of each sentence.}
        awaits_resume:
          description: >-
            The sign-off has paused the outbox, so that an operator can repeat the lost cancellations, write-offs and
            pauses. A resume ends that.
          type: boolean
        promoted_at: {$ref: '#/components/schemas/OptionalTime'}
        reconciled_at: {$ref: '#/components/schemas/OptionalTime'}
        signed_off_at: {$ref: '#/components/schemas/OptionalTime'}
        timeline:
          description: The steps before `promoted_at`, on the new primary's clock.
          type: object
          required: [last_heartbeat_at, detected_at, epoch_taken_at, sealed_at, gap_copied_at]
          properties:
            last_heartbeat_at: {$ref: '#/components/schemas/OptionalTime'}
            detected_at: {$ref: '#/components/schemas/OptionalTime'}
            epoch_taken_at: {$ref: '#/components/schemas/OptionalTime'}
            sealed_at: {$ref: '#/components/schemas/OptionalTime'}
            gap_copied_at: {$ref: '#/components/schemas/OptionalTime'}
        counts:
          type: object
          required: [recovered, reconstructed, unresolved]
          properties:
            recovered: {$ref: '#/components/schemas/Count'}
            reconstructed: {$ref: '#/components/schemas/Count'}
            unresolved: {$ref: '#/components/schemas/Count'}
        totals: {type: array, items: {$ref: '#/components/schemas/Total'}, description: Live.}
        signed_off_totals:
          description: Frozen at sign-off.
          type: [array, 'null']
          items: {$ref: '#/components/schemas/Total'}
        contradictions:
          description: The first 100.
          type: array
          items:
            type: object
            required: [idempotency_key, source, explanation]
            properties:
              idempotency_key: {type: string}
              source: {type: string}
              explanation: {type: string}
        contradiction_count: {$ref: '#/components/schemas/Count'}
        settled_contradiction_count: {$ref: '#/components/schemas/Count'}
        comparison:
          description: The background comparison with the provider's whole receipt log, once it has completed.
          type: [object, 'null']
          required: [receipt_count, mismatch_count, completed_at]
          properties:
            receipt_count: {$ref: '#/components/schemas/Count'}
            mismatch_count: {$ref: '#/components/schemas/Count'}
            completed_at: {$ref: '#/components/schemas/OptionalTime'}
        sources:
          type: object
          required: [checked, unreachable, waived]
          properties:
            checked: {type: array, items: {type: string}}
            unreachable: {type: array, items: {type: string}}
            waived:
              description: The witnesses and banks without which an operator let the recovery go on.
              type: array
              items:
                type: object
                required: [name, cause, explanation]
                properties:
                  name: {type: string}
                  cause:
                    type: string
                    enum: [silent, other_store, not_readmitted, damaged, last_write_discarded, records_not_copied,
                           site_declared_lost, bank_closed]
                  explanation: {type: string}
        salvage:
          description: The payouts that only a returned witness or node had.
          type: object
          required: [salvaged_count, missing_count, sources, dismissed_by]
          properties:
            salvaged_count: {$ref: '#/components/schemas/Count'}
            missing_count: {type: integer, minimum: 0, description: Those that are neither submitted since nor dismissed.}
            sources: {type: array, items: {type: string}, description: The processes that were read.}
            dismissed_by: {$ref: '#/components/schemas/OptionalAttribution'}
        forced:
          description: The extra steps of a forced failover.
          type: [object, 'null']
          required: [fence_confirmed_by, receipts_read, claims_rebuilt, withheld_accounts]
          properties:
            fence_confirmed_by: {$ref: '#/components/schemas/OptionalAttribution'}
            receipts_read: {type: boolean}
            claims_rebuilt: {type: boolean}
            withheld_accounts:
              description: Their payouts become `uncertain` instead of being sent, until a settlement releases them.
              type: array
              items: {type: string}
    GapLedgerPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/GapLedger'}}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
        unavailable_shards: {$ref: '#/components/schemas/UnavailableShards'}

    Upgrade:
      type: object
      required: [state, cluster_version, newest_version, blockers, processes, shards]
      properties:
        state: {type: string, enum: [current, installing, ready_to_finalize, finalizing]}
        cluster_version: {type: integer}
        newest_version: {type: integer, description: The newest cluster version that any process supports.}
        blockers: {type: array, description: The processes that lack `newest_version` or do not answer., items: {type: string}}
        processes:
          type: array
          items:
            type: object
            description: The release and the versions are null if the process is unreachable.
            required: [name, reachable, release, oldest_version, newest_version, cluster_version]
            properties:
              name: {type: string}
              reachable: {type: boolean}
              release: {type: [string, 'null']}
              oldest_version: {type: [integer, 'null']}
              newest_version: {type: [integer, 'null']}
              cluster_version: {type: [integer, 'null']}
        shards:
          type: array
          items:
            type: object
            required: [shard, rules_version]
            properties:
              shard: {type: integer}
              rules_version: {type: [integer, 'null'], description: Null if the shard is unavailable.}
    Health:
      type: object
      required: [status, router, conditions, owed, processes, shards]
      properties:
        status: {type: string, enum: [ok, warning, critical]}
        router: {type: string}
        conditions: {type: array, description: The most severe first., items: {$ref: '#/components/schemas/Condition'}}
        owed:
          type: object
          required: [count, summary, totals, unavailable_shards]
          properties:
            count: {type: [integer, 'null'], description: Null if a shard is unavailable.}
            summary: {type: string}
            totals: {type: array, description: Of the available shards., items: {$ref: '#/components/schemas/Total'}}
            unavailable_shards: {type: array, items: {type: integer}}
        processes:
          type: array
          items:
            type: object
            required: [name, kind, site, reachable, version, url]
            properties:
              name: {type: string}
              kind: {type: string, enum: [node, witness, gateway, router, coordinator]}
              site: {type: string}
              reachable: {type: boolean}
              version: {type: [string, 'null']}
              url: {type: [string, 'null'], description: The API of a router.}
        shards: {type: array, items: {$ref: '#/components/schemas/Shard'}}
    Condition:
      type: object
      required: [code, severity, subjects, title, message, remedy]
      properties:
        code: {type: string, description: Stable. A later release may add codes., examples: [no_primary]}
        severity: {type: string, enum: [info, warning, critical]}
        subjects: {type: array, items: {type: string}, examples: [[shard 0, shard 1]]}
        title: {type: string, description: The subjects as one phrase.}
        message: {type: string}
        remedy: {type: string}
    Site:
      type: object
      required: [site, lost, declared_by, version, declarations]
      properties:
        site: {type: string}
        lost:
          type: boolean
          description: A declaration is in force. It is false during `site_declaration_unconfirmed`.
        declared_by: {$ref: '#/components/schemas/OptionalAttribution'}
        version: {type: integer, description: Changes with each declaration and withdrawal.}
        declarations:
          description: The newest 100 declarations and withdrawals, newest first.
          type: array
          items:
            type: object
            required: [action, actor, reason, recorded_at]
            properties:
              action: {type: string, enum: [declare_lost, declare_restored]}
              actor: {type: string}
              reason: {type: string}
              recorded_at: {type: [string, 'null'], format: date-time}
    SitePage:
      type: object
      required: [data, age_ms, next_cursor]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/Site'}}
        age_ms: {type: integer, description: A lower bound of the time since any site's last declaration or withdrawal.}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
    OperatorAction:
      type: object
      required: [shard, position, recorded_at, action, actor, reason]
      properties:
        shard: {type: integer}
        position: {$ref: '#/components/schemas/Position'}
        recorded_at: {$ref: '#/components/schemas/Time'}
        action:
          type: string
          enum: [resolve, pause_outbox, resume_outbox, sign_off, settle_contradictions, confirm_fence,
                 settle_conflict, cancel, cancel_pay_run, write_off, reissue,
                 confirm_configuration, accept_receipts, declare_other_systems, pin_primary, unpin_primary,
                 dismiss_salvage, waive_bank, update_employer]
        employer: {type: string}
        provider: {type: string}
        key_prefixes: {type: array, items: {type: string}}
        field: {type: string}
        value: {type: string}
        actor: {type: string}
        reason: {type: string}
        ledger_id: {type: string}
        withhold_keys: {type: array, items: {type: string}}
        release_accounts: {type: array, items: {type: string}}
        idempotency_key: {type: string}
        state: {$ref: '#/components/schemas/FinalState'}
        bank_confirmation: {type: string}
        receipts_reversed: {type: boolean}
        pay_run_id: {type: string}
    UnexplainedReceipt:
      type: object
      required: [shard, sequence, kind, idempotency_key, receipt_id, result, account_id, amount_minor, currency,
                 invalid_reason, source, found_at, accepted]
      properties:
        shard: {type: integer}
        sequence: {$ref: '#/components/schemas/Count', description: Counts the shard's findings from 1.}
        kind: {type: string, enum: [unknown_key, never_sent, invalid, missing]}
        idempotency_key: {type: [string, 'null'], description: Null if it is unreadable.}
        receipt_id: {type: [string, 'null']}
        result: {type: [string, 'null'], enum: [submitted, paid, declined, returned, null]}
        account_id: {type: [string, 'null']}
        amount_minor: {type: [integer, 'null']}
        currency: {type: [string, 'null']}
        invalid_reason: {type: [string, 'null']}
        source: {type: string, description: '`provider`, or the gateway whose store has the receipt.'}
        found_at: {$ref: '#/components/schemas/Time'}
        accepted: {type: boolean}
    UnexplainedReceiptPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/UnexplainedReceipt'}}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
        unavailable_shards: {$ref: '#/components/schemas/UnavailableShards'}
    ReceiptStatus:
      type: object
      required: [shard, unexplained_count, last_sequence, other_system_key_prefixes]
      properties:
        shard: {type: integer}
        unexplained_count: {$ref: '#/components/schemas/Count', description: Those that no operator has accepted.}
        last_sequence: {$ref: '#/components/schemas/Count'}
        other_system_key_prefixes: {type: array, items: {type: string}}
    EmployerId: {type: string, pattern: '^[a-z0-9-]{1,15}$'}
    Employer:
      type: object
      required: [employer, version, display_name, time_zone, banking_calendar, closed_day_policy, approval_thresholds, updated_by]
      properties:
        employer: {$ref: '#/components/schemas/EmployerId'}
        version: {type: integer, format: int64, description: Counts the changes of its settings.}
        display_name: {type: [string, 'null']}
        time_zone: {type: string, description: The IANA zone of its pay dates and local times. By default UTC.}
        banking_calendar: {type: string, description: 'A holiday calendar of the library Strata. By default `NYFD`, that of the Federal Reserve.'}
        closed_day_policy: {type: string, enum: [refuse, preceding, following], description: What happens to a pay date on a closed day. By default `refuse`.}
        approval_thresholds:
          description: What it may pay in 24 hours without an approval. An unlisted currency has 0. With null, it needs no approvals.
          type: [array, 'null']
          items: {$ref: '#/components/schemas/CurrencyAmount'}
        updated_by: {type: [string, 'null'], description: The credential that made the last change.}
    EmployerPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/Employer'}}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
        unavailable_shards: {$ref: '#/components/schemas/UnavailableShards'}
    PayoutHistory:
      type: object
      required: [events]
      properties:
        events:
          type: array
          items:
            type: object
            required: [event, time, actor, reason, detail]
            properties:
              event:
                type: string
                enum: [created, approved, released, rejected, submitted, paid, declined, uncertain, returned, conflict, cancelled, resolved, conflict_settled, written_off, replaced]
              time: {type: [string, 'null'], format: date-time, description: Null if it is not stored.}
              actor: {type: [string, 'null'], description: The credential that caused it.}
              reason: {type: [string, 'null']}
              detail: {type: [string, 'null'], description: "A receipt's ID, the bank's code or error, a resolved state, or the other key of a replacement."}
    PayoutProgress:
      type: object
      required: [complete_since, held_count, samples]
      properties:
        complete_since: {type: string, format: date-time, description: 'Later than `since` if a primary has started since then. Its earlier payouts are not counted.'}
        held_count: {type: integer, description: 'The payouts that are held now, for any date.'}
        samples:
          type: array
          items:
            type: object
            required: [time, finished_count, due_count]
            properties:
              time: {type: string, format: date-time}
              finished_count: {type: integer, description: Those that have finished since the first sample.}
              due_count: {type: integer}
        unavailable_shards: {$ref: '#/components/schemas/UnavailableShards'}
    PayRunPage:
      type: object
      required: [data, next_cursor]
      properties:
        data:
          type: array
          items:
            type: object
            required: [pay_run_id, employer, pay_time, has_cancellation, missing_count, totals, owed]
            properties:
              pay_run_id: {$ref: '#/components/schemas/PayRunId'}
              employer: {$ref: '#/components/schemas/EmployerId'}
              pay_time: {type: [string, 'null'], format: date-time, description: When its first file was to be paid. Null in a list by ID.}
              has_cancellation: {type: boolean, description: At least one shard has the run's cancellation.}
              missing_count: {type: [integer, 'null'], description: 'At least this many rows of its files have no payout. Null in a list by ID, or if a shard is unavailable.'}
              totals: {type: array, items: {$ref: '#/components/schemas/Total'}}
              owed: {type: array, items: {$ref: '#/components/schemas/Total'}}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
        unavailable_shards: {$ref: '#/components/schemas/UnavailableShards'}
    OperatorActionPage:
      type: object
      required: [data, next_cursor]
      properties:
        data: {type: array, items: {$ref: '#/components/schemas/OperatorAction'}}
        next_cursor: {$ref: '#/components/schemas/NextCursor'}
        unavailable_shards: {$ref: '#/components/schemas/UnavailableShards'}
    RouterStatistics:
      type: object
      required: [router, site, reads_answered, reads_refused]
      properties:
        router: {type: string}
        site: {type: string}
        reads_answered:
          description: By the source of the answer.
          type: object
          additionalProperties: {$ref: '#/components/schemas/Count'}
        reads_refused:
          description: By error code.
          type: object
          additionalProperties: {$ref: '#/components/schemas/Count'}
    Credential:
      type: object
      required: [name, role, employers]
      properties:
        name: {type: string}
        role: {type: string, enum: [client, approver, auditor, operator, backup]}
        employers:
          description: The employers to which it is limited, or `*` for any one at a time. Without any, a client or an approver is of `default`.
          type: array
          items: {type: string}

    Blocker:
      description: >-
        Why a shard does not permit a request or a sign-off yet. Later releases may add codes. `restore_check_pending` and
        `first_read_pending` end without an operator, but can outlast the bank's lag bound.
      type: string
      enum: [state_unavailable, gateway_fence_pending, reconciliation_pending, contradictions_open, receipt_keys_unknown,
             restore_epoch_pending, restore_check_pending, first_read_pending, fence_confirmation_pending,
             bank_list_unconfirmed, receipt_read_pending, claim_rebuild_pending, file_rebuild_pending, sign_off_pending, outbox_paused]
    Problem:
      description: RFC 9457 problem details. Branch on `code`.
      type: object
      required: [title, status, code, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        code:
          type: string
          enum: [invalid_request, invalid_token, unauthenticated, forbidden, not_found, unknown_path,
                 method_not_allowed, request_timeout, idempotency_conflict, token_lost, version_conflict, precondition_failed,
                 request_too_large, headers_too_large, internal_error, staleness_budget_exceeded, token_not_reached,
                 overloaded, credentials_unavailable, shard_unavailable]
        detail: {type: string}
        outcome: {type: string, enum: [not_committed, unknown], description: Present if a write failed.}
        field: {type: string, description: The field that is invalid or in conflict.}
        pay_file_id: {type: string, description: The file whose findings caused the refusal.}
        finding_count: {$ref: '#/components/schemas/Count'}
        confirmation: {type: string, description: A seal with this digest admits the file despite these findings.}
        ledger_id: {type: string, description: 'With `token_lost`, the ledger of the epoch that started without the record.'}
        blocker: {$ref: '#/components/schemas/Blocker'}
        lost_witnesses: {type: array, items: {type: string}, description: The waivers with which a refused forced failover would go on.}
        unavailable_shards: {type: array, items: {type: integer}}
