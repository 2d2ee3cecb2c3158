package protocol

import (
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol/codec"
)

// GatewayKind distinguishes the statements that a member signs for its gateway.
type GatewayKind uint8

// The vote key signs GatewayStorage, and the identity key the other kinds.
const (
	// GatewayStorage states that the member has synced its shard of the batch whose descriptor has the digest.
	GatewayStorage GatewayKind = iota + 1
	// GatewayRun authenticates the member's entries for one batch.
	GatewayRun
	// GatewayRecord authenticates the gateway's TLS key and address.
	GatewayRecord
	// GatewayOpen starts a generation of the member's lane, with the gateway's keys.
	GatewayOpen
)

var gatewayKindNames = []string{GatewayStorage: "storage", GatewayRun: "run", GatewayRecord: "record", GatewayOpen: "open"}

// IsValid reports whether kind is one of the four kinds.
func (kind GatewayKind) IsValid() bool { return kind >= GatewayStorage && kind <= GatewayOpen }

// String returns "storage", "run", "record" or "open", and "" for an invalid kind.
func (kind GatewayKind) String() string {
	if !kind.IsValid() {
		return ""
	}
	return gatewayKindNames[kind]
}

// MarshalText returns the result of String.
func (kind GatewayKind) MarshalText() ([]byte, error) { return []byte(kind.String()), nil }

// UnmarshalText accepts the name of a valid kind.
func (kind *GatewayKind) UnmarshalText(text []byte) error {
	if *kind = GatewayKind(slices.Index(gatewayKindNames, string(text))); !kind.IsValid() {
		return fmt.Errorf("%w: kind=%q, expected storage, run, record or open", ErrMalformed, text)
	}
	return nil
}

// BuildMessage returns the bytes that a member of network networkID signs, with its keys in the member set of batch.
func (kind GatewayKind) BuildMessage(networkID Hash, batch uint64, digest Hash) []byte {
	return Domain("laketon/gateway-"+kind.String()).BuildMessage(&networkID, (*counter)(&batch), &digest)
}

// GatewayStatement is what a gateway asks its node to sign.
type GatewayStatement struct {
	Kind   GatewayKind `json:"kind"`
	Batch  uint64      `json:"batch"`
	Digest Hash        `json:"digest"`
}

// Transcode implements [codec.Value].
func (statement *GatewayStatement) Transcode(c *codec.Codec) {
	if c.Uint8((*uint8)(&statement.Kind)); !statement.Kind.IsValid() {
		c.Fail("gatewayKind=%d, expected %d to %d", statement.Kind, GatewayStorage, GatewayOpen)
	}
	c.Uint64(&statement.Batch)
	statement.Digest.Transcode(c)
}

// BuildMessage is [GatewayKind.BuildMessage] with the fields of statement.
func (statement *GatewayStatement) BuildMessage(networkID Hash) []byte {
	return statement.Kind.BuildMessage(networkID, statement.Batch, statement.Digest)
}
