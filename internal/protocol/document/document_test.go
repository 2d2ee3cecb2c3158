package document_test

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

var network = testnet.New(4, 1, protocol.GetDefaultParameters())

// buildCertificate returns batch 2, in round 2+failedRoundCount with parent round 1.
func buildCertificate(t testing.TB, failedRoundCount uint64) *document.Certificate {
	certificate, err := document.NewCertificate(network.Trust, network.BuildChain(2, apitest.FailRoundsBefore(network, 2, failedRoundCount))[1])
	require.NoError(t, err)
	return certificate
}

func buildRound(t testing.TB, round uint64) *document.Round {
	answer, err := document.NewFinalRound(round, buildCertificate(t, 1))
	require.NoError(t, err)
	return answer
}

func replaceOnce(t *testing.T, data []byte, old, replacement string) []byte {
	require.Contains(t, string(data), old)
	return bytes.Replace(data, []byte(old), []byte(replacement), 1)
}

// listSavedForms returns data as editors and shells save it.
func listSavedForms(t *testing.T, data []byte) map[string][]byte {
	var object map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(data, &object))
	crlf := bytes.ReplaceAll(data, []byte("\n"), []byte("\r\n"))
	forms := map[string][]byte{
		"unchanged":      data,
		"CRLF":           crlf,
		"UTF-8 BOM":      append([]byte("\xef\xbb\xbf"), data...),
		"sorted keys":    document.Encode(object),
		"upper-case hex": regexp.MustCompile(`"[0-9a-f]{64,}"`).ReplaceAllFunc(data, bytes.ToUpper),
	}
	for name, order := range map[string]unicode.Endianness{"UTF-16LE": unicode.LittleEndian, "UTF-16BE": unicode.BigEndian} {
		encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().Bytes(crlf)
		require.NoError(t, err)
		forms[name] = encoded
	}
	return forms
}

func TestVerifyAcceptsSavedForms(t *testing.T) {
	for expectedSummary, expected := range map[string]document.Proof{
		`member 1 ("member-0001") leads batch 2, elected in round 3 at 2027-01-01T00:00:01.001Z (within 250 ms), signed by 3 of 4 members`: buildCertificate(t, 1),
		"round 2 is leaderless: batch 2, certified in round 3, directly follows round 1":                                                   buildRound(t, 2),
		"round 3 is certified: member 1": buildRound(t, 3),
	} {
		for name, data := range listSavedForms(t, document.EncodeIndented(expected)) {
			result, err := document.Verify(network.Trust, data)
			require.NoError(t, err, name)
			assert.Equal(t, document.Encode(expected), document.Encode(result.Proof), name)
			assert.Contains(t, result.Summary, expectedSummary, name)
		}
	}
}

func TestVerifyRefusesChangeToAnyByte(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, proof := range []document.Proof{buildCertificate(t, 1), buildRound(t, 2)} {
		data := document.Encode(proof)
		for index := range data {
			for _, mask := range []byte{1, 2} {
				mutant := slices.Clone(data)
				mutant[index] ^= mask
				_, err := document.Verify(network.Trust, mutant)
				require.Error(t, err, "index=%d mask=%d: %s", index, mask, mutant)
			}
			_, err := document.Verify(network.Trust, data[:index])
			require.ErrorIs(t, err, document.ErrInvalidDocument, "length=%d", index)
		}
	}
}

func TestVerifyNamesCause(t *testing.T) {
	certificate, leaderless := document.Encode(buildCertificate(t, 1)), document.Encode(buildRound(t, 2))
	belowQuorum, err := document.NewCertificate(network.Trust, network.CertifyHeader(&buildCertificate(t, 0).GetDecoded().Header, 0, 1))
	require.NoError(t, err)
	for expected, data := range map[string][]byte{
		`leader=2, expected 1`:                                 replaceOnce(t, certificate, `"leader":1`, `"leader":2`),
		`leader_name="member-0002", expected "member-0001"`:    replaceOnce(t, certificate, `member-0001`, `member-0002`),
		`key "leader" is duplicated`:                           replaceOnce(t, certificate, `{`, `{"\u006ceader":2,`),
		`key "Leader" is unknown`:                              replaceOnce(t, certificate, `{`, `{"Leader":2,`),
		`key "ſigner_count" is unknown`:                        replaceOnce(t, certificate, `{`, `{"ſigner_count":4,`),
		`key "note" is unknown`:                                replaceOnce(t, certificate, `{`, `{"note":"void",`),
		`key "leader" is missing`:                              replaceOnce(t, certificate, `"leader":1,`, ``),
		`leader=null, expected a value`:                        replaceOnce(t, certificate, `"leader":1`, `"leader":null`),
		`data follows the JSON object`:                         slices.Concat(certificate, certificate),
		`signerCount=2, expected at least 3`:                   document.Encode(belowQuorum),
		`key "certificate.Batch" is unknown`:                   replaceOnce(t, leaderless, `"certificate":{`, `"certificate":{"Batch":9,`),
		`type="seal", expected "certificate"`:                  replaceOnce(t, leaderless, `"type":"certificate"`, `"type":"seal"`),
		`round=1, expected 2 to 3`:                             replaceOnce(t, leaderless, `"round":2`, `"round":1`),
		`round=4, expected 2 to 3`:                             replaceOnce(t, leaderless, `"round":2`, `"round":4`),
		`leader=null, expected 1`:                              replaceOnce(t, leaderless, `"round":2`, `"round":3`),
		`leader=1, expected null`:                              replaceOnce(t, leaderless, `"leader":null`, `"leader":1`),
		`round=7 status=pending is not final`:                  document.Encode(document.NewOpenRound(7, document.RoundPending, "")),
		`status="certified" final=false, but certificate=null`: document.Encode(document.NewOpenRound(7, document.RoundCertified, "")),
		`reason="\x1b[2J"`:                                     document.Encode(document.NewOpenRound(7, document.RoundLeaderless, "\x1b[2J")),
		`type="genesis", expected one of`:                      document.Encode(apitest.BuildGenesis(network)),
		`expected a JSON object`:                               []byte(`[]`),
		`depth=9`:                                              bytes.Repeat([]byte(`[`), 1<<20),
		`array length exceeds`:                                 []byte(`{"a":[` + strings.Repeat(`0,`, 1<<20)),
		`valueCount=131073`:                                    []byte(`{"a":[` + strings.Repeat(`[`+strings.Repeat(`0,`, 99)+`0],`, 2000)),
		`size exceeds`:                                         make([]byte, document.MaxSize+1),
	} {
		_, err := document.Verify(network.Trust, data)
		assert.ErrorContains(t, err, expected)
	}
	_, err = document.Verify(testnet.New(4, 2, protocol.GetDefaultParameters()).Trust, certificate)
	assert.ErrorIs(t, err, protocol.ErrUnknownMemberSet)
}

func TestListLeaderlessRoundsIsBounded(t *testing.T) {
	for failedRoundCount, expectedFirst := range map[uint64]uint64{1: 2, 64: 2, 65: 3, 5_000_000: 5_000_002 - 64} {
		rounds := document.ListLeaderlessRounds(buildCertificate(t, failedRoundCount))
		require.Len(t, rounds, int(min(failedRoundCount, document.MaxListedRoundCount)))
		assert.Equal(t, expectedFirst, rounds[0].Round)
		assert.Equal(t, failedRoundCount+1, rounds[len(rounds)-1].Round)
	}
	assert.Empty(t, document.ListLeaderlessRounds(buildCertificate(t, 0)))
}

func FuzzVerify(f *testing.F) {
	certificate := buildCertificate(f, 1)
	f.Add(document.Encode(certificate))
	f.Add(document.Encode(buildRound(f, 2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := document.Verify(network.Trust, data)
		if err == nil {
			require.Contains(t, string(document.Encode(result.Proof)), string(document.Encode(certificate)))
		}
	})
}

func BenchmarkCertificateOf300Members(b *testing.B) {
	network := testnet.New(300, 1, protocol.GetDefaultParameters())
	decoded := network.BuildChain(1, nil)[0]
	certificate, err := document.NewCertificate(network.Trust, decoded)
	require.NoError(b, err)
	data := document.Encode(certificate)
	for name, run := range map[string]func() error{
		"VerifySignatures": func() error { return network.Verifier.VerifyCertificate(decoded) },
		"VerifyJSON":       func() error { _, err := document.VerifyCertificate(network.Trust, data); return err },
		"Encode": func() error {
			certificate, err := document.NewCertificate(network.Trust, decoded)
			data = document.Encode(certificate)
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, run())
			}
		})
	}
}
