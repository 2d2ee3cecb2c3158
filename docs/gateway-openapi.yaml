openapi: 3.0.3
info:
  title: Laketon gateway API
  version: "1"
  description: A firm's applications post entries and read all firms' final entries. gateway.md describes the semantics, errors and limits.
servers:
  - url: http://127.0.0.1:7003
security: [{token: []}]

paths:
  /v1/entries:
    post:
      operationId: postEntries
      summary: Queue entries atomically, and wait until they are final
      description: >-
        The body has at most 8 MiB. To pipeline, give each request a random `id`, and that of the previous unanswered one as `after`.
        After a 503 or a lost connection, repeat all unanswered requests in order, with the same keys, data and `first_attempt_batch`.
      parameters:
        - {name: Prefer, in: header, description: Answer 202 without waiting for finality., schema: {type: string, enum: [respond-async]}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EntriesRequest"}}}
      responses:
        "200":
          description: Every entry is final, at the given position.
          content: {application/json: {schema: {$ref: "#/components/schemas/EntriesResponse"}}}
        "202":
          description: "Only with `Prefer: respond-async`. The entries are queued. One that is not final can still be lost."
          content: {application/json: {schema: {$ref: "#/components/schemas/EntriesResponse"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getEntry
      summary: The state of one of this firm's entries
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Key"}}
      responses:
        "200":
          description: The state.
          content: {application/json: {schema: {$ref: "#/components/schemas/EntryState"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/queue:
    get:
      operationId: listQueue
      summary: This gateway's queued entries that are not final, in order
      parameters:
        - {name: offset, in: query, description: The number of entries to skip., schema: {$ref: "#/components/schemas/Number"}}
      responses:
        "200":
          description: At most 250 entries.
          content: {application/json: {schema: {$ref: "#/components/schemas/QueuePage"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/stream:
    get:
      operationId: readStream
      summary: All firms' final entries, in order
      parameters:
        - {name: from_batch, in: query, description: The default is the next batch., schema: {type: integer, format: int64, minimum: 1}}
        - {name: from_index, in: query, description: It needs from_batch., schema: {$ref: "#/components/schemas/Number"}}
      responses:
        "200":
          description: Lines without end. Each batch is its StreamEntry lines and then one StreamBatch line.
          content:
            application/x-ndjson:
              schema: {type: string}
              x-lines: {entry: StreamEntry, batch: StreamBatch}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batches/{batch}/entries/{index}/proof:
    get:
      operationId: getProof
      summary: The portable proof of a final entry
      parameters:
        - {name: batch, in: path, required: true, schema: {type: integer, format: int64, minimum: 1}}
        - {name: index, in: path, required: true, schema: {$ref: "#/components/schemas/Number"}}
        - {name: wait, in: query, description: "How long to wait until the proof exists, up to 60s.", schema: {type: string, example: 5s}}
      responses:
        "200":
          description: A document for laketon verify.
          content: {application/json: {schema: {$ref: "#/components/schemas/EntryProof"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      summary: The gateway's report about itself
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: getHealth
      summary: Whether the process serves requests
      security: []
      responses:
        "200": {description: It does.}

  /readyz:
    get:
      operationId: getReadiness
      summary: Whether the gateway accepts entries
      security: []
      responses:
        "200": {description: It does.}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      security: []
      responses:
        "200":
          description: The text format.
          content: {text/plain: {schema: {type: string}}}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The content of the gateway's token file.}

  responses:
    Problem:
      description: A refusal. Status 503 has Retry-After.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Number: {type: integer, format: int64, minimum: 0}
    Key: {type: string, pattern: "^[ -~]{1,64}$"}
    Data: {type: string, maxLength: 32768, pattern: "^([0-9a-fA-F]{2})*$"}

    Problem:
      type: object
      description: An RFC 9457 problem document.
      required: [type, title, status, detail]
      properties:
        type: {type: string, pattern: "^urn:laketon:problem:[a-z-]+$"}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}

    PostedEntry:
      type: object
      required: [key, data]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        data: {$ref: "#/components/schemas/Data"}

    EntriesRequest:
      type: object
      required: [entries]
      properties:
        entries: {type: array, minItems: 1, maxItems: 4096, items: {$ref: "#/components/schemas/PostedEntry"}}
        first_attempt_batch: {type: integer, format: int64, minimum: 0, description: "A batch before which none of the entries can be final, such as applied_batch + 1 of a ready gateway before they were first posted."}
        after: {type: string, pattern: "^[ -~]{0,64}$", description: "The entries are queued only once the request with this id is, or this key is pending or final. After 5 s without it, the answer is 503."}
        id: {type: string, pattern: "^[ -~]{0,64}$", description: "A random name for the next request's after, such as a UUID. Only a repetition of this request may have it again."}

    EntryState:
      type: object
      required: [key, status, batch, index, sequence]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        status: {type: string, enum: [pending, final, undecided, dropped]}
        batch: {type: integer, format: int64, nullable: true}
        index: {type: integer, format: int64, nullable: true}
        sequence: {type: integer, format: int64, nullable: true, description: The number of the firm's earlier entries in the stream.}

    EntriesResponse:
      type: object
      required: [entries]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/EntryState"}}

    QueuePage:
      type: object
      required: [status, total_count, entries]
      properties:
        status: {type: string, enum: [pending, undecided, dropped]}
        total_count: {$ref: "#/components/schemas/Number"}
        entries: {type: array, maxItems: 250, items: {$ref: "#/components/schemas/PostedEntry"}}

    StreamEntry:
      type: object
      required: [type, batch, index, member, sequence, key, data]
      properties:
        type: {type: string, enum: [entry]}
        batch: {$ref: "#/components/schemas/Number"}
        index: {$ref: "#/components/schemas/Number"}
        member: {$ref: "#/components/schemas/Number"}
        sequence: {$ref: "#/components/schemas/Number"}
        key: {$ref: "#/components/schemas/Key"}
        data: {$ref: "#/components/schemas/Data"}

    StreamBatch:
      type: object
      required: [type, batch, time, status, entry_count, stream_hash]
      properties:
        type: {type: string, enum: [batch]}
        batch: {$ref: "#/components/schemas/Number"}
        time: {type: string, format: date-time}
        status: {type: string, enum: [sealed, void, invalid]}
        entry_count: {$ref: "#/components/schemas/Number"}
        stream_hash: {type: string, pattern: "^[0-9a-f]{64}$"}

    EntryProof:
      type: object
      required: [type, batch, index, time, member, sequence, key, data, encoded]
      properties:
        type: {type: string, enum: [entry_proof]}
        batch: {$ref: "#/components/schemas/Number"}
        index: {$ref: "#/components/schemas/Number"}
        time: {type: string, format: date-time}
        member: {$ref: "#/components/schemas/Number"}
        sequence: {$ref: "#/components/schemas/Number"}
        key: {$ref: "#/components/schemas/Key"}
        data: {$ref: "#/components/schemas/Data"}
        encoded: {type: string, pattern: "^([0-9a-f]{2})+$"}

    Status:
      type: object
      required: [state, member, applied_batch, first_batch, key_floor_batch, pending_count, peer_count]
      properties:
        state: {type: string, enum: [catching-up, ready, superseded, leaving, left]}
        reason: {type: string, description: Why the state is catching-up. It is text for an operator.}
        member: {$ref: "#/components/schemas/Number"}
        applied_batch: {$ref: "#/components/schemas/Number"}
        first_batch: {$ref: "#/components/schemas/Number"}
        key_floor_batch: {$ref: "#/components/schemas/Number"}
        pending_count: {$ref: "#/components/schemas/Number"}
        peer_count: {$ref: "#/components/schemas/Number"}
