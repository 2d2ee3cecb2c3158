package evidence

import (
	"slices"

	"laketon.example/laketon/protocol"
)

// member holds what the machine knows of one member, as a signer and as a peer.
type member struct {
	id protocol.MemberID
	// position is the index in [memberTable.ordered].
	position int
	// isOffender is set once the member has sent an invalid signature or a
	// malformed frame, which no honest member does. Its frames are then ignored,
	// and its own statements are checked last.
	isOffender bool
	// records holds the member's statements of ClassTimely and ClassUntimely.
	records [ClassShared]recordQueue
	// untimelyDebt counts admitted statements of ClassUntimely, less those that the turns up to debtTurn have allowed.
	untimelyDebt, debtTurn uint64
	// suspicions holds the subjects in which the member seems to have signed a conflict.
	suspicions []subject
	// deferred holds an offender's unverified statements that a peer has requested.
	deferred []*record

	link
	exchange
}

type memberTable struct {
	byID map[protocol.MemberID]*member
	// ordered makes iteration deterministic.
	ordered []*member
	// AdvanceState reads only the members in these lists. Any input that could give a member
	// work adds it, and only a check that it has none removes it: [member.hasJob] for busy,
	// its parked claims for parking, and [Machine.updateReasons] for visitable.
	busy, parking, visitable worklist
	// Each cursor is the position in ordered at which the search for one kind of job resumes.
	receivedCursor, suspectCursor, answerCursor, offenderCursor, unreadCursor int
	visitCursors                                                              [reasonCount]int
}

func (table *memberTable) getMember(id protocol.MemberID) *member {
	entry := table.byID[id]
	if entry == nil {
		entry = &member{id: id, position: len(table.ordered)}
		table.byID[id], table.ordered = entry, append(table.ordered, entry)
	}
	return entry
}

func (table *memberTable) getSigner(verifier *protocol.Verifier, index int) *member {
	return table.getMember(verifier.MemberSet.Members[index].ID)
}

// hasJob reports whether the member has input that waits for a signature check, an archive read or a request.
func (entry *member) hasJob() bool {
	return entry.receivedFork != nil || entry.answer != nil || entry.needsRequest() ||
		len(entry.receivedProofs)+len(entry.receivedStatements)+len(entry.unread)+len(entry.suspicions)+len(entry.deferred) > 0
}

func (m *Machine) markOffender(offender *member) {
	offender.isOffender, offender.exchange, m.isSampleCurrent = true, exchange{}, false
}

// IsOffender reports whether HandleFrame ignores the frames of id.
func (m *Machine) IsOffender(id protocol.MemberID) bool { return m.members.getMember(id).isOffender }

// selectUnaccused returns the signers, members of verifier's set, that a new proof in that set would convict.
func (m *Machine) selectUnaccused(verifier *protocol.Verifier, signers protocol.Bitmap) protocol.Bitmap {
	selected := signers.Clone()
	for index := range signers.IterateIndexes() {
		if !m.canAccuse(verifier, verifier.MemberSet.Members[index].ID) {
			selected.Remove(index)
		}
	}
	return selected
}

// findFirst returns the lowest index in bitmap, or -1.
func findFirst(bitmap protocol.Bitmap) int {
	for index := range bitmap.IterateIndexes() {
		return index
	}
	return -1
}

func addAll(destination, source protocol.Bitmap) {
	for index := range source.IterateIndexes() {
		destination.Add(index)
	}
}

// appendBounded appends value unless values holds it or has maxLength elements.
func appendBounded[T comparable](values []T, value T, maxLength int) []T {
	if len(values) >= maxLength || slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}
