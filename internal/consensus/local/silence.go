package local

import "laketon.example/laketon/internal/restart"

// silenceMarginRoundCount is added to two renewal intervals, which are a single round each in a small set.
const silenceMarginRoundCount = 8

// Activity records when each peer last sent a message. A voting member sends every other a reservation renewal in each renewal
// interval, so one that misses two cannot propose either. The unit is a round that this member has entered, because no renewal
// is due during a stall, and none can be read during a pause. The zero value has no silent peer.
type Activity struct {
	enteredRoundCount uint64
	// activeAt holds enteredRoundCount at the latest message or new link of each peer.
	activeAt PeerMap[uint64]
}

// RecordRoundEntry follows the entry of a round. A jump over several rounds counts as one.
func (activity *Activity) RecordRoundEntry() { activity.enteredRoundCount++ }

// RecordActivity follows a message of peer, which may have been forwarded, or a new link to it.
func (activity *Activity) RecordActivity(peer *Peer) {
	*activity.activeAt.GetState(peer) = activity.enteredRoundCount
}

// ComputeSilenceLimit returns the number of rounds without a message after which one of memberCount members is silent.
func ComputeSilenceLimit(memberCount int) uint64 {
	return 2*restart.ComputeRenewalInterval(memberCount) + silenceMarginRoundCount
}

// IsSilent reports whether peer has sent nothing in more than [ComputeSilenceLimit] rounds.
func (m *Member) IsSilent(peer *Peer) bool {
	return peer != m.Self && m.Activity.enteredRoundCount-*m.Activity.activeAt.GetState(peer) > ComputeSilenceLimit(len(m.Members))
}
