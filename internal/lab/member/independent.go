package member

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"laketon.example/laketon/internal/adversary"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/handoverlog"
	"laketon.example/laketon/protocol"
)

// followHandovers gives the adversary each member set that the liar's node has stored.
func (l *liar) followHandovers(trust *protocol.TrustStore) {
	for ; l.member.lifetime.Err() == nil; time.Sleep(200 * time.Millisecond) {
		handovers, _ := handoverlog.Read(l.member.config.DataDirectory) // The next read repeats a failed one.
		for _, handover := range handovers[min(len(handovers), len(trust.ListHandovers())):] {
			if verifier, err := trust.AddHandover(handover); err == nil {
				l.calls <- func(consensus.Instant) { l.adversary.AddMemberSet(verifier) }
			}
		}
	}
}

// maxPrintedConflictCount limits the output after each change of the liar's conditions.
const maxPrintedConflictCount = 24

var (
	printedConditions    *conditions
	printedConflictCount int
)

// printConflicts writes the liar's conflicting statements and their honest receivers to standard output, as JSON lines.
func (l *liar) printConflicts(conflicts []adversary.SentStatement) {
	if printedConditions != l.applied {
		printedConditions, printedConflictCount = l.applied, 0
	}
	for _, conflict := range conflicts {
		receivers := slices.DeleteFunc(slices.Clone(conflict.To), l.member.isLiar)
		if len(receivers) > 0 && printedConflictCount < maxPrintedConflictCount && conflict.Type <= protocol.TypeSkip {
			printedConflictCount++
			_ = json.NewEncoder(os.Stdout).Encode(map[string]any{
				"type": int(conflict.Type), "round": conflict.Round, "hash": fmt.Sprintf("%x", conflict.HeaderHash[:4]), "receivers": receivers,
			})
		}
	}
}
