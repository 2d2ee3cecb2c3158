package samples

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/slowtest"
)

func TestCorpusIsDeterministicAndHasExpectedVerdicts(t *testing.T) {
	slowtest.SkipIfShort(t)
	content, err := os.ReadFile("../../protocol/testdata/invalid-points.json")
	require.NoError(t, err)
	var points InvalidPoints
	require.NoError(t, json.Unmarshal(content, &points))
	cases := BuildVersion3History().BuildCorpus(points, 1, 300)
	require.Equal(t, cases, BuildVersion3History().BuildCorpus(points, 1, 300))

	verdicts := map[string]bool{}
	for _, entry := range cases {
		verdicts[entry.Name] = entry.IsValid
		// A certificate has no unsigned bit, and no point of the list is acceptable anywhere.
		if strings.HasPrefix(entry.Name, "certificate") && strings.Contains(entry.Name, "flipped") || strings.Contains(entry.Name, "torsion") {
			assert.False(t, entry.IsValid, entry.Name)
		}
	}
	for name := range BuildHistory(32).BuildDocuments() {
		assert.Equal(t, name != "seal-open", verdicts[name] && verdicts[name+": UTF-16BE"], name)
	}
	for name := range BuildUpgradedHistory().BuildVersion2Documents() {
		assert.True(t, verdicts[name], name)
	}
	for name := range BuildVersion3History().BuildVersion3Documents() {
		assert.True(t, verdicts[name], name)
	}
	for name, isValid := range verdicts {
		if strings.HasPrefix(name, "version 2") || strings.HasPrefix(name, "version 3") {
			assert.Equal(t, strings.Contains(name, ": valid "), isValid, name)
		}
	}
	for name, expected := range map[string]bool{
		"certificate: 5 signers in member set 0":           true,
		"certificate: 4 signers in member set 0":           false,
		"certificate: batch 59 with the last time of 9999": true,
		"certificate: batch 59 with the year 10000":        false,
		"seal: final in the year 10000":                    false,
		"genesis: start time 2027-01-01 01:00 +01":         true,
		"version 2 handover: valid site removal":           true,
		"receipt: 8 nested trees":                          true,
		"receipt: 9 nested trees":                          false,
		"handover: four members remain":                    true,
		"handover: three members remain":                   false,
		"genesis: surrogates [dc00 dc00]":                  true,
		"genesis: surrogates [dc00 dc00 dc00]":             false,
		"genesis: parameters [20 1 4 4]":                   true,
		"genesis: parameters [19 1 4 4]":                   false,
	} {
		require.Contains(t, verdicts, name)
		assert.Equal(t, expected, verdicts[name], name)
	}
}
