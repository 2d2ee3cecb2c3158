package signer

import (
	"encoding/binary"
	"errors"
	"path/filepath"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// The names of the two files of [NonceRecords], beside the outer copy of the vote log.
const (
	NonceFileName  = "votes.nonces"
	BallotFileName = "votes.ballots"
)

// A record is a member's log nonce, or one of the values below MinLogNonce. Package restart has the rules.
const (
	// RecordUnknown matches no nonce. A missing or damaged record has this value.
	RecordUnknown uint64 = iota
	// RecordEmpty matches any nonce, because its member has never presented one.
	RecordEmpty
	// RecordJoined is what a joiner of an earlier release stored in place of RecordEmpty.
	RecordJoined
	MinLogNonce
)

// The sizes of the values in the two files.
const (
	recordSize  = 8
	ballotsSize = 24
)

// NonceRecords holds a member's records of the other members' log nonces, and the ballots that it has accepted from them.
// It is safe for concurrent use, and only GetSyncedRecord never waits for the disk. The caller bounds each member id, on which the size of the files depends.
type NonceRecords struct{ nonces, ballots *slotFile }

func getSiblingPath(logPath, name string) string { return filepath.Join(filepath.Dir(logPath), name) }

// OpenRecordFiles sets NonceFile and BallotFile to the files beside logPath, the outer copy of the vote log. It creates missing ones.
func (options *Options) OpenRecordFiles(logPath string) (closeFiles func() error, err error) {
	nonceFile, err := openSlotFile(getSiblingPath(logPath, NonceFileName))
	if err != nil {
		return nil, err
	}
	ballotFile, err := openSlotFile(getSiblingPath(logPath, BallotFileName))
	if err != nil {
		return nil, errors.Join(err, nonceFile.Close())
	}
	options.NonceFile, options.BallotFile = nonceFile, ballotFile
	return func() error { return errors.Join(nonceFile.Close(), ballotFile.Close()) }, nil
}

func readNonceRecords(nonceFile, ballotFile File, identity logIdentity) (records *NonceRecords, err error) {
	records = new(NonceRecords)
	if records.nonces, err = readSlotFile(nonceFile, NonceFileName, recordSize, identity); err != nil {
		return nil, err
	}
	if records.ballots, err = readSlotFile(ballotFile, BallotFileName, ballotsSize, identity); err != nil {
		return nil, err
	}
	return records, nil
}

func decodeBallots(value []byte) (ballots LogMaximum) {
	_ = codec.Decode(value, &ballots) // Every value of ballotsSize is valid.
	return ballots
}

// GetRecord returns the record of member, which may not be durable.
func (records *NonceRecords) GetRecord(member protocol.MemberID) uint64 {
	value, _ := records.nonces.getValue(member)
	return binary.BigEndian.Uint64(value)
}

// GetBallots returns the ballots of member, which may not be durable. Missing or damaged ones are zero.
func (records *NonceRecords) GetBallots(member protocol.MemberID) LogMaximum {
	value, _ := records.ballots.getValue(member)
	return decodeBallots(value)
}

// GetSyncedRecord returns the record and the ballots of member as of the latest successful Sync. isSynced is false before the first.
func (records *NonceRecords) GetSyncedRecord(member protocol.MemberID) (record uint64, ballots LogMaximum, isSynced bool) {
	recordValue, isRecordSynced := records.nonces.getSyncedValue(member)
	ballotsValue, areBallotsSynced := records.ballots.getSyncedValue(member)
	return binary.BigEndian.Uint64(recordValue), decodeBallots(ballotsValue), isRecordSynced && areBallotsSynced
}

// SetRecord changes the record of member in memory.
func (records *NonceRecords) SetRecord(member protocol.MemberID, record uint64) {
	records.nonces.setValue(member, binary.BigEndian.AppendUint64(nil, record))
}

// SetBallots changes the ballots of member in memory.
func (records *NonceRecords) SetBallots(member protocol.MemberID, ballots LogMaximum) {
	records.ballots.setValue(member, codec.Encode(&ballots))
}

// Sync makes all records and ballots durable.
func (records *NonceRecords) Sync() error {
	if err := records.nonces.syncSlots(); err != nil {
		return err
	}
	// An upgrade on a full disk cannot allocate the ballots. The member is then no witness, but still answers queries.
	if err := records.ballots.syncSlots(); err != nil && !records.ballots.discardUnallocated() {
		return err
	}
	return nil
}

// fillMissingRecords sets each record that the file lacks to RecordEmpty.
func (records *NonceRecords) fillMissingRecords() {
	for member := range protocol.MemberID(protocol.MaxMemberCount) {
		if _, isValid := records.nonces.getValue(member); !isValid {
			records.SetRecord(member, RecordEmpty)
		}
	}
}

// attachNonceRecords reads the records, and prepares the upgrade of a log of initialLogVersion, which completeRepair makes durable.
// No process has replied to a request with such a log, so its records start empty.
func (log *voteLog) attachNonceRecords(options Options) (err error) {
	if log.nonceRecords, err = readNonceRecords(options.NonceFile, options.BallotFile, log.state.identity); err != nil {
		return err
	}
	if log.state.version == initialLogVersion {
		log.nonceRecords.fillMissingRecords()
		log.isUpgrading = true
	}
	log.state.version = logVersion
	return nil
}
