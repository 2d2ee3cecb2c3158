package document

import (
	"bytes"
	"fmt"
)

// MaxHandoverPageSize admits a page of [NewHandovers] that is nearly full before a handover which replaces protocol.MaxMemberCount members.
const MaxHandoverPageSize = 7 << 20

// CheckHandoverPageSize refuses data if it has more JSON objects than a page of [NewHandovers].
// It is cheap, whereas parsing takes about a kilobyte of memory for each "{}".
func CheckHandoverPageSize(data []byte) error {
	const maxObjectCount = 1 + 2*maxPageHandoverCount
	if count := bytes.Count(data, []byte("{")); count > maxObjectCount {
		return fmt.Errorf("%w: objectCount=%d, expected at most %d in a page of handovers", ErrInvalidDocument, count, maxObjectCount)
	}
	return nil
}

// IsFullAfter reports whether the handovers of page to member sets after afterNumber reach a limit of [NewHandovers].
func (page *Handovers) IsFullAfter(afterNumber uint32) bool {
	count, byteCount := 0, 0
	for index := range page.Handovers {
		if entry := &page.Handovers[index]; entry.MemberSetNumber > afterNumber {
			count, byteCount, afterNumber = count+1, byteCount+entry.computePageByteCount(), entry.MemberSetNumber
		}
	}
	return count >= maxPageHandoverCount || byteCount > maxPageByteCount
}

func (handover *Handover) computePageByteCount() int {
	return len(handover.Encoded) + 32*(len(handover.Left)+len(handover.Reinstated))
}
