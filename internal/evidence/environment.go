package evidence

import (
	"time"

	"laketon.example/laketon/internal/protocol"
)

// environment holds what all parts of a machine share: its configuration, time, CPU budget and output.
type environment struct {
	config    Config
	now       time.Duration
	tickCount uint64
	scheduler scheduler
	// isSampleCurrent is cleared by each change of the links, offenders or accusations.
	isSampleCurrent bool
	statistics      Statistics
	output          Output
}

func (env *environment) isOffender(id protocol.MemberID) bool {
	return env.config.Offenders.ContainsMember(env.now, id)
}

func (env *environment) addOffender(id protocol.MemberID) {
	env.config.Offenders.AddMember(env.now, id)
	env.isSampleCurrent = false
}

func (env *environment) countChecks(count int) {
	env.scheduler.cost += time.Duration(count) * pairingCost
	env.statistics.CheckCount += count
}

func (env *environment) verifySignature(verifier *protocol.Verifier, signed *protocol.SignedStatement) bool {
	if signed.Type.IsVote() {
		env.countChecks(1)
	} else {
		env.scheduler.cost += ed25519Cost
	}
	return verifier.VerifyStatement(signed) == nil
}

// findSignersVerifier returns nil if the member set of signed is unknown, or its signers do not fit that set.
func (env *environment) findSignersVerifier(signed *protocol.SignedStatement) *protocol.Verifier {
	if verifier, err := env.config.Trust.FindVerifier(signed.MemberSetHash); err == nil && signed.Signers.GetSize() == verifier.GetMemberCount() {
		return verifier
	}
	return nil
}
