package handoverlog

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

type testMember struct {
	directory string
	secret    []byte
}

func createMember(t testing.TB) *testMember {
	directory := t.TempDir()
	return &testMember{directory: directory, secret: []byte(directory)}
}

func countValidated(t *testing.T, owner *testMember, genesis *document.Genesis) int {
	key := newValidationKey(owner.secret, genesis)
	handovers, err := ReadHandovers(owner.directory)
	require.NoError(t, err)
	if validated, isRecorded := key.findValidated(owner.directory, handovers); isRecorded {
		return len(validated)
	}
	return -1
}

func TestRestoredTrustStoreEqualsValidatedOne(t *testing.T) {
	owner := createMember(t)
	first := writeLog(t, owner.directory, 7, 0)
	genesis, network := apitest.BuildGenesis(first), first
	var certificates []*protocol.LeaderCertificate
	for index, edit := range []testnet.Edit{
		{Rotating: []protocol.MemberID{2}}, {Leaving: []protocol.MemberID{1}, JoinCount: 4}, {Leaving: []protocol.MemberID{0, 8}, Rotating: []protocol.MemberID{7}},
	} {
		log, trust, err := OpenWithGenesis(owner.directory, owner.secret, genesis)
		require.NoError(t, err)
		require.Equal(t, index, countValidated(t, owner, genesis))
		chain, next := network.HandOver(edit, nil)
		certificates, network = append(certificates, chain...), next
		_, err = trust.AddHandover(first.Trust.ListHandovers()[index])
		require.NoError(t, err)
		require.NoError(t, log.Sync())
		require.Equal(t, index+1, countValidated(t, owner, genesis))
	}
	_, trust, err := OpenWithGenesis(owner.directory, owner.secret, genesis)
	require.NoError(t, err)
	for number := range uint32(4) {
		expected, actual := *first.Trust.GetVerifier(number), *trust.GetVerifier(number)
		expected.Scheme, actual.Scheme = nil, nil
		require.Equal(t, expected.MemberSetHash, actual.MemberSet.ComputeHash())
		expected.MemberSet, actual.MemberSet = nil, nil
		require.Equal(t, expected, actual)
	}
	for _, certificate := range append(certificates, network.BuildChain(1, nil)...) {
		_, err := trust.VerifyCertificate(certificate)
		require.NoError(t, err)
	}
}

func TestValidationRecordHidesNoDamage(t *testing.T) {
	owner := createMember(t)
	genesis := apitest.BuildGenesis(writeLog(t, owner.directory, 4, 3))
	logPath, recordPath := filepath.Join(owner.directory, FileName), filepath.Join(owner.directory, ValidationFileName)
	countTrusted := func() int {
		_, trust, err := OpenWithGenesis(owner.directory, owner.secret, genesis)
		require.NoError(t, err)
		return len(trust.ListHandovers())
	}
	require.Equal(t, 3, countTrusted())
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	record, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	listDamagedForms := func(content []byte, offset int) [][]byte {
		damaged := slices.Clone(content)
		damaged[offset] ^= 0x80
		return [][]byte{content[:offset], damaged}
	}
	for offset := 0; offset < len(log); offset += 97 {
		for _, content := range listDamagedForms(log, offset) {
			require.NoError(t, os.WriteFile(logPath, content, 0o600))
			require.NoError(t, os.WriteFile(recordPath, record, 0o600))
			require.Equal(t, offset/(len(log)/3), countTrusted())
		}
	}
	require.NoError(t, os.WriteFile(logPath, log, 0o600))
	for offset := range record {
		for _, content := range listDamagedForms(record, offset) {
			require.NoError(t, os.WriteFile(recordPath, content, 0o600))
			require.Equal(t, -1, countValidated(t, owner, genesis))
		}
	}
	require.Equal(t, 3, countTrusted())
	require.Equal(t, 3, countValidated(t, owner, genesis))
}

func TestValidationRecordCoversOneGenesisAndOneKeyFile(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	for name, editMember := range map[string]func(*document.Member){
		"owner_signature": func(member *document.Member) { member.OwnerSignature[0] ^= 1 },
		"verify address":  func(member *document.Member) { member.AddressRecord.Address = "moved.invalid:7000" },
	} {
		valid := apitest.BuildGenesis(network)
		var members []*document.Member
		for _, member := range valid.Members {
			members = append(members, document.NewMember(member.MemberRecord, member.AddressRecord))
		}
		editMember(members[2])
		invalid := document.NewGenesis(testnet.StartTimeUnixMillis, valid.Parameters, members)

		owner := createMember(t)
		require.NoError(t, RecordValidatedGenesis(owner.directory, owner.secret, valid))
		require.Equal(t, 0, countValidated(t, owner, valid))
		_, _, err := OpenWithGenesis(owner.directory, owner.secret, invalid)
		require.ErrorContains(t, err, name)

		// A false record shows that a start with a record validates nothing, and that it needs its writer's secret.
		other := createMember(t)
		require.NoError(t, RecordValidatedGenesis(other.directory, other.secret, invalid))
		_, _, err = OpenWithGenesis(other.directory, other.secret, invalid)
		require.NoError(t, err)
		other.secret = owner.secret
		_, _, err = OpenWithGenesis(other.directory, other.secret, invalid)
		require.ErrorContains(t, err, name)
	}
}

// BenchmarkLoadIdentity measures what a start spends on the genesis file and the stored handovers.
func BenchmarkLoadIdentity(b *testing.B) {
	for _, size := range []struct {
		name                       string
		memberCount, handoverCount int
	}{{"members=1000", 1000, 0}, {"members=300", 300, 0}, {"members=300,handovers=100", 300, 100}} {
		b.Run(size.name, func(b *testing.B) {
			owner := createMember(b)
			content := document.EncodeIndented(apitest.BuildGenesis(writeLog(b, owner.directory, size.memberCount, size.handoverCount)))
			for _, state := range []string{"first", "recorded"} {
				b.Run(state, func(b *testing.B) {
					for b.Loop() {
						if state == "first" {
							require.NoError(b, os.RemoveAll(filepath.Join(owner.directory, ValidationFileName)))
						}
						genesis, err := document.ParseGenesis(content)
						require.NoError(b, err)
						_, _, err = OpenWithGenesis(owner.directory, owner.secret, genesis)
						require.NoError(b, err)
					}
				})
			}
		})
	}
}
