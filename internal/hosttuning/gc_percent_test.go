package hosttuning

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestHandoversLowerGCPercentUnlessItIsSet(t *testing.T) {
	const initialPercent = 123
	defer debug.SetGCPercent(debug.SetGCPercent(initialPercent))
	for _, test := range []struct {
		variable                       string
		handoverCount, expectedPercent int
	}{{"", 0, initialPercent}, {"", 1000, initialPercent}, {"", 12_000, 50}, {"", 1_000_000, 10}, {"123", 12_000, initialPercent}} {
		t.Setenv("GOGC", test.variable)
		LimitGarbage(test.handoverCount)
		assert.Equal(t, test.expectedPercent, debug.SetGCPercent(initialPercent), "%+v", test)
	}
}
