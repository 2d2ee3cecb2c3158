package sim

import (
	"testing"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// signAgain replaces the signature in body with m's signature of its content.
func (m *member) signAgain(body wire.Body) {
	verifier := m.simulation.verifier
	switch body := body.(type) {
	case *wire.Anchor:
		body.Signature = m.keys.SignIdentity(body.BuildMessage(verifier.NetworkID, verifier.MemberSetHash))
	case *wire.Proposal:
		body.Statement.HeaderHash = body.Header.ComputeHash()
		body.Signature = m.keys.SignIdentity(body.Statement.BuildMessage(verifier.NetworkID))
	case *wire.Vote:
		body.Share = m.keys.SignVote(body.Statement.BuildMessage(verifier.NetworkID))
	case *wire.Seal:
		body.Claim.Signature = m.keys.SignIdentity(body.BuildSigned(verifier, 0).BuildMessage(verifier.NetworkID))
	}
}

// FuzzEngineMessages lets the first coordinator send, in place of each message of one kind, a copy
// whose bytes from offset on are changed by mask, with a valid signature. All promises must hold.
func FuzzEngineMessages(f *testing.F) {
	const progressOffset, bodyOffset = 12, 21
	for kind := range uint8(17) {
		f.Add(uint8(0), kind, uint16(bodyOffset), []byte{0x80}, uint8(0b0011))
		f.Add(kind, kind, uint16(progressOffset), []byte{1}, uint8(0b1111))
	}
	f.Fuzz(func(t *testing.T, seed, kind uint8, offset uint16, mask []byte, receiverBits uint8) {
		scenario := NewHealthyScenario(uint64(seed), 4)
		scenario.LiarCount, scenario.LyingCoordinatorCount, scenario.Behaviours = 1, new(1), []string{"consistent_votes"}
		scenario.Parameters.EpochLength, scenario.FaultDuration, scenario.AreProofsShared = protocol.MinEpochLength, 6*time.Second, seed%2 == 1
		scenario.Network.LossRate = float64(seed%4/2) * 0.05
		s := New(scenario)
		liar := s.listMembers(func(m *member) bool { return m.isLiar })[0]
		isResending := false
		s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
			if from != liar.id || isResending || receiverBits>>to&1 == 0 {
				return false
			}
			frame := codec.Encode(message)
			if frame[0] != kind {
				return false
			}
			for index, bits := range mask {
				frame[(int(offset)+index)%len(frame)] ^= bits
			}
			if changed, err := wire.Decode(frame); err == nil {
				liar.signAgain(changed.Body)
				isResending = true
				liar.processes[0].transmitFrame([]protocol.MemberID{to}, codec.Encode(changed), wire.DeliveryStream)
				isResending = false
			}
			return true
		}})
		s.schedule(4*time.Second, func() {
			restarted := s.members[(int(liar.id)+1)%len(s.members)]
			restarted.killProcesses(true)
			restarted.ensureProcess()
		})
		if _, err := s.Run(); err != nil {
			t.Fatal(err)
		}
	})
}
