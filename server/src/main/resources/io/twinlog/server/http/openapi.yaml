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
  /v1/top:
    get:
      operationId: top
      summary: Who made the most work in the last ten seconds. Without admin:*, only the caller's own calls count
      parameters:
        - {name: credential, in: query, description: Only this one's, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 10}}
      responses:
        "200": {description: Top, content: {application/json: {schema: {$ref: "#/components/schemas/Top"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/slow-calls:
    get:
      operationId: listSlowCalls
      summary: The latest calls that took 10 ms or more. Without admin:*, only the caller's own
      parameters:
        - {name: credential, in: query, description: Only this one's, schema: {type: string}}
        - {name: overMs, in: query, schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200": {description: SlowCalls, content: {application/json: {schema: {$ref: "#/components/schemas/SlowCalls"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clients:
    get:
      operationId: listClients
      summary: The connections to all seats. Without admin:*, only the caller's own
      parameters:
        - {name: credential, in: query, description: Only this one's, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200": {description: Clients, content: {application/json: {schema: {$ref: "#/components/schemas/Clients"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clients/{client}:
    parameters: [{name: client, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: closeClient
      summary: Close one connection. It needs admin:*
      responses:
        "200": {description: ClosedClient, content: {application/json: {schema: {$ref: "#/components/schemas/ClosedClient"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      operationId: readAudit
      summary: One page of the audit trail, the oldest first. It needs admin:*
      parameters:
        - {name: since, in: query, description: "An age such as 15m or 7d, or a time with its zone", schema: {type: string}}
        - {name: after, in: query, description: The last page's next, schema: {$ref: "#/components/schemas/Version"}}
        - {name: actionsOnly, in: query, schema: {type: boolean, default: false}}
        - {name: credential, in: query, description: Only this one's, schema: {type: string}}
        - {name: table, in: query, schema: {type: string}}
        - {name: limit, in: query, description: The entries of one commit are never split, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200": {description: AuditPage, content: {application/json: {schema: {$ref: "#/components/schemas/AuditPage"}}}}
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
        - {name: tables, in: query, description: "Disk tables, or memory tables, with commas between, in place of table", schema: {type: string}}
        - {name: after, in: query, description: "A cursor or a version. Default: now", schema: {$ref: "#/components/schemas/Cursor"}}
        - {name: prefix, in: query, description: Leading key columns as a JSON object, schema: {type: string}}
        - {name: startsWith, in: query, description: "The beginning of the key column that follows the prefix, as a JSON object", schema: {type: string}}
        - {name: matchesFilter, in: query, description: "Key columns that hold topics, each with an MQTT filter, as a JSON object", schema: {type: string}}
        - {name: matchesTopic, in: query, description: "Key columns that hold MQTT filters, each with a topic, as a JSON object", schema: {type: string}}
        - {name: present, in: query, description: "Begin with the present rows, in place of after", schema: {type: boolean}}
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
  /v1/site/fence:
    post:
      operationId: fenceSite
      summary: Stop this site's writes, and reset it, until it is promoted. It needs admin:*
      responses:
        "200": {description: Site, content: {application/json: {schema: {$ref: "#/components/schemas/Site"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/site/promote:
    post:
      operationId: promoteSite
      summary: Make this site the primary. It is unavailable until it has all commits of a fenced one. It needs admin:*
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Promotion"}}}}
      responses:
        "200": {description: Site, content: {application/json: {schema: {$ref: "#/components/schemas/Site"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/users:
    get:
      operationId: listUsers
      tags: [brokers]
      summary: "The users by name, without their hashes"
      parameters:
        - {name: tenant, in: query, schema: {type: string}}
        - {name: role, in: query, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - {$ref: "#/components/parameters/Limit"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Tables"}
      responses:
        "200": {description: Users, content: {application/json: {schema: {$ref: "#/components/schemas/Users"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addUser
      tags: [brokers]
      summary: "Add a user"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewUser"}}}}
      responses:
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{name}:
    parameters: [{$ref: "#/components/parameters/User"}]
    get:
      operationId: showUser
      tags: [brokers]
      summary: "One user, without its hashes"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
      responses:
        "200": {description: User, content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changeUser
      tags: [brokers]
      summary: "Set the fields that are given. Connections that lose anything are closed"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/UserChange"}}}}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeUser
      tags: [brokers]
      summary: "Remove a user, and close its connections"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{name}/password:
    parameters: [{$ref: "#/components/parameters/User"}]
    put:
      operationId: setPassword
      tags: [brokers]
      summary: "Set the password. Connections with another are closed"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewPassword"}}}}
      responses:
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{name}/check:
    parameters: [{$ref: "#/components/parameters/User"}]
    post:
      operationId: checkPassword
      tags: [brokers]
      summary: "200 if the password would log in; otherwise 409"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Password"}}}}
      responses:
        "200": {description: User, content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/permissions:
    get:
      operationId: listPermissions
      tags: [brokers]
      summary: "The permissions and denials of each subject"
      parameters:
        - {name: subject, in: query, description: "Only this one, such as user:ada", schema: {type: string}}
        - {$ref: "#/components/parameters/Limit"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Tables"}
      responses:
        "200": {description: PermissionsPage, content: {application/json: {schema: {$ref: "#/components/schemas/PermissionsPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addPermission
      tags: [brokers]
      summary: "Allow or deny topics. Once any is allowed, every user has only those that are allowed to it"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PermissionChange"}}}}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/permissions/remove:
    post:
      operationId: removePermission
      tags: [brokers]
      summary: "Undo an allow or a deny"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PermissionChange"}}}}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/permissions/check:
    get:
      operationId: checkPermission
      tags: [brokers]
      summary: "Whether a user may publish and subscribe to a topic"
      parameters:
        - {name: topic, in: query, required: true, schema: {type: string}}
        - {name: user, in: query, required: true, schema: {type: string}}
        - {name: client, in: query, schema: {type: string}}
        - {$ref: "#/components/parameters/Tables"}
      responses:
        "200": {description: Verdict, content: {application/json: {schema: {$ref: "#/components/schemas/Verdict"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/limits:
    get:
      operationId: listLimits
      tags: [brokers]
      summary: "The limits, with the connections that count towards each"
      parameters:
        - {name: subject, in: query, description: "Only this one, such as user:ada", schema: {type: string}}
        - {$ref: "#/components/parameters/Limit"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Tables"}
      responses:
        "200": {description: Limits, content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/limits/{subject}:
    parameters: [{$ref: "#/components/parameters/Subject"}]
    put:
      operationId: setLimit
      tags: [brokers]
      summary: "Limit the connections of a user or a tenant. The answer has a warning if no user is held by it"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewLimit"}}}}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeLimit
      tags: [brokers]
      summary: "Remove a limit"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants:
    get:
      operationId: listTenants
      tags: [brokers]
      summary: "What each tenant's own credentials may give its users"
      parameters:
        - {$ref: "#/components/parameters/Limit"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Tables"}
      responses:
        "200": {description: Tenants, content: {application/json: {schema: {$ref: "#/components/schemas/Tenants"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}:
    parameters: [{$ref: "#/components/parameters/Tenant"}]
    patch:
      operationId: setTenant
      tags: [brokers]
      summary: "Set the lists that are given"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TenantChange"}}}}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeTenant
      tags: [brokers]
      summary: "Clear all of a tenant's lists"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices:
    get:
      operationId: listDevices
      tags: [brokers]
      summary: "The connected devices, in no order"
      parameters:
        - {name: user, in: query, schema: {type: string}}
        - {name: tenant, in: query, schema: {type: string}}
        - {name: broker, in: query, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - {$ref: "#/components/parameters/Limit"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Tables"}
      responses:
        "200": {description: Devices, content: {application/json: {schema: {$ref: "#/components/schemas/Devices"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices/{client}:
    parameters: [{$ref: "#/components/parameters/Client"}]
    get:
      operationId: showDevice
      tags: [brokers]
      summary: "Where a device is connected, its bans, and its last refusal and disconnection"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
      responses:
        "200": {description: DeviceReport, content: {application/json: {schema: {$ref: "#/components/schemas/DeviceReport"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices/{client}/kick:
    parameters: [{$ref: "#/components/parameters/Client"}]
    post:
      operationId: kickDevice
      tags: [brokers]
      summary: "Disconnect a device. It can connect again"
      parameters:
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {description: Kicked, content: {application/json: {schema: {$ref: "#/components/schemas/Kicked"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices/{client}/ban:
    parameters: [{$ref: "#/components/parameters/Client"}]
    put:
      operationId: banDevice
      tags: [brokers]
      summary: "Disconnect a device, and refuse its client ID for a time"
      parameters:
        - {name: tenant, in: query, description: "Only for this tenant's users. A confined credential always has its own", schema: {type: string}}
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewBan"}}}}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: unbanDevice
      tags: [brokers]
      summary: "End a ban"
      parameters:
        - {name: tenant, in: query, description: "Only for this tenant's users. A confined credential always has its own", schema: {type: string}}
        - {$ref: "#/components/parameters/Tables"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bans:
    get:
      operationId: listBans
      tags: [brokers]
      summary: "The bans"
      parameters:
        - {name: tenant, in: query, schema: {type: string}}
        - {$ref: "#/components/parameters/Limit"}
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Tables"}
      responses:
        "200": {description: Bans, content: {application/json: {schema: {$ref: "#/components/schemas/Bans"}}}}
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
    User: {name: name, in: path, required: true, schema: {type: string}}
    Tenant: {name: tenant, in: path, required: true, schema: {type: string}}
    Client: {name: client, in: path, required: true, schema: {type: string}}
    Subject: {name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Subject"}}
    Tables: {name: tables, in: query, description: "What the brokers' tables' names start with. Default: the mandate's, or mqtt", schema: {type: string}}
    Limit: {name: limit, in: query, description: "The most items. Default: 1000", schema: {type: integer, minimum: 1, maximum: 1000}}
    After: {name: after, in: query, description: The field next of the page before, schema: {type: string}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      schema: {type: string, minLength: 1, maxLength: 255}
      description: Sent again to any node within five minutes, the request runs at most once and gets the first answer
    Lease: {name: lease, in: path, required: true, schema: {$ref: "#/components/schemas/Version"}}
  responses:
    Done: {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Done"}}}}
    Lease: {description: The lease, content: {application/json: {schema: {$ref: "#/components/schemas/Lease"}}}}
    Changed: {description: Changed, content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
    Ordered: {description: Accepted, content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}}
    Error: {description: An error, content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
  schemas:
    Version: {type: string, pattern: "^[0-9]+\\.[0-9]+$", description: EPOCH.POSITION. Compare the two as integers}
    Cursor: {type: string, pattern: "^[0-9]+\\.[0-9]+(\\.[0-9]+)?$", description: "A version from which a watch resumes exactly, even across a reset"}
    FencingToken:
      description: Only beside a version that a reset has left as a bound, and then to be used in its place. Null if none is known
      oneOf: [{$ref: "#/components/schemas/Version"}, {type: "null"}]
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
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Version"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        fencingToken: {$ref: "#/components/schemas/FencingToken"}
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
        matchesFilter: {$ref: "#/components/schemas/Pair", description: "A topic, and an MQTT filter that must match it"}
        matchesTopic: {$ref: "#/components/schemas/Pair", description: "An MQTT filter, and a topic that it must match"}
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
        startsWith: {$ref: "#/components/schemas/Columns", description: "scan, count, delete_prefix: the beginning of the column that follows the prefix"}
        columns: {type: array, minItems: 1, items: {type: string}, description: "scan: return only these"}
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
        cursor: {$ref: "#/components/schemas/Cursor"}
        fencingToken: {$ref: "#/components/schemas/FencingToken"}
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
      description: Every type but row has a version
      required: [type, epoch]
      properties:
        type: {enum: [put, delete, progress, reset, gap, dropped, error, row, listed]}
        epoch: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Version"}
        cursor: {$ref: "#/components/schemas/Cursor"}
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
        waitingFor: {type: string, description: Why this node is not ready or takes only the root token; or why writes have stopped}
        awaitedSeats: {type: array, items: {type: string}, description: The absent seats that the cluster waits for. Declaring them lost ends the wait}
        epoch: {$ref: "#/components/schemas/Count"}
        lockManager: {oneOf: [{$ref: "#/components/schemas/LockManager"}, {type: "null"}]}
        reset: {oneOf: [{$ref: "#/components/schemas/Reset"}, {type: "null"}]}
        clockUnconfirmed: {type: boolean, description: Disk rows do not expire until `twinlog clock confirm`}
        credentialsUnconfirmed: {type: boolean, description: Only the root token works until `twinlog credentials confirm`}
        backupNeeded: {type: boolean, description: The cluster has had no backup since it was restored}
        site: {oneOf: [{$ref: "#/components/schemas/Site"}, {type: "null"}], description: Null on a read replica}
        mayLoseOne: {type: boolean, description: Both groups would outlast one more node going down}
        clusterId: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        seats: {type: array, items: {$ref: "#/components/schemas/SeatStatus"}}
        outgoingSeats: {$ref: "#/components/schemas/Names"}
        replicaSource: {type: [string, "null"]}
        diskLog: {$ref: "#/components/schemas/Log"}
        memoryLog: {$ref: "#/components/schemas/Log"}
        memory: {$ref: "#/components/schemas/Memory"}
        disk: {oneOf: [{$ref: "#/components/schemas/Disk"}, {type: "null"}], description: Null on a read replica}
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
        diskComparisons: {$ref: "#/components/schemas/Count"}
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
        bytesByTable: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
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
        credential: {type: string}
        client: {type: string, description: Empty for the store's own work}
        address: {type: string}
        ageMs: {type: integer, description: Since the transaction first asked for a lock}
    MissingNodes: {type: object, additionalProperties: {type: string}, description: Why a node is left out}
    Top:
      type: object
      required: [total, credentials, clients, programs, tables, keys, missing]
      properties:
        total: {$ref: "#/components/schemas/Load"}
        credentials: {type: array, items: {$ref: "#/components/schemas/Load"}}
        clients: {type: array, items: {$ref: "#/components/schemas/Load"}}
        programs: {type: array, items: {$ref: "#/components/schemas/Load"}}
        tables: {type: array, items: {$ref: "#/components/schemas/Load"}}
        keys: {type: array, items: {$ref: "#/components/schemas/Load"}}
        missing: {$ref: "#/components/schemas/MissingNodes"}
    Load:
      type: object
      description: "All but the samples are estimates for one second"
      required: [of, calls, reads, writes, ranges, lockWaits, work, samples]
      properties:
        of: {$ref: "#/components/schemas/LoadSubject"}
        calls: {type: number, description: "For a table or a key, its steps"}
        reads: {type: number}
        writes: {type: number}
        ranges: {type: number, description: "Scans, counts and deletes by prefix"}
        lockWaits: {type: number}
        work: {type: number, description: "About how long it took, counted in rows read"}
        samples: {$ref: "#/components/schemas/Count"}
    LoadSubject:
      type: object
      description: "Each list has the fields that it tells apart"
      properties:
        credential: {type: string}
        client: {type: string}
        address: {type: string}
        program: {type: string}
        table: {type: string}
        key: {type: string}
    SlowCalls:
      type: object
      required: [calls, missing]
      properties:
        calls: {type: array, items: {$ref: "#/components/schemas/SlowCall"}}
        missing: {$ref: "#/components/schemas/MissingNodes"}
    SlowCall:
      type: object
      required: [time, ms, caller, program, keys, work, waits, blocker, outcome]
      properties:
        time: {type: string, format: date-time}
        ms: {type: number, description: "From its arrival at the node to its answer"}
        caller: {$ref: "#/components/schemas/Caller"}
        program: {type: string, description: "Empty if it never ran"}
        keys: {type: array, items: {type: object, required: [table, key], properties: {table: {type: string}, key: {type: string}}}}
        work: {$ref: "#/components/schemas/Count"}
        waits: {type: array, items: {type: object, required: [cause, ms], properties: {cause: {type: string}, ms: {type: number}}}}
        blocker: {oneOf: [{$ref: "#/components/schemas/Caller"}, {type: "null"}], description: Whose lock it last waited for}
        outcome: {type: string, description: "ok, abandoned, or an error's code"}
    Caller:
      type: object
      required: [credential, client, address]
      properties:
        credential: {type: string}
        client: {type: string}
        address: {type: string}
    Clients:
      type: object
      required: [total, clients, missing]
      properties:
        total: {$ref: "#/components/schemas/Count"}
        clients: {type: array, items: {$ref: "#/components/schemas/Client"}}
        missing: {$ref: "#/components/schemas/MissingNodes"}
    Client:
      type: object
      required: [client, credential, address, protocol, ageMs, idleMs, calls, work, heldBytes]
      properties:
        client: {type: string}
        credential: {type: string}
        address: {type: string}
        protocol: {enum: [binary, http]}
        ageMs: {$ref: "#/components/schemas/Count"}
        idleMs: {$ref: "#/components/schemas/Count"}
        calls: {$ref: "#/components/schemas/Count"}
        work: {$ref: "#/components/schemas/Count"}
        heldBytes: {$ref: "#/components/schemas/Count"}
    ClosedClient:
      type: object
      required: [closed]
      properties:
        closed: {type: boolean, description: False if it was not open}
    Promotion:
      type: object
      additionalProperties: false
      properties:
        force: {type: boolean, description: Your word that the other site is stopped or fenced. Its last commits may be missing}
        epochAbove: {type: integer, format: int64, minimum: 1, description: An epoch that the other site has had}
    Site:
      type: object
      additionalProperties: false
      required: [epoch, role, hasAll]
      properties:
        epoch: {type: integer, format: int64}
        role: {type: string, enum: [primary, fenced, copying, standby]}
        otherSite: {type: [string, "null"]}
        lastCommit: {type: [string, "null"], description: The other site's version through which this one has its commits}
        currentAt: {type: [string, "null"], description: It has all that the other site had acknowledged by this time}
        lagMs: {type: [integer, "null"], format: int64, description: How long ago that was. Only a standby has it}
        hasAll: {type: boolean, description: The other site was fenced at that time}
        problem: {type: [string, "null"], description: "Why it cannot follow, or why a primary serves only stale reads"}
    AuditPage:
      type: object
      required: [entries, next, more, commitsAfter]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}, description: It may be empty although more follow}
        next: {$ref: "#/components/schemas/Version"}
        more: {type: boolean}
        commitsAfter: {$ref: "#/components/schemas/Version", description: Up to this version only actions and refusals are left}
    AuditEntry:
      type: object
      required: [version, time, credential, address, node, action, target, refusal, count, tables]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        time: {type: string, format: date-time}
        credential: {type: string}
        address: {type: string}
        node: {type: string}
        action: {type: string}
        target: {type: string}
        refusal: {type: string, description: "Why it failed, or empty"}
        count: {$ref: "#/components/schemas/Count"}
        tables: {type: array, items: {$ref: "#/components/schemas/WrittenTable"}}
        origin: {type: [string, "null"], description: "Its version at the other site, if it was copied from there"}
    WrittenTable:
      type: object
      required: [table, puts, deletes, keys, dropped]
      properties:
        table: {type: string}
        puts: {$ref: "#/components/schemas/Count"}
        deletes: {$ref: "#/components/schemas/Count"}
        keys: {type: array, items: {type: string}, description: The first ten}
        dropped: {type: boolean, description: "The table has been dropped since, so the counts and keys are no longer known"}
    Disk:
      type: object
      required: [usedBytes, freeBytes, totalBytes, bytesByTable, flushes]
      properties:
        usedBytes: {$ref: "#/components/schemas/Count"}
        freeBytes: {$ref: "#/components/schemas/Count"}
        totalBytes: {$ref: "#/components/schemas/Count"}
        bytesByTable: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
        flushes: {type: object, additionalProperties: {$ref: "#/components/schemas/Latency"}}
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
    NextPage: {type: [string, "null"], description: "The parameter after of the next page, or null at the end. A page may be empty although more follow"}
    Subject: {type: string, description: "all, user:NAME, role:NAME or tenant:NAME"}
    Changed:
      type: object
      required: [epoch, version, warning]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Version"}
        warning: {type: [string, "null"]}
    Saved:
      type: object
      required: [epoch, version, password]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Version"}
        password: {type: [string, "null"], description: Null unless it was generated}
    User:
      type: object
      required: [name, roles, tenant, clientIds, enabled]
      properties:
        name: {type: string}
        roles: {$ref: "#/components/schemas/Names"}
        tenant: {type: [string, "null"]}
        clientIds: {$ref: "#/components/schemas/Names"}
        enabled: {type: boolean}
    Users:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/User"}}
        next: {$ref: "#/components/schemas/NextPage"}
    NewUser:
      type: object
      description: "Give one of password, passwordBase64 and generate"
      required: [name]
      properties:
        name: {type: string}
        password: {type: string}
        passwordBase64: {type: string, description: For any bytes}
        generate: {type: boolean, description: "Make a random key, which the answer gives once"}
        rounds: {type: integer, minimum: 0, maximum: 2000000, description: "Of PBKDF2. Default: 1000"}
        roles: {$ref: "#/components/schemas/Names"}
        tenant: {type: [string, "null"]}
        clientIds: {$ref: "#/components/schemas/Names"}
        enabled: {type: boolean}
    UserChange:
      type: object
      properties:
        roles: {$ref: "#/components/schemas/Names"}
        tenant: {type: [string, "null"]}
        clientIds: {$ref: "#/components/schemas/Names"}
        enabled: {type: boolean}
    Password:
      type: object
      description: "Give one of the two"
      properties:
        password: {type: string}
        passwordBase64: {type: string, description: For any bytes}
    NewPassword:
      type: object
      description: "Give one of password, passwordBase64 and generate"
      properties:
        password: {type: string}
        passwordBase64: {type: string, description: For any bytes}
        generate: {type: boolean, description: "Make a random key, which the answer gives once"}
        rounds: {type: integer, minimum: 0, maximum: 2000000, description: "Of PBKDF2. Default: 1000"}
        keepOld: {type: boolean, description: "Let the other passwords log in too"}
    Permissions:
      type: object
      required: [subject, publish, subscribe, denyPublish, denySubscribe]
      properties:
        subject: {$ref: "#/components/schemas/Subject"}
        publish: {$ref: "#/components/schemas/Names"}
        subscribe: {$ref: "#/components/schemas/Names"}
        denyPublish: {$ref: "#/components/schemas/Names"}
        denySubscribe: {$ref: "#/components/schemas/Names"}
    PermissionsPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Permissions"}}
        next: {$ref: "#/components/schemas/NextPage"}
    PermissionChange:
      type: object
      required: [subject, effect, topics]
      properties:
        subject: {$ref: "#/components/schemas/Subject"}
        effect: {enum: [allow, deny]}
        action: {enum: [publish, subscribe], description: "Default: both"}
        topics: {$ref: "#/components/schemas/Names"}
        force: {type: boolean, description: "Only when adding: give the first permission even though devices are connected"}
    Verdict:
      type: object
      required: [publish, subscribe]
      properties:
        publish: {type: boolean}
        subscribe: {type: boolean}
    Limit:
      type: object
      required: [subject, limit, connections]
      properties:
        subject: {$ref: "#/components/schemas/Subject"}
        limit: {type: integer, format: int64}
        connections: {type: integer, format: int64}
    Limits:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Limit"}}
        next: {$ref: "#/components/schemas/NextPage"}
    NewLimit:
      type: object
      required: [limit]
      properties:
        limit: {$ref: "#/components/schemas/Count"}
    Tenant:
      type: object
      required: [tenant, names, roles, clientIds, topics]
      properties:
        tenant: {type: string}
        names: {$ref: "#/components/schemas/Names"}
        roles: {$ref: "#/components/schemas/Names"}
        clientIds: {$ref: "#/components/schemas/Names"}
        topics: {$ref: "#/components/schemas/Names"}
    Tenants:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Tenant"}}
        next: {$ref: "#/components/schemas/NextPage"}
    TenantChange:
      type: object
      properties:
        names: {$ref: "#/components/schemas/Names"}
        roles: {$ref: "#/components/schemas/Names"}
        clientIds: {$ref: "#/components/schemas/Names"}
        topics: {$ref: "#/components/schemas/Names"}
    Device:
      type: object
      required: [client, user, tenant, broker, address, connectedAt, connection]
      properties:
        client: {type: string}
        user: {type: [string, "null"]}
        tenant: {type: [string, "null"]}
        broker: {type: string}
        address: {type: [string, "null"]}
        connectedAt: {type: [string, "null"]}
        connection: {type: string}
    Devices:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Device"}}
        next: {$ref: "#/components/schemas/NextPage"}
    Kicked:
      type: object
      required: [device, recorded]
      properties:
        device: {oneOf: [{$ref: "#/components/schemas/Device"}, {type: "null"}]}
        recorded: {type: boolean, description: "False if the credential is confined, and no device of its tenant is listed"}
    Ban:
      type: object
      required: [client, tenant, until, reason]
      properties:
        client: {type: string}
        tenant: {type: [string, "null"], description: Null if it holds whatever the user}
        until: {type: [string, "null"]}
        reason: {type: [string, "null"]}
    Bans:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Ban"}}
        next: {$ref: "#/components/schemas/NextPage"}
    NewBan:
      type: object
      required: [ttlMs]
      properties:
        ttlMs: {type: integer, format: int64, minimum: 1}
        reason: {type: string, maxLength: 256}
    DeviceEvent:
      type: object
      required: [reason, message, at, ageMs, broker, user, tenant, address]
      properties:
        reason: {type: string, description: "Such as wrong_password, limit, banned, displaced or keep_alive"}
        message: {type: string}
        at: {type: string}
        ageMs: {$ref: "#/components/schemas/Count"}
        broker: {type: string}
        user: {type: string}
        tenant: {type: [string, "null"]}
        address: {type: [string, "null"]}
    AskedBroker:
      type: object
      required: [name, state, since]
      properties:
        name: {type: string}
        state: {enum: [answered, silent, gone]}
        since: {type: [string, "null"], description: "When it started. It knows of nothing earlier"}
    DeviceReport:
      type: object
      required: [client, connected, bans, lastRefusal, lastDisconnection, brokers]
      properties:
        client: {type: string}
        connected: {oneOf: [{$ref: "#/components/schemas/Device"}, {type: "null"}]}
        bans: {type: array, items: {$ref: "#/components/schemas/Ban"}}
        lastRefusal: {oneOf: [{$ref: "#/components/schemas/DeviceEvent"}, {type: "null"}]}
        lastDisconnection: {oneOf: [{$ref: "#/components/schemas/DeviceEvent"}, {type: "null"}]}
        brokers: {type: array, items: {$ref: "#/components/schemas/AskedBroker"}}
