package member

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
)

// resetFileName is in a member's directory. It holds the time at which a scenario last replaced both vote logs.
const resetFileName = "vote-log-reset"

// MarkVoteLogReset excuses the stopped member in memberDirectory for the statements that it has sent so far.
func MarkVoteLogReset(memberDirectory string) error {
	return atomicfile.WriteFile(filepath.Join(memberDirectory, resetFileName), []byte(time.Now().Format(time.RFC3339Nano)), 0o644)
}

func readIfPresent(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func (m *member) listSentStatements(historyDirectory string) (statements []history.Statement, err error) {
	var resetAt time.Time
	content, err := readIfPresent(filepath.Join(filepath.Dir(m.config.VoteLogFile), resetFileName))
	if content != nil {
		err = resetAt.UnmarshalText(content)
	}
	if err != nil {
		return nil, err
	}
	recorded, err := history.Load(historyDirectory)
	if err != nil {
		return nil, err
	}
	for _, record := range recorded.Records {
		if record.Sent != nil && record.At.GetTime().After(resetAt) {
			statements = append(statements, record.Sent.Statement)
		}
	}
	return statements, nil
}

// auditVoteLog records each statement that earlier processes sent and that the vote log does not account for.
// It reads the log through copies in memory, so that the node finds the files unrepaired.
func (m *member) auditVoteLog(paths [2]string, historyDirectory string) error {
	statements, err := m.listSentStatements(historyDirectory)
	if err != nil || len(statements) == 0 {
		return err
	}
	var copies [2]signer.File
	for index, path := range paths {
		content, err := readIfPresent(path)
		if err != nil {
			return err
		}
		copies[index] = signertest.NewFile(content)
	}
	log, err := signer.Open(m.networkID, nil, copies, signer.Options{OwnerKey: m.genesis.MemberSet.Members[m.id].OwnerKey})
	if err != nil {
		return err
	}
	// A history file holds only a prefix of each hash, so statements are compared in its form.
	isLogged := make(map[string]bool)
	for _, request := range log.TakeLoggedRequests() {
		text, _ := history.Statement(request.Statement).MarshalText()
		isLogged[string(text)] = true
	}
	position := signer.Position{SetNumber: m.genesis.MemberSet.Number}
	for _, statement := range statements {
		// A seal has no round. It takes that of the statement before it.
		if statement.Type != protocol.TypeSeal {
			position.Round = statement.Round
		}
		if text, _ := statement.MarshalText(); !isLogged[string(text)] && !log.Contains(position, protocol.Statement(statement)) {
			m.history.BufferRecord(history.Record{Missing: &history.MemberStatement{Member: m.id, Statement: statement}})
		}
	}
	m.history.WriteRecord(history.Record{LogCheck: &history.LogCheck{Member: m.id, StatementCount: len(statements)}})
	return nil
}
