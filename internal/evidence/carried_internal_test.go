package evidence

import (
	"encoding/binary"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// otherSignatureFields sign something that conflicts with nothing. Every other signature in a message must reach the machine.
var otherSignatureFields = []string{
	"protocol.Anchor.Signature", "protocol.Availability.Signature", "protocol.RoundReport.Signature",
	"protocol.Approval.Signature", "protocol.AddressRecord.Signature", "protocol.MemberRecord.OwnerSignature", "protocol.MemberRecord.Possession",
	"protocol.Rotation.OwnerSignature", "protocol.Rotation.IdentitySignature",
	"wire.AnchorEntry.Signature", "wire.Complaint.Share", "wire.ComplaintCertificate.Signature", "wire.NonceAnnouncement.Signature", "wire.ProbeReply.Signature", "wire.ReadinessSignature.Signature",
}

// signatureMarker fills a message, and starts each signature with its index in fields.
type signatureMarker struct{ fields []string }

func (marker *signatureMarker) fillValue(value reflect.Value, field string) {
	switch signatureTypes := []reflect.Type{reflect.TypeFor[protocol.Signature](), reflect.TypeFor[protocol.VoteSignature](), reflect.TypeFor[protocol.VoteShare]()}; {
	case slices.Contains(signatureTypes, value.Type()):
		binary.BigEndian.PutUint16(value.Bytes(), uint16(len(marker.fields)))
		marker.fields = append(marker.fields, field)
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		marker.fillValue(value.Elem(), field)
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		marker.fillValue(value.Index(0), field)
		marker.fillValue(value.Index(1), field)
	case value.Kind() == reflect.Struct:
		for member, memberValue := range value.Fields() {
			if member.IsExported() {
				marker.fillValue(memberValue, value.Type().String()+"."+member.Name)
			}
		}
	}
}

func listCarriedMarkers(body wire.Body) (markers []uint16) {
	for _, carried := range ListCarried(body) {
		signatures := [][]byte{carried.seal.Signature[:]}
		if received := carried.received; received != nil && received.Certificate != nil {
			signatures = [][]byte{received.Certificate.Signature[:], received.Certificate.VoteSignature[:]}
		} else if received != nil {
			signatures = [][]byte{received.Signature[:]}
		}
		for _, signature := range signatures {
			markers = append(markers, binary.BigEndian.Uint16(signature))
		}
	}
	return markers
}

func TestEveryStatementOfEveryMessageTypeIsListed(t *testing.T) {
	omitted := make(map[string][]string)
	for kind := range math.MaxUint8 {
		var message wire.Message
		if _ = codec.Decode(append([]byte{byte(kind)}, make([]byte, 32)...), &message); message.Body == nil {
			require.Greater(t, kind, 50, "the message types end too early")
			break
		}
		marker := signatureMarker{fields: []string{"none"}}
		marker.fillValue(reflect.ValueOf(message.Body).Elem(), "")
		listed := listCarriedMarkers(message.Body)
		for index, field := range marker.fields[1:] {
			if !slices.Contains(listed, uint16(index+1)) {
				omitted[field] = append(omitted[field], reflect.TypeOf(message.Body).String())
			}
		}
	}
	require.ElementsMatch(t, otherSignatureFields, slices.Collect(maps.Keys(omitted)), "omitted=%v", omitted)
}
