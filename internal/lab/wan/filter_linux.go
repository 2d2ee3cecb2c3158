package wan

import (
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/descriptors"
)

// A socket filter sees a packet from its TCP or UDP header on.
const (
	sourcePortOffset = 0
	senderOffset     = 8
)

// CompileProgram returns a function that replaces the filter of a socket. A socket that a listener accepts inherits its filter.
func (filter Filter) CompileProgram() (attach func(syscall.RawConn) error, err error) {
	if filter.Bursts.Share == 0 || filter.IsDroppingAll {
		instructions := filter.buildClassicProgram()
		return func(socket syscall.RawConn) error {
			return descriptors.ControlSocket(socket, func(descriptor int) error {
				return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]})
			})
		}, nil
	}
	// The garbage collector closes the program, and the kernel keeps it for the sockets that use it.
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SocketFilter, Instructions: filter.buildExtendedProgram()})
	if err != nil {
		return nil, fmt.Errorf("load the socket filter for bursts, which needs root and Linux 6.1: %w", err)
	}
	return func(socket syscall.RawConn) error {
		return descriptors.ControlSocket(socket, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_BPF, program.FD())
		})
	}, nil
}

// AllowPortReuse lets connections to different destinations bind the same source port.
func AllowPortReuse(socket syscall.RawConn) error {
	return descriptors.ControlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	})
}

// buildClassicProgram has no clock and so makes no bursts, but needs no privilege.
func (filter Filter) buildClassicProgram() (instructions []unix.SockFilter) {
	drop := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	if filter.IsDroppingAll {
		return []unix.SockFilter{drop}
	}
	// A conditional jump skips at most 255 instructions.
	for senders := range slices.Chunk(filter.BlockedSenders, math.MaxUint8) {
		instructions = append(instructions, unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: senderOffset})
		for index, sender := range senders {
			instructions = append(instructions, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: sender, Jt: uint8(len(senders) - index)})
		}
		instructions = append(instructions, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JA, K: 1}, drop)
	}
	return append(instructions, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32})
}

// buildExtendedProgram computes [Bursts.isLinkDown] in the kernel. R6 holds the packet, and R7 the shifted number of the window.
func (filter Filter) buildExtendedProgram() asm.Instructions {
	const drop = "drop"
	instructions := asm.Instructions{asm.Mov.Reg(asm.R6, asm.R1)}
	if len(filter.BlockedSenders) > 0 {
		instructions = append(instructions, asm.LoadAbs(senderOffset, asm.Word))
	}
	for _, sender := range filter.BlockedSenders {
		instructions = append(instructions, asm.JEq.Imm(asm.R0, int32(sender), drop))
	}
	// checkLink drops the packet if the link in R0 is down.
	checkLink := asm.Instructions{asm.Or.Reg(asm.R0, asm.R7)}
	for _, step := range mixSteps {
		checkLink = append(checkLink, asm.LoadImm(asm.R1, int64(step.multiplier), asm.DWord), asm.Mul.Reg(asm.R0, asm.R1),
			asm.Mov.Reg(asm.R1, asm.R0), asm.RSh.Imm(asm.R1, step.shift), asm.Xor.Reg(asm.R0, asm.R1))
	}
	checkLink = append(checkLink, asm.RSh.Imm(asm.R0, 33), asm.JLT.Imm(asm.R0, filter.Bursts.getThreshold(), drop))
	loadWindow := asm.Instructions{
		asm.FnKtimeGetTaiNs.Call(), asm.Mov.Reg(asm.R7, asm.R0),
		asm.LoadImm(asm.R1, int64(filter.Bursts.Window), asm.DWord), asm.Div.Reg(asm.R7, asm.R1), asm.LSh.Imm(asm.R7, linkBitCount),
	}
	loadUplink := asm.Instructions{asm.LoadAbs(sourcePortOffset, asm.Half), asm.Mod.Imm(asm.R0, int32(filter.Ports.Modulus)), asm.LSh.Imm(asm.R0, 1)}
	loadDownlink := asm.Instructions{asm.Mov.Imm(asm.R0, int32(getDownlink(filter.Ports.getHostKey())))}
	returnVerdict := asm.Instructions{asm.Mov.Imm(asm.R0, math.MaxInt32), asm.Return(), asm.Mov.Imm(asm.R0, 0).WithSymbol(drop), asm.Return()}
	return slices.Concat(instructions, loadWindow, loadUplink, checkLink, loadDownlink, checkLink, returnVerdict)
}
