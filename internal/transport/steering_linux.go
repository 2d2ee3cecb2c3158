package transport

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/descriptors"
)

// maxLeafTokenCount is the number of tokens that the steering program compares in sequence.
const maxLeafTokenCount = 32

var loadToken = unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: tokenOffset}

// steerTokens makes the kernel discard every packet whose token is not in sortedTokens. If the program is too large for
// net.core.optmem_max, it returns an error and discards none.
func (g *socketGroup) steerTokens(sortedTokens []uint32) error {
	if len(g.raws) == 0 {
		return nil
	}
	if !g.isSteered {
		return errors.ErrUnsupported
	}
	readerCount := len(g.raws) - 1
	err := g.attachProgram(buildSteeringProgram(sortedTokens, readerCount))
	if err != nil {
		return errors.Join(err, g.attachProgram(append([]unix.SockFilter{loadToken}, buildSocketSelection(readerCount)...)))
	}
	return nil
}

func (g *socketGroup) attachProgram(program []unix.SockFilter) error {
	return descriptors.ControlSocket(g.raws[0], func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
			&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

// buildSteeringProgram returns a classic BPF program, which needs no privilege. The kernel runs it on the UDP payload,
// and its result is the index of the receiving socket: 0 for an unknown token, and also for a packet too short to have one.
func buildSteeringProgram(sortedTokens []uint32, readerCount int) []unix.SockFilter {
	return append([]unix.SockFilter{loadToken}, buildTokenSearch(sortedTokens, readerCount)...)
}

// buildTokenSearch returns a binary search for the token in the accumulator.
func buildTokenSearch(sortedTokens []uint32, readerCount int) (program []unix.SockFilter) {
	if len(sortedTokens) > maxLeafTokenCount {
		middle := len(sortedTokens) / 2
		lower := buildTokenSearch(sortedTokens[:middle], readerCount)
		return slices.Concat([]unix.SockFilter{
			{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: sortedTokens[middle], Jf: 1},
			{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(lower))}, // A conditional jump spans at most 255 instructions.
		}, lower, buildTokenSearch(sortedTokens[middle:], readerCount))
	}
	for index, token := range sortedTokens {
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: token, Jt: uint8(len(sortedTokens) - index)})
	}
	return slices.Concat(program, []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}}, buildSocketSelection(readerCount))
}

// buildSocketSelection returns the instructions whose result is 1 + token % readerCount.
func buildSocketSelection(readerCount int) []unix.SockFilter {
	return []unix.SockFilter{
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(readerCount)},
		{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_K, K: 1},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
}
