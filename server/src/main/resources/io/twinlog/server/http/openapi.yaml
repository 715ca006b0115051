openapi: 3.1.0
info:
  title: Twinlog
  version: "1"
  description: Every node serves all of this. A body is read as JSON whatever its content type.
  license: {name: Apache 2.0, identifier: Apache-2.0}
servers: [{url: /}]
security: [{}, {token: []}]

paths:
  /v1/live:
    get:
      operationId: live
      summary: 200 while this process works, whatever the cluster does
      security: []
      responses:
        "200": {description: Live, content: {application/json: {schema: {$ref: "#/components/schemas/Live"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ready:
    get:
      operationId: ready
      summary: 200 once this node is caught up in both groups and knows a lock manager; otherwise 503
      security: []
      responses:
        "200": {description: Ready, content: {application/json: {schema: {$ref: "#/components/schemas/Ready"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: status
      summary: The cluster as this node sees it
      responses:
        "200": {description: Status, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/activity:
    get:
      operationId: activity
      summary: The lock manager's counts of requests and their latency
      responses:
        "200": {description: Counts, content: {application/json: {schema: {$ref: "#/components/schemas/Activity"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/locks:
    get:
      operationId: listLocks
      summary: Held locks and their waiters
      responses:
        "200": {description: Locks, content: {application/json: {schema: {$ref: "#/components/schemas/Locks"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables:
    get:
      operationId: listTables
      summary: Every table
      responses:
        "200": {description: Tables, content: {application/json: {schema: {$ref: "#/components/schemas/Tables"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}:
    parameters: [{$ref: "#/components/parameters/Table"}]
    get:
      operationId: describeTable
      summary: One table and the state of its indexes
      responses:
        "200": {description: Table, content: {application/json: {schema: {$ref: "#/components/schemas/Table"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: createTable
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Create a table. Repeating the same definition succeeds
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TableDefinition"}}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changeTable
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Drop, add and rename columns, in that order, at once whatever the table's size
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TableChange"}}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropTable
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Drop a table with its rows and indexes
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/indexes/{index}:
    parameters:
      - $ref: "#/components/parameters/Table"
      - {name: index, in: path, required: true, schema: {type: string}}
    put:
      operationId: createIndex
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Start to build an index. Its state in the table's description tells when it is ready
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/IndexDefinition"}}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropIndex
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Drop an index
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tx:
    post:
      operationId: transact
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Run steps as one transaction
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Transaction"}}}}
      responses:
        "200": {description: Committed, content: {application/json: {schema: {$ref: "#/components/schemas/Committed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/leases:
    get:
      operationId: listLeases
      summary: Live leases
      responses:
        "200": {description: Leases, content: {application/json: {schema: {$ref: "#/components/schemas/Leases"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: grantLease
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Grant a lease
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/LeaseRequest"}}}}
      responses:
        "200": {$ref: "#/components/responses/Lease"}
        default: {$ref: "#/components/responses/Error"}
  /v1/leases/{lease}:
    parameters: [{$ref: "#/components/parameters/Lease"}]
    delete:
      operationId: endLease
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: End a lease. Its rows go soon after
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/leases/{lease}/renew:
    parameters: [{$ref: "#/components/parameters/Lease"}]
    post:
      operationId: renewLease
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Make a lease last at least its TTL from when this was sent
      responses:
        "200": {$ref: "#/components/responses/Lease"}
        default: {$ref: "#/components/responses/Error"}
  /v1/watch:
    get:
      operationId: watch
      summary: A table's changes in commit order, one JSON object a line
      parameters:
        - {name: table, in: query, schema: {type: string}}
        - {name: tables, in: query, description: "Disk tables with commas between, in place of table", schema: {type: string}}
        - {name: after, in: query, description: "Default: now", schema: {$ref: "#/components/schemas/Version"}}
        - {name: prefix, in: query, description: Leading key columns as a JSON object, schema: {type: string}}
      responses:
        "200": {description: Events, content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Event"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/seats:
    put:
      operationId: changeSeats
      summary: Change the cluster's seats to these
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Seats"}}}}
      responses:
        "200": {$ref: "#/components/responses/Ordered"}
        default: {$ref: "#/components/responses/Error"}
  /v1/seats/lost:
    post:
      operationId: declareSeatsLost
      summary: Declare silent seats lost, which may reset the memory tables
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SeatNames"}}}}
      responses:
        "200": {$ref: "#/components/responses/Ordered"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics, for Prometheus
      responses:
        "200": {description: Metrics, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Table: {name: table, in: path, required: true, schema: {type: string}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      schema: {type: string, minLength: 1, maxLength: 255}
      description: Sent again to any node within five minutes, the request runs at most once and gets the first answer
    Lease: {name: lease, in: path, required: true, schema: {$ref: "#/components/schemas/Version"}}
  responses:
    Done: {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Done"}}}}
    Lease: {description: The lease, content: {application/json: {schema: {$ref: "#/components/schemas/Lease"}}}}
    Ordered: {description: Accepted, content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}}
    Error: {description: An error, content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
  schemas:
    Version: {type: string, pattern: "^[0-9]+\\.[0-9]+$", description: EPOCH.POSITION. Compare the two as integers}
    Count: {type: integer, format: int64, minimum: 0}
    Names: {type: array, items: {type: string}}
    Live:
      type: object
      required: [epoch, live]
      properties: {epoch: {$ref: "#/components/schemas/Count"}, live: {const: true}}
    Ready:
      type: object
      required: [epoch, ready]
      properties: {epoch: {$ref: "#/components/schemas/Count"}, ready: {const: true}}
    Done:
      type: object
      required: [epoch, version]
      properties: {epoch: {$ref: "#/components/schemas/Count"}, version: {$ref: "#/components/schemas/Version"}}
    Message:
      type: object
      required: [epoch, message]
      properties: {epoch: {$ref: "#/components/schemas/Count"}, message: {type: string}}
    Error:
      type: object
      required: [epoch, error]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        error:
          type: object
          required: [code, message, retryable, outcome]
          properties:
            code:
              enum: [bad_request, no_such_table, no_such_column, no_such_index, wrong_type, too_large, already_defined,
                     condition_failed, row_exists, unique_violation, aborted, wrong_epoch, lease_ended, index_not_ready,
                     conflict, timed_out, overloaded, memory_full, unavailable, erased, unknown_outcome,
                     unauthenticated, forbidden, incompatible, internal]
            message: {type: string}
            retryable: {type: boolean}
            outcome: {enum: [not_applied, erased, unknown]}

    Column:
      type: object
      additionalProperties: false
      required: [name, type]
      properties: {name: {type: string}, type: {enum: [string, bytes, int64, double, bool]}}
    ColumnWithDefault:
      type: object
      additionalProperties: false
      required: [name, type]
      properties:
        name: {type: string}
        type: {enum: [string, bytes, int64, double, bool]}
        default: {description: "For the rows that are older than the column, and for a put that leaves it out"}
    TableChange:
      type: object
      additionalProperties: false
      properties:
        add: {type: array, items: {$ref: "#/components/schemas/ColumnWithDefault"}}
        drop: {$ref: "#/components/schemas/Names"}
        rename: {type: object, additionalProperties: {type: string}, description: From the old name to the new}
    TableDefinition:
      type: object
      additionalProperties: false
      required: [storage, key, columns]
      properties:
        storage: {enum: [memory, disk]}
        key: {$ref: "#/components/schemas/Names"}
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        ordered: {type: boolean, default: true, description: "False hashes a memory table by its first key column"}
    IndexDefinition:
      type: object
      additionalProperties: false
      required: [columns]
      properties: {columns: {$ref: "#/components/schemas/Names"}, unique: {type: boolean, default: false}}
    Table:
      type: object
      required: [name, storage, ordered, key, columns, indexes]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        name: {type: string}
        storage: {enum: [memory, disk]}
        ordered: {type: boolean}
        key: {$ref: "#/components/schemas/Names"}
        columns: {type: array, items: {$ref: "#/components/schemas/ColumnWithDefault"}}
        indexes:
          type: array
          items:
            type: object
            required: [name, columns, unique, state]
            properties:
              name: {type: string}
              columns: {$ref: "#/components/schemas/Names"}
              unique: {type: boolean}
              state: {enum: [building, ready, failed]}
              problem: {type: string}
    Tables:
      type: object
      required: [epoch, tables]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        tables: {type: array, items: {$ref: "#/components/schemas/Table"}}

    # The forms from here to Steps are chosen so that generated clients work. They give each map and list an empty default
    # unless it may be null, and turn a value that may be of several types into one of them.
    Row: {type: object, additionalProperties: {}, description: "A string, number, boolean or null for each column. Bytes are base64"}
    Expression:
      description: >-
        A value, or an object with one field: {"ref": "STEP.COLUMN"} for a column of the row that a named step found,
        {"count": "STEP"} for the number of its rows, {"column": "COLUMN"} in a where, {"sum": [A, B]} or {"concat": [A, B]}
    Pair: {type: [array, "null"], minItems: 2, maxItems: 2, items: {$ref: "#/components/schemas/Expression"}}
    Columns: {type: object, description: An Expression for each column}
    Conditions: {type: [array, "null"], items: {$ref: "#/components/schemas/Condition"}}
    Condition:
      type: object
      description: Exactly one field is given, and not null
      additionalProperties: false
      properties:
        found: {type: string, description: The name of a step}
        not: {$ref: "#/components/schemas/Condition"}
        all: {$ref: "#/components/schemas/Conditions"}
        any: {$ref: "#/components/schemas/Conditions"}
        eq: {$ref: "#/components/schemas/Pair"}
        ne: {$ref: "#/components/schemas/Pair"}
        lt: {$ref: "#/components/schemas/Pair"}
        le: {$ref: "#/components/schemas/Pair"}
        gt: {$ref: "#/components/schemas/Pair"}
        ge: {$ref: "#/components/schemas/Pair"}
        startsWith: {$ref: "#/components/schemas/Pair"}
    Branch: {type: [array, "null"], items: {$ref: "#/components/schemas/Step"}}
    Steps: {type: array, items: {$ref: "#/components/schemas/Step"}}
    Step:
      type: object
      additionalProperties: false
      required: [op]
      properties:
        op: {enum: [get, put, insert, update, upsert, add, delete, delete_prefix, scan, count, if, abort]}
        table: {type: string, description: All but if and abort}
        name: {type: string, description: By which later steps refer to this one}
        quiet: {type: boolean, description: Return null for this step}
        key: {$ref: "#/components/schemas/Columns", description: "get, update, upsert, add, delete"}
        row: {$ref: "#/components/schemas/Columns", description: "put, insert"}
        set: {$ref: "#/components/schemas/Columns", description: "update, upsert"}
        by: {$ref: "#/components/schemas/Columns", description: add}
        expect: {$ref: "#/components/schemas/Columns", description: Fail unless the row exists with these values}
        lease: {type: [string, "null"], description: "put, insert, update, upsert, add"}
        ttlMs: {type: [integer, "null"], format: int64, minimum: 1, description: "put, insert, update, upsert, add: the row goes after this long"}
        index: {type: string, description: "scan, count"}
        prefix: {$ref: "#/components/schemas/Columns", description: "scan, count, delete_prefix"}
        from: {$ref: "#/components/schemas/Columns", description: "scan, count: the lower bound, included"}
        to: {$ref: "#/components/schemas/Columns", description: "scan, count: the upper bound, left out"}
        startsWith: {$ref: "#/components/schemas/Columns", description: "scan, count: the beginning of the column that follows the prefix"}
        descending: {type: boolean, description: "scan, count: from the highest row down"}
        where: {$ref: "#/components/schemas/Condition", description: "scan, count: a test of each row. A page may then be empty although there are more"}
        after: {$ref: "#/components/schemas/Columns", description: "scan, count: the next of the page before"}
        limit: {type: integer, minimum: 1, description: "scan: 1,000 by default; a page has at most 10,000 rows. count: makes it count a page, of at most 50,000"}
        condition: {$ref: "#/components/schemas/Condition", description: if}
        then: {$ref: "#/components/schemas/Branch", description: if}
        else: {$ref: "#/components/schemas/Branch", description: if}
        reason: {$ref: "#/components/schemas/Expression", description: abort}
    Transaction:
      type: object
      additionalProperties: false
      required: [steps]
      properties:
        steps: {$ref: "#/components/schemas/Steps"}
        epoch: {type: integer, format: int64, minimum: 1, description: Fail with wrong_epoch in any other}
        timeoutMs: {type: integer, minimum: 1, maximum: 60000, default: 3000}
        read: {enum: [local, stale], description: For steps that write nothing. Stale skips the check with the lock manager}
    Results: {type: array, items: {oneOf: [{$ref: "#/components/schemas/Result"}, {type: "null"}]}}
    Result:
      type: object
      description: In its place is null if the step was quiet or did not run
      additionalProperties: false
      properties:
        row: {oneOf: [{$ref: "#/components/schemas/Row"}, {type: "null"}], description: The row before the step}
        lease: {$ref: "#/components/schemas/Version"}
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        more: {type: boolean}
        next: {$ref: "#/components/schemas/Row"}
        count: {$ref: "#/components/schemas/Count"}
        deleted: {$ref: "#/components/schemas/Count"}
        then: {$ref: "#/components/schemas/Results"}
        else: {$ref: "#/components/schemas/Results"}
    Committed:
      type: object
      required: [epoch, version, results]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Version"}
        results: {$ref: "#/components/schemas/Results"}

    LeaseRequest:
      type: object
      additionalProperties: false
      required: [ttlMs]
      properties: {ttlMs: {type: integer, minimum: 200, maximum: 86400000}}
    Lease:
      type: object
      required: [epoch, lease, ttlMs]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        lease: {$ref: "#/components/schemas/Version"}
        ttlMs: {type: integer}
    Event:
      type: object
      required: [type, epoch, version]
      properties:
        type: {enum: [put, delete, progress, reset, gap, dropped, error]}
        epoch: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Version"}
        key: {$ref: "#/components/schemas/Row"}
        row: {oneOf: [{$ref: "#/components/schemas/Row"}, {type: "null"}]}
        old: {oneOf: [{$ref: "#/components/schemas/Row"}, {type: "null"}]}
        lease: {$ref: "#/components/schemas/Version"}
        cause: {enum: [delete, lease, expiry], description: Why a deleted row went}
        retryable: {type: boolean, description: "On an error: watch again after its version, on any node"}
        last: {type: boolean, description: This is the last change of its transaction}
        message: {type: string}

    Seats:
      type: object
      additionalProperties: false
      required: [seats]
      properties:
        seats:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, address]
            properties: {name: {type: string}, address: {type: string}}
    SeatNames:
      type: object
      additionalProperties: false
      required: [seats]
      properties:
        seats: {$ref: "#/components/schemas/Names"}
        epochAbove: {type: integer, format: int64, minimum: 1, maximum: 5000000000000, description: The highest epoch that any client has seen}

    Status:
      type: object
      required: [node, ready, waitingFor, awaitedSeats, epoch, lockManager, reset, mayLoseOne, clusterId, version, seats, outgoingSeats, replicaSource, diskLog, memoryLog, memory, counts, activity, integrity, features]
      properties:
        node: {type: string}
        ready: {type: boolean}
        waitingFor: {type: string, description: Why this node is not ready or takes only the root token}
        awaitedSeats: {type: array, items: {type: string}, description: The absent seats that the cluster waits for. Declaring them lost ends the wait}
        epoch: {$ref: "#/components/schemas/Count"}
        lockManager: {oneOf: [{$ref: "#/components/schemas/LockManager"}, {type: "null"}]}
        reset: {oneOf: [{$ref: "#/components/schemas/Reset"}, {type: "null"}]}
        clockUnconfirmed: {type: boolean, description: Disk rows do not expire until `twinlog clock confirm`}
        credentialsUnconfirmed: {type: boolean, description: Only the root token works until `twinlog credentials confirm`}
        mayLoseOne: {type: boolean, description: Both groups would outlast one more node going down}
        clusterId: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        seats: {type: array, items: {$ref: "#/components/schemas/SeatStatus"}}
        outgoingSeats: {$ref: "#/components/schemas/Names"}
        replicaSource: {type: [string, "null"]}
        diskLog: {$ref: "#/components/schemas/Log"}
        memoryLog: {$ref: "#/components/schemas/Log"}
        memory: {$ref: "#/components/schemas/Memory"}
        counts: {$ref: "#/components/schemas/Counts"}
        activity: {$ref: "#/components/schemas/Activity"}
        integrity: {$ref: "#/components/schemas/Integrity"}
        features: {$ref: "#/components/schemas/Features"}
        links: {$ref: "#/components/schemas/Links"}
        certificateExpiresAt: {type: [string, "null"], format: date-time, description: Null without TLS}
        restartObstacle: {type: [string, "null"], description: Why a node that is up could not rejoin after a restart}
        troubleBySeat: {type: object, additionalProperties: {type: string}, description: Why a new connection to a seat fails}
    Integrity:
      type: object
      required: [comparisons, divergences, lastDivergence, disputed, waitingFor]
      properties:
        comparisons: {$ref: "#/components/schemas/Count"}
        divergences: {$ref: "#/components/schemas/Count"}
        lastDivergence: {type: string, description: What differed when this node was last rebuilt; empty if it never was}
        disputed: {type: boolean, description: It differs from another node and no majority settles it}
        waitingFor: {type: string, description: Which tables it withholds because their rows may be wrong and what ends that; empty if none}
    Links:
      type: object
      required: [delivery, racks, mayLoseRack]
      properties:
        delivery: {type: [string, "null"], description: "How this node sends the memory log: direct or rotating. Null unless it leads"}
        racks: {type: object, additionalProperties: {type: string}, description: The rack of each seat that has named one}
        mayLoseRack: {type: boolean, description: Both groups would outlast any one rack going down}
    Features:
      type: object
      required: [level, highest, heldBackBy]
      properties:
        level: {type: integer, description: The cluster's feature level}
        highest: {type: integer, description: The highest that this node can follow}
        heldBackBy: {type: array, items: {type: string}, description: The nodes that keep the level below that}
    LockManager:
      type: object
      required: [node, address, registration]
      properties:
        node: {type: string}
        address: {type: string}
        registration: {$ref: "#/components/schemas/Count"}
    Reset:
      type: object
      required: [at, cause]
      properties:
        at: {type: string, format: date-time}
        cause: {type: string}
    Role: {enum: [unknown, starting, copying, learner, voter, leader, stalled]}
    SeatStatus:
      type: object
      required: [name, address, contact, disk, diskLag, memory, memoryLag]
      properties:
        name: {type: string}
        address: {type: string}
        contact: {enum: [heard, refusing, silent]}
        disk: {$ref: "#/components/schemas/Role"}
        diskLag: {$ref: "#/components/schemas/Count"}
        memory: {$ref: "#/components/schemas/Role"}
        memoryLag: {$ref: "#/components/schemas/Count"}
        tableLimitBytes: {$ref: "#/components/schemas/Count", description: How large the memory tables may grow on this seat; zero if it is not known.}
    Log:
      type: object
      required: [leader, term, lastIndex, commitIndex, appliedIndex]
      properties:
        leader: {type: [string, "null"]}
        term: {$ref: "#/components/schemas/Count"}
        lastIndex: {$ref: "#/components/schemas/Count"}
        commitIndex: {$ref: "#/components/schemas/Count"}
        appliedIndex: {$ref: "#/components/schemas/Count"}
    Memory:
      type: object
      required: [tableBytes, tableReservedBytes, tableLimitBytes, logBytes, cacheBytes, heapBytes, rows]
      properties:
        tableBytes: {$ref: "#/components/schemas/Count"}
        tableReservedBytes: {$ref: "#/components/schemas/Count"}
        tableLimitBytes: {$ref: "#/components/schemas/Count"}
        logBytes: {$ref: "#/components/schemas/Count"}
        cacheBytes: {$ref: "#/components/schemas/Count"}
        heapBytes: {$ref: "#/components/schemas/Count"}
        historyBytes: {$ref: "#/components/schemas/Count"}
        callers:
          type: object
          description: What callers hold, by the stage of their calls.
          additionalProperties:
            type: object
            required: [usedBytes, limitBytes]
            properties:
              usedBytes: {$ref: "#/components/schemas/Count"}
              limitBytes: {$ref: "#/components/schemas/Count"}
        rows: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
    Counts:
      type: object
      required: [connections, sessions, locks, waiting, leases, watches]
      properties:
        connections: {$ref: "#/components/schemas/Count"}
        sessions: {$ref: "#/components/schemas/Count"}
        locks: {$ref: "#/components/schemas/Count"}
        waiting: {$ref: "#/components/schemas/Count"}
        leases: {$ref: "#/components/schemas/Count"}
        watches: {$ref: "#/components/schemas/Count"}
    Activity:
      type: object
      required: [registration, memoryCommits, diskCommits, reads, wounds, cacheMisses, failures, latency]
      properties:
        registration: {$ref: "#/components/schemas/Count"}
        memoryCommits: {$ref: "#/components/schemas/Count"}
        diskCommits: {$ref: "#/components/schemas/Count"}
        reads: {$ref: "#/components/schemas/Count"}
        wounds: {$ref: "#/components/schemas/Count"}
        cacheMisses: {$ref: "#/components/schemas/Count"}
        failures: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
        latency: {$ref: "#/components/schemas/Latency"}
        memoryLatency: {oneOf: [{$ref: "#/components/schemas/Latency"}, {type: "null"}]}
        diskLatency: {oneOf: [{$ref: "#/components/schemas/Latency"}, {type: "null"}]}
    Latency:
      type: object
      required: [boundsMicros, counts, sumMicros]
      properties:
        boundsMicros: {type: array, items: {$ref: "#/components/schemas/Count"}}
        counts: {type: array, items: {$ref: "#/components/schemas/Count"}}
        sumMicros: {$ref: "#/components/schemas/Count"}
    Locks:
      type: object
      required: [epoch, total, locks]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        total: {$ref: "#/components/schemas/Count"}
        locks: {type: array, items: {$ref: "#/components/schemas/Lock"}}
    Lock:
      type: object
      required: [transaction, table, key, range, exclusive, granted, committing, waiters]
      properties:
        transaction: {type: integer}
        table: {type: string}
        key: {type: string}
        range: {type: boolean}
        exclusive: {type: boolean}
        granted: {type: boolean}
        committing: {type: boolean}
        waiters: {$ref: "#/components/schemas/Count"}
    Leases:
      type: object
      required: [epoch, total, leases]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        total: {$ref: "#/components/schemas/Count"}
        leases: {type: array, items: {$ref: "#/components/schemas/LiveLease"}}
    LiveLease:
      type: object
      required: [lease, ttlMs, remainingMs, closed, principal]
      properties:
        lease: {$ref: "#/components/schemas/Version"}
        ttlMs: {$ref: "#/components/schemas/Count"}
        remainingMs: {type: integer}
        closed: {type: boolean}
        principal: {type: string}
