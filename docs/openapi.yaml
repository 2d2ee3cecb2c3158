openapi: 3.0.3
info:
  title: Laketon node API
  version: "1"
  description: |
    A node is not trusted. A client verifies each document's `encoded` bytes against the genesis;
    the other fields are derived from them. Every GET route also answers HEAD.
    http-api.md describes the semantics, errors and limits.
servers:
  - url: http://127.0.0.1:7001
security: []

paths:
  /v1/status:
    get:
      operationId: getStatus
      summary: The node's unsigned report about itself
      responses:
        "200":
          description: The status.
          headers: {Laketon-Current: {$ref: "#/components/headers/Current"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batches:
    get:
      operationId: getBatchAt
      summary: The last batch with a certified time at or before an instant
      parameters:
        - {name: at, in: query, required: true, schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MaxAge"
      responses:
        "200": {$ref: "#/components/responses/Certificate"}
        "404": {$ref: "#/components/responses/BatchNotFound"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batches/latest:
    get:
      operationId: getLatestBatch
      summary: The node's latest certificate; 503 while the node is stale
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MaxAge"
      responses:
        "200": {$ref: "#/components/responses/Certificate"}
        "404": {$ref: "#/components/responses/BatchNotFound"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batches/{batch}:
    get:
      operationId: getBatch
      summary: The certificate of a batch
      parameters:
        - $ref: "#/components/parameters/Batch"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MaxAge"
      responses:
        "200": {$ref: "#/components/responses/Certificate"}
        "404": {$ref: "#/components/responses/BatchNotFound"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/batches/{batch}/seal:
    parameters:
      - $ref: "#/components/parameters/Batch"
    get:
      operationId: getSeal
      summary: A batch's digest, or void
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MaxAge"
      responses:
        "200": {$ref: "#/components/responses/Seal"}
        "404": {$ref: "#/components/responses/BatchNotFound"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: sealBatch
      summary: Seal a batch that this member leads
      description: The same digest again gives the same seal. Another digest gets 409, and a void batch 410.
      security: [{token: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [digest]
              properties:
                digest: {$ref: "#/components/schemas/Hash"}
                availability:
                  allOf: [{$ref: "#/components/schemas/Hex"}]
                  description: The gateway's availability certificate. Required if max_batch_mib is not 0, and refused otherwise.
      responses:
        "200": {$ref: "#/components/responses/Seal"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403":
          description: This member is not the batch's leader, or the token came from another machine without TLS.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/gateway/signatures:
    post:
      operationId: signForGateway
      summary: Sign a statement of the firm's gateway
      description: Only `laketon gateway` needs this. A second digest of one kind and batch gets 409, and a batch that is no longer open 410.
      security: [{token: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [kind, batch, digest]
              properties:
                kind: {type: string, enum: [storage, run, record, open]}
                batch: {$ref: "#/components/schemas/Number"}
                digest: {$ref: "#/components/schemas/Hash"}
      responses:
        "200":
          description: The vote key's 96 bytes for storage, and the identity key's 64 bytes otherwise.
          content:
            application/json:
              schema:
                type: object
                required: [signature]
                properties:
                  signature: {$ref: "#/components/schemas/Hex"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/rounds/{round}:
    get:
      operationId: getRound
      summary: The outcome of a round
      parameters:
        - {name: round, in: path, required: true, schema: {type: integer, format: int64, minimum: 1}}
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/MaxAge"
      responses:
        "200":
          description: The outcome. Only a final one proves anything.
          content: {application/json: {schema: {$ref: "#/components/schemas/Round"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events:
    get:
      operationId: watchEvents
      summary: Certificates in batch order, with leaderless rounds, seals and evidence
      parameters:
        - {name: from_batch, in: query, schema: {type: integer, format: int64, minimum: 1}}
        - {name: Last-Event-ID, in: header, description: The last batch received., schema: {type: integer, format: int64, minimum: 0}}
        - {name: Prefer, in: header, description: With omit-seals the stream has no seal events., schema: {type: string}}
      responses:
        "200":
          description: Server-sent events. x-events gives the schema of each event's data. The stream stays open in an outage.
          content:
            text/event-stream:
              schema: {type: string}
              x-events: {certificate: Certificate, leaderless: Round, seal: Seal, early_seal: Seal, evidence: Evidence, status: StreamStatus}
        default: {$ref: "#/components/responses/Problem"}

  /v1/time:
    get:
      operationId: getTime
      summary: A time that is certified after the request arrived
      parameters:
        - $ref: "#/components/parameters/StampWait"
        - {name: nonce, in: query, description: The node chooses one by default., schema: {$ref: "#/components/schemas/Hex"}}
      responses:
        "200":
          description: The nonce's receipt.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/stamps:
    post:
      operationId: stampDigests
      summary: Certify that SHA-256 digests exist
      parameters:
        - $ref: "#/components/parameters/StampWait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [digests]
              properties:
                digests: {type: array, minItems: 1, maxItems: 1024, items: {$ref: "#/components/schemas/Hash"}}
      responses:
        "200":
          description: One receipt per digest, in order.
          content:
            application/json:
              schema:
                type: object
                required: [type, receipts]
                properties:
                  type: {type: string, enum: [receipts]}
                  receipts: {type: array, items: {$ref: "#/components/schemas/Receipt"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/stamps/roots:
    post:
      operationId: stampRoot
      summary: Certify the root of an observer's stamp tree
      parameters:
        - $ref: "#/components/parameters/StampWait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [type, root]
              properties:
                type: {type: string, enum: [root_request]}
                root: {$ref: "#/components/schemas/Hash"}
      responses:
        "200":
          description: The canonical encodings of the paths from the root to a header, and of that header's certificate.
          content:
            application/json:
              schema:
                type: object
                required: [type, paths, certificate]
                properties:
                  type: {type: string, enum: [root_inclusion]}
                  paths: {$ref: "#/components/schemas/Hex"}
                  certificate: {$ref: "#/components/schemas/Hex"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/evidence:
    get:
      operationId: listEvidence
      summary: The members that the node holds a proof against
      parameters:
        - {name: proofs, in: query, description: Whether to include the proofs., schema: {type: boolean, default: true}}
        - $ref: "#/components/parameters/AllowStale"
        - {name: Prefer, in: header, description: "With provisional, proofs whose keys may have expired are included, and marked by Preference-Applied.", schema: {type: string}}
      responses:
        "200":
          description: The accused, in ascending order. A stale node answers 503 instead of an empty list.
          content: {application/json: {schema: {$ref: "#/components/schemas/EvidenceList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/evidence/{member}:
    get:
      operationId: getEvidence
      summary: One proof against a member
      parameters:
        - $ref: "#/components/parameters/AllowStale"
        - {name: Prefer, in: header, description: "With provisional, proofs whose keys may have expired are included, and marked by Preference-Applied.", schema: {type: string}}
        - {name: member, in: path, required: true, schema: {$ref: "#/components/schemas/MemberID"}}
      responses:
        "200":
          description: The proof, which may accuse further members.
          content: {application/json: {schema: {$ref: "#/components/schemas/Evidence"}}}
        "404":
          description: The node is current and holds no proof against the member, whom the latest header does not convict. One may still exist.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/export:
    get:
      operationId: exportBundle
      summary: A self-contained audit bundle, for a range of batches or for one instant
      parameters:
        - {name: from, in: query, description: The first batch., schema: {type: integer, format: int64, minimum: 1}}
        - {name: to, in: query, description: The last batch., schema: {type: integer, format: int64, minimum: 1}}
        - {name: at, in: query, description: An instant; it excludes from and to., schema: {type: string, format: date-time}}
        - {name: checkpoint_batch, in: query, description: The batch whose header hash the auditor pins., schema: {type: integer, format: int64, minimum: 1}}
      responses:
        "200":
          description: The bundle, which `laketon audit` reads. If the export fails later, the transfer is aborted.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "404": {$ref: "#/components/responses/BatchNotFound"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/frontier:
    get:
      operationId: getFrontier
      summary: A stored batch with the frontier of the history tree before it, from which a restored node continues
      parameters:
        - {name: batch, in: query, description: The highest batch to return. The default is the latest that the node stores., schema: {type: integer, format: int64, minimum: 1}}
      responses:
        "200":
          description: The history root in the certificate's header authenticates the frontier.
          content:
            application/json:
              schema:
                type: object
                required: [certificate, encoded_frontier]
                properties:
                  certificate: {$ref: "#/components/schemas/Certificate"}
                  encoded_frontier: {type: string, pattern: "^([0-9a-f]{2})+$"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/handovers:
    get:
      operationId: listHandovers
      summary: The proofs of each change of the member set
      parameters:
        - {name: after, in: query, description: The number of the last member set that the client trusts., schema: {type: integer, format: int64, minimum: 0, default: 0}}
      responses:
        "200":
          description: One page of consecutive handovers.
          content: {application/json: {schema: {$ref: "#/components/schemas/Handovers"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/members:
    get:
      operationId: getMembership
      summary: Pending changes and the members' addresses
      responses:
        "200": {$ref: "#/components/responses/Membership"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/members/changes:
    post:
      operationId: submitChange
      summary: Submit a change that a quorum of owners has approved
      security: [{token: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Change"}}}
      responses:
        "200": {$ref: "#/components/responses/Membership"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {$ref: "#/components/responses/InvalidChange"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/members/rotations:
    post:
      operationId: submitRotation
      summary: Submit a firm's new online keys
      security: [{token: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Rotation"}}}
      responses:
        "200": {$ref: "#/components/responses/Membership"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {$ref: "#/components/responses/InvalidChange"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/lottery:
    get:
      operationId: getLottery
      summary: Whether the member stands out of the leader lottery
      responses:
        "200": {$ref: "#/components/responses/Lottery"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setLottery
      summary: Stand out of the leader lottery, or take part again
      security: [{token: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Lottery"}}}
      responses:
        "200": {$ref: "#/components/responses/Lottery"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/genesis:
    get:
      operationId: getGenesis
      summary: The genesis file
      responses:
        "200":
          description: Compare network_id with a copy from another source before trusting it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Genesis"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/observations:
    get:
      operationId: getObservations
      summary: The node's own signed and stamped observations of the hours that start at or after from, and before to
      parameters:
        - {name: from, in: query, schema: {type: string}}
        - {name: to, in: query, schema: {type: string}}
      responses:
        "200":
          description: The records that service-report.md describes.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/traces:
    get:
      operationId: listLateBatches
      summary: The node's latest 32 late batches, newest first
      responses:
        "200":
          description: The unsigned list that monitoring.md describes.
          content: {application/json: {schema: {type: object, required: [late_batches]}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/traces/{batch}:
    get:
      operationId: getTrace
      summary: The node's trace of a late, recent or stalled batch
      parameters:
        - $ref: "#/components/parameters/Batch"
      responses:
        "200":
          description: The unsigned trace that monitoring.md describes.
          content: {application/json: {schema: {type: object, required: [batch, member, due_unix_ms, wait_ms, delivered, paused_ms, rounds, explanation]}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/overview:
    get:
      operationId: getOverview
      summary: The node's unsigned view of the members and of its recent waits
      responses:
        "200":
          description: The overview.
          content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}
        default: {$ref: "#/components/responses/Problem"}

  /:
    get:
      operationId: getStatusPage
      summary: The status page
      responses:
        "200":
          description: The page that status-page.md describes.
          content: {text/html: {}}
        default: {$ref: "#/components/responses/Problem"}

  /page/{file}:
    get:
      operationId: getStatusPageFile
      summary: A file that the status page loads
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The file. The names may change with any release.
          content: {text/*: {}, image/svg+xml: {}}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: checkHealth
      summary: Whether the process serves requests
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Problem"}

  /readyz:
    get:
      operationId: checkReadiness
      summary: Whether the node is voting; 503 otherwise
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200":
          description: The series that reference.md lists.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The content of the node's token file.}

  parameters:
    Batch: {name: batch, in: path, required: true, schema: {type: integer, format: int64, minimum: 1}}
    AllowStale: {name: allow_stale, in: query, description: Answer from what a stale node holds if it has caught up since its start., schema: {type: boolean, default: false}}
    MaxAge: {name: max_age, in: query, description: "The largest proved age of an answer about the present, such as 2s.", schema: {type: string}}
    StampWait: {name: wait, in: query, description: "How long to wait for a header, up to 60s. The default is 2.6s, or 5.2 periods if that is longer.", schema: {type: string}}
    Wait:
      name: wait
      in: query
      description: How long to hold the request until a final answer exists, up to 60s.
      schema: {type: string, example: 5s}

  responses:
    Lottery:
      description: The node's setting, which lasts across restarts.
      content: {application/json: {schema: {$ref: "#/components/schemas/Lottery"}}}
    Certificate:
      headers: {Laketon-Current: {$ref: "#/components/headers/Current"}, Laketon-Age-Ms: {$ref: "#/components/headers/Age"}}
      description: The leader certificate.
      content: {application/json: {schema: {$ref: "#/components/schemas/Certificate"}}}
    Seal:
      description: The seal. Settle only on a final one.
      content: {application/json: {schema: {$ref: "#/components/schemas/Seal"}}}
    Health:
      description: Yes.
      content:
        application/json:
          schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}
    Membership:
      description: The node's unsigned report.
      content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
    Unauthorized:
      description: The token is missing or wrong.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    InvalidChange:
      description: The request does not apply to the current member set.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    BatchNotFound:
      description: The batch is not certified, as far as the node knows. A batch that the node has pruned gets 410.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Problem:
      description: A refusal. Status 503 has Retry-After.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  headers:
    Current: {description: False while the node is stale. Every answer about the present has it., schema: {type: boolean}}
    Age: {description: The proved age in milliseconds. It answers max_age., schema: {type: integer, format: int64}}

  schemas:
    StreamStatus:
      type: object
      required: [current, batch]
      properties:
        current: {type: boolean}
        batch: {type: integer, format: int64, minimum: 0}
    Lottery:
      type: object
      required: [standing_out]
      additionalProperties: false
      properties:
        standing_out: {type: boolean}
        gateway_absent: {type: boolean, description: "In an answer only, and only while the member stands out because its gateway is silent."}
    Hex: {type: string, pattern: "^([0-9a-fA-F]{2})+$"}
    Hash: {type: string, pattern: "^[0-9a-fA-F]{64}$"}
    NullableHash: {type: string, nullable: true, pattern: "^[0-9a-fA-F]{64}$"}
    Number: {type: integer, format: int64, minimum: 0}
    MemberID: {type: integer, format: int64, minimum: 0, maximum: 4294967295, description: A member's permanent id.}
    MemberIDs: {type: array, items: {$ref: "#/components/schemas/MemberID"}}
    Time: {type: string, format: date-time}

    Problem:
      type: object
      description: An RFC 9457 problem document.
      required: [type, title, status, detail]
      properties:
        type: {type: string, pattern: "^urn:laketon:problem:[a-z-]+$"}
        title: {type: string, minLength: 1}
        status: {type: integer, minimum: 400, maximum: 599}
        detail: {type: string}

    Status:
      type: object
      required: [state, reason, member, round, batch, coordinator, peer_count, clock_offset_ms, network_id]
      properties:
        state: {type: string, enum: [voting, following, recovering, stalled, halted]}
        reason: {type: string, description: Why the node is not voting.}
        member: {$ref: "#/components/schemas/MemberID"}
        round: {$ref: "#/components/schemas/Number"}
        batch: {$ref: "#/components/schemas/Number"}
        coordinator: {$ref: "#/components/schemas/MemberID"}
        peer_count: {$ref: "#/components/schemas/Number"}
        clock_offset_ms: {type: integer, format: int64, description: How far the node's clock is ahead of its peers' median.}
        datagram_peer_count: {$ref: "#/components/schemas/Number"}
        datagram_blocked_peer_count: {$ref: "#/components/schemas/Number"}
        missing_batch_count: {$ref: "#/components/schemas/Number"}
        catching_up: {type: boolean, description: The node may lack later batches that it is about to fetch.}
        network_id: {$ref: "#/components/schemas/Hash"}

    Overview:
      type: object
      required: [now_unix_ms, parameters, quorum_size, isolated, members, waits]
      properties:
        now_unix_ms: {type: integer, format: int64, description: The node's clock.}
        isolated: {type: boolean, description: A quorum can form without this node and the members that it hears from.}
        parameters: {$ref: "#/components/schemas/Parameters"}
        quorum_size: {$ref: "#/components/schemas/Number"}
        members:
          type: array
          items:
            type: object
            required: [id, name, linked, can_vote, signed, accused, convicted]
            properties:
              id: {$ref: "#/components/schemas/MemberID"}
              name: {type: string}
              linked: {type: boolean, description: 'The member has a link to this node, or is this node.'}
              can_vote: {type: boolean, description: 'False if the member has no recent verified vote, is unlinked, does not answer or reports that it cannot vote.'}
              signed: {type: boolean, description: Its vote is in the node's latest certificate.}
              accused: {type: boolean, description: The node holds a proof against it.}
              convicted: {type: boolean, description: The latest header convicts it.}
        waits:
          type: array
          maxItems: 256
          items:
            type: object
            required: [batch, slot_start_unix_ms, wait_ms]
            properties:
              batch: {$ref: "#/components/schemas/Number"}
              slot_start_unix_ms: {type: integer, format: int64}
              wait_ms: {$ref: "#/components/schemas/Number"}

    Certificate:
      type: object
      required: [type, batch, round, leader, leader_name, time, time_unix_ms, slot_start_unix_ms, max_time_error_ms, header_hash, signer_count, encoded]
      properties:
        type: {type: string, enum: [certificate]}
        batch: {$ref: "#/components/schemas/Number"}
        round: {$ref: "#/components/schemas/Number"}
        leader: {$ref: "#/components/schemas/MemberID"}
        leader_name: {type: string}
        time: {$ref: "#/components/schemas/Time"}
        time_unix_ms: {$ref: "#/components/schemas/Number"}
        slot_start_unix_ms: {$ref: "#/components/schemas/Number"}
        max_time_error_ms: {$ref: "#/components/schemas/Number"}
        header_hash: {$ref: "#/components/schemas/Hash"}
        signer_count: {$ref: "#/components/schemas/Number"}
        encoded: {$ref: "#/components/schemas/Hex"}

    Round:
      type: object
      required: [type, round, status, final, leader, reason, certificate]
      properties:
        type: {type: string, enum: [round]}
        round: {$ref: "#/components/schemas/Number"}
        status: {type: string, enum: [certified, leaderless, pending]}
        final: {type: boolean}
        leader: {type: integer, format: int64, minimum: 0, nullable: true}
        reason: {type: string}
        certificate: {type: object, nullable: true, allOf: [{$ref: "#/components/schemas/Certificate"}]}

    Receipt:
      type: object
      description: It has either digest or nonce.
      required: [type, batch, time, time_unix_ms, max_time_error_ms, header_hash, encoded]
      properties:
        type: {type: string, enum: [receipt]}
        digest: {$ref: "#/components/schemas/Hash"}
        nonce: {$ref: "#/components/schemas/Hex"}
        batch: {$ref: "#/components/schemas/Number"}
        time: {$ref: "#/components/schemas/Time"}
        time_unix_ms: {$ref: "#/components/schemas/Number"}
        max_time_error_ms: {$ref: "#/components/schemas/Number"}
        header_hash: {$ref: "#/components/schemas/Hash"}
        encoded: {$ref: "#/components/schemas/Hex"}

    Seal:
      type: object
      required: [type, batch, status, final, digest, certificate_batch, encoded]
      properties:
        type: {type: string, enum: [seal]}
        batch: {$ref: "#/components/schemas/Number"}
        status: {type: string, enum: [open, sealed, void]}
        final: {type: boolean}
        digest: {$ref: "#/components/schemas/NullableHash"}
        certificate_batch: {$ref: "#/components/schemas/Number"}
        encoded: {$ref: "#/components/schemas/Hex"}

    Statement:
      type: object
      description: Fields that its type does not use are null.
      required: [type, round, header_hash, batch, digest, signer_count]
      properties:
        type: {type: string, enum: [prepare, commit, skip, proposal, seal, abstain]}
        round: {type: integer, format: int64, minimum: 0, nullable: true}
        header_hash: {$ref: "#/components/schemas/NullableHash"}
        batch: {type: integer, format: int64, minimum: 0, nullable: true}
        digest: {$ref: "#/components/schemas/NullableHash"}
        signer_count: {$ref: "#/components/schemas/Number"}

    Evidence:
      type: object
      required: [type, accused, accused_names, member_set_number, first, second, encoded]
      properties:
        type: {type: string, enum: [evidence]}
        accused: {$ref: "#/components/schemas/MemberIDs"}
        accused_names: {type: array, items: {type: string}}
        member_set_number: {$ref: "#/components/schemas/Number"}
        first: {$ref: "#/components/schemas/Statement"}
        second: {$ref: "#/components/schemas/Statement"}
        encoded: {$ref: "#/components/schemas/Hex"}

    EvidenceList:
      type: object
      required: [type, accused, proofs]
      properties:
        type: {type: string, enum: [evidence_list]}
        accused: {$ref: "#/components/schemas/MemberIDs"}
        proofs: {type: array, nullable: true, items: {$ref: "#/components/schemas/Evidence"}}

    Parameters:
      type: object
      description: Format version 1 has only the required keys, version 2 has all but max_round_lead_ms, and version 3 has all.
      required: [period_ms, max_time_error_ms, epoch_length, seal_lag]
      properties:
        period_ms: {$ref: "#/components/schemas/Number"}
        max_time_error_ms: {$ref: "#/components/schemas/Number"}
        epoch_length: {$ref: "#/components/schemas/Number"}
        seal_lag: {$ref: "#/components/schemas/Number"}
        version: {type: integer, enum: [2, 3]}
        max_round_trip_ms: {$ref: "#/components/schemas/Number"}
        round_lead_ms: {$ref: "#/components/schemas/Number"}
        max_batch_mib: {$ref: "#/components/schemas/Number"}
        max_round_lead_ms: {$ref: "#/components/schemas/Number"}

    AddressRecord:
      type: object
      required: [identity_key, sequence, address, signature]
      properties:
        identity_key: {$ref: "#/components/schemas/Hex"}
        sequence: {$ref: "#/components/schemas/Number"}
        address: {type: string}
        signature: {$ref: "#/components/schemas/Hex"}

    Genesis:
      type: object
      required: [type, version, network_id, start_time, parameters, members]
      properties:
        type: {type: string, enum: [genesis]}
        version: {type: integer, enum: [1, 2, 3]}
        network_id: {$ref: "#/components/schemas/Hash"}
        start_time: {$ref: "#/components/schemas/Time"}
        parameters: {$ref: "#/components/schemas/Parameters"}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}

    Member:
      type: object
      description: A record that its owner key has signed. It has id in a genesis, and address_record in a genesis or a change.
      required: [name, owner_key, key_sequence, identity_key, ticket_key, vote_key, possession, owner_signature]
      properties:
        id: {$ref: "#/components/schemas/MemberID"}
        name: {type: string}
        owner_key: {$ref: "#/components/schemas/Hex"}
        key_sequence: {$ref: "#/components/schemas/Number"}
        identity_key: {$ref: "#/components/schemas/Hex"}
        ticket_key: {$ref: "#/components/schemas/Hex"}
        vote_key: {$ref: "#/components/schemas/Hex"}
        possession: {$ref: "#/components/schemas/Hex"}
        owner_signature: {$ref: "#/components/schemas/Hex"}
        site: {type: string}
        address_record: {$ref: "#/components/schemas/AddressRecord"}

    SiteAssignment:
      type: object
      required: [member, site]
      properties:
        member: {$ref: "#/components/schemas/MemberID"}
        site: {type: string}

    Handover:
      type: object
      required: [type, member_set_number, member_set_hash, last_batch, time, member_count, parameters, joined, left, rotated, reinstated, encoded]
      properties:
        type: {type: string, enum: [handover]}
        member_set_number: {$ref: "#/components/schemas/Number"}
        member_set_hash: {$ref: "#/components/schemas/Hash"}
        last_batch: {$ref: "#/components/schemas/Number"}
        time: {$ref: "#/components/schemas/Time"}
        member_count: {$ref: "#/components/schemas/Number"}
        parameters: {$ref: "#/components/schemas/Parameters"}
        joined: {$ref: "#/components/schemas/MemberIDs"}
        left: {$ref: "#/components/schemas/MemberIDs"}
        rotated: {$ref: "#/components/schemas/MemberIDs"}
        reinstated: {$ref: "#/components/schemas/MemberIDs"}
        sites: {type: array, items: {$ref: "#/components/schemas/SiteAssignment"}}
        encoded: {$ref: "#/components/schemas/Hex"}

    Handovers:
      type: object
      required: [type, handovers, has_more]
      properties:
        type: {type: string, enum: [handovers]}
        handovers: {type: array, items: {$ref: "#/components/schemas/Handover"}}
        has_more: {type: boolean}

    MemberAddress:
      type: object
      required: [member, address]
      properties:
        member: {$ref: "#/components/schemas/MemberID"}
        address: {type: string}

    Membership:
      type: object
      required: [member_set_number, next_member_set_hash, pending_changes, pending_rotations, addresses]
      properties:
        member_set_number: {$ref: "#/components/schemas/Number"}
        next_member_set_hash: {$ref: "#/components/schemas/NullableHash"}
        leaving_members: {type: array, items: {type: integer, minimum: 0}, description: The members that the named set removes. Only a network with gateways reports them.}
        pending_changes: {type: array, items: {$ref: "#/components/schemas/Hash"}}
        pending_rotations: {$ref: "#/components/schemas/MemberIDs"}
        addresses: {type: array, items: {$ref: "#/components/schemas/MemberAddress"}}
        notices: {type: array, items: {$ref: "#/components/schemas/RequestNotice"}}

    RequestNotice:
      type: object
      description: Why a change, or a member's rotation to a key sequence, has not taken effect.
      required: [outcome, reason]
      properties:
        change: {$ref: "#/components/schemas/Hash"}
        member: {$ref: "#/components/schemas/MemberID"}
        key_sequence: {$ref: "#/components/schemas/Number"}
        outcome: {type: string, enum: [delayed, dropped]}
        reason: {type: string}

    Approval:
      type: object
      required: [owner_key, signature]
      properties:
        owner_key: {$ref: "#/components/schemas/Hex"}
        signature: {$ref: "#/components/schemas/Hex"}

    Change:
      type: object
      required: [type, version, fingerprint, network_id, change_counter, expiry, joining, leaving, reinstated, parameters, approvals]
      properties:
        type: {type: string, enum: [change]}
        version: {type: integer, enum: [1, 2, 3]}
        fingerprint: {$ref: "#/components/schemas/Hash"}
        network_id: {$ref: "#/components/schemas/Hash"}
        change_counter: {$ref: "#/components/schemas/Number"}
        expiry: {$ref: "#/components/schemas/Time"}
        joining: {type: array, items: {$ref: "#/components/schemas/Member"}}
        leaving: {$ref: "#/components/schemas/MemberIDs"}
        reinstated: {$ref: "#/components/schemas/MemberIDs"}
        sites: {type: array, items: {$ref: "#/components/schemas/SiteAssignment"}}
        parameters: {type: object, nullable: true, allOf: [{$ref: "#/components/schemas/Parameters"}]}
        approvals: {type: array, items: {$ref: "#/components/schemas/Approval"}}

    Rotation:
      type: object
      required: [type, version, network_id, member, record, owner_signature, identity_signature, ticket_proof]
      properties:
        type: {type: string, enum: [rotation]}
        version: {type: integer, enum: [1]}
        network_id: {$ref: "#/components/schemas/Hash"}
        member: {$ref: "#/components/schemas/MemberID"}
        record: {$ref: "#/components/schemas/Member"}
        owner_signature: {$ref: "#/components/schemas/Hex"}
        identity_signature: {$ref: "#/components/schemas/Hex"}
        ticket_proof: {$ref: "#/components/schemas/Hex"}
