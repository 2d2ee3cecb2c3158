package cli

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"flag"
	"hash/crc32"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

var secondVerifierPath = flag.String("second-verifier", "", "absolute `path` of verifier/dist/cli/main.js, which must then give the same verdicts")

// verdictFixture is a directory with documents of two histories that the same keys signed. In the
// authentic one, member 3 is convicted in batch 2, batch 4 shortens the period from 2 s to 500 ms,
// and 40 slots and 3 rounds fail before batch 7. Files of the other start with "forged".
type verdictFixture struct {
	t         *testing.T
	directory string
	network   *testnet.Network
	chain     []*protocol.LeaderCertificate
}

func (fixture *verdictFixture) writeFile(name string, content []byte) {
	require.NoError(fixture.t, os.WriteFile(filepath.Join(fixture.directory, name), content, 0o600))
}

func (fixture *verdictFixture) writeDocuments(name string, documents ...any) {
	var content []byte
	for _, value := range documents {
		content = append(append(content, document.Encode(value)...), '\n')
	}
	fixture.writeFile(name, content)
}

func (fixture *verdictFixture) renderCertificate(certificate *protocol.LeaderCertificate) *document.Certificate {
	rendered, err := document.NewCertificate(fixture.network.Trust, certificate)
	require.NoError(fixture.t, err)
	return rendered
}

// writeBundle writes a bundle about firstBatch with the certificates up to lastBatch, and a history proof from there to the last of the chain.
func (fixture *verdictFixture) writeBundle(name string, firstBatch, lastBatch uint64, instantUnixMillis *int64, handover *protocol.Handover) {
	content, recordCount := []byte("laketon/bundle\x00\x01"), uint64(0)
	appendRecord := func(recordType byte, payload []byte) {
		frame := append(binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint64(nil, recordCount), recordType), uint32(len(payload))), payload...)
		content = binary.BigEndian.AppendUint32(append(content, frame...), crc32.Checksum(frame, crc32.MakeTable(crc32.Castagnoli)))
		recordCount++
	}
	appendRecord(1, codec.Encode(&audit.Manifest{NetworkID: fixture.network.Verifier.NetworkID, FirstBatch: firstBatch, LastBatch: firstBatch, InstantUnixMillis: instantUnixMillis}))
	appendRecord(2, codec.Encode(handover))
	var leafHashes []protocol.Hash
	for _, certificate := range fixture.chain[:len(fixture.chain)-1] {
		if batch := certificate.Header.Batch; firstBatch <= batch && batch <= lastBatch {
			appendRecord(3, codec.Encode(certificate))
		}
		headerHash := certificate.Header.ComputeHash()
		leafHashes = append(leafHashes, protocol.HashLeaf(headerHash[:]))
	}
	appendRecord(4, codec.Encode(new(protocol.NewTree(leafHashes).BuildPath(int(lastBatch-1)))))
	appendRecord(3, codec.Encode(fixture.chain[len(fixture.chain)-1]))
	appendRecord(6, nil)
	fixture.writeFile(name, content)
}

func createVerdictFixture(t *testing.T) *verdictFixture {
	parameters := protocol.Parameters{PeriodMillis: 2000, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}
	network, forger := testnet.New(4, 1, parameters), testnet.New(4, 1, parameters)
	digest := protocol.Hash(sha256.Sum256([]byte("contract")))
	leaf := protocol.NewDigestLeaf(digest)
	parameters.PeriodMillis = 500
	chain, next := network.HandOver(testnet.Edit{Parameters: &parameters}, func(header *protocol.Header) {
		if header.StampsRoot, header.SealDigest = leaf.ComputeHash(), &digest; header.Batch == 2 {
			header.Convicted.Add(3)
		}
	})
	chain = append(chain, next.BuildChain(8, func(header *protocol.Header) {
		if header.Batch == 7 {
			header.Round, header.TimeUnixMillis = header.Round+3, header.TimeUnixMillis+20_000
		}
	})...)
	forged := forger.BuildChain(9, func(header *protocol.Header) { header.StampsRoot = leaf.ComputeHash() })
	f := &verdictFixture{t: t, directory: t.TempDir(), network: network, chain: chain}
	buildReceipt := func(certificate *protocol.LeaderCertificate) *document.Receipt {
		return document.NewReceipt(f.renderCertificate(certificate), leaf, protocol.PathChain{{TreeSize: 1}})
	}
	buildOpenSeal := func(digest protocol.Hash, signerIndex int) *document.Seal {
		signed := network.SignStatement(chain[0].Header.BuildSealStatement(digest), signerIndex)
		return document.NewOpenSeal(f.renderCertificate(chain[0]), &protocol.SealClaim{Digest: digest, Signature: signed.Signature})
	}
	buildEvidence := func(index int) *document.Evidence {
		evidence, err := document.NewEvidence(network.Trust, samples.BuildEquivocation(network, index))
		require.NoError(t, err)
		return evidence
	}
	handover := network.Trust.ListHandovers()[0]
	alteredHandover := document.NewHandover(network.Trust, handover)
	alteredHandover.MemberCount++
	alteredPage := document.NewHandovers(network.Trust, 0)
	alteredPage.Handovers = append(alteredPage.Handovers, *alteredHandover)
	f.writeFile("contract", []byte("contract"))
	for name, value := range map[string]any{
		"genesis": apitest.BuildGenesis(network), "handovers": document.NewHandovers(network.Trust, 0), "handover": document.NewHandover(network.Trust, handover),
		"altered-handover": alteredHandover, "altered-page": alteredPage,
		"batch-1": f.renderCertificate(chain[0]), "batch-2": f.renderCertificate(chain[1]), "batch-3": f.renderCertificate(chain[2]),
		"batch-11": f.renderCertificate(chain[10]), "batch-12": f.renderCertificate(chain[11]), "forged-batch-9": f.renderCertificate(forged[8]),
		"receipt": buildReceipt(chain[1]), "forged-receipt": buildReceipt(forged[1]),
		"open-seal": buildOpenSeal(digest, 0), "second-seal": buildOpenSeal(protocol.Hash{2}, 0), "forged-seal": buildOpenSeal(protocol.Hash{2}, 1),
		"final-seal": document.NewFinalSeal(f.renderCertificate(chain[2])), "evidence": buildEvidence(3), "forged-evidence": buildEvidence(2),
		"empty-list":   document.EvidenceList{Type: document.TypeEvidenceList},
		"emptied-list": document.EvidenceList{Type: document.TypeEvidenceList, Proofs: []*document.Evidence{buildEvidence(3)}},
	} {
		f.writeDocuments(name, value)
	}
	f.writeDocuments("lines", document.NewHandovers(network.Trust, 0), buildReceipt(chain[1]), f.renderCertificate(chain[11]))
	f.writeDocuments("watched", document.NewOpenRound(8, document.RoundLeaderless, "timeout"), f.renderCertificate(chain[6]))
	f.writeDocuments("claims", document.NewOpenRound(7, document.RoundLeaderless, "timeout"), document.NewOpenRound(8, document.RoundLeaderless, "timeout"))
	f.writeDocuments("void-seal-and-receipt", document.NewHandovers(network.Trust, 0), document.NewFinalSeal(f.renderCertificate(chain[11])), buildReceipt(chain[1]))
	f.writeDocuments("mixed-lines", buildReceipt(chain[1]), buildReceipt(forged[1]))
	f.writeBundle("2.bundle", 2, 2, nil, handover)
	f.writeBundle("in-slot.bundle", 4, 4, new(chain[4].Header.TimeUnixMillis-2), handover)
	f.writeBundle("before-next.bundle", 4, 5, new(chain[4].Header.TimeUnixMillis-1), handover)
	f.writeBundle("old-period.bundle", 4, 5, new(chain[3].Header.TimeUnixMillis+1900), handover)
	f.writeBundle("no-child.bundle", 4, 4, new(chain[3].Header.TimeUnixMillis+1900), handover)
	f.writeBundle("outage.bundle", 6, 7, new(chain[5].Header.TimeUnixMillis+10_000), handover)
	// The retired keys sign the authentic update an epoch later.
	late := forged[7].Header
	late.NextMemberSetHash = next.Verifier.MemberSetHash
	f.writeBundle("late-handover.bundle", 4, 4, nil, &protocol.Handover{Certificate: *forger.CertifyHeader(&late, 0, 1, 2), Update: handover.Update})
	return f
}

// runProgram runs program with the genesis and arguments, in which CHECKPOINT stands for the last header's hash.
func (fixture *verdictFixture) runProgram(program []string, arguments string) (output string, exitStatus int) {
	arguments = strings.ReplaceAll(arguments, "CHECKPOINT", "--checkpoint "+fixture.chain[len(fixture.chain)-1].Header.ComputeHash().String())
	command := exec.Command(program[0], slices.Concat(program[1:], strings.Fields("--genesis genesis "+arguments))...)
	command.Dir = fixture.directory
	content, _ := command.CombinedOutput()
	return string(content), command.ProcessState.ExitCode()
}

func listVerifierPrograms() [][]string {
	programs := [][]string{{"laketon", "verify"}}
	if *secondVerifierPath != "" {
		programs = append(programs, []string{"node", *secondVerifierPath})
	}
	return programs
}

func TestVerifiersGiveExpectedVerdicts(t *testing.T) {
	fixture, programs := createVerdictFixture(t), listVerifierPrograms()
	for _, test := range []struct{ flags, documents, expectedValid, expectedOutput string }{
		{"--file contract", "final-seal", "final-seal", "at 2027-01-01T00:00:04.001Z"},
		{"--file contract", "open-seal", "", "not final"},
		{"", "open-seal", "", "not final"},
		{"", "empty-list emptied-list", "", "does not prove that no evidence exists"},
		{"", "handover batch-12", "handover batch-12", "period_ms from 2000 to 500"},
		{"--handovers handover", "batch-12", "batch-12", ""},
		{"--handovers batch-1", "batch-2", "", `expected "handovers"`},
		{"", "altered-handover batch-12", "", "member_count"},
		{"", "altered-page batch-12", "", "member_count"},
		{"--file contract", "lines", "lines", "lines, document 3: valid certificate"},
		{"--handovers handovers", "watched", "watched", "document 2: valid"},
		{"--handovers handovers", "claims", "", "final"},
		{"--file genesis", "lines", "", ""},
		{"--file contract --type seal --batch 1", "final-seal receipt lines", "final-seal", "expected seal"},
		{"--file contract --type seal --batch 2", "final-seal", "", "batch=1, expected 2"},
		{"--type entry_proof", "final-seal", "", "expected entry_proof"},
		{"--file contract", "void-seal-and-receipt", "", "expected seal"},
		{"", "void-seal-and-receipt", "void-seal-and-receipt", "void"},

		{"", "forged-receipt", "forged-receipt", ""},
		{"--handovers handovers", "batch-1 receipt batch-2 batch-3 batch-12", "batch-1 receipt batch-2 batch-3 batch-12", ""},
		{"--handovers handovers", "forged-receipt batch-2 batch-12", "batch-12", "cannot be in one history"},
		{"", "batch-3 forged-receipt", "", "cannot be in one history"},
		{"", "mixed-lines", "", "cannot be in one history"},
		{"", "forged-batch-9 handovers", "handovers", "term"},
		{"--bundle 2.bundle", "forged-receipt batch-12", "batch-12", "cannot be in one history"},

		{"CHECKPOINT --bundle 2.bundle", "forged-receipt receipt batch-1 batch-3", "receipt batch-1", "not linked to the checkpoint"},
		{"CHECKPOINT --handovers handovers", "batch-11 batch-12 receipt", "batch-11 batch-12", "not linked to the checkpoint"},
		{"CHECKPOINT --bundle 2.bundle", "evidence forged-evidence", "evidence", "convicts member 2"},
		{"--checkpoint " + protocol.Hash{}.String() + " --bundle 2.bundle", "receipt", "", "the history is forged"},

		{"CHECKPOINT --bundle in-slot.bundle", "batch-12", "batch-12", ""},
		{"CHECKPOINT --bundle old-period.bundle", "batch-12", "", "was not the latest batch"},
		{"CHECKPOINT --bundle no-child.bundle", "batch-12", "", "batch 5 is missing"},
		{"CHECKPOINT --bundle late-handover.bundle", "batch-12", "", "member set 0"},
	} {
		t.Run(test.flags+" "+test.documents, func(t *testing.T) {
			t.Parallel()
			for _, program := range programs {
				output, exitStatus := fixture.runProgram(program, test.flags+" "+test.documents)
				actualValid := slices.DeleteFunc(strings.Fields(test.documents), func(name string) bool {
					return !regexp.MustCompile(`(?m)^` + name + `(, document \d+)?: valid`).MatchString(output)
				})
				assert.Equal(t, test.expectedValid, strings.Join(actualValid, " "), output)
				assert.Equal(t, map[bool]int{true: exitSuccess, false: exitRefused}[test.expectedValid == test.documents], exitStatus, output)
				assert.Contains(t, output, test.expectedOutput)
			}
		})
	}
}

func TestAuditSaysWhetherSlotOfInstantHadBatch(t *testing.T) {
	fixture := createVerdictFixture(t)
	for name, expected := range map[string]string{
		"in-slot.bundle":     `(?m)atch 4.* was the latest at 2027-01-01T00:00:06.499Z\.?$`,
		"before-next.bundle": `but that slot belongs to batch 5`,
		"outage.bundle":      `had no batch and no leader: it lies between batch 6 at 2027-01-01T00:00:07.001Z and batch 7 at 2027-01-01T00:00:27.501Z.*ounds 7 to 9 are leaderless`,
	} {
		output, _ := fixture.runProgram([]string{"laketon", "audit"}, "CHECKPOINT "+name)
		assert.Regexp(t, expected, output)
		if *secondVerifierPath != "" {
			output, _ = fixture.runProgram([]string{"node", *secondVerifierPath}, "CHECKPOINT --bundle "+name)
			assert.Regexp(t, expected, output)
		}
	}
	output, _ := fixture.runProgram([]string{"laketon", "audit"}, "--json outage.bundle")
	assert.Regexp(t, `"slot_batch":null,"gap":\{"next_batch":7,.*"verified_signature_count":3,"leaderless_round_count":3,`, output)
	output, _ = fixture.runProgram([]string{"laketon", "audit"}, "--format csv outage.bundle")
	assert.Regexp(t, `\ninstant,,,2027-01-01T00:00:17.001Z,.*\nleaderless,7,7,`, output)
}

func TestProveTurnsConflictingDocumentsIntoEvidence(t *testing.T) {
	fixture := createVerdictFixture(t)
	for documents, expected := range map[string]string{
		"open-seal second-seal":  `member 0 \(".*"\) signed both a seal of batch 1`,
		"forged-receipt batch-2": `each of the 3 members .* signed both a commit vote`,
	} {
		proof, exitStatus := fixture.runProgram([]string{"laketon", "prove"}, "--json "+documents)
		require.Zero(t, exitStatus, proof)
		fixture.writeFile("proof", []byte(proof))
		output, _ := fixture.runProgram([]string{"laketon", "verify"}, "proof")
		assert.Regexp(t, "valid evidence: "+expected, output)
	}
	for documents, expected := range map[string]string{
		"open-seal open-seal": "do not conflict", "final-seal second-seal": "do not conflict", "receipt batch-2": "do not conflict",
		"open-seal forged-seal": "second document: verify seal of batch 1: invalid signature",
	} {
		output, exitStatus := fixture.runProgram([]string{"laketon", "prove"}, documents)
		assert.Equal(t, exitRefused, exitStatus, output)
		assert.Contains(t, output, expected)
	}
}

func TestErrorsOmitPasswordsAndSecretFiles(t *testing.T) {
	slowtest.SkipIfShort(t)
	fixture := createVerdictFixture(t)
	server := httptest.NewServer(nil)
	defer server.Close()
	host := server.Listener.Addr().String()
	for _, userInformation := range []string{"user:s3cret", "s3cret", "user:s3cret,s3cret", `user:s3cret"`, "user:s3cret%", "user:s3cret#s3cret"} {
		nodeURL := "http://" + userInformation + "@" + host
		for _, arguments := range []string{"status --node", "watch --node", "time --node", "evidence --node", "seal --batch 1 --node", "stamp contract --node", "members list --node", "status", "verify"} {
			output, exitStatus := fixture.runProgram(strings.Fields("laketon "+arguments+" "+nodeURL), "")
			assert.Equal(t, exitFailure, exitStatus, output)
			assert.NotContains(t, output, "s3cret")
		}
		output, exitStatus := runLaketon(t, "export", "--out", filepath.Join(t.TempDir(), "bundle"), "--node", nodeURL)
		assert.Equal(t, exitFailure, exitStatus, output)
		assert.NotContains(t, output, "s3cret")
	}

	// Each secret file is passed where another kind of file is expected.
	directory := t.TempDir()
	getCommandOutput(t, "keygen", "--dir", directory, "--name", "Acme", "--address", host)
	for _, name := range []string{"api-token", "owner-key.json", "online-keys.json"} {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		secrets := regexp.MustCompile(`[[:alnum:]]{20,}`).FindAllString(string(content), -1)
		require.NotEmpty(t, secrets)
		genesisPath := filepath.Join(fixture.directory, "genesis")
		for _, arguments := range [][]string{
			{"run", "--config", path}, {"verify", "--genesis", path, path}, {"verify", "--genesis", genesisPath, path},
			{"audit", "--genesis", genesisPath, path}, {"status", "--genesis", genesisPath, "--node", server.URL, "--ca-file", path},
		} {
			output, exitStatus := runLaketon(t, arguments...)
			assert.NotZero(t, exitStatus, output)
			for _, secret := range secrets {
				assert.NotContains(t, output, secret[:8])
			}
		}
	}
}

func TestVerifiersRefuseSecondValueOfFlag(t *testing.T) {
	fixture := createVerdictFixture(t)
	for _, program := range listVerifierPrograms() {
		for _, arguments := range []string{"--file genesis --file contract final-seal", "--checkpoint " + strings.Repeat("ab", 32) + " CHECKPOINT --bundle 2.bundle receipt"} {
			output, exitStatus := fixture.runProgram(program, arguments)
			assert.Equal(t, exitFailure, exitStatus, output)
			assert.Contains(t, output, "run the command once for each")
		}
	}
}

func TestVerifyNamesBatchOfCertificate(t *testing.T) {
	output, exitStatus := createVerdictFixture(t).runProgram(listVerifierPrograms()[0], "--json final-seal")
	require.Equal(t, exitSuccess, exitStatus, output)
	var verdict struct {
		CertificateBatch uint64 `json:"certificate_batch"`
	}
	require.NoError(t, json.Unmarshal([]byte(output), &verdict))
	require.EqualValues(t, 3, verdict.CertificateBatch)
}
