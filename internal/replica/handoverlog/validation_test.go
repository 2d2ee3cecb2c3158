package handoverlog

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

func createMember(t testing.TB) (configuration *config.Config, configFile string) {
	directory := t.TempDir()
	_, err := config.CreateMemberDirectory(directory, config.MemberOptions{Name: "firm", AdvertisedAddress: "127.0.0.1:7000"})
	require.NoError(t, err)
	configFile = filepath.Join(directory, config.ConfigFileName)
	configuration, err = config.Load(configFile)
	require.NoError(t, err)
	return configuration, configFile
}

// countValidated returns the number of handovers that the member's validation record covers, or -1 without a valid record.
func countValidated(t *testing.T, configuration *config.Config, genesis *document.Genesis) int {
	key, err := loadValidationKey(configuration.KeyFile, computeGenesisDigest(genesis))
	require.NoError(t, err)
	handovers, err := ReadHandovers(configuration.DataDirectory)
	require.NoError(t, err)
	if validated, isRecorded := key.findValidated(configuration.DataDirectory, handovers); isRecorded {
		return len(validated)
	}
	return -1
}

func TestRestoredTrustStoreEqualsValidatedOne(t *testing.T) {
	configuration, _ := createMember(t)
	first := writeLog(t, configuration.DataDirectory, 7, 0)
	genesis, network := apitest.BuildGenesis(first), first
	var certificates []*protocol.LeaderCertificate
	for index, edit := range []testnet.Edit{
		{Rotating: []protocol.MemberID{2}}, {Leaving: []protocol.MemberID{1}, JoinCount: 4}, {Leaving: []protocol.MemberID{0, 8}, Rotating: []protocol.MemberID{7}},
	} {
		log, trust, err := OpenWithGenesis(configuration, genesis)
		require.NoError(t, err)
		require.Equal(t, index, countValidated(t, configuration, genesis))
		chain, next := network.HandOver(edit, nil)
		certificates, network = append(certificates, chain...), next
		_, err = trust.AddHandover(first.Trust.ListHandovers()[index])
		require.NoError(t, err)
		require.NoError(t, log.Sync())
		require.Equal(t, index+1, countValidated(t, configuration, genesis))
	}
	_, trust, err := OpenWithGenesis(configuration, genesis)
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
	configuration, _ := createMember(t)
	genesis := apitest.BuildGenesis(writeLog(t, configuration.DataDirectory, 4, 3))
	logPath, recordPath := filepath.Join(configuration.DataDirectory, FileName), filepath.Join(configuration.DataDirectory, ValidationFileName)
	countTrusted := func() int {
		_, trust, err := OpenWithGenesis(configuration, genesis)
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
			require.Equal(t, -1, countValidated(t, configuration, genesis))
		}
	}
	require.Equal(t, 3, countTrusted())
	require.Equal(t, 3, countValidated(t, configuration, genesis))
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

		configuration, configFile := createMember(t)
		require.NoError(t, RecordValidatedGenesis(valid, []string{configFile}))
		require.Equal(t, 0, countValidated(t, configuration, valid))
		_, _, err := OpenWithGenesis(configuration, invalid)
		require.ErrorContains(t, err, name)

		// A false record shows that a start with a record validates nothing, and that it needs its writer's key file.
		other, otherConfigFile := createMember(t)
		require.NoError(t, RecordValidatedGenesis(invalid, []string{otherConfigFile}))
		_, _, err = OpenWithGenesis(other, invalid)
		require.NoError(t, err)
		other.KeyFile = configuration.KeyFile
		_, _, err = OpenWithGenesis(other, invalid)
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
			configuration, _ := createMember(b)
			content := document.EncodeIndented(apitest.BuildGenesis(writeLog(b, configuration.DataDirectory, size.memberCount, size.handoverCount)))
			for _, state := range []string{"first", "recorded"} {
				b.Run(state, func(b *testing.B) {
					for b.Loop() {
						if state == "first" {
							require.NoError(b, os.RemoveAll(filepath.Join(configuration.DataDirectory, ValidationFileName)))
						}
						genesis, err := document.ParseGenesis(content)
						require.NoError(b, err)
						_, _, err = OpenWithGenesis(configuration, genesis)
						require.NoError(b, err)
					}
				})
			}
		})
	}
}
