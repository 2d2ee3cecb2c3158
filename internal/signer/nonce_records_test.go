package signer

import (
	"archive/zip"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/signertest"
)

// machine holds a member's two copies of the log, then its nonce records, and its marker.
type machine struct {
	files      [3]*signertest.File
	marker     signertest.Marker
	identity   logIdentity
	ballotFile signertest.File
}

// loadReleasedMachine returns what a node of commit 24168be has left after a reboot, some votes and a stop.
func loadReleasedMachine(t *testing.T) *machine { return loadMachine(t, "testdata/log-of-24168be.zip") }

func loadMachine(t *testing.T, path string) *machine {
	stored, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, stored.Close()) }()
	readFile := func(name string) []byte {
		content, err := fs.ReadFile(stored, name)
		require.NoError(t, err)
		return content
	}
	m := &machine{files: [3]*signertest.File{signertest.NewFile(readFile("data/votes.log")), signertest.NewFile(readFile("votes.log")), {}}}
	if _, err := fs.Stat(stored, NonceFileName); err == nil {
		m.files[2] = signertest.NewFile(readFile(NonceFileName))
	}
	_, err = m.marker.WriteAt(readFile("marker"), 0)
	require.NoError(t, err)
	state, err := decodeSuperblock(m.files[0].GetContent())
	require.NoError(t, err)
	m.identity = state.identity
	return m
}

func (m *machine) openSigner(options Options) (*Signer, error) {
	options.OwnerKey = m.identity.ownerKey
	return Open(m.identity.networkID, hashKeys(1), [2]File{m.files[0], m.files[1]}, options)
}

func (m *machine) getStartOptions() Options {
	return Options{Marker: &m.marker, NonceFile: m.files[2], BallotFile: &m.ballotFile, IsSequential: true}
}

func (m *machine) startSigner(t *testing.T) *Signer {
	opened, err := m.openSigner(m.getStartOptions())
	require.NoError(t, err)
	return opened
}

// listVersions returns the version byte of each superblock.
func (m *machine) listVersions() (versions []byte) {
	for _, file := range m.files[:2] {
		for block := range slices.Chunk(file.GetContent()[:superblockCount*blockSize], blockSize) {
			versions = append(versions, block[frameHeaderSize+len(logMagic)])
		}
	}
	return versions
}

func TestFirstStartUpgradesReleasedLog(t *testing.T) {
	m := loadReleasedMachine(t)
	inspected, err := m.openSigner(Options{})
	require.NoError(t, err)
	require.Equal(t, []byte{1, 1, 1, 1}, m.listVersions())

	upgraded, expected := m.startSigner(t), inspected.TakeLoggedRequests()
	require.NotEmpty(t, expected)
	require.Equal(t, expected, upgraded.TakeLoggedRequests())
	require.Equal(t, []byte{3, 3, 3, 3}, m.listVersions())
	require.True(t, upgraded.MatchesMarker())
	require.Equal(t, upgraded.GetLogNonce(), m.startSigner(t).GetLogNonce())
	require.Equal(t, expected[len(expected)-1].Statement.MemberSetHash, m.startSigner(t).GetConfirmedSet())

	require.NoError(t, AcceptRisk([2]File{m.files[0], m.files[1]}, Options{Marker: &m.marker}))
	recoveredNonce := m.startSigner(t).GetLogNonce()
	require.NotEqual(t, upgraded.GetLogNonce(), recoveredNonce)
	m.marker = signertest.Marker{}
	require.NotEqual(t, recoveredNonce, m.startSigner(t).GetLogNonce())
}

// A node of commit a5c6ce3f has left the files, with log version 2. The start is interrupted at each of its writes.
func TestUpgradeOfVersion2KeepsVotesNonceAndRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for operationCount, isInterrupted := 0, true; isInterrupted; operationCount++ {
		m := loadMachine(t, "testdata/log-of-a5c6ce3f.zip")
		expectedMarker, expectedRecords := readMarker(&m.marker), m.files[2].GetContent()
		inspected, err := m.openSigner(Options{})
		require.NoError(t, err)
		require.Equal(t, []byte{2, 2, 2, 2}, m.listVersions())

		file := m.files[operationCount%2]
		file.FailAfter(operationCount / 2)
		_, err = m.openSigner(m.getStartOptions())
		isInterrupted = err != nil
		file.FailAfter(-1)
		file.LosePower(random)
		upgraded, expected := m.startSigner(t), inspected.TakeLoggedRequests()
		require.NotEmpty(t, expected)
		require.Equal(t, expected, upgraded.TakeLoggedRequests())
		require.Equal(t, []byte{3, 3, 3, 3}, m.listVersions())
		require.True(t, upgraded.AcceptsRecord(expectedMarker.logNonce))
		require.Equal(t, expected[0].Statement.MemberSetHash, upgraded.GetConfirmedSet())
		require.Equal(t, expectedRecords, m.files[2].GetContent())
	}
}

func TestInterruptedUpgradeIsHarmless(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, isPowerLoss := range []bool{false, true} {
		for fileIndex := range 3 {
			for operationCount, isInterrupted := 0, true; isInterrupted; operationCount++ {
				m := loadReleasedMachine(t)
				m.files[fileIndex].FailAfter(operationCount)
				_, err := m.openSigner(m.getStartOptions())
				isInterrupted = err != nil
				require.True(t, isInterrupted || operationCount >= 2)
				for _, file := range m.files {
					file.FailAfter(-1)
					if isPowerLoss {
						file.LosePower(random)
					}
				}
				restarted := m.startSigner(t)
				require.True(t, restarted.MatchesMarker())
				require.Equal(t, []byte{3, 3, 3, 3}, m.listVersions())
				for member := range protocol.MemberID(protocol.MaxMemberCount) {
					require.Equal(t, RecordEmpty, restarted.GetNonceRecords().GetRecord(member))
				}
			}
		}
	}
}

// Expected failure: only the ids below MaxMemberCount get an empty record (journal/bugs/joiner-lacks-matches-after-moves.md).
func TestKnownIssueHighMemberIDHasNoEmptyRecord(t *testing.T) {
	records := loadReleasedMachine(t).startSigner(t).GetNonceRecords()
	require.Equal(t, RecordEmpty, records.GetRecord(protocol.MaxMemberCount-1), "control")
	knownissue.RequireReproduced(t, records.GetRecord(protocol.MaxMemberCount) == RecordUnknown)
}

// Member 1 has a recorded nonce. No loss may make its record empty again, because that matches a stale marker.
func TestLostRecordIsUnknown(t *testing.T) {
	const logNonce = 7
	for name, test := range map[string]struct {
		damage   func(m *machine)
		expected uint64
	}{
		"deleted file": {func(m *machine) { m.files[2] = new(signertest.File) }, RecordUnknown},
		"flipped bits": {func(m *machine) { _, _ = m.files[2].WriteAt([]byte{byte(RecordEmpty)}, recordSize+slotTrailerSize+7) }, RecordUnknown},
		"shifted slots": {func(m *machine) {
			m.files[2] = signertest.NewFile(m.files[2].GetContent()[recordSize+slotTrailerSize:])
		}, RecordUnknown},
		"old key directory":        {func(m *machine) { copy(m.files[1:], loadReleasedMachine(t).files[1:]) }, RecordUnknown},
		"old data directory alone": {func(m *machine) { m.files = [3]*signertest.File{loadReleasedMachine(t).files[0], {}, {}} }, RecordUnknown},
		"old logs":                 {func(m *machine) { copy(m.files[:2], loadReleasedMachine(t).files[:2]) }, logNonce},
	} {
		m := loadReleasedMachine(t)
		records := m.startSigner(t).GetNonceRecords()
		records.SetRecord(1, logNonce)
		require.NoError(t, records.Sync())
		test.damage(m)
		require.Equal(t, test.expected, m.startSigner(t).GetNonceRecords().GetRecord(1), name)
	}
}

func FuzzNonceRecords(f *testing.F) {
	f.Add([]byte{}, uint16(1))
	f.Add(make([]byte, 100), uint16(3*protocol.MaxMemberCount))
	f.Fuzz(func(t *testing.T, content []byte, id uint16) {
		file, ballotFile, member, ballots := signertest.NewFile(content), signertest.NewFile(content), protocol.MemberID(id), LogMaximum{7, 2, 1}
		records, err := readNonceRecords(file, ballotFile, logIdentity{})
		require.NoError(t, err)
		records.SetRecord(member, 7)
		records.SetBallots(member, ballots)
		require.NoError(t, records.Sync())
		for identity, expected := range map[logIdentity]uint64{{}: 7, {networkID: testNetworkID}: RecordUnknown} {
			reopened, err := readNonceRecords(file, ballotFile, identity)
			require.NoError(t, err)
			require.Equal(t, expected, reopened.GetRecord(member))
			require.Equal(t, expected != RecordUnknown, reopened.GetBallots(member) == ballots)
		}
	})
}

func TestUnallocatedBallotsFailOnlyTheirOwnSync(t *testing.T) {
	ballotFile := signertest.NewFile(nil)
	records, err := readNonceRecords(signertest.NewFile(nil), ballotFile, logIdentity{})
	require.NoError(t, err)
	ballotFile.FailAfter(0)
	records.SetRecord(1, 7)
	require.NoError(t, records.Sync())
	records.SetBallots(1, LogMaximum{7, 2, 1})
	require.Error(t, records.Sync())
	require.NoError(t, records.Sync())
	record, ballots, isSynced := records.GetSyncedRecord(1)
	require.True(t, record == 7 && ballots == LogMaximum{} && isSynced)

	ballotFile.FailAfter(-1)
	records.SetBallots(1, LogMaximum{7, 2, 1})
	require.NoError(t, records.Sync())
	ballotFile.FailAfter(0)
	records.SetBallots(2, LogMaximum{8, 1, 0})
	require.Error(t, records.Sync())
	require.Equal(t, LogMaximum{7, 2, 1}, records.GetBallots(1))
}
