package member

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"laketon.example/laketon/internal/adversary"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// followHandovers gives the adversary each member set that the liar's node has stored.
func (l *liar) followHandovers(trust *protocol.TrustStore) {
	for ; l.member.lifetime.Err() == nil; time.Sleep(200 * time.Millisecond) {
		// Each record is a four-byte length and a handover. The next read repeats a failed or partial one.
		content, _ := os.ReadFile(filepath.Join(l.member.config.DataDirectory, "handovers.log"))
		for index := 0; len(content) >= 4 && len(content) >= 4+int(binary.BigEndian.Uint32(content)); index++ {
			end, handover := 4+int(binary.BigEndian.Uint32(content)), new(protocol.Handover)
			if index == len(trust.ListHandovers()) && codec.Decode(content[4:end], handover) == nil {
				if verifier, err := trust.AddHandover(handover); err == nil {
					l.calls <- func(consensus.Instant) { l.adversary.AddMemberSet(verifier) }
					l.member.logger.Info("liar follows a handover", "member_set_number", verifier.MemberSet.Number)
				}
			}
			content = content[end:]
		}
	}
}

// splitHalf is a command on standard input. It is echoed to standard output once the half is sent.
type splitHalf struct {
	AttemptIndex int  `json:"attemptIndex"`
	HalfIndex    int  `json:"halfIndex"`
	Receiver     int  `json:"receiver"`
	Type         int  `json:"type"`
	IsRetired    bool `json:"isRetired"`
}

// sendSplitHalves sends each commanded half to its one receiver. The two halves of an attempt conflict, and those of different attempts do not.
func (l *liar) sendSplitHalves() {
	statements, isRetired, minSubject := make(map[int]protocol.Statement), make(map[int]bool), uint64(0)
	for commands := json.NewDecoder(os.Stdin); ; {
		var half splitHalf
		if commands.Decode(&half) != nil {
			return
		}
		l.calls <- func(consensus.Instant) {
			index := half.AttemptIndex
			if half.HalfIndex == 0 {
				statements[index], isRetired[index] = l.adversary.BuildSplitStatement(protocol.StatementType(half.Type), minSubject, half.IsRetired)
				minSubject = statements[index].Round + statements[index].Batch + 1
			}
			message := l.adversary.SignSplitHalf(statements[index], half.HalfIndex)
			l.Network.Send([]transport.PeerID{transport.PeerID(half.Receiver)}, selectLane(message), codec.Encode(message))
			half.IsRetired = isRetired[index]
			_ = json.NewEncoder(os.Stdout).Encode(half)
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
